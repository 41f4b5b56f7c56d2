package compat

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file opens the nodes' directories and the backups of rules 2.

// unpackClusters returns a copy of a fixture's clusters. They are not a zip file, which would hold each batch seven times.
func unpackClusters(t *testing.T, fixture string) string {
	root := t.TempDir()
	for header, content := range untar(filepath.Join(fixture, "clusters.tar.zst")) {
		if path := filepath.Join(root, header.Name); header.Typeflag == tar.TypeDir {
			check(os.MkdirAll(path, 0o700))
		} else {
			check(os.WriteFile(path, content, 0o600))
		}
	}
	return root
}

// untar yields each entry of a .tar.zst file.
func untar(path string) iter.Seq2[*tar.Header, []byte] {
	return func(yield func(*tar.Header, []byte) bool) {
		unpacked := must(zstd.NewReader(bytes.NewReader(read(path))))
		defer unpacked.Close()
		for files := tar.NewReader(unpacked); ; {
			header, err := files.Next()
			if errors.Is(err, io.EOF) || !yield(must(header, err), must(io.ReadAll(files))) {
				return
			}
		}
	}
}

// eachRulesTwoCluster gives test a copy of each cluster. What the released program made of it is in files whose paths start with dir.
func eachRulesTwoCluster(t *testing.T, test func(t *testing.T, dir string, file *cluster.File)) {
	t.Parallel()
	for _, name := range []string{"stopped", "killed", "restored"} {
		t.Run(name, func(t *testing.T) {
			dir, file := adopt(filepath.Join(unpackClusters(t, rulesTwo), name))
			test(t, dir, file)
		})
	}
}

func TestRules2NodesLoadWhatTheyHad(t *testing.T) {
	lengthy.Test(t)
	eachRulesTwoCluster(t, func(t *testing.T, dir string, file *cluster.File) {
		want := decode[map[string]string](string(read(dir + ".nodes.json")))
		for _, n := range file.Nodes() {
			if got := load(dir, n).String(); got != want[n.Name] {
				t.Errorf("%s has\n%s\nand had\n%s", n.Name, got, want[n.Name])
			}
		}
	})
}

// The killed cluster's log begins with the stopped one's, and its witnesses have dropped none of it.
func TestRules2WitnessLogReplaysFromItsFirstBatch(t *testing.T) {
	t.Parallel()
	dir, file := adopt(filepath.Join(unpackClusters(t, rulesTwo), "killed"))
	for shard, path := range shardDirs(dir, file.Witnesses()[0]) {
		disk, l := must(store.Open(path, store.Options{})), ledger.New(file, uint16(shard))
		for _, last := disk.Bounds(); l.Tip().Index < last; {
			for _, raw := range must(disk.Read(l.Tip().Index+1, 1<<20)) {
				b := must(replica.Parse(file, raw))
				check(verify.Header(file, &b.Header))
				check(verify.Batch(file, &b.Header, b.Parsed))
				if _, err := l.Replay(&b.Header, b.Parsed); err != nil {
					t.Fatalf("shard %d, batch %d: %v", shard, b.Header.Index, err)
				}
			}
		}
		if check(disk.Close()); l.Rules() != 2 || l.Tip().Epoch < 3 {
			t.Errorf("shard %d ends at %v under rules %d", shard, l.Tip(), l.Rules())
		}
	}
}

func TestRules2ClustersServeEveryRecordAndID(t *testing.T) {
	lengthy.Test(t)
	eachRulesTwoCluster(t, func(t *testing.T, dir string, file *cluster.File) {
		_, want := backedUp(dir + ".restarted.backup")
		ctx, running := start(t, dir, file)
		client := must(lockledger.Open(ctx, running.Profile()))
		defer client.Close()
		must(client.Read(ctx, accounts...)) // which waits for the transfers that the kill cut off
		path := filepath.Join(t.TempDir(), "backup")
		must(command(t, "backup", "--profile", running.Profile(), path))
		if _, got := backedUp(path); !maps.Equal(got, want) || balance(got) != 0 {
			t.Errorf("a new backup has %d records and ids with a balance of %d, and the released program's had %d", len(got), balance(got), len(want))
		}
		checkServes(ctx, t, client, want, file.Incarnation == 0)
		if file.Incarnation == 0 {
			if _, err := command(t, "get", "--profile", filepath.Join(dir, "revoked"), "alice"); err == nil || !strings.Contains(err.Error(), "revoked") {
				t.Errorf("the revoked key: %v", err)
			}
		}
	})
}

// checkServes reads every record, and repeats a job of each kind. A restore frees the locks.
func checkServes(ctx context.Context, t *testing.T, c *lockledger.Client, want map[string]record, locked bool) {
	for _, name := range []string{held, "shared", "read"} {
		g, err := c.TryAcquire(ctx, lockledger.Exclusive(name))
		if err == nil {
			err = g.Release(ctx)
		}
		if errors.Is(err, lockledger.ErrBusy) != locked || !locked && err != nil {
			t.Errorf("the lock on %q: %v", name, err)
		}
	}
	for name, r := range want {
		if wire.IsOnce([]byte(name)) || name == held {
			continue
		}
		if got := must(c.Read(ctx, name)); (record{string(got.Value(name)), got.Version(name)}) != r {
			t.Errorf("%q is %.20q at version %d, want %.20q at %d", name, got.Value(name), got.Version(name), r.value, r.version)
		}
	}
	checkJobs(ctx, t, c, earlyJobs)
	checkJobs(ctx, t, c, lateJobs)
	for _, job := range []struct {
		id      string
		records []string
		want    error
	}{
		{"transfer", []string{"alice", "bob"}, lockledger.ErrAlreadyCommitted},
		{"transfer", []string{"alice"}, lockledger.ErrIDReused},
		{"slow", []string{"slow"}, lockledger.ErrAlreadyCommitted},
		{"called off early", []string{"alice"}, lockledger.ErrTooOld},
		{"called off late", []string{"alice"}, lockledger.ErrTooOld},
	} {
		locks := []lockledger.Lock{lockledger.Once(job.id)}
		for _, name := range job.records {
			locks = append(locks, lockledger.Exclusive(name))
		}
		// Under rules 2, calling a job off left the same bytes as a job with no record, so either error is true.
		if _, err := c.Acquire(ctx, locks...); !errors.Is(err, job.want) && (!strings.HasPrefix(job.id, "called off") || !errors.Is(err, lockledger.ErrCalledOff)) {
			t.Fatalf("%q again on %q: %v, want %v", job.id, job.records, err, job.want)
		}
	}
	if got, err := c.Apply(ctx, lockledger.Once("lapsed"), lockledger.Add("{lapsed}/count", 1)); err != nil || string(got.Value("{lapsed}/count")) != "2" {
		t.Errorf("the id that had lapsed: %v", err)
	}
}

func TestRules2BackupIsRestored(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	root := unpackClusters(t, rulesTwo)
	dir, old := adopt(filepath.Join(root, "stopped"))
	path, restored := dir+".backup", filepath.Join(t.TempDir(), "restored")
	b, want := backedUp(path)
	if b.Witnesses < 2 || len(b.Revoked) != 1 || want["alice"] != final["alice"] {
		t.Fatalf("%d witnesses vouch for it, it has %d revocations, and alice is %v", b.Witnesses, len(b.Revoked), want["alice"])
	}
	must(command(t, "restore", path, "--owner", filepath.Join(dir, "owner"), "--local", restored))
	_, file := adopt(restored)
	if got := load(restored, file.Witnesses()[0]).records; !maps.Equal(got, want) || file.Incarnation <= old.Incarnation {
		t.Errorf("incarnation %d has %d records and ids, want %d", file.Incarnation, len(got), len(want))
	}
	ctx, running := start(t, restored, file)
	client := must(lockledger.Open(ctx, running.Profile()))
	defer client.Close()
	checkServes(ctx, t, client, want, false)
}

// Twelve transfers came between the backup and the end of the archive.
func TestRules2ArchiveLeadsOnFromTheBackup(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	root := unpackClusters(t, rulesTwo)
	dir, file := adopt(filepath.Join(root, "stopped"))
	restored := filepath.Join(t.TempDir(), "restored")
	last := decode[struct{ To time.Time }](string(read(root, "audit.json"))).To
	must(command(t, "restore", dir+".backup", "--archive", filepath.Join(root, "archive"), "--until", last.Add(300*time.Millisecond).Format(time.RFC3339Nano),
		"--owner", filepath.Join(dir, "owner"), "--local", restored))
	got, want := load(restored, file.Witnesses()[0]).records, load(dir, file.Witnesses()[0]).records
	if _, done := got[onceKey("after/11")]; !done || !maps.Equal(got, want) {
		t.Errorf("it has %d records and ids, want %d", len(got), len(want))
	}
}
