package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/netfault"
)

func TestApplyThroughAFailoverAndARestore(t *testing.T) {
	lengthy.Test(t)
	ctx, dir := begin(t), t.TempDir()
	cl := ownCluster(t, filepath.Join(dir, "old"), "--witnesses", "3")
	profile, links := cl.distantProfile(t)
	c, distant := open(ctx, t, cl.profile()), open(ctx, t, profile)
	pay := func(c *lockledger.Client, id string) error {
		_, err := c.Apply(ctx, lockledger.Add("payer", -5).AtLeast(0), lockledger.Add("payee", 5), lockledger.Once(id))
		return err
	}
	wantError(t, pay(c, "refused"), lockledger.ErrCondition)
	_, err := distant.Apply(ctx, lockledger.Add("payer", 100), lockledger.Add("closed", 1))
	must(t, err)
	must(t, pay(c, "paid"))
	closed, err := c.Apply(ctx, lockledger.Delete("closed"))
	must(t, err)

	// The reply to a job without an id is lost on its way, and then the leader.
	file, err := profiles.Load(filepath.Join(cl.dir, "cluster.json"))
	must(t, err)
	links.each(func(p *netfault.Proxy) { p.SetRoundTrip(time.Second) })
	added := make(chan error, 1)
	go func() {
		_, err := distant.Apply(ctx, lockledger.Add("count", 1))
		added <- err
	}()
	eventually(ctx, t, "the job to run", func() bool {
		values, err := c.Get(ctx, "count")
		return err == nil && values[0] != nil
	})
	links.Cut()
	cl.kill(t, file.Coordinators[file.Succession(0)[0]].Name)
	links.each(func(p *netfault.Proxy) { p.SetRoundTrip(0) })
	links.Heal()
	must(t, <-added)

	check := func(c *lockledger.Client) {
		t.Helper()
		wantError(t, pay(c, "refused"), lockledger.ErrCondition)
		wantError(t, pay(c, "paid"), lockledger.ErrAlreadyCommitted)
		wantValue(ctx, t, c, "count", "1")
		wantValue(ctx, t, c, "payer", "95")
		r, err := c.Read(ctx, "closed")
		must(t, err)
		if r.Value("closed") != nil || r.Token("closed") <= closed.Token("closed") {
			t.Fatalf("a deleted record has %q, and token %d after %d", r.Value("closed"), r.Token("closed"), closed.Token("closed"))
		}
		if r.Version("closed") != 2 {
			t.Fatalf("a record that was written and deleted has version %d", r.Version("closed"))
		}
		_, err = c.Apply(ctx, lockledger.Put("closed", []byte("again")).IfVersion(0))
		wantError(t, err, lockledger.ErrCondition)
	}
	check(c)
	backup := filepath.Join(dir, "backup")
	succeed(ctx, t, "backup", "--profile", cl.profile(), backup)
	cl.stop()
	succeed(ctx, t, "restore", backup, "--owner", filepath.Join(cl.dir, "owner"), "--local", filepath.Join(dir, "new"), "--shards", "2")
	check(open(ctx, t, ownCluster(t, filepath.Join(dir, "new")).profile()))
}
