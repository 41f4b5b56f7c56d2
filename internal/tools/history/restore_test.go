package history_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
	"github.com/lockledger/lockledger/internal/tools/history"
)

// This file holds restores against histories, in seeded logs with wrong clocks, pauses, outages and transfers across shards.

// world is a cluster's archive. Each write has a record of its own, and both of a transfer have the same value.
type world struct {
	*rand.Rand
	*cluster.Fixture
	wrong  bool // clocks may be
	now    int64
	resume [3]int64 // of each witness's pause
	down   int      // a witness, or -1
	shards []*worldShard
	steps  [][]func() // what each transfer under way has yet to do
	jobs   int
	// begun and certified have the true times of each job's first batch, and of the certificate of its last.
	begun, certified map[string]int64
}

type worldShard struct {
	*lt.Log
	off       [3]time.Duration
	settles   *wire.Settlement
	open      *follow.Stretch
	stretches followtest.Source
	waiting   []string // jobs whose last batch has no certificate yet
	untimed   []uint64 // batches for which a witness gave no time
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), Fixture: cluster.Generate(1, 3, 1, 1+int(seed%3)), wrong: seed%4 != 0, down: -1, begun: map[string]int64{}, certified: map[string]int64{}}
	for shard := range uint16(len(w.File.Shards)) {
		l := lt.NewShard(t, w.Fixture, shard)
		w.now, w.shards = l.Now, append(w.shards, &worldShard{Log: l, stretches: followtest.Source{followtest.Stretch(l, 1, 2)}})
	}
	for turn := range 70 {
		if 3 < turn && turn < 55 {
			w.change()
			w.work()
		}
		for _, steps := range w.steps {
			steps[0]()
		}
		for i := range w.steps {
			w.steps[i] = w.steps[i][1:]
		}
		w.steps = slices.DeleteFunc(w.steps, func(steps []func()) bool { return len(steps) == 0 })
		for _, s := range w.shards {
			w.batch(s, true)
		}
		w.now += int64(80 * time.Millisecond)
	}
	w.now += int64(time.Minute)
	for _, s := range w.shards { // so that by any clock each log reaches past the others' writes
		w.batch(s, true)
	}
	return w
}

func (w *world) change() {
	n, seconds, s := w.IntN(3), time.Duration(1+w.IntN(4))*time.Second, w.shards[w.IntN(len(w.shards))]
	step := []time.Duration{0, seconds, -seconds}[w.IntN(3)]
	switch roll := w.IntN(60); {
	case roll < 3:
		w.resume[n] = w.now + int64(seconds)
	case roll < 6:
		w.down = []int{-1, n}[w.IntN(2)]
	case roll < 8:
		w.now += int64(seconds)
	case !w.wrong:
	case roll == 8:
		s.off[n] = step
	case roll == 9:
		s.off = [3]time.Duration{step, step, step}
	case roll == 10:
		for _, s := range w.shards {
			s.off = [3]time.Duration{step, step, step}
		}
	}
}

// batch appends one. A certificate is by the two witnesses that see it first, and the true time moves on to then.
func (w *world) batch(s *worldShard, certify bool, frames ...wire.Frame) {
	w.now += int64(time.Millisecond)
	s.Append(wire.Body{Settles: s.settles, Frames: frames})
	next := followtest.Stretch(s.Log, len(s.Batches), len(s.Batches))
	seen := func(n int) int64 { return max(w.now+int64(n)*int64(time.Millisecond), w.resume[n]) }
	read := func(n int) int64 {
		return wire.WithSetting(seen(n)+int64(s.off[n]), time.Duration(seen(n))-1000*time.Hour)
	}
	live := slices.DeleteFunc([]int{0, 1, 2}, func(n int) bool { return n == w.down })
	if w.down >= 0 {
		s.untimed = append(s.untimed, s.Ledger.Tip().Index)
	}
	for _, n := range live {
		followtest.Time(s.Log, next, n, func(uint64) wire.Handled { return wire.Handled{Seen: read(n)} })
	}
	if s.settles = nil; s.open != nil {
		next.Batches, next.Times = append(s.open.Batches, next.Batches...), append(s.open.Times, next.Times...)
	}
	if s.open = next; !certify {
		return
	}
	slices.SortFunc(live, func(a, b int) int { return int(seen(a) - seen(b)) })
	s.settles = &wire.Settlement{Position: s.Ledger.Tip(), Certificate: wire.Certificate{Epoch: 1}}
	for _, n := range live[:2] {
		s.Now = read(n)
		s.settles.Certificate.Add(s.Countersign(n, 1, s.Ledger.Tip().Hash))
	}
	next.Settlement, w.now = *s.settles, seen(live[1])
	for _, job := range s.waiting {
		w.certified[job] = w.now
	}
	s.stretches, s.open, s.waiting = append(s.stretches, next), nil, nil
}

func (w *world) name(s *worldShard) string {
	for {
		if name := fmt.Sprint("r", w.Uint32()); w.File.ShardOf([]byte(name)) == s.Shard {
			return name
		}
	}
}

func citeOf(s *worldShard) wire.Op {
	tip := s.Ledger.Tip()
	return wire.Op{Verb: wire.Cite, Shard: s.Shard, Number: tip.Index, Hash: tip.Hash}
}

// work writes a record, starts a transfer, or cites a batch that does not exist yet.
func (w *world) work() {
	w.jobs++
	job, id, a, b := strconv.Itoa(w.jobs), wire.ShortID(w.jobs), w.IntN(len(w.shards)), w.IntN(len(w.shards))
	at, far := w.shards[min(a, b)], w.shards[max(a, b)]
	home := at.Worker(id)
	w.begun[job] = w.now
	if at == far {
		at.waiting = append(at.waiting, job)
		w.batch(at, w.IntN(2) == 0, home.Frame(lt.Acquire(1, lock.Exclusive, w.name(at)), lt.Commit(1, job)))
		return
	}
	if w.IntN(8) == 0 {
		lie := citeOf(far)
		lie.Number += 5
		w.batch(at, true, home.Frame(lie))
		return
	}
	pin := far.Worker(id)
	w.steps = append(w.steps, []func(){
		func() { w.batch(at, true, home.Frame(lt.Acquire(1, lock.Exclusive, w.name(at)))) },
		func() {
			op := lt.Acquire(1, lock.Exclusive, w.name(far))
			op.Verb, op.Across = wire.Pin, &wire.Across{Home: wire.Ref{Shard: at.Shard, Session: home.ID, Op: 1}}
			w.batch(far, true, pin.Frame(op))
		},
		func() {
			op := lt.Commit(1, job)
			op.Verb, op.Across = wire.Decide, &wire.Across{Legs: wire.Legs{{Pin: wire.Ref{Shard: far.Shard, Session: pin.ID, Op: 1}, Writes: op.Writes}}}
			at.waiting = append(at.waiting, job)
			w.batch(at, true, home.Frame(citeOf(far), op))
		},
		func() { w.batch(far, true, pin.Frame(citeOf(at), lt.Commit(1, job))) },
		func() { w.batch(at, true, home.Frame(citeOf(far), wire.Op{Verb: wire.Forget, Number: 1})) },
	})
	for _, s := range w.shards { // a cite is of a certified batch
		w.batch(s, true)
	}
}

func (w *world) Runs(shard uint16, f func(*ledger.Ledger, follow.Source) error) error {
	return f(ledger.New(w.File, shard), w.shards[shard].stretches.After(0))
}

// restore returns the records that a cut has, and fails the test unless it has each job whole and names its edges truly.
func (w *world) restore(t *testing.T, writes []history.Write, target follow.Target) (kept map[string]bool, _ error) {
	t.Helper()
	cut, err := follow.Reach(t.Context(), w.File, followtest.FromTheStart(w.File), nil, func(shard uint16, after uint64) (follow.Source, error) {
		return w.shards[shard].stretches.After(after), nil
	}, target)
	if err != nil {
		return nil, err
	}
	kept, jobs := map[string]bool{}, map[string]bool{}
	for k := range cut.Written {
		kept[string(k.Name)], jobs[string(k.Value)] = true, true
	}
	for _, write := range writes {
		edge := cut.Edges[write.Shard]
		switch has := kept[write.Record]; {
		case has != jobs[*write.Value]:
			t.Errorf("the cut %v has half of job %s", cut.ID, *write.Value)
		case has && (edge.Kept == nil || !kept[edge.Kept.Name] || edge.Kept.Batch != 0 && edge.Kept.Batch < write.Batch):
			t.Errorf("the cut %v keeps %+v, but names %+v", cut.ID, write, edge.Kept)
		case !has && (edge.Dropped == nil || kept[edge.Dropped.Name] || edge.Dropped.Batch > write.Batch):
			t.Errorf("the cut %v drops %+v, but names %+v", cut.ID, write, edge.Dropped)
		}
	}
	if !target.Cut.IsZero() && cut.ID.String() != target.Cut.String() {
		t.Errorf("the cut %v ends at %v", target.Cut, cut.ID)
	}
	return kept, nil
}

func (w *world) writes(t *testing.T) []history.Write {
	all, err := history.ByKey(t.Context(), follow.Scope{File: w.File, Archive: w}, w.Client(cluster.Worker, 0).Credential.Key.String(), history.Period{}, 0)
	if err != nil || len(all.Writes) < 30 {
		t.Fatalf("%+v (%v)", all, err)
	}
	return all.Writes
}

func eachWorld(t *testing.T, f func(*testing.T, *world)) {
	for seed := range uint64(36) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f(t, newWorld(t, seed))
		})
	}
}

func TestARestoreUntilATimeKeepsExactlyWhatAHistoryDatesBeforeIt(t *testing.T) {
	lengthy.Test(t)
	eachWorld(t, func(t *testing.T, w *world) {
		writes := w.writes(t)
		for range 5 {
			moment := writes[w.IntN(len(writes))].Time.Add(time.Duration(w.IntN(2)) * time.Duration(w.IntN(900)) * time.Millisecond)
			kept, err := w.restore(t, writes, follow.Target{Until: moment})
			refusal, refused := errors.AsType[*follow.Refusal](err)
			switch {
			case err != nil && !w.wrong && (!refused || !w.leavesOpen(refusal, moment)):
				t.Errorf("with right clocks, %v is refused: %v", moment, err)
			case refused:
				for _, side := range refusal.Sides {
					if _, err := w.restore(t, writes, follow.Target{Cut: side.CutID}); err != nil {
						t.Errorf("a cut that is offered for %v fails: %v", moment, err)
					}
				}
				if len(refusal.Sides) == 0 {
					t.Errorf("no cut is offered for %v: %v", moment, err)
				}
			case err == nil:
				w.compare(t, writes, kept, moment)
			}
		}
	})
}

// leavesOpen reports whether a missing witness's time could put a batch that a refusal lists on either side of the moment.
func (w *world) leavesOpen(refusal *follow.Refusal, moment time.Time) bool {
	return slices.ContainsFunc(refusal.Sides, func(side follow.CutBefore) bool {
		return slices.Contains(w.shards[side.Shard].untimed, side.Batch) && side.Earliest.Before(moment) && !side.Latest.Before(moment)
	})
}

// compare allows either side only for a write whose time is a range that holds the moment.
func (w *world) compare(t *testing.T, writes []history.Write, kept map[string]bool, moment time.Time) {
	for _, write := range writes {
		has, job := kept[write.Record], *write.Value
		if has && !write.Time.Before(moment) || !has && write.Time.Before(moment) && write.Latest.Before(moment) {
			t.Errorf("until %v, a write from %v to %v is kept: %v", moment, write.Time, write.Latest, has)
		}
		if !w.wrong && (has && w.begun[job] > moment.UnixNano() || !has && w.certified[job] < moment.UnixNano()) {
			t.Errorf("until %v, with right clocks, a job that ran from %v to %v is kept: %v", moment, time.Unix(0, w.begun[job]), time.Unix(0, w.certified[job]), has)
		}
	}
}

func TestTheCutBeforeAWriteDropsItAndKeepsThoseBefore(t *testing.T) {
	lengthy.Test(t)
	eachWorld(t, func(t *testing.T, w *world) {
		writes := w.writes(t)
		transfers := map[string]int{}
		for _, write := range writes {
			if transfers[*write.Value]++; write.Cut.IsZero() {
				t.Fatalf("%+v has no cut", write)
			}
		}
		for range 3 {
			bad := writes[w.IntN(len(writes))]
			kept, err := w.restore(t, writes, follow.Target{Cut: bad.Cut})
			if err != nil || kept[bad.Record] {
				t.Fatalf("the cut before %+v has %v (%v)", bad, slices.Collect(maps.Keys(kept)), err)
			}
			for _, other := range writes {
				job, badJob := *other.Value, *bad.Value
				earlier := transfers[badJob] == 1 && other.Shard == bad.Shard && other.Batch < bad.Batch || !w.wrong && w.certified[job] < w.begun[badJob]
				later := !w.wrong && w.begun[job] > w.certified[badJob]
				if earlier && !kept[other.Record] || later && kept[other.Record] {
					t.Errorf("the cut before job %s keeps job %s: %v", badJob, job, kept[other.Record])
				}
			}
		}
	})
}
