package compat

import (
	"archive/zip"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/cli"
	"github.com/lockledger/lockledger/internal/core/anyformat"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/members"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/backup"
	"github.com/lockledger/lockledger/internal/tools/local"
)

const formatOne = "testdata/v1"

var size = local.Options{Witnesses: 3, Coordinators: 1, Shards: 2}

type record struct {
	value   string
	version uint64
}

// The checkpoints hold the early state, and the witnesses' logs lead on to the
// final one. alice and bob are in different shards.
var (
	early = map[string]record{
		"alice": {"100", 1}, "bob": {"0", 1}, "empty": {"", 1}, "\xff\x00 not text": {"\x00\xff", 1},
		held: {"kept", 1}, onceKey("opening"): {"", 1},
	}
	final = merged(early, map[string]record{"alice": {"75", 2}, "bob": {"25", 2}, onceKey("transfer"): {"", 1}})
)

// jobs is what runJobs leaves under a prefix. Format 1 had no such calls.
func jobs(prefix string) map[string]record {
	return map[string]record{
		prefix + "count": {"7", 1}, prefix + "rate": {"1.5", 1},
		onceKey(prefix + "applied"): {"", 1}, onceKey(prefix + "refused"): {"", 1},
	}
}

// The jobs with the first prefix are in the checkpoints, and those with the second only in the logs.
const earlyJobs, lateJobs = "{early}/", "{late}/"

// states returns the early and the final state of a fixture.
func states(fixture string) (_, _ map[string]record) {
	if fixture == formatOne {
		return early, final
	}
	return merged(early, jobs(earlyJobs)), merged(merged(final, jobs(earlyJobs)), jobs(lateJobs))
}

func applied(ctx context.Context, c *lockledger.Client, prefix string) error {
	_, err := c.Apply(ctx, lockledger.Once(prefix+"applied"), lockledger.Add(prefix+"count", 7).AtLeast(0),
		lockledger.Put(prefix+"rate", []byte("1.5")).IfVersion(0), lockledger.Delete(prefix+"deleted").IfExists())
	return err
}

// refused would succeed if it ran again after applied.
func refused(ctx context.Context, c *lockledger.Client, prefix string) error {
	_, err := c.Apply(ctx, lockledger.Once(prefix+"refused"), lockledger.Add(prefix+"count", -1).AtLeast(0))
	return err
}

// held has an exclusive holder, and a reader who waits.
const held = "held"

func merged(a, b map[string]record) map[string]record {
	a = maps.Clone(a)
	maps.Copy(a, b)
	return a
}

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	if flag.Parse(); *generating {
		generate()
	}
	m.Run()
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func eachFixture(t *testing.T, test func(t *testing.T, fixture string)) {
	t.Parallel()
	for _, fixture := range must(filepath.Glob("testdata/v*")) {
		t.Run(filepath.Base(fixture), func(t *testing.T) { test(t, fixture) })
	}
}

// unzip returns a copy of what a zip file holds.
func unzip(t *testing.T, path string) string {
	dir, archive := t.TempDir(), must(zip.OpenReader(path))
	defer archive.Close()
	check(os.CopyFS(dir, archive))
	return dir
}

// adopt makes an unzipped cluster's directory usable, and returns its cluster file.
func adopt(dir string) (string, *cluster.File) {
	for _, key := range must(filepath.Glob(filepath.Join(dir, "*", cluster.KeyName))) {
		check(os.Chmod(key, 0o600))
	}
	return dir, must(profiles.Load(filepath.Join(dir, cluster.FileName)))
}

func unpack(t *testing.T, fixture string) (string, *cluster.File) {
	return adopt(unzip(t, filepath.Join(fixture, "cluster.zip")))
}

// start runs a fixture's cluster. Its ports may be taken here, so it borrows those of a new one.
func start(t *testing.T, dir string, file *cluster.File) (context.Context, *local.Cluster) {
	spare := t.TempDir()
	check(local.Create(spare, local.Options{Witnesses: len(file.Witnesses()), Coordinators: len(file.Coordinators)}))
	free := must(profiles.Load(filepath.Join(spare, cluster.FileName))).Nodes()
	moved := file.WithAddresses(func(n cluster.Node) string { return free[slices.Index(file.Nodes(), n)].Address })
	moved.Sign(must(profiles.LoadKey(filepath.Join(dir, "owner"))))
	check(profiles.Save(moved, filepath.Join(dir, cluster.FileName)))

	ctx := lengthy.Context(t)
	running := must(local.Start(ctx, dir, local.Options{}))
	t.Cleanup(running.Close)
	return ctx, running
}

// command runs lockledger, and returns all that it prints.
func command(t *testing.T, args ...string) (string, error) { return commandIn(t, "", args...) }

func commandIn(t *testing.T, dir string, args ...string) (string, error) {
	cmd := exec.CommandContext(lengthy.Context(t), must(os.Executable()), args...)
	cmd.Env = append(os.Environ(), "LOCKLEDGER_LOCAL_NODE=1", "GORACE=atexit_sleep_ms=0")
	var problems strings.Builder
	cmd.Dir, cmd.Stderr = dir, &problems
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%v: %w: %s", args, err, &problems)
	}
	return string(out), err
}

func decode[T any](text string) (v T) {
	check(json.Unmarshal([]byte(text), &v))
	return v
}

func read(path ...string) []byte { return must(os.ReadFile(filepath.Join(path...))) }

func shardDirs(dir string, n cluster.Node) []string {
	return must(filepath.Glob(filepath.Join(dir, n.Name, "data", "shard-*")))
}

func into(records map[string]record) func(*ledger.Kept) {
	return func(k *ledger.Kept) { records[key(k)] = record{string(k.Value), k.Version} }
}

// key is a record's name, or what is left of a Once id's. What an id remembers of its job is tested by use.
func key(k *ledger.Kept) string {
	if wire.IsOnce(k.Name) {
		id := k.Compact()
		return fmt.Sprintf("%s%x", wire.OncePrefix, id[:len(id)-len(wire.Memo{})])
	}
	return string(k.Name)
}

func onceKey(id string) string { return key(&ledger.Kept{Name: []byte(wire.OncePrefix + id)}) }

// stored is what one node has, in all its shards.
type stored struct {
	records  map[string]record
	tickets  map[string][]ledger.Ticket
	tips     []wire.Position
	evidence [][][]byte // by shard
}

// load opens a node alone, since a running one would refill what it cannot read.
func load(dir string, n cluster.Node) stored {
	member := must(profiles.LoadMember(filepath.Join(dir, n.Name)))
	s := stored{records: map[string]record{}, tickets: map[string][]ledger.Ticket{}}
	for shard, path := range shardDirs(dir, n) {
		disk := must(store.Open(path, store.Options{}))
		cfg := members.Config{Config: replica.Config{Member: member, Shard: uint16(shard), Store: disk}, Vouched: true}
		var state *ledger.Ledger
		if member.Credential.Role == cluster.Coordinator {
			state = must(members.Load(cfg)).Coordinator().Ledger
		} else {
			state = must(members.Load(cfg)).Witness().Ledger // which refuses a disk that counts as emptied
		}
		for k := range state.Written {
			into(s.records)(&k)
		}
		for r := range state.Locked {
			s.tickets[string(r.Name)] = slices.Collect(r.Tickets)
		}
		s.tips, s.evidence = append(s.tips, state.Tip()), append(s.evidence, must(disk.Evidence()))
		check(disk.Close())
	}
	return s
}

func TestEveryNodeReadsItsData(t *testing.T) {
	eachFixture(t, func(t *testing.T, fixture string) {
		dir, file := unpack(t, fixture)
		must(command(t, "upgrade", "--dir", dir))
		early, final := states(fixture)
		for _, n := range file.Nodes() {
			got, want, waiters := load(dir, n), final, 1
			isWitness := file.Coordinator(n.Key) < 0
			if fixture == formatOne {
				waiters = 0 // an upgrade drops them
			} else if !isWitness {
				want = early
			}
			if !maps.Equal(got.records, want) {
				t.Errorf("%s has %#v, want %#v", n.Name, got.records, want)
			}
			if tickets := got.tickets[held]; len(tickets) != 1+waiters || !tickets[0].Held || tickets[0].Mode != lock.Exclusive ||
				waiters > 0 && (tickets[1].Held || tickets[1].Mode != lock.Shared) {
				t.Errorf("%s has the open tickets %+v", n.Name, tickets)
			}
			for shard, pieces := range got.evidence {
				if isWitness && !slices.ContainsFunc(pieces, func(b []byte) bool { return must(anyformat.CheckEvidence(file, b)).Charge == evidence.KeptBack }) {
					t.Errorf("%s has lost its evidence in shard %d", n.Name, shard)
				}
			}
		}
	})
}

type provenEntry struct {
	Record, Step string
	Ticket       uint64 `json:",string"`
	Version      uint64
	Hash         string `json:"value_sha256"`
}

func proven(t *testing.T, dir, fixture string) []provenEntry {
	out := must(command(t, "verify", "--json", "--cluster", filepath.Join(dir, cluster.FileName), filepath.Join(fixture, "proof")))
	return decode[struct{ Entries []provenEntry }](out).Entries
}

func TestClusterCarriesOn(t *testing.T) {
	lengthy.Test(t)
	eachFixture(t, func(t *testing.T, fixture string) {
		dir, file := unpack(t, fixture)
		ctx, running := start(t, dir, file)
		if fixture == formatOne && running.File.Tolerance != cluster.DefaultTolerance {
			t.Errorf("the tolerance is still %v", running.File.Tolerance)
		}
		client := must(lockledger.Open(ctx, running.Profile()))
		defer client.Close()
		if _, err := client.TryAcquire(ctx, lockledger.Shared(held)); !errors.Is(err, lockledger.ErrBusy) {
			t.Errorf("the held record: %v", err)
		}
		otherJob := lockledger.ErrIDReused
		if fixture == formatOne {
			otherJob = lockledger.ErrAlreadyCommitted // its ids fit any job
		}
		for _, id := range []string{"opening", "transfer"} {
			if _, err := client.Acquire(ctx, lockledger.Once(id), lockledger.Exclusive("alice")); !errors.Is(err, otherJob) {
				t.Fatalf("the Once id %q: %v", id, err)
			}
		}
		if _, err := client.Acquire(ctx, lockledger.Once("transfer"), lockledger.Exclusive("alice"), lockledger.Exclusive("bob")); !errors.Is(err, lockledger.ErrAlreadyCommitted) {
			t.Fatalf("the transfer again: %v", err)
		}
		g := must(client.Acquire(ctx, lockledger.Exclusive("alice"), lockledger.Exclusive("bob")))
		for _, old := range proven(t, dir, fixture) {
			if name := old.Record; (name == "alice" || name == "bob") && old.Step == "written" {
				if got := (record{string(g.Value(name)), g.Version(name)}); got != final[name] || g.Token(name) <= old.Ticket {
					t.Errorf("%s is %v with the token %d, after the token %d", name, got, g.Token(name), old.Ticket)
				}
				g.Set(name, []byte("50"))
			}
		}
		check(g.Commit(ctx))
		if got := must(client.Get(ctx, "alice", "bob")); string(got[0]) != "50" || string(got[1]) != "50" {
			t.Errorf("after a new transfer: %q", got)
		}
		if fixture != formatOne {
			checkJobs(ctx, t, client, earlyJobs)
			checkJobs(ctx, t, client, lateJobs)
		}
	})
}

// checkJobs demands that ids remember their outcomes, and deleted records their versions.
func checkJobs(ctx context.Context, t *testing.T, c *lockledger.Client, prefix string) {
	if err := applied(ctx, c, prefix); !errors.Is(err, lockledger.ErrAlreadyCommitted) {
		t.Errorf("%sapplied again: %v", prefix, err)
	}
	if err := refused(ctx, c, prefix); !errors.Is(err, lockledger.ErrCondition) {
		t.Errorf("%srefused again: %v", prefix, err)
	}
	for _, name := range []string{prefix + "deleted", prefix + "deleted under a lock"} {
		if r := must(c.Read(ctx, name)); r.Value(name) != nil || r.Version(name) != 2 {
			t.Errorf("%s is %q at version %d", name, r.Value(name), r.Version(name))
		}
	}
}

func backedUp(path string) (*backup.Backup, map[string]record) {
	b, records := must(backup.Open(path)), map[string]record{}
	check(b.Each(into(records)))
	return b, records
}

func TestBackupIsRestored(t *testing.T) {
	eachFixture(t, func(t *testing.T, fixture string) {
		dir, file := unpack(t, fixture)
		path, restored := filepath.Join(fixture, "backup"), filepath.Join(t.TempDir(), "restored")
		_, final := states(fixture)
		ids := 0
		for name := range final {
			if wire.IsOnce([]byte(name)) {
				ids++
			}
		}
		if b, got := backedUp(path); !maps.Equal(got, final) || b.File.ID != file.ID || b.Records != len(final)-ids || b.OnceIDs != ids || b.Salvaged {
			t.Errorf("%+v holds %#v", b, got)
		}
		must(command(t, "restore", path, "--owner", filepath.Join(dir, "owner"), "--local", restored))
		if got := load(restored, file.Witnesses()[0]).records; !maps.Equal(got, final) {
			t.Errorf("the restored cluster has %#v", got)
		}
	})
}

func TestProof(t *testing.T) {
	eachFixture(t, func(t *testing.T, fixture string) {
		dir, _ := unpack(t, fixture)
		entries := proven(t, dir, fixture)
		for _, name := range []string{"alice", "bob"} {
			for step, want := range map[string]record{"taken": early[name], "written": final[name]} {
				if !slices.ContainsFunc(entries, func(e provenEntry) bool {
					return e.Record == name && e.Step == step && e.Version == want.version && e.Hash == fmt.Sprintf("%x", sha256.Sum256([]byte(want.value)))
				}) {
					t.Errorf("%s was not %s with %v: %+v", name, step, want, entries)
				}
			}
		}
	})
}

// pieces has one of each form, with the test vector that it was taken from.
var pieces = []struct {
	file, vector string
	kind         evidence.Kind
	charge       evidence.Charge
	record       string
}{
	{"fork", "fork: one index twice", evidence.KindProof, evidence.Forked, ""},
	{"delivery", "delivery: an altered value", evidence.KindProof, evidence.StaleValue, "account/7"},
	{"batch", "batch: frames out of order by time", evidence.KindProof, evidence.Reordered, "account/7"},
	{"grant", "grant: a read ahead of a waiting write", evidence.KindProof, evidence.JumpedQueue, "account/7"},
	{"finding", "finding: a quorum", evidence.KindFinding, evidence.WrongResult, "account/7"},
	{"report", "report: void-receipt", evidence.KindReport, evidence.VoidReceipt, "account/7"},
}

func TestEvidence(t *testing.T) {
	eachFixture(t, func(t *testing.T, fixture string) {
		file := must(cluster.Parse(read(fixture, "evidence", cluster.FileName)))
		for _, p := range pieces {
			v, err := anyformat.CheckEvidence(file, read(fixture, "evidence", p.file+".evidence"))
			if err != nil || v.Kind != p.kind || v.Charge != p.charge || v.Record != p.record ||
				v.Coordinator != "coordinator-0" || v.Deposes != (p.kind != evidence.KindReport) {
				t.Errorf("%s: %+v, %v", p.file, v, err)
			}
		}
	})
}
