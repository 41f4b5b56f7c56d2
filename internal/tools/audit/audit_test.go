package audit_test

import (
	"math"
	"slices"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/claim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/audit"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

const ms = int64(time.Millisecond)

// scene is a log with five witnesses who see each batch when it is cut, and
// countersign a millisecond later, unless bend says otherwise.
type scene struct {
	*lt.Log
	client   *worker
	op       uint64
	cut      map[uint64]int64
	speakers int
	bend     func(witness int, index uint64, h *wire.Handled)
	ready    func(witness int, index uint64) wire.Ready // nil for an earlier release
	listed   []audit.Request
}

// worker keeps its clock from the scene's start.
type worker struct {
	*lt.Client
	scene *scene
	next  wire.Timing
}

func newScene(t *testing.T) *scene { return sceneOf(lt.New(t, cluster.Generate(1, 5, 2, 1))) }

func sceneOf(l *lt.Log) *scene {
	s := &scene{Log: l, cut: map[uint64]int64{1: l.Now, 2: l.Now}, speakers: 5, bend: func(int, uint64, *wire.Handled) {}}
	s.client = s.worker(1)
	return s
}

func (s *scene) worker(id wire.ShortID) *worker { return &worker{Client: s.Worker(id), scene: s} }

func (s *scene) clock() time.Duration { return time.Duration(s.Now - s.cut[1]) }

func (w *worker) frame(ops ...wire.Op) wire.Frame {
	timing := w.next
	timing.Clock, w.Timing, w.next = w.scene.clock(), &timing, wire.Timing{}
	return w.Frame(ops...)
}

// hears has the worker's next part arrive some milliseconds on.
func (w *worker) hears(delay int64) {
	w.scene.Now += delay * ms
	w.Acked++
	w.next.Arrivals = append(w.next.Arrivals, wire.Arrival{At: w.scene.clock(), Frame: w.Last.Number, Frames: 1, Part: w.Acked, Parts: 1})
}

// after cuts a batch some milliseconds on, and returns its index.
func (s *scene) after(delay int64, frames ...wire.Frame) uint64 {
	s.Now += delay * ms
	index := s.Stamp(frames...).Header.Index
	s.cut[index] = s.Now
	return index
}

func (s *scene) ask(mode lock.Mode, name string) wire.Frame {
	s.op++
	return s.client.frame(lt.Acquire(s.op, mode, name))
}

func (s *scene) report(t *testing.T, terms audit.Terms) *audit.Report {
	t.Helper()
	stretch := followtest.Stretch(s.Log, 1, len(s.Batches))
	for n := range s.speakers {
		followtest.Time(s.Log, stretch, n, func(index uint64) wire.Handled {
			h := wire.Handled{Seen: s.cut[index], Signed: s.cut[index] + ms}
			s.bend(n, index, &h)
			return h
		})
		if times := &stretch.Times[n]; s.ready != nil {
			for _, b := range stretch.Batches {
				times.Ready = append(times.Ready, s.ready(n, b.Header.Index))
			}
			times.Signature = s.Witness(n).Key.Sign(times.Digest(s.File.ID))
		}
	}
	s.listed, terms.ReplyTime, terms.List = nil, 20*time.Millisecond, func(r *audit.Request) { s.listed = append(s.listed, *r) }
	a := audit.New(s.File, terms)
	if err := a.Archive(t.Context(), followtest.Whole{Log: s.Log, Stretches: followtest.Source{stretch}}, nil); err != nil {
		t.Fatal(err)
	}
	return a.Report()
}

func near(a, b float64) bool { return math.Abs(a-b) <= b/500 }

func want(t *testing.T, line audit.Line, requests, late, unconfirmed int64, longest float64) {
	t.Helper()
	if line.Requests != requests || line.Late != late || line.Unconfirmed != unconfirmed || !near(line.Provider.Max, longest) {
		t.Errorf("got %+v, want %d late and %d unconfirmed of %d, and %v ms", line, late, unconfirmed, requests, longest)
	}
}

// bends are what clocks and coordinators can do to the witnesses' times.
var bends = map[string]func(int, uint64, *wire.Handled){
	"nothing": func(int, uint64, *wire.Handled) {},
	"no two clocks agree": func(n int, _ uint64, h *wire.Handled) {
		h.Seen, h.Signed = h.Seen+int64(n-2)*2000*ms, h.Signed+int64(n-2)*2000*ms
	},
	"two clocks are set back": func(n int, index uint64, h *wire.Handled) {
		if n < 2 {
			h.Seen, h.Signed = h.Seen-int64(index)*2000*ms, h.Signed-int64(index)*2000*ms
		}
	},
	"two witnesses see a batch early": func(n int, index uint64, h *wire.Handled) {
		if n < 2 && index == 4 {
			h.Seen -= 500 * ms
		}
	},
}

func TestOnlyTheWorkersClockMakesAReplyLate(t *testing.T) {
	s := newScene(t)
	s.after(1, s.ask(lock.Shared, "r"))
	s.client.hears(2)
	s.after(1, s.ask(lock.Exclusive, "w"))
	s.client.hears(99) // the delivery is held back
	s.after(1, s.client.frame())
	for name, bend := range bends {
		s.bend = bend
		r := s.report(t, audit.Terms{})
		want(t, r.Reads, 1, 0, 0, 3)
		want(t, r.Writes, 1, 1, 0, 100)
		if l := s.listed; len(l) != 1 || !l[0].Late || l[0].Record != "w" || l[0].Key != s.client.Member.Credential.Key || !near(r.Writes.Witnesses.Max, 1) {
			t.Errorf("%s: %+v, %+v", name, l, r.Writes)
		}
	}
}

func TestALockWaitIsTakenOffButALateGrantIsNot(t *testing.T) {
	for held, late := range map[int64]int64{2: 0, 100: 1} {
		s := newScene(t)
		holder := s.worker(2)
		s.after(1, holder.frame(lt.Acquire(1, lock.Exclusive, "x")))
		s.after(1, s.ask(lock.Shared, "x"))
		s.client.hears(2)
		s.after(498, holder.frame(lt.Commit(1, "v")))
		s.client.hears(held)
		s.after(1, s.client.frame())
		for name, bend := range bends {
			s.bend = bend
			r := s.report(t, audit.Terms{})
			if want(t, r.Reads, 1, late, 0, float64(held+1)); r.Reads.Queued != 1 || !near(r.Reads.Lock.Max, 500) {
				t.Errorf("%s: %+v", name, r.Reads)
			}
		}
		s.speakers = 2 // too few to time the wait
		reads := s.report(t, audit.Terms{}).Reads
		if want(t, reads, 1, 0, 0, 0); reads.InDoubt != 1 || reads.Queued != 1 || !slices.ContainsFunc(s.listed, func(r audit.Request) bool { return r.InDoubt }) {
			t.Errorf("%+v, %+v", reads, s.listed)
		}
	}
}

func TestAStepOfMostClocksLeavesALockWaitInDoubt(t *testing.T) {
	for _, c := range []struct {
		clocks                    int
		held, step, late, inDoubt int64
	}{
		{5, 2, -400, 0, 1}, {3, 2, -400, 0, 1}, {5, 300, 400, 0, 1}, {2, 2, -400, 0, 0}, {2, 300, 400, 1, 0},
	} {
		s := newScene(t)
		holder := s.worker(2)
		s.after(1, holder.frame(lt.Acquire(1, lock.Exclusive, "x")))
		queued := s.after(1, s.ask(lock.Shared, "x"))
		s.client.hears(2)
		s.after(498, holder.frame(lt.Commit(1, "v")))
		s.client.hears(c.held)
		s.after(1, s.client.frame())
		s.bend = func(n int, index uint64, h *wire.Handled) {
			running := time.Duration(h.Seen - s.cut[1])
			if n < c.clocks && index > queued {
				h.Seen, h.Signed = h.Seen+c.step*ms, h.Signed+c.step*ms
			}
			h.Seen = wire.WithSetting(h.Seen, running)
		}
		if r := s.report(t, audit.Terms{}).Reads; r.Late != c.late || r.InDoubt != c.inDoubt {
			t.Errorf("%+v: %+v", c, r)
		}
	}
}

// One of the three that sign is an hour slow, and nobody else has given a time. The worker's send times follow it.
func TestAPeriodKeepsTheCallsWhoseBatchesAreInDoubt(t *testing.T) {
	s := newScene(t)
	s.Now += int64(3 * time.Hour)
	now := time.Unix(0, s.Now)
	s.client.Timing = &wire.Timing{Clock: s.clock(), LastOp: 1, Waits: []wire.Wait{{Ops: 1, Opens: true}}}
	s.Append(wire.Body{Frames: []wire.Frame{s.client.Raw(s.Now-int64(time.Hour), lt.Encode(lt.Acquire(1, lock.Exclusive, "acct")))}})
	first := followtest.Skew(s.Log, followtest.Stretch(s.Log, 1, len(s.Batches)), 0, -time.Hour, 0, 0)
	s.client.hears(30)
	s.Append(wire.Body{Frames: []wire.Frame{s.client.frame()}})
	log := followtest.Whole{Log: s.Log, Stretches: followtest.Source{first, followtest.Stretch(s.Log, len(s.Batches), len(s.Batches))}}
	for from, want := range map[time.Duration][2]int64{-2 * time.Hour: {1, 0}, -time.Minute: {1, 1}, time.Minute: {0, 0}} {
		a := audit.New(s.File, audit.Terms{From: now.Add(from), ReplyTime: 20 * time.Millisecond, List: func(r *audit.Request) {
			if r.Called.After(now.Add(-time.Hour)) || !r.Latest.Equal(now) {
				t.Errorf("it is listed as from %v to %v", r.Called, r.Latest)
			}
		}})
		if err := a.Archive(t.Context(), log, nil); err != nil {
			t.Fatal(err)
		}
		if r := a.Report(); [2]int64{r.Writes.Late, r.MaybeOutside} != want {
			t.Errorf("from %v: %d late and %d perhaps outside, want %v", from, r.Writes.Late, r.MaybeOutside, want)
		}
	}
	// A claim has the call in one period only, and does not call it late or prompt unless it is surely of that one.
	for to, want := range map[time.Duration]claim.Counts{-time.Minute: {Requests: 1, Unknown: 1}, time.Minute: {Requests: 1, LateApart: 1}} {
		c := audit.NewClaimant(s.File, audit.Terms{From: now.Add(-2 * time.Hour), To: now.Add(to), ReplyTime: 20 * time.Millisecond}, nil)
		if err := c.Archive(t.Context(), log, nil); err != nil {
			t.Fatal(err)
		}
		if got := c.Claim().Replies; len(got) != 1 || got[0].Counts != want {
			t.Errorf("to %v: %+v, want %+v", to, got, want)
		}
	}
}

func TestMissingWitnessesMakeNoGrantLate(t *testing.T) {
	for held, late := range map[int64]int64{2: 0, 400: 1} {
		s := newScene(t)
		holder := s.worker(2)
		s.after(1, holder.frame(lt.Acquire(1, lock.Exclusive, "x")))
		queued := s.after(1, s.ask(lock.Shared, "x"))
		s.client.hears(2)
		s.after(498, holder.frame(lt.Commit(1, "v")))
		s.client.hears(held)
		s.after(1, s.client.frame())
		s.bend = func(n int, index uint64, h *wire.Handled) {
			if n == 0 && index == queued { // it was paused
				h.Seen, h.Signed = h.Seen+350*ms, h.Signed+350*ms
			}
		}
		for s.speakers = 3; s.speakers <= 5; s.speakers++ {
			if r := s.report(t, audit.Terms{}).Reads; r.Late != late || r.Unconfirmed != 0 || r.Requests != 1 || (r.InDoubt == 1) != (late == 0 && s.speakers == 3) {
				t.Errorf("held for %d ms, with %d witnesses: %+v", held, s.speakers, r)
			}
		}
	}
}

func TestAWrongClockBlamesNobodyAndLeavesNoPeriod(t *testing.T) {
	for _, wrong := range []int64{-30_000, 30_000} {
		s := newScene(t)
		s.after(100, s.worker(2).frame(lt.Acquire(1, lock.Shared, "acct"), lt.Release(1)))
		s.after(1000)
		from := time.Unix(0, s.Now-50*ms)
		s.client.Timing = &wire.Timing{Clock: s.clock(), LastOp: 1, Waits: []wire.Wait{{Ops: 1, Opens: true}}}
		s.after(1, s.client.Raw(s.Now+wrong*ms, lt.Encode(lt.Acquire(1, lock.Exclusive, jobName, "acct"))))
		s.client.hears(30)
		s.after(1, s.client.frame())
		r := s.report(t, audit.Terms{From: from, To: from.Add(100 * time.Millisecond)})
		if want(t, r.Writes, 1, 1, 0, 31); r.Overtaken != (audit.Overtaken{Unknown: 1}) {
			t.Errorf("with a clock that is off by %d ms: %+v", wrong, r.Overtaken)
		}
		if steps := s.exhibit(t).Attempts[0].Steps; steps[1].OvertakenMS != 0 || wrong < 0 && !steps[1].OvertakenUnknown {
			t.Errorf("with a clock that is off by %d ms: %+v", wrong, steps[1])
		}
	}
}

func TestTimeInTheClientCounts(t *testing.T) {
	s := newScene(t)
	s.Now += 1000 * ms
	s.client.next = wire.Timing{Expired: 7, Waits: []wire.Wait{{Ops: 2, Took: 400 * time.Millisecond}, {Ops: 1}}}
	sent := time.Unix(0, s.Now)
	s.after(1, s.client.frame(lt.Acquire(1, lock.Shared, "a"), lt.Acquire(2, lock.Exclusive, "b"), lt.Acquire(3, lock.Shared, "c")))
	s.client.hears(2)
	s.after(1, s.client.frame())
	r := s.report(t, audit.Terms{})
	want(t, r.Reads, 2, 1, 0, 403)
	if want(t, r.Writes, 1, 1, 0, 403); r.ExpiredUnsent != 7 {
		t.Errorf("%d calls expired unsent", r.ExpiredUnsent)
	}
	want(t, s.report(t, audit.Terms{From: sent}).Reads, 1, 0, 0, 3)
	want(t, s.report(t, audit.Terms{To: sent}).Reads, 1, 1, 0, 403)
}

func TestAReplyThatNobodyReportsIsUnconfirmed(t *testing.T) {
	s := newScene(t)
	s.after(1, s.ask(lock.Shared, "acknowledged without a time"))
	s.client.Acked++
	s.after(100, s.ask(lock.Exclusive, "reported"))
	s.client.hears(1)
	s.after(1, s.ask(lock.Shared, "the last"))
	r := s.report(t, audit.Terms{})
	want(t, r.Writes, 1, 1, 0, 101)
	if want(t, r.Reads, 2, 0, 2, 0); len(s.listed) != 3 || s.listed[2].Late || s.listed[2].Record != "the last" {
		t.Errorf("%+v", s.listed)
	}
}

func TestHowFarWritesWereOvertaken(t *testing.T) {
	for name, c := range map[string]struct {
		stale, fast int64
		want        audit.Overtaken
	}{
		"plainly":         {0, 0, audit.Overtaken{Writes: 1, By: audit.Spread{P50: 2, P99: 2, Max: 2}}},
		"by a fast clock": {0, 500, audit.Overtaken{Unknown: 1}},
		"in a stale log":  {5000, 0, audit.Overtaken{Unknown: 1}},
	} {
		// The writer never reports its reply, has it at once, or has it so late that its round explains any clock.
		for _, reply := range []int64{0, 1, 10_000} {
			s := newScene(t)
			s.Now += c.stale * ms
			writer := s.worker(2)
			write := writer.frame(lt.Acquire(1, lock.Exclusive, "x"))
			s.Now += 2 * ms
			read := s.client.Raw(s.Now+c.fast*ms, lt.Encode(lt.Acquire(1, lock.Shared, "x")))
			if c.stale > 0 {
				s.cut[s.Append(wire.Body{Frames: []wire.Frame{read}}).Header.Index] = s.Now
			} else {
				s.after(1, read)
			}
			s.after(1, write)
			if reply > 0 {
				writer.hears(reply)
				s.after(1, writer.frame())
			}
			if got := s.report(t, audit.Terms{}).Overtaken; got != c.want {
				t.Errorf("%s, with a reply after %d ms: %+v", name, reply, got)
			}
		}
	}
}

func TestAJobThatRunsAfterItsGrantIsTimedToItsEnd(t *testing.T) {
	const jobs = 9000 // more than one batch runs
	s := newScene(t)
	holder := s.worker(2)
	s.after(1, holder.frame(lt.Acquire(1, lock.Exclusive, "x")))
	gets := make([]wire.Op, jobs)
	for i := range gets {
		gets[i] = lt.Acquire(uint64(i+1), lock.Shared, "x")
		gets[i].Verb = wire.Get
	}
	s.after(1, s.client.frame(gets...))
	s.client.hears(2)
	s.after(498, holder.frame(lt.Release(1)))
	s.client.hears(2)
	deferred := int64(s.Ledger.Open(s.client.ID))
	s.after(100)
	s.client.hears(2)
	s.after(1, s.client.frame())
	if want(t, s.report(t, audit.Terms{}).Reads, jobs, deferred, 0, 105); deferred == 0 {
		t.Error("no job was deferred")
	}
}

func TestAPeriodOutlastsAJumpOfTheClocks(t *testing.T) {
	const day = 24 * 3600 * 1000
	s := newScene(t)
	to := time.Unix(0, s.Now).Add(time.Minute)
	s.after(day)
	for range 30 {
		s.after(900)
	}
	s.after(-day)
	s.after(1, s.ask(lock.Shared, "x"))
	s.client.hears(30)
	s.after(1, s.client.frame())
	var stretches followtest.Source
	for i := range s.Batches {
		stretch := followtest.Stretch(s.Log, i+1, i+1)
		for n := range s.speakers {
			followtest.Time(s.Log, stretch, n, func(index uint64) wire.Handled { return wire.Handled{Seen: s.cut[index]} })
		}
		stretches = append(stretches, stretch)
	}
	a := audit.New(s.File, audit.Terms{To: to})
	if err := a.Archive(t.Context(), followtest.Whole{Log: s.Log, Stretches: stretches}, nil); err != nil || a.Report().Reads.Late != 1 {
		t.Errorf("%+v, %v", a.Report(), err)
	}
}

// The log has one shard's rounds of three calls: as the home of two, of which one is reported, and as a pin.
func TestACallOfSeveralRoundsCountsOnce(t *testing.T) {
	for held, late := range map[int64]int64{0: 0, 10: 1, 100: 2} {
		s := newScene(t)
		holder := s.worker(2)
		s.after(1, holder.frame(lt.Acquire(1, lock.Exclusive, "x")))
		for _, role := range []wire.Round{wire.Leading, wire.Following, wire.Leading, wire.Sole} {
			s.client.next.Rounds.Add(role)
		}
		s.after(1, s.client.frame(lt.Acquire(1, lock.Shared, "x"), lt.Acquire(2, lock.Shared, "x"), lt.Acquire(3, lock.Shared, "y"), lt.Acquire(4, lock.Shared, "z")))
		s.client.hears(2)
		s.after(498, holder.frame(lt.Release(1)))
		s.client.hears(2 + held)
		s.client.next.LastOp, s.client.next.Calls = 4, []wire.Call{{Op: 1, Kind: wire.CallRead, Took: 15 * time.Millisecond}, {Op: 4, Kind: wire.CallRepeated}}
		s.after(1, s.client.frame())
		want(t, s.report(t, audit.Terms{}).Reads, max(2, late+1), late, 1, float64(15+held))
	}
}

// Its request has no answer in time, and it does not mark the release by which it gives up.
func TestAnOlderClientsCallThatTimedOutCountsOnce(t *testing.T) {
	s := newScene(t)
	ask := s.ask(lock.Exclusive, "a")
	s.Now += 30 * ms
	s.after(30, ask, s.client.frame(lt.Release(s.op)))
	s.client.hears(1)
	s.client.next.Arrivals[0].Frames = 2
	s.after(1, s.client.frame())
	r := s.report(t, audit.Terms{})
	want(t, r.Writes, 1, 1, 0, 61)
	want(t, r.Releases, 0, 0, 0, 0)
}

func TestAnOlderClientsReleaseCountsOnlyIfItHadTheGrant(t *testing.T) {
	for name, c := range map[string]struct {
		granted, heard bool
		releases       int64
	}{"it waits": {}, "its grant is held back": {granted: true}, "it holds": {true, true, 1}} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			holder := s.worker(2)
			s.after(1, holder.frame(lt.Acquire(1, lock.Exclusive, "a")))
			s.after(1, s.ask(lock.Exclusive, "a"))
			s.client.hears(1)
			if c.granted {
				s.after(1, holder.frame(lt.Commit(1, "v")))
			}
			if c.heard {
				s.client.hears(1)
			}
			s.after(30, s.client.frame(lt.Release(s.op)))
			if c.granted && !c.heard {
				s.client.hears(0)
			}
			s.client.hears(1)
			s.after(1, s.client.frame())
			want(t, s.report(t, audit.Terms{}).Releases, c.releases, c.releases, 0, float64(31*c.releases))
		})
	}
}
