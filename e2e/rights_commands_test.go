package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// A local restore has an owner's directory of its own, which must not take a confined key for a new one.
func TestAKeyStaysConfinedAfterALocalRestore(t *testing.T) {
	lengthy.Test(t)
	ctx, dir := begin(t), t.TempDir()
	path := func(name string) string { return filepath.Join(dir, name) }
	ownCluster(t, path("old"), "--witnesses", "3", "--coordinators", "1")
	key := strings.TrimSpace(succeed(ctx, t, "keygen", "--dir", path("bank")))
	succeed(ctx, t, "enrol", "--owner", path("old/owner"), "--role", "worker", "--key", key, "--out", path("first"), "--write", "bank-7/")
	succeed(ctx, t, "backup", path("backup"), "--profile", path("old/operator"))
	succeed(ctx, t, "restore", path("backup"), "--owner", path("old/owner"), "--local", path("new"))
	if said := succeed(ctx, t, "enrol", "--owner", path("new/owner"), "--role", "worker", "--key", key, "--out", path("again")); !strings.Contains(said, "bank-7/") {
		t.Errorf("the key has lost its prefix: %s", said)
	}
}

// enrolled returns a new worker's profile with some limits.
func enrolled(ctx context.Context, t *testing.T, cl *cluster, limits ...string) string {
	profile, out := t.TempDir(), t.TempDir()
	key := strings.TrimSpace(succeed(ctx, t, "keygen", "--dir", profile))
	succeed(ctx, t, append([]string{"enrol", "--owner", filepath.Join(cl.dir, "owner"), "--role", "worker", "--key", key, "--out", out}, limits...)...)
	must(t, os.CopyFS(profile, os.DirFS(out)))
	return profile
}

func TestAnImportWithAForbiddenNameLoadsNothing(t *testing.T) {
	ctx, file := begin(t), filepath.Join(t.TempDir(), "a.csv")
	profile := enrolled(ctx, t, ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1"), "--write", "b/")
	rows := []byte("name,value\n")
	for n := range 3000 {
		rows = fmt.Appendf(rows, "b/%d,1\n", n)
	}
	must(t, os.WriteFile(file, append(rows, "x/1,1\n"...), 0o600))
	_, said, code := command(ctx, t, "import", file, "--profile", profile)
	if loaded := strings.Count(succeed(ctx, t, "list", "b/", "--profile", profile), "b/"); code != 1 || loaded > 0 || !strings.Contains(said, `may not write "x/1"`) {
		t.Errorf("it loads %d records, and exits %d: %s", loaded, code, said)
	}
}

func TestStatusCallsNoShardDownThatRefusesAnExpiredProfile(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	profile := enrolled(ctx, t, ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1"), "--expires", "1s")
	var out, said string
	eventually(ctx, t, "every witness to refuse", func() bool {
		out, said, _ = command(ctx, t, "status", "--profile", profile)
		return strings.Count(out, "has expired") == 3
	})
	if !strings.Contains(out, "UNKNOWN") || strings.Contains(said, "is not serving") {
		t.Errorf("%s%s", out, said)
	}
}

func TestStatusCallsNoShardDownThatRefusesARevokedProfile(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1")
	r.run("revoke --owner @owner --out @order.json --key " + r.keygen("reader"))
	r.run("revoke --profile @operator @order.json")
	var out, said string
	eventually(r.ctx, t, "the witnesses to refuse", func() bool {
		out, said, _ = command(r.ctx, t, r.words("status --profile @reader")...)
		return strings.Contains(said, "enrol a new key")
	})
	if !strings.Contains(out, "UNKNOWN") || strings.Contains(said, "is not serving") {
		t.Errorf("%s%s", out, said)
	}
}

func TestAConfinedKeysPingFailsInAFreeze(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1", "--shards", "2")
	var own []lockledger.Shard
	for _, prefix := range []string{"bank/", "{bank}/", strings.Repeat("b", 128)} {
		c := open(r.ctx, t, enrolled(r.ctx, t, r.cluster, "--write", prefix))
		must(t, errors.Join(c.Shard(0).Ping(r.ctx), c.Shard(1).Ping(r.ctx)))
		own = append(own, c.ShardOf(prefix))
	}
	r.run("freeze --owner @owner --out @freeze.json")
	r.run("freeze --profile @operator @freeze.json")
	for _, shard := range own {
		wantError(t, shard.Ping(r.ctx), lockledger.ErrFrozen)
	}
}
