package archive_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/archive/archivetest"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

// This file holds the last cut of random archives to a record of what their workers did.

// job has the batches of one job's steps. A job within one shard only decides.
type job struct {
	home, pin                         int // shards
	own, far                          string
	pinned, decided, ended, forgotten uint64
}

// kept reports whether a cut should have the job's write at home and at its pin, and whether it halves the job.
// A write at the pin rests on what the job has read at home, so it needs the decision.
func (j *job) kept(cut []uint64) (own, far, halved bool) {
	own = j.own != "" && j.decided <= cut[j.home]
	far = j.far != "" && (j.ended <= cut[j.pin] || j.pinned <= cut[j.pin] && j.decided <= cut[j.home] && j.forgotten > cut[j.home])
	return own, far, j.own != "" && j.far != "" && own != far || far && j.decided > cut[j.home]
}

type workload struct {
	*rand.Rand
	*cluster.Fixture
	logs []*lt.Log
	jobs []*job
}

func (w *workload) name(shard int) string {
	for {
		if name := fmt.Sprint("r", w.Uint32()); int(w.File.ShardOf([]byte(name))) == shard {
			return name
		}
	}
}

// start returns the steps of a write, a transfer, or a job that only reads its pin or its home. A liar cites batches that are far ahead.
func (w *workload) start(id wire.ShortID) []func() {
	a, b := w.IntN(len(w.logs)), w.IntN(len(w.logs))
	j := &job{home: min(a, b), pin: max(a, b), own: w.name(min(a, b))}
	w.jobs = append(w.jobs, j)
	home := w.logs[j.home].Worker(id)
	send := func(shard int, worker *lt.Client, ops ...wire.Op) uint64 {
		return w.logs[shard].Append(wire.Body{Frames: []wire.Frame{worker.Frame(ops...)}}).Header.Index
	}
	cite := func(shard int) wire.Op {
		tip := w.logs[shard].Ledger.Tip()
		return wire.Op{Verb: wire.Cite, Shard: uint16(shard), Number: tip.Index, Hash: tip.Hash}
	}
	if a == b {
		lie := cite((a + 1) % len(w.logs))
		lie.Number += uint64(w.IntN(2)) * 1_000_000
		return []func(){func() { j.decided = send(a, home, lie, lt.Acquire(1, lock.Exclusive, j.own), lt.Commit(1, "v")) }}
	}
	pin, hold, end := w.logs[j.pin].Worker(id), lt.Acquire(1, lock.Shared, w.name(j.pin)), lt.Commit(1)
	take, op := lt.Acquire(1, lock.Exclusive, j.own), lt.Commit(1, "v")
	kind := w.IntN(4)
	if kind == 0 {
		take, op, j.own = lt.Acquire(1, lock.Shared, j.own), lt.Commit(1), ""
	}
	if kind <= 1 {
		j.far = w.name(j.pin)
		hold, end = lt.Acquire(1, lock.Exclusive, j.far), lt.Commit(1, "v")
	}
	return []func(){
		func() { send(j.home, home, take) },
		func() {
			hold.Verb, hold.Across = wire.Pin, &wire.Across{Home: wire.Ref{Shard: uint16(j.home), Session: home.ID, Op: 1}}
			j.pinned = send(j.pin, pin, hold)
		},
		func() {
			op.Verb, op.Across = wire.Decide, &wire.Across{Legs: wire.Legs{{Pin: wire.Ref{Shard: uint16(j.pin), Session: pin.ID, Op: 1}, Writes: end.Writes}}}
			j.decided = send(j.home, home, cite(j.pin), op)
		},
		func() { j.ended = send(j.pin, pin, cite(j.home), end) },
		func() { j.forgotten = send(j.home, home, cite(j.pin), wire.Op{Verb: wire.Forget, Number: 1}) },
	}
}

func newWorkload(t *testing.T, seed uint64) *workload {
	w := &workload{Rand: rand.New(rand.NewPCG(seed, 0)), Fixture: cluster.Generate(1, 3, 1, 2+int(seed%2))}
	for shard := range uint16(len(w.File.Shards)) {
		w.logs = append(w.logs, lt.NewShard(t, w.Fixture, shard))
	}
	var running [][]func()
	for id := range wire.ShortID(12) {
		running = append(running, w.start(id+1))
	}
	for len(running) > 0 {
		i := w.IntN(min(len(running), 3))
		running[i][0]()
		if running[i] = running[i][1:]; len(running[i]) == 0 {
			running = slices.Delete(running, i, i+1)
		}
	}
	return w
}

// greatest tries every cut that goes on from one, up to the ends.
func (w *workload) greatest(cut, ends []uint64) []uint64 {
	best := make([]uint64, len(ends))
	if len(cut) == len(ends) {
		if !slices.ContainsFunc(w.jobs, func(j *job) bool { _, _, halved := j.kept(cut); return halved }) {
			copy(best, cut)
		}
		return best
	}
	for batch := range ends[len(cut)] + 1 {
		for shard, last := range w.greatest(append(cut, batch), ends) {
			best[shard] = max(best[shard], last)
		}
	}
	return best
}

// archive ends each shard at a random batch, and gives it an index that may be older than its log. Grown has all of each log.
func (w *workload) archive(t *testing.T) (_, grown *archive.Archive, ends []uint64) {
	var whole, logs, listed []followtest.Source
	for _, l := range w.logs {
		var log followtest.Source
		for batch := range len(l.Batches) {
			log = append(log, followtest.Stretch(l, batch+1, batch+1))
		}
		whole, log = append(whole, log), log[:len(log)-w.IntN(2)*w.IntN(len(log)-1)]
		logs, listed, ends = append(logs, log), append(listed, log[:w.IntN(len(log)+1)]), append(ends, uint64(len(log)))
	}
	shape := archivetest.Shape{PerFile: 6, PerSpan: 1000}
	dir := archivetest.Write(t, w.File, shape, listed...)
	older := t.TempDir()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	check(os.CopyFS(older, os.DirFS(dir)))
	archivetest.Extend(t, dir, w.File, shape, logs...)
	for shard := range logs {
		index := filepath.Join(fmt.Sprint("shard-", shard), "index")
		check(os.Rename(filepath.Join(older, index), filepath.Join(dir, index)))
	}
	a, err := archive.Open(dir, w.File)
	check(err)
	grown, err = archive.Open(archivetest.Write(t, w.File, shape, whole...), w.File)
	check(err)
	return a, grown, ends
}

func TestTheLastCutOfARandomArchiveHasEveryWriteThatHalvesNoTransfer(t *testing.T) {
	for seed := range uint64(50) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorkload(t, seed)
			a, grown, ends := w.archive(t)
			want, target := w.greatest(nil, ends), follow.Target{ToEnd: true}
			for _, a := range []*archive.Archive{a, a, grown} { // the later ones are sites', which give the cut
				cut, err := a.Reach(t.Context(), target)
				if err != nil {
					t.Fatal(err)
				} else if !slices.Equal(cut.Batches, want) {
					t.Fatalf("of the batches %v it keeps %v, not %v", ends, cut.Batches, want)
				}
				has := map[string]bool{}
				for k := range cut.Written {
					has[string(k.Name)] = true
				}
				for _, j := range w.jobs {
					if own, far, _ := j.kept(want); has[j.own] != own || has[j.far] != far {
						t.Errorf("the cut %v has %v and %v of %+v", want, has[j.own], has[j.far], j)
					}
				}
				target = follow.Target{Cut: cut.ID}
			}
		})
	}
}
