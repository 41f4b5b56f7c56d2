package dashboard_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func TestBrowserShowsAndFindsWhoHoldsAndWaits(t *testing.T) {
	c := start(t, local.Options{Witnesses: 3, Shards: 2})
	named, key, owner := t.TempDir(), sig.GenerateKey(), must(profiles.LoadKey(filepath.Join(filepath.Dir(c.Profile()), "owner")))
	check(t, profiles.SaveKey(named, key), profiles.IssueNamed(c.File, named, owner, key.Public(), cluster.Worker, "<b>Bank 7", cluster.Rights{}))
	label := markup + strings.Repeat("W", lockledger.MaxLabel-len(markup))
	holder, waiter := must(lockledger.Open(t.Context(), named, lockledger.WithLabel(label))), must(lockledger.Open(t.Context(), c.Profile(), lockledger.WithLabel("patient")))
	defer holder.Close()
	defer waiter.Close()
	locks := []lockledger.Lock{lockledger.Exclusive("hot")}
	for n := range 120 {
		locks = append(locks, lockledger.Exclusive(fmt.Sprintf("acct/%03d", n)))
	}
	held := must(holder.Acquire(t.Context(), locks...))
	for range 12 {
		go func() { _ = update(t.Context(), waiter, locks[0]) }() // the client is closed under them
	}
	url, _ := serve(t, c.Profile())
	visit(t, nil, "who", url, label, key.Public().String())
	check(t, held.Release(t.Context()))
}
