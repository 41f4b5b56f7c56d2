package e2e

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestNoVersionComesAgainAfterARestore(t *testing.T) {
	lengthy.Test(t)
	ctx, dir := begin(t), t.TempDir()
	cl, saved := ownCluster(t, filepath.Join(dir, "old"), "--witnesses", "3", "--coordinators", "1"), filepath.Join(dir, "backup")
	c := open(ctx, t, cl.profile(), lockledger.WithLease(patience))
	for _, name := range []string{"applied", "committed", "untouched"} {
		must(t, put(ctx, c, name, "100"))
	}
	succeed(ctx, t, "backup", saved, "--profile", cl.profile())
	lost := map[string]uint64{}
	for _, name := range []string{"applied", "committed", "new"} {
		r, err := c.Apply(ctx, lockledger.Put(name, []byte("200")))
		must(t, err)
		lost[name] = r.Version(name)
	}

	succeed(ctx, t, "restore", saved, "--owner", filepath.Join(cl.dir, "owner"), "--local", filepath.Join(dir, "new"))
	restored := ownCluster(t, filepath.Join(dir, "new"))
	c = open(ctx, t, restored.profile(), lockledger.WithLease(patience))
	must(t, put(ctx, c, "committed", "5100"))
	told, err := c.Apply(ctx, lockledger.Add("applied", 5000), lockledger.Add("new", 5000), lockledger.Add("untouched", 1).IfVersion(1))
	must(t, err)
	read, err := c.Read(ctx, "applied")
	if must(t, err); told.Version("applied") != read.Version("applied") {
		t.Errorf("the write reported version %d, and made %d", told.Version("applied"), read.Version("applied"))
	}
	for name, version := range lost {
		if _, err := c.Apply(ctx, lockledger.Put(name, []byte("190")).IfVersion(version)); !errors.Is(err, lockledger.ErrCondition) {
			t.Errorf("a write to %s on its lost version %d: %v", name, version, err)
		}
	}
	succeed(ctx, t, "audit", "--profile", restored.profile())
}
