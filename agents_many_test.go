package lockledger_test

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/falseagent"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// Most of so many have their links read by one poller, and all but the first share the checks of certificates.
func TestEachOfAProgramsManyClientsIsServedAndProtected(t *testing.T) {
	const clients, callers = 80, 3
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Agents: new(1)})
	b.ctx = t.Context()
	var workers []*bank
	for range clients {
		workers = append(workers, b.through(b.cluster.AgentAddresses(), lockledger.WithLease(time.Minute)))
	}
	b.apply(nil, put("count", 0), lockledger.Put("large", make([]byte, 60<<10)))
	count := func(w *bank) error {
		if r, err := w.Get(b.ctx, "large"); err != nil || len(r[0]) != 60<<10 {
			return errors.Join(errors.New("a large value is not read"), err)
		}
		g, err := w.Acquire(b.ctx, lockledger.Exclusive("count"))
		if err != nil {
			return err
		}
		n, err := strconv.Atoi(string(g.Value("count")))
		g.Set("count", fmt.Append(nil, n+1))
		return errors.Join(err, g.Commit(b.ctx))
	}
	var counting sync.WaitGroup
	for i := range clients * callers {
		counting.Go(func() {
			if err := count(workers[i%clients]); err != nil {
				t.Error(err)
			}
		})
	}
	counting.Wait()
	b.has("count", fmt.Sprint(clients*callers))

	for _, lie := range falseagent.Lies {
		if slices.Contains(lie.About, stream.Get) {
			b.tellLie(lie, stream.Get, func(w *bank, _ string) error {
				_, err := w.Get(b.ctx, "count", "large")
				return err
			}, false)
		}
	}

	var grants []*lockledger.Grant
	for _, w := range workers {
		g, err := w.Acquire(b.ctx, lockledger.Shared("count"))
		b.check(err)
		grants = append(grants, g)
	}
	b.cluster.Agents[0].Kill()
	for _, g := range grants {
		<-g.Lost()
	}
}
