package dashboard_test

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/tools/dashboard"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// serveAs enrols a reader with the flags, and serves its dashboard.
func serveAs(t *testing.T, c *local.Cluster, name, flags string) string {
	key := sig.GenerateKey()
	operate(t, c, fmt.Sprintf("enrol --owner owner --role reader --key %s --out %s %s", key.Public(), name, flags))
	check(t, profiles.SaveKey(filepath.Join(c.Dir(), name), key))
	member := must(profiles.LoadMember(filepath.Join(c.Dir(), name)))
	url, _ := listen(t, func(ctx context.Context, l *dashboard.Listener) error { return dashboard.Serve(ctx, l, member) })
	return url
}

func TestThePageSaysWhatItsProfileCannotSeeAndWhatAFreezeDoes(t *testing.T) {
	t.Parallel()
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 2}))
	defer c.Close()
	confined, expiring := serveAs(t, c, "confined", "--read own/"), serveAs(t, c, "expiring", "--expires 1s")
	const among = " among the records that this profile may read."
	await(t, confined, "Nobody holds or waits"+among, "for over a second"+among)
	await(t, confined+"?find=x", "There are none"+among)
	refute(t, await(t, expiring, "refuse this profile", "not known, as the witnesses refuse this profile"), "unreachable", "no witness answers", "0 of 3")

	operate(t, c, "freeze --owner owner --out freeze.json", "freeze --profile operator freeze.json")
	refute(t, await(t, confined, "Frozen", "refuses new requests, reads included, until it is thawed"), "every node is up")
}
