package compat

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/tools/gather"
	"github.com/lockledger/lockledger/internal/tools/inspect"
	"github.com/lockledger/lockledger/internal/tools/upgrade"
)

// killed is a copy of the cluster that was killed in mid-transfer.
type killed struct {
	root, dir string
	file      *cluster.File
	want      map[string]record // as the released program had them after a restart
}

func newKilled(t *testing.T) *killed {
	k := &killed{root: unzip(t, filepath.Join(formatOne, "killed.zip"))}
	k.dir, k.file = adopt(filepath.Join(k.root, "cluster"))
	_, k.want = backedUp(filepath.Join(k.root, "restarted.backup"))
	return k
}

func (k *killed) node(name string) string { return filepath.Join(k.dir, name) }

// expectWhole checks that the nodes have one and the same state, with every transfer whole.
func (k *killed) expectWhole(t *testing.T, nodes []cluster.Node) {
	t.Helper()
	first := load(k.dir, nodes[0])
	for _, n := range nodes {
		if got := load(k.dir, n); !maps.Equal(got.records, k.want) || !slices.Equal(got.tips, first.tips) {
			t.Fatalf("%s stands at %v with %v\nwant %v with %v", n.Name, got.tips, got.records, first.tips, k.want)
		}
	}
	var balances int64
	for name, r := range first.records {
		if strings.HasPrefix(name, "bench/") && strings.Trim(name[len("bench/"):], "0123456789") == "" {
			balances += int64(binary.LittleEndian.Uint64([]byte(r.value)))
		}
	}
	if balances != 41*1_000_000 {
		t.Errorf("the balances add up to %d", balances)
	}
}

// expectLess is expectWhole without the last transfers, which only witness-1 has and nobody certified.
func (k *killed) expectLess(t *testing.T) {
	t.Helper()
	got := load(k.dir, k.file.Witnesses()[0]).records
	if len(got) >= len(k.want) {
		t.Errorf("%d records and Once ids, and the whole log has %d", len(got), len(k.want))
	}
	k.want = got
	k.expectWhole(t, k.file.Witnesses())
}

// oldFiles returns the files of format 1 in the cluster, by the place that they had before the upgrade.
func (k *killed) oldFiles() map[string]string {
	files := map[string]string{}
	check(fs.WalkDir(os.DirFS(k.dir), ".", func(path string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			if b := read(k.dir, path); bytes.HasPrefix(b, []byte("lockldgr\x01")) {
				files[strings.Replace(path, "/"+upgrade.AsideName, "", 1)] = string(b)
			}
		}
		return err
	}))
	return files
}

// fuse is a context that ends once it has been asked a number of times. The upgrade asks before each change.
type fuse struct {
	context.Context
	left atomic.Int64
}

func (f *fuse) Err() error {
	if f.left.Add(-1) < 0 {
		return context.Canceled
	}
	return nil
}

// Each run gets one change further than the one before, so the upgrade is cut off, and resumed, at every step.
func TestAnUpgradeThatIsCutOffAnywhereLosesNothing(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	k := newKilled(t)
	before, runs := k.oldFiles(), 0
	listing := func() string {
		var names strings.Builder
		check(fs.WalkDir(os.DirFS(k.dir), ".", func(path string, _ fs.DirEntry, err error) error {
			if !strings.Contains(path, "/upgrading/") {
				names.WriteString(path)
			}
			return err
		}))
		return names.String()
	}
	for allowed := int64(1); upgrade.Needed(k.dir, k.file); runs++ {
		ctx, was := &fuse{Context: t.Context()}, listing()
		ctx.left.Store(allowed)
		if _, err := upgrade.Local(ctx, k.dir, k.file); err != nil && !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
		if allowed++; listing() != was {
			allowed = 1
		}
		if !maps.Equal(k.oldFiles(), before) {
			t.Fatalf("run %d changed the old data", runs)
		}
		for _, n := range k.file.Nodes() {
			for _, dir := range shardDirs(k.dir, n) {
				// No program may start on a store that is half moved.
				if _, err := os.Stat(filepath.Join(dir, upgrade.AsideName)); err == nil && !store.Outdated(dir) &&
					len(must(filepath.Glob(filepath.Join(dir, "upgrad*", "*")))) > 0 {
					t.Fatalf("run %d left %s unfinished and without a fence", runs, dir)
				}
			}
		}
	}
	if k.expectWhole(t, k.file.Nodes()); runs < len(before) {
		t.Errorf("%d runs cannot have stopped at each of %d files", runs, len(before))
	}
}

// convert fences the witnesses, and converts copies of the data of those named.
func (k *killed) convert(t *testing.T, flags []string, names ...string) (state string, _ error) {
	copies := t.TempDir()
	state = filepath.Join(copies, "state")
	args := append([]string{"upgrade", "--cluster", filepath.Join(k.dir, cluster.FileName), "--out", state}, flags...)
	for _, name := range names {
		must(command(t, "upgrade", "--dir", k.node(name)))
		args = append(args, filepath.Join(copies, name))
		check(os.CopyFS(args[len(args)-1], os.DirFS(filepath.Join(k.node(name), "data"))))
	}
	_, err := command(t, args...)
	return state, err
}

func expectRefusal(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want a refusal with %q", err, text)
	}
}

var allWitnesses = []string{"witness-0", "witness-1", "witness-2"}

func TestSitesUpgradeApartAndTheClusterGoesOn(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	k := newKilled(t)
	_, err := command(t, "witness", "--dir", k.node("witness-0"))
	expectRefusal(t, err, "run `lockledger upgrade`")
	state := must(k.convert(t, nil, allWitnesses...))
	for _, name := range allWitnesses {
		must(command(t, "upgrade", "--dir", k.node(name), "--from", state))
	}
	for _, c := range k.file.Coordinators {
		must(command(t, "upgrade", "--dir", k.node(c.Name)))
	}
	k.expectWhole(t, k.file.Witnesses())
	var held string
	for held = range load(k.dir, k.file.Witnesses()[0]).tickets {
		if held[0] != 0 {
			break
		}
	}

	started := time.Now()
	ctx, running := start(t, k.dir, k.file)
	client := must(lockledger.Open(ctx, running.Profile()))
	defer client.Close()
	check(must(client.Acquire(ctx, lockledger.Exclusive(held))).Commit(ctx))
	if waited := time.Since(started); waited < 5*time.Second {
		t.Errorf("%q was free after %v, though its old holder had a lease of 5s", held, waited)
	}

	_, err = command(t, "export", "--profile", k.node("reader"), filepath.Join(k.root, "out.jsonl"))
	expectRefusal(t, err, "revoked")
	worker := must(profiles.LoadMember(running.Profile()))
	convicted := map[string]evidence.Kind{}
	for _, v := range must(gather.All(ctx, worker)).Verdicts {
		if v.Deposes {
			convicted[v.Coordinator] = v.Kind
		}
	}
	if convicted["coordinator-0"] != evidence.KindProof || convicted["coordinator-1"] != evidence.KindFinding {
		t.Errorf("convicted: %v", convicted)
	}
	for shard := range k.file.Shards {
		for inspect.ShardStatus(ctx, worker, shard).Leader != "coordinator-2" {
			check(ctx.Err())
			time.Sleep(50 * time.Millisecond)
		}
	}

	// The old archive takes the new log, and both are read as one.
	must(command(t, "audit", "--profile", running.Profile(), "--archive", filepath.Join(k.root, "archive")))
	if runs := project(decode[map[string]any](must(offline(t, k.root, "audit", "--json")))["runs"], "shard"); !slices.Equal(runs, []string{"0", "0", "1", "1"}) {
		t.Errorf("the archive has runs of the shards %v", runs)
	}
	if spans := project(decode[map[string]any](must(offline(t, k.root, "history", "--json", held)))["spans"], "from"); len(spans) != 2 || spans[0] != "1" {
		t.Errorf("the history has spans from %v", spans)
	}
}

func TestAMajorityIsEnoughOnlyOnTheOperatorsWord(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	k := newKilled(t)
	_, err := k.convert(t, nil, "witness-0", "witness-2")
	expectRefusal(t, err, "the data of witness-1 is missing")
	_, err = k.convert(t, []string{"--vouch"}, "witness-0")
	expectRefusal(t, err, "the whole data of 2 witnesses")
	state := must(k.convert(t, []string{"--vouch"}, "witness-0", "witness-2"))
	for _, name := range allWitnesses {
		must(command(t, "upgrade", "--dir", k.node(name), "--from", state))
	}
	k.expectLess(t)
}

func TestOnlyAMinorityOfDisksMayBeBad(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	segments := func(dir string) []string { return must(filepath.Glob(filepath.Join(dir, "log-*"))) }
	for name, spoil := range map[string]func(dir string){
		"empty": func(dir string) { check(os.RemoveAll(dir)) },
		"damaged": func(dir string) {
			b := read(segments(dir)[0])
			b[100]++
			check(os.WriteFile(segments(dir)[0], b, 0o600))
		},
		"without headers": func(dir string) {
			for _, path := range must(filepath.Glob(filepath.Join(dir, "*-0*"))) {
				b := read(path)
				clear(b[:min(len(b), 512)])
				check(os.WriteFile(path, b, 0o600))
			}
		},
		"cut to nothing": func(dir string) {
			for _, path := range must(filepath.Glob(filepath.Join(dir, "*-0*"))) {
				check(os.Truncate(path, 0))
			}
		},
		"empty, and opened by this program": func(dir string) {
			check(os.RemoveAll(dir))
			check(must(store.Open(dir, store.Options{})).Close())
		},
		"old": func(dir string) {
			for _, path := range segments(dir)[1:] {
				check(os.Remove(path))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			one, two := newKilled(t), newKilled(t)
			for shard := range uint16(2) {
				spoil(node.ShardDir(one.node("witness-0"), shard))
			}
			must(upgrade.Local(t.Context(), one.dir, one.file))
			one.expectWhole(t, one.file.Nodes())

			want := "the whole data of 2 witnesses"
			if name == "old" {
				want = "the disks of too many witnesses are old" // which only the other shard can tell
				spoil(node.ShardDir(two.node("witness-2"), 0))
			}
			spoil(node.ShardDir(two.node("witness-0"), 0))
			spoil(node.ShardDir(two.node("witness-1"), 0))
			_, err := upgrade.Local(t.Context(), two.dir, two.file)
			expectRefusal(t, err, want)
		})
	}
}

// A witness of format 1 synced a batch while it replayed it, and could die before it took a false one back.
func TestALastBatchThatFailsItsReplayIsDropped(t *testing.T) {
	t.Parallel()
	const fileHeader, recordHeader, batchKind, rootAt = 32, 33, 3, 8 + 22 + 3*32
	k, le := newKilled(t), binary.LittleEndian
	for shard := range uint16(2) {
		segments := must(filepath.Glob(filepath.Join(node.ShardDir(k.node("witness-1"), shard), "log-*")))
		for _, path := range slices.Backward(segments) {
			b, last := read(path), 0
			for at := fileHeader; at+recordHeader <= len(b) && bytes.Equal(b[at:at+8], b[20:28]); at += recordHeader + int(le.Uint32(b[at+12:])) {
				if b[at+16] == batchKind {
					last = at
				}
			}
			if last > 0 {
				r := b[last:][:recordHeader+le.Uint32(b[last+12:])]
				r[recordHeader+rootAt]++
				le.PutUint32(r[8:], crc32.Update(uint32(last), crc32.MakeTable(crc32.Castagnoli), r[12:]))
				check(os.WriteFile(path, b, 0o600))
				break
			}
		}
	}
	must(upgrade.Local(t.Context(), k.dir, k.file))
	k.expectLess(t)
}

func TestTwoConversionsAreNeverMixed(t *testing.T) {
	t.Parallel()
	k := newKilled(t)
	first, again := must(k.convert(t, nil, allWitnesses...)), must(k.convert(t, nil, allWitnesses...))
	if !bytes.Equal(read(first), read(again)) {
		t.Error("the same disks gave two states")
	}
	other, dir := must(k.convert(t, []string{"--vouch"}, "witness-0", "witness-2")), k.node("witness-0")
	for changes := int64(1); must(filepath.Glob(filepath.Join(dir, "data/*/upgraded"))) == nil; changes++ {
		ctx := &fuse{Context: t.Context()}
		ctx.left.Store(changes)
		_, _ = upgrade.Install(ctx, dir, first) // it is cut off
	}
	_, err := upgrade.Install(t.Context(), dir, other)
	expectRefusal(t, err, "has the state with the hash")
	must(upgrade.Install(t.Context(), dir, first))
	_, err = upgrade.Install(t.Context(), dir, other)
	expectRefusal(t, err, "has the state with the hash")
	if _, err := upgrade.Install(t.Context(), dir, first); !errors.Is(err, upgrade.ErrDone) {
		t.Errorf("the same state again gave %v", err)
	}
}

func TestAnUpgradeLeavesALaterIncarnationWithItsOwner(t *testing.T) {
	t.Parallel()
	k := newKilled(t)
	owner := k.node("owner")
	args := []string{"restore", filepath.Join(k.root, "restarted.backup"), "--owner", owner, "--out", filepath.Join(k.root, "public")}
	for _, name := range allWitnesses {
		args = append(args, "--nonce", name+","+must(command(t, "nonce", "--dir", k.node(name))))
	}
	must(command(t, args...))
	restored := read(owner, cluster.FileName)
	must(upgrade.Local(t.Context(), k.dir, k.file))
	if !bytes.Equal(read(owner, cluster.FileName), restored) {
		t.Error("the owner's cluster file was replaced")
	}
	if k.file.Tolerance != cluster.DefaultTolerance {
		t.Errorf("the local cluster has a tolerance of %v", k.file.Tolerance)
	}
}

func TestMistakesInTheStepsAreRefused(t *testing.T) {
	t.Parallel()
	k := newKilled(t)
	ctx, out, shard := t.Context(), filepath.Join(t.TempDir(), "state"), node.ShardDir(k.node("witness-0"), 0)
	dirs := []string{k.node("witness-0"), k.node("witness-1"), k.node("witness-2")}
	convert := func(dirs ...string) error {
		_, err := upgrade.Convert(ctx, k.file, dirs, false, out)
		return err
	}
	running := must(vfs.OpenDir(shard))
	expectRefusal(t, upgrade.Fence(ctx, dirs[0]), "the node is running")
	check(running.Close())
	expectRefusal(t, convert(dirs...), "holds no fenced data")

	// The state is converted while witness-0 lacks its last segments, and then it goes on.
	segments, hidden := must(filepath.Glob(filepath.Join(shard, "log-*")))[1:], t.TempDir()
	move := func(back bool) {
		for _, from := range segments {
			to := filepath.Join(hidden, filepath.Base(from))
			if back {
				from, to = to, from
			}
			check(os.Rename(from, to))
		}
	}
	move(false)
	for _, dir := range dirs {
		check(upgrade.Fence(ctx, dir))
	}
	expectRefusal(t, convert(dirs[0], dirs[0], dirs[1]), "given twice")
	check(convert(dirs...))
	move(true)
	check(os.Remove(filepath.Join(shard, "checkpoint-fenced-for-upgrade")))
	_, err := upgrade.Install(ctx, dirs[0], out)
	expectRefusal(t, err, "convert again")

	move(false)
	expectRefusal(t, convert(dirs...), "not a whole copy")

	other, _ := unpack(t, formatOne)
	_, err = upgrade.Install(ctx, filepath.Join(other, "witness-0"), out)
	expectRefusal(t, err, "another cluster")
}
