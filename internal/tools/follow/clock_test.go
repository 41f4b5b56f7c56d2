package follow_test

import (
	"cmp"
	"errors"
	"fmt"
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
)

const tick = 50 * time.Millisecond

// timeline is one shard's archive, in which each batch counts x up, and each witness has a clock of its own.
type timeline struct {
	*lt.Log
	worker *lt.Client
	now    int64            // the true time
	off    [3]time.Duration // each clock's error
	// If settings is set, the times show how the clocks are set. A witness's monotonic clock shares the part of its error that is unset.
	settings bool
	unset    [3]time.Duration
	// signers countersign, and only tellers give the archive their times.
	signers, tellers []int
	x                int
	settles          *wire.Settlement
	stretches        followtest.Source
	open             *follow.Stretch
	// unclear says that the moment must be refused, and that the right cut must be among those listed.
	unclear bool
	backup  uint64 // the batch that a restore starts from
}

func newTimeline(t *testing.T) *timeline {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	return &timeline{Log: l, worker: l.Worker(1), now: l.Now, signers: []int{0, 1}, tellers: []int{0, 1, 2}, stretches: followtest.Source{followtest.Stretch(l, 1, 2)}}
}

func (l *timeline) read(n int) int64 {
	if !l.settings {
		return l.now + int64(l.off[n])
	}
	return wire.WithSetting(l.now+int64(l.off[n]), time.Duration(l.now)-1000*time.Hour+l.unset[n]) // no monotonic clock is ahead of the time of day
}

// write adds a batch, which has no certificate of its own.
func (l *timeline) write() {
	l.now, l.x = l.now+int64(tick), l.x+1
	op := uint64(l.x)
	l.Append(wire.Body{Settles: l.settles, Frames: []wire.Frame{l.worker.Frame(lt.Acquire(op, lock.Exclusive, "x"), lt.Commit(op, strconv.Itoa(l.x)))}})
	s := followtest.Stretch(l.Log, len(l.Batches), len(l.Batches))
	for _, n := range l.tellers {
		followtest.Time(l.Log, s, n, func(uint64) wire.Handled { return wire.Handled{Seen: l.read(n)} })
	}
	if l.settles = nil; l.open != nil {
		s.Batches, s.Times = append(l.open.Batches, s.Batches...), append(l.open.Times, s.Times...)
	}
	l.open = s
}

// run adds certified batches, and returns a moment just after the last, with the count by then.
func (l *timeline) run(d time.Duration) (time.Time, int) {
	for ; d > 0; d -= tick {
		l.write()
		l.settles = &wire.Settlement{Position: l.Ledger.Tip(), Certificate: wire.Certificate{Epoch: 1}}
		for _, n := range l.signers {
			l.Now = l.read(n)
			l.settles.Certificate.Add(l.Countersign(n, 1, l.Ledger.Tip().Hash))
		}
		l.open.Settlement = *l.settles
		l.stretches, l.open = append(l.stretches, l.open), nil
	}
	return time.Unix(0, l.now).Add(tick / 2), l.x
}

// begin makes the clocks' errors as old as the log.
func (l *timeline) begin() {
	l.stretches[0] = followtest.Stretch(l.Log, 1, 1)
	l.stretches[0].Settlement.Certificate = wire.Certificate{Epoch: 1}
	for n := range 2 {
		l.Now = l.now + int64(l.off[n])
		l.stretches[0].Settlement.Certificate.Add(l.Countersign(n, 1, l.Batches[0].Position().Hash))
	}
	l.open = followtest.Stretch(l.Log, 2, 2)
}

func (l *timeline) shift(d time.Duration) { l.off = [3]time.Duration{d, d, d} }

// wait is an outage. It returns a moment in the middle of it.
func (l *timeline) wait(d time.Duration) (time.Time, int) {
	l.now += int64(d)
	return time.Unix(0, l.now).Add(-d / 2), l.x
}

func (l *timeline) until(t *testing.T, moment time.Time) (int, error) {
	return l.restore(t, follow.Target{Until: moment})
}

func (l *timeline) backedUp(t *testing.T) *ledger.Ledger {
	backup := ledger.New(l.File, 0)
	r := follow.NewReplay(t.Context(), l.File, 0, backup, new(l.stretches))
	defer r.Close()
	if err := r.To(l.backup); err != nil {
		t.Fatal(err)
	}
	return backup
}

func (l *timeline) load(t *testing.T) follow.Load {
	return func() ([]*ledger.Ledger, error) { return []*ledger.Ledger{l.backedUp(t)}, nil }
}

// restore returns the count in a cut.
func (l *timeline) restore(t *testing.T, target follow.Target) (int, error) {
	cut, err := follow.Reach(t.Context(), l.File, l.load(t), nil, func(_ uint16, after uint64) (follow.Source, error) { return l.stretches.After(after), nil }, target)
	if err != nil {
		return 0, err
	}
	record, _ := cut.Ledgers[0].Record([]byte("x"))
	return strconv.Atoi(cmp.Or(string(record.Value), "0"))
}

// sides returns the counts in the cuts that a refusal lists. It fails the test for any other outcome.
func (l *timeline) sides(t *testing.T, moment time.Time) (counts []int) {
	t.Helper()
	got, err := l.until(t, moment)
	refusal, ok := errors.AsType[*follow.Refusal](err)
	if !ok || len(refusal.Sides) == 0 {
		t.Fatalf("the cut has %d writes, and no other is offered: %v", got, err)
	}
	for _, side := range refusal.Sides {
		count, err := l.restore(t, follow.Target{Cut: side.CutID})
		if err != nil || count != int(side.Batch)-3 {
			t.Fatalf("the cut before batch %d has %d writes (%v)", side.Batch, count, err)
		}
		counts = append(counts, count)
	}
	return counts
}

// datedBefore counts the writes that a history dates wholly before a moment.
func (l *timeline) datedBefore(t *testing.T, moment time.Time) (count int) {
	r := follow.NewReplay(t.Context(), l.File, 0, ledger.New(l.File, 0), new(l.stretches))
	defer r.Close()
	for step, err := r.Step(); err == nil; step, err = r.Step() {
		if len(step.Result.Frames) > 0 && step.Latest.Before(moment) {
			count++
		}
	}
	return count
}

func TestACutAtAMomentWhateverTheClocksDo(t *testing.T) {
	lengthy.Test(t)
	const refused = -1
	type story func(l *timeline) (moment time.Time, want int)
	stories := map[string]story{
		"one witness has a time for the last batch before an outage": func(l *timeline) (time.Time, int) {
			l.run(time.Second)
			l.tellers = []int{1}
			l.write()
			return l.wait(4 * time.Second)
		},
		"none has": func(l *timeline) (time.Time, int) {
			l.run(time.Second)
			l.tellers = nil
			l.write()
			moment, _ := l.wait(4 * time.Second)
			return moment, refused
		},
		"one witness is down, and another is held up": func(l *timeline) (time.Time, int) {
			l.tellers = []int{0, 1}
			l.run(time.Second)
			l.off[1] = 5 * time.Second
			l.run(tick)
			l.off[1] = 0
			moment, x := l.wait(5 * time.Second)
			return moment, x - 1 // the last write had no majority yet
		},
		"the only two clocks have never agreed": func(l *timeline) (time.Time, int) {
			l.tellers, l.off[1] = []int{0, 1}, 3*time.Second
			l.begin()
			moment, _ := l.run(4 * time.Second)
			return moment, refused
		},
		"the clocks are set back over the moment for good": func(l *timeline) (time.Time, int) {
			moment, _ := l.run(time.Second)
			l.run(time.Second)
			l.shift(-3 * time.Second)
			return moment, refused
		},
		"the clocks fall behind after the moment, and are put right": func(l *timeline) (time.Time, int) {
			l.unclear = true
			moment, x := l.run(time.Second)
			l.run(time.Second)
			l.shift(-time.Hour)
			l.run(time.Second)
			l.shift(0)
			return moment, x
		},
	}
	stories["two witnesses are held up in turn, and the third gives no times"] = func(l *timeline) (time.Time, int) {
		l.run(time.Second)
		l.off[2] = 2 * time.Second
		l.run(tick)
		l.off[1], l.off[2], l.signers, l.tellers = 8*time.Second, 0, []int{0, 2}, []int{1, 2}
		l.write()
		l.run(time.Second)
		l.off[1], l.tellers = 0, []int{0, 1, 2}
		moment, x := l.run(time.Second)
		l.wait(8 * time.Second)
		return moment, x
	}
	stories["a pause is as long as a clock that has never signed is ahead"] = func(l *timeline) (time.Time, int) {
		l.unclear = true
		l.off[0], l.signers = 2*time.Second, []int{1, 2}
		l.run(time.Second)
		return l.pause(1, 2*time.Second)
	}
	stories["two of three clocks are put forward in turn, and stay so"] = func(l *timeline) (time.Time, int) {
		l.unclear = true
		l.signers = []int{0, 2}
		for n := range 2 {
			l.run(time.Second)
			l.off[n] = time.Hour
		}
		return l.run(2 * time.Second)
	}
	stories["a clock is set back in a stall, and all witnesses are heard"] = func(l *timeline) (time.Time, int) {
		l.unclear = true
		l.run(time.Second)
		l.off[0] = -5 * time.Second
		return l.wait(5200 * time.Millisecond)
	}
	stories["two witnesses are paused, and the third signs a batch that it saw meanwhile"] = func(l *timeline) (time.Time, int) {
		moment, x := l.run(time.Second)
		l.now += int64(3 * time.Second)
		l.off[0] = -1500 * time.Millisecond
		l.run(tick)
		l.off[0] = 0
		return moment.Add(2 * time.Second), x
	}
	stories["a clock is behind, and a witness is missing after an outage"] = func(l *timeline) (time.Time, int) {
		l.unclear = true
		l.off[1] = -20 * time.Second
		l.run(time.Second)
		moment, x := l.wait(30 * time.Second)
		l.tellers = []int{0, 1}
		return moment, x
	}
	for name, unset := range map[string]time.Duration{"a clock is set back by": 0, "a machine stands still for": -5 * time.Second} {
		stories[name+" as long as a stall lasts, while a witness is down"] = func(l *timeline) (time.Time, int) {
			l.settings, l.tellers = true, []int{0, 1}
			l.run(time.Second)
			l.off[0], l.unset[0] = -5*time.Second, unset
			moment, _ := l.wait(5 * time.Second)
			return moment, refused
		}
	}
	stories["a witness is down, and another's times show that it was only held up"] = func(l *timeline) (time.Time, int) {
		l.settings, l.tellers = true, []int{0, 1}
		l.run(time.Second)
		l.off[1], l.unset[1] = 5*time.Second, 5*time.Second
		l.run(tick)
		l.off[1], l.unset[1] = 0, 0
		moment, x := l.wait(5 * time.Second)
		return moment, x - 1 // the last write had no majority yet
	}
	stories["a witness is down, and another's times show that its clock was put forward"] = func(l *timeline) (time.Time, int) {
		l.unclear = true
		l.settings, l.tellers = true, []int{0, 1}
		l.run(time.Second)
		l.off[1] = 5 * time.Second
		return l.run(time.Second)
	}
	stories["a clock that never signs is put right, and later is the only right one"] = func(l *timeline) (time.Time, int) {
		l.unclear = true
		l.off[2] = time.Second
		l.run(time.Second)
		l.off[2] = 0
		l.run(time.Second)
		l.off[0] = 20 * time.Second
		l.run(time.Second)
		l.signers, l.tellers = []int{0, 2}, []int{0, 2}
		return l.run(time.Second)
	}
	stories["two clocks were ahead, and are put right in turn while the third returns"] = func(l *timeline) (time.Time, int) {
		l.unclear = true
		l.tellers = []int{0, 1}
		l.run(time.Second)
		l.shift(time.Hour)
		l.run(time.Second)
		l.off[0] = 0
		l.run(time.Second)
		l.shift(0)
		l.signers, l.tellers = []int{0, 2}, []int{0, 2}
		return l.run(2 * time.Second)
	}
	stories["two clocks were an hour apart after an outage, and have agreed since"] = func(l *timeline) (time.Time, int) {
		l.tellers = []int{0, 1}
		l.run(time.Second)
		l.wait(2 * time.Second)
		l.off[1] = time.Hour
		l.run(time.Second)
		l.off[1] = 0
		return l.run(time.Second)
	}
	stories["after the moment a witness goes down, and then a clock falls far behind"] = func(l *timeline) (time.Time, int) {
		l.unclear = true
		moment, x := l.run(time.Second)
		l.run(3 * time.Second)
		l.tellers, l.off[1] = []int{0, 1}, -time.Hour
		return moment, x
	}
	stories["a clock drifts ahead past a distant witness's times"] = func(l *timeline) (time.Time, int) {
		l.unclear = true
		l.signers, l.off[1] = []int{0, 2}, 130*time.Millisecond
		for ; l.off[2] < 3*time.Second; l.off[2] += 10*time.Millisecond + l.off[2]/30 {
			l.run(tick)
		}
		l.run(time.Second)
		l.tellers = []int{0, 2}
		return l.run(time.Second)
	}
	stories["a witness is distant, and a clock has always been ahead"] = func(l *timeline) (time.Time, int) {
		l.unclear = true
		l.off[1], l.off[2] = 20*time.Second, 150*time.Millisecond
		l.begin()
		l.run(2 * time.Second)
		return l.wait(600 * time.Millisecond)
	}
	for _, d := range []time.Duration{4 * time.Second, 6 * time.Second, 24 * time.Hour} {
		stories[fmt.Sprint("the clocks were twice ahead by ", d)] = func(l *timeline) (time.Time, int) {
			l.unclear = true
			for range 2 {
				l.run(time.Second)
				l.shift(d)
				l.run(time.Second)
				l.shift(0)
			}
			moment, x := l.run(time.Second)
			return moment, x
		}
	}
	for _, d := range []time.Duration{8 * time.Second, -8 * time.Second} {
		// inside returns the true time of a moment in the middle of 5 s of wrong clocks.
		inside := func(l *timeline) (time.Time, int) {
			l.settings = true
			l.run(10 * time.Second)
			l.shift(d)
			moment, x := l.run(2500 * time.Millisecond)
			l.run(2500 * time.Millisecond)
			l.shift(0)
			l.run(6 * time.Second)
			return moment, x
		}
		stories[fmt.Sprint("the moment is the true time of a write by clocks that are off by ", d)] = func(l *timeline) (time.Time, int) {
			moment, _ := inside(l)
			return moment, refused
		}
		stories[fmt.Sprint("the moment is as shown for a write by clocks that are off by ", d)] = func(l *timeline) (time.Time, int) {
			moment, _ := inside(l)
			return moment.Add(d), refused
		}
	}
	stories["a reboot leaves the clocks ahead, and they are put right and later jump again"] = func(l *timeline) (time.Time, int) {
		l.settings = true
		l.run(time.Second)
		l.shift(6 * time.Second)
		l.unset = [3]time.Duration{-time.Hour, -time.Hour, -time.Hour}
		l.run(5 * time.Second)
		l.shift(0)
		moment, _ := l.run(4 * time.Second)
		l.run(5 * time.Second)
		l.shift(6 * time.Second)
		return moment, refused
	}
	for name, outage := range map[string]func(*timeline, time.Duration){
		"an outage": func(l *timeline, d time.Duration) { l.wait(d) },
		"a reboot of all": func(l *timeline, d time.Duration) {
			l.wait(d)
			l.unset = [3]time.Duration{-time.Hour, -time.Hour, -time.Hour}
		},
		"a stall in which one machine stands still and then has its clock set": func(l *timeline, d time.Duration) {
			l.wait(d)
			l.unset[0] = -d
		},
		"an outage before a batch without times": func(l *timeline, d time.Duration) {
			l.tellers = nil
			l.write()
			l.wait(d)
			l.tellers = []int{0, 1, 2}
		},
	} {
		const d = 6 * time.Second
		// Each step of the clocks is in turn, and the last before a moment leaves them right.
		step := func(l *timeline, to time.Duration) {
			for n := range l.off {
				l.off[n] = to
				l.run(10 * tick)
			}
		}
		stories["clocks that have always been ahead are put right, and as long is "+name] = func(l *timeline) (time.Time, int) {
			l.settings = true
			l.shift(d)
			l.begin()
			l.run(d)
			step(l, 0)
			moment, _ := l.run(time.Second)
			l.run(d)
			outage(l, d)
			return moment, refused
		}
		stories["the clocks are set back for good, by as long as was "+name] = func(l *timeline) (time.Time, int) {
			l.settings = true
			l.run(time.Second)
			outage(l, d)
			moment, _ := l.run(time.Second)
			l.run(time.Second)
			step(l, -d)
			return moment, refused
		}
		stories["the clocks are ahead for a while, by as long as is "+name] = func(l *timeline) (time.Time, int) {
			l.unclear = true
			l.settings = true
			l.run(time.Second)
			step(l, d)
			outage(l, d)
			l.run(d)
			step(l, 0)
			moment, x := l.run(time.Second)
			l.run(d)
			outage(l, d)
			return moment, x
		}
		stories["the clocks are behind for a while, by as long as was "+name] = func(l *timeline) (time.Time, int) {
			l.unclear = true
			l.settings = true
			l.run(time.Second)
			outage(l, d)
			moment, x := l.run(time.Second)
			l.run(time.Second)
			step(l, -d)
			step(l, 0)
			return moment, x
		}
	}
	for _, d := range []time.Duration{-20 * time.Second, -300 * time.Millisecond, 300 * time.Millisecond, 20 * time.Second} {
		stories[fmt.Sprint("a clock is off by ", d, ", and then a witness goes down")] = func(l *timeline) (time.Time, int) {
			l.unclear = true
			l.off[1] = d
			l.run(time.Second)
			l.tellers = []int{0, 1}
			return l.run(time.Second)
		}
		stories[fmt.Sprint("a witness is down, and then a clock jumps by ", d)] = func(l *timeline) (time.Time, int) {
			l.unclear = true
			l.tellers = []int{0, 1}
			l.run(time.Second)
			l.off[1] = d
			return l.run(time.Second)
		}
	}
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newTimeline(t)
			moment, want := story(l)
			l.run(4 * time.Second)
			if want == refused || l.unclear {
				if sides := l.sides(t, moment); l.unclear && !slices.Contains(sides, want) {
					t.Errorf("the cuts that are offered have %v writes, and none has %d", sides, want)
				}
			} else if got, err := l.until(t, moment); err != nil || got != want {
				t.Errorf("the cut has %d writes, not %d (%v)", got, want, err)
			}
		})
	}
}

func TestASlowClockThatCountsNowAndThenPushesNoCutOffTheList(t *testing.T) {
	l := newTimeline(t)
	waver := func() {
		l.off[1] = -time.Hour
		for range 12 {
			for _, tellers := range [][]int{{0, 1}, {0, 1, 2}} {
				l.tellers, l.signers = tellers, []int{0, len(tellers) - 1}
				l.run(tick)
			}
		}
	}
	moment, first := l.run(time.Second)
	l.run(2 * time.Second)
	waver()
	l.shift(-time.Hour)
	_, second := l.run(time.Second)
	l.shift(0)
	l.run(time.Second)
	waver()
	l.run(time.Second)
	if sides := l.sides(t, moment); !slices.Contains(sides, first) || !slices.Contains(sides, second) {
		t.Errorf("the cuts that are offered have %v writes, but the log passes the moment after %d and %d", sides, first, second)
	}
}

func TestOfManyPassesOfAMomentTheFirstAndLastAreListed(t *testing.T) {
	l := newTimeline(t)
	moment, first := l.run(time.Second)
	var last int
	for range 12 {
		l.run(time.Second)
		l.shift(-time.Hour)
		_, last = l.run(tick)
		l.shift(0)
	}
	l.run(2 * time.Second)
	if sides := l.sides(t, moment); sides[0] != first || sides[len(sides)-1] != last || len(sides) > 11 {
		t.Errorf("the cuts that are offered have %v writes, and not %d to %d", sides, first, last)
	}
}

// The first certificate after the pause is of a batch that was sent 2 s into it.
func TestRightClocksDateAMomentInThePauseOfANeededWitness(t *testing.T) {
	l := newTimeline(t)
	l.settings, l.tellers = true, []int{0, 1}
	l.run(time.Second)
	moment, want := l.wait(2 * time.Second)
	l.off[1], l.unset[1] = 2*time.Second, 2*time.Second
	l.run(tick)
	l.wait(2 * time.Second)
	l.off[1], l.unset[1] = 0, 0
	l.run(2 * time.Second)
	for later, want := range map[time.Duration]int{0: want, 2 * time.Second: want, 3*time.Second + 3*tick/2: want + 1} {
		if got, err := l.until(t, moment.Add(later)); err != nil || got != want {
			t.Errorf("%v later, the cut has %d writes, not %d (%v)", later, got, want, err)
		}
	}
}

// pause has a witness see the batches of a while only at its end. It returns a moment in the middle.
func (l *timeline) pause(witness int, d time.Duration) (moment time.Time, x int) {
	usual, off := l.signers, l.off[witness]
	l.signers = []int{(witness + 1) % 3, (witness + 2) % 3}
	slices.Sort(l.signers)
	for left := d; left > 0; left -= 2 * tick {
		l.off[witness] = off + left
		l.write()
		if at, count := l.run(tick); left > d/2 {
			moment, x = at, count
		}
	}
	l.signers, l.off[witness] = usual, off
	return moment, x
}

// One clock is wrong, two witnesses are paused in turn, and the archive may lack one's times.
func TestACutAtAMomentWithAWrongClockAndPauses(t *testing.T) {
	lengthy.Test(t)
	for _, wrong := range []time.Duration{0, -20 * time.Second, -time.Second, time.Second, 20 * time.Second} {
		for _, tellers := range [][]int{{0, 1, 2}, {0, 1}, {0, 2}, {1, 2}} {
			for _, paused := range [][2]int{{0, 1}, {1, 0}, {1, 2}, {2, 1}} {
				t.Run(fmt.Sprint(wrong, tellers, paused), func(t *testing.T) {
					t.Parallel()
					l := newTimeline(t)
					l.off[0] = wrong
					l.run(4 * tick)
					l.tellers = tellers
					first, x := l.pause(paused[0], 2*time.Second)
					second, y := l.pause(paused[1], 2*time.Second)
					l.run(3 * time.Second)
					for moment, want := range map[time.Time]int{first: x, second: y} {
						got, err := l.until(t, moment)
						if err != nil && wrong != 0 {
							if sides := l.sides(t, moment); !slices.ContainsFunc(sides, func(got int) bool { return want-2 <= got && got <= want }) {
								t.Errorf("the cuts that are offered have %v writes, and none has about %d", sides, want)
							}
						} else if err != nil || got < want-2 || got > want {
							t.Errorf("the cut has %d writes, not %d (%v)", got, want, err)
						}
					}
				})
			}
		}
	}
}

// The witnesses see each batch 3 ms apart. The archive has the times of some, and a history has asked others.
func TestACutLeavesOutABatchAtTheTimeThatAnyHistoryGives(t *testing.T) {
	build := func(tellers ...int) *timeline {
		l := newTimeline(t)
		l.off, l.tellers = [3]time.Duration{0, 3 * time.Millisecond, 6 * time.Millisecond}, tellers
		for range 3 {
			l.write()
			l.run(tick)
		}
		return l
	}
	for _, asked := range [][]int{{0, 1, 2}, {1, 2}, {0, 2}} {
		live := build(asked...)
		r := follow.NewReplay(t.Context(), live.File, 0, ledger.New(live.File, 0), &live.stretches)
		defer r.Close()
		if err := r.To(4); err != nil {
			t.Fatal(err)
		}
		for before := 2; before <= 4; before++ {
			step, err := r.Step()
			if err != nil {
				t.Fatal(err)
			}
			for _, archived := range [][]int{{0, 1, 2}, {0, 1}, {0, 2}, {0}} {
				l := build(archived...)
				got, err := l.until(t, step.Earliest)
				if len(archived) < 3 && err != nil && slices.Contains(l.sides(t, step.Earliest), before) {
					continue // a missing witness may have certified it by then
				}
				if err != nil || got != before {
					t.Errorf("dated by %v and cut by %v: %d writes, not %d (%v)", asked, archived, got, before, err)
				}
			}
		}
	}
}

// The batches after a cut are only scanned, and yet their times say where it ends.
func TestAnArchivesKeeperCannotMoveACut(t *testing.T) {
	for name, forge := range map[string]func(*follow.Stretch){
		"times":       func(s *follow.Stretch) { s.Times[0].Batches[0].Seen++ },
		"certificate": func(s *follow.Stretch) { s.Settlement.Certificate.Signers[0].Seen++ },
	} {
		l := newTimeline(t)
		moment, _ := l.run(time.Second)
		l.run(tick)
		forge(l.stretches[len(l.stretches)-1])
		l.run(2 * time.Second)
		if got, err := l.until(t, moment); err == nil {
			t.Errorf("with forged %s, the cut has %d writes", name, got)
		}
	}
}

func TestAStepIsNotPastAMomentByAJump(t *testing.T) {
	l := newTimeline(t)
	l.run(time.Second)
	l.shift(time.Hour)
	l.run(time.Second)
	l.shift(0)
	moment, x := l.run(time.Second)
	l.run(time.Second)
	r := follow.NewReplay(t.Context(), l.File, 0, ledger.New(l.File, 0), &l.stretches)
	defer r.Close()
	for batch := 1; ; batch++ {
		step, err := r.Step()
		if err != nil {
			t.Fatal(err)
		}
		if step.Past(moment) {
			if writes := batch - 2; writes <= x || writes > x+3 {
				t.Errorf("write %d is past a moment after write %d", writes, x)
			}
			return
		}
	}
}

func TestACutIsDatedByClocksThatWerePutRight(t *testing.T) {
	b := followtest.NewBank(t)
	d := b.Disks[0]
	d.Wait(24 * time.Hour)
	d.Wait(-24 * time.Hour)
	b.Show()
	if got := take(t, b, 3).Time; got.UnixNano() != d.Now {
		t.Errorf("it is as of %v", got)
	}
}
