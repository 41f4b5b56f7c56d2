package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// Nodes of 128 MiB have room for about half of these records.
func TestNamesComeAndGoForEver(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl, err := upWith([]string{"GOMEMLIMIT=128MiB"}, t.TempDir(), "--witnesses", "3", "--retention", "1s")
	must(t, err)
	defer cl.stop()
	c := open(ctx, t, cl.profile(), lockledger.WithLease(patience))
	for n := 0; n < 300_000; n += 250 {
		ctx := deadline(t) // for each step, since the whole takes as long as the machine needs
		var puts, deletes []lockledger.Step
		for i := range 250 {
			name := fmt.Sprint("payment/", n+i)
			puts, deletes = append(puts, lockledger.Put(name, []byte("pending"))), append(deletes, lockledger.Delete(name))
		}
		eventually(ctx, t, "room in the shard", func() bool {
			_, err = c.Apply(ctx, puts...)
			return !errors.Is(err, lockledger.ErrFull)
		})
		must(t, err)
		_, err = c.Apply(ctx, deletes...)
		must(t, err)
	}
}

func TestAForgottenRecordStartsAgainAboveItsVersion(t *testing.T) {
	lengthy.Test(t)
	ctx, dir := begin(t), t.TempDir()
	cl := ownCluster(t, filepath.Join(dir, "old"), "--witnesses", "3", "--coordinators", "1", "--retention", "1s")
	c, operator := open(ctx, t, cl.profile(), lockledger.WithLease(patience)), filepath.Join(cl.dir, "operator")
	cursor := strings.TrimSpace(succeed(ctx, t, "changes", "--profile", operator, "--cursor"))
	names := strings.Fields("applied committed a b c d e f")
	absent, err := c.Read(ctx, "applied")
	must(t, err)
	// All are written before any is deleted, since a record that is first written after another was forgotten starts higher.
	for _, name := range names {
		must(t, put(ctx, c, name, "1"))
	}
	var token uint64
	for _, name := range names {
		deleted, err := c.Apply(ctx, lockledger.Delete(name))
		must(t, err)
		token = max(token, deleted.Token(name))
	}
	eventually(ctx, t, "the last to be forgotten", func() bool {
		read, err := c.Read(ctx, "f")
		return err == nil && read.Version("f") >= 1<<62
	})
	_, err = c.Apply(ctx, lockledger.Put("applied", []byte("stale")).IfVersion(absent.Version("applied")))
	wantError(t, err, lockledger.ErrCondition)

	applied, err := c.Apply(ctx, lockledger.Put("applied", []byte("again")).IfVersion(0))
	if must(t, err); applied.Version("applied") != 3 || applied.Token("applied") <= token {
		t.Errorf("version 2 and token %d are followed by %d and %d", token, applied.Version("applied"), applied.Token("applied"))
	}
	must(t, os.WriteFile(filepath.Join(dir, "applied"), applied.Proof(), 0o600))
	prints := func(want string, args ...string) {
		t.Helper()
		if got := succeed(ctx, t, args...); !strings.Contains(got, want) {
			t.Errorf("%s printed no %q:\n%s", args[:2], want, got)
		}
	}
	prints(`"version": 3,`, "put", "committed", "again", "--json", "--proof", filepath.Join(dir, "committed"), "--profile", operator)
	for _, name := range names[:2] {
		prints("version 3", "verify", filepath.Join(dir, name), "--cluster", filepath.Join(cl.dir, "cluster.json"))
		prints("again", "history", name, "--profile", operator)
		prints(`"old":null,"new":"again","version":3`, "changes", name, "--after", cursor, "--json", "--profile", operator)
	}
	succeed(ctx, t, "audit", "--profile", operator)

	succeed(ctx, t, "backup", filepath.Join(dir, "backup"), "--profile", operator)
	succeed(ctx, t, "restore", filepath.Join(dir, "backup"), "--owner", filepath.Join(cl.dir, "owner"), "--local", filepath.Join(dir, "new"), "--shards", "2")
	restored := ownCluster(t, filepath.Join(dir, "new"))
	for _, name := range names[2:] { // which fall in both shards
		prints(fmt.Sprintf(`"version": %d,`, 1<<45+1), "put", name, "again", "--json", "--profile", restored.profile())
	}
}
