package through

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

const (
	tick    = time.Millisecond
	perTick = 40 // requests that the program and its agent can finish
	round   = 10 * tick
)

// world has a door before one queue, which stamps share with requests unless it is in the agent. Its time is simulated.
type world struct {
	door
	now      time.Duration
	queue    []time.Duration // deadlines, and zero for a stamp
	inRound  [][]time.Duration
	waiters  []*waiter
	stampDue time.Duration
	stalled  bool
	inAgent  bool
	sent     []time.Duration // when each in the agent's queue was
	keeps    int             // so many more requests wait for a lock

	served, refused, mostWaiting int
	longestQueue                 time.Duration
}

func newWorld() *world {
	w := &world{now: time.Second, inRound: make([][]time.Duration, round/tick)}
	w.unsent, w.clock, w.window = new(atomic.Int64), func() time.Duration { return w.now }, usualWindow
	w.longestPath = mostDelay / 2
	return w
}

type until struct {
	context.Context
	at time.Duration
}

func (u until) Deadline() (time.Time, bool) { return began.Add(u.at), true }

// run makes so many calls in each tick, each with so much time.
func (w *world) run(span time.Duration, calls int, has time.Duration) {
	for end := w.now + span; w.now < end; w.now += tick {
		for range calls {
			if w.refusal(until{at: w.now + has}) > 0 {
				w.refused++
				continue
			}
			waits, sound := w.enter(until{at: w.now + has})
			if sound {
				w.stampDue = w.now
			}
			switch {
			case waits != nil:
				w.waiters = append(w.waiters, waits)
			default:
				w.queue = append(w.queue, w.now+has)
			}
		}
		w.wakeWaiters()
		if w.inAgent {
			w.stampAtOnce()
		} else if w.now == w.stampDue {
			w.queue = append(w.queue, 0)
		}
		if !w.stalled {
			w.work()
		}
		w.mostWaiting, w.longestQueue = max(w.mostWaiting, len(w.waiters)), max(w.longestQueue, time.Duration(len(w.queue)/perTick)*tick)
	}
}

func (w *world) stampAtOnce() {
	for len(w.sent) < len(w.queue) {
		w.sent = append(w.sent, w.now)
	}
	var behind time.Duration
	if len(w.sent) > 0 {
		behind = w.now - w.sent[0]
	}
	if w.sent = w.sent[min(len(w.sent), perTick):]; w.now == w.stampDue && w.sounded(w.now, behind) {
		w.stampDue = w.now + soundEvery
	}
}

func (w *world) wakeWaiters() {
	for ; len(w.waiters) > 0; w.waiters = w.waiters[1:] {
		switch first := w.waiters[0]; {
		case first.ended && <-first.told:
			w.queue = append(w.queue, first.deadline)
		case first.ended:
			w.refused++
		case first.deadline <= w.now:
			w.giveUp(first)
		default:
			return
		}
	}
}

func (w *world) work() {
	var begun []time.Duration
	for ; len(w.queue) > 0 && len(begun) < perTick; w.queue = w.queue[1:] {
		switch {
		case w.queue[0] != 0 && w.keeps > 0:
			w.keeps--
		case w.queue[0] != 0:
			begun = append(begun, w.queue[0])
		case w.sounded(w.now, 0):
			w.stampDue = w.now + soundEvery
		}
	}
	for _, deadline := range w.inRound[0] {
		// Its release has the same way to go.
		if w.leave(false); w.now+round+time.Duration(len(w.queue)/perTick)*tick < deadline {
			w.served++
		}
	}
	w.inRound = append(w.inRound[1:], begun)
}

func TestAnOverloadedWorkerKeepsItsGoodputAndItsRenewals(t *testing.T) {
	lengthy.Test(t)
	for _, has := range []time.Duration{250 * time.Millisecond, 5 * time.Second} {
		for _, times := range []int{3, 10} {
			t.Run(fmt.Sprint(times, " times with ", has), func(t *testing.T) { overload(t, newWorld(), times, has) })
		}
	}
}

func TestAWorkerLeavesLittleWorkWithAnAgentWhoseServersAreFull(t *testing.T) {
	lengthy.Test(t)
	for _, has := range []time.Duration{250 * time.Millisecond, 5 * time.Second} {
		for _, times := range []int{3, 10} {
			w := newWorld()
			w.inAgent = true
			t.Run(fmt.Sprint(times, " times with ", has), func(t *testing.T) { overload(t, w, times, has) })
		}
	}
}

func overload(t *testing.T, w *world, times int, has time.Duration) {
	w.run(time.Second, perTick/2, has)
	for range 5 {
		w.served = 0
		if w.run(2*time.Second, times*perTick, has); w.served < 2000*perTick*85/100 {
			t.Errorf("it has served %d of %d", w.served, 2000*perTick)
		}
	}
	if w.refused == 0 || w.longestQueue > 400*time.Millisecond || w.mostWaiting > 200_000 {
		t.Errorf("%d were refused, a renewal could wait for %v, and %d calls waited", w.refused, w.longestQueue, w.mostWaiting)
	}
	w.run(4*time.Second, perTick/2, has)
	w.served, w.refused = 0, 0
	if w.run(time.Second, perTick/2, has); w.served != 1000*perTick/2 || w.window < usualWindow {
		t.Errorf("afterwards it serves %d, with a window of %d", w.served, w.window)
	}
}

// Each of its goroutines runs once in two seconds: those that start calls, then those that have answers, then the one that asks for stamps.
func TestAStarvedWorkerGoesOnRefusing(t *testing.T) {
	w := newWorld()
	w.run(time.Second, perTick/2, 5*time.Second)
	for pass := range 12 {
		for range 50_000 {
			if call := (until{at: w.now + 5*time.Second}); w.refusal(call) == 0 {
				w.enter(call)
			}
		}
		if pass >= 5 && (len(w.line) > manyUnsent+1 || w.window >= usualWindow) {
			t.Errorf("in pass %d, %d calls wait before a window of %d", pass, len(w.line), w.window)
		}
		w.now += 2 * time.Second
		for _, waits := range slices.Clone(w.line) {
			if waits.deadline <= w.now && !waits.ended {
				w.giveUp(waits)
			}
		}
		for range w.open {
			w.leave(false)
		}
		w.sounded(w.now, 0)
	}
}

func TestABacklogIsNoOverload(t *testing.T) {
	w := newWorld()
	w.run(time.Second, perTick/2, 5*time.Second)
	w.stalled = true
	w.run(1200*time.Millisecond, perTick/2, 5*time.Second)
	w.stalled = false
	w.run(3*time.Second, perTick/2, 5*time.Second)
	if w.run(time.Second, 0, 0); w.served != 5200*perTick/2 {
		t.Errorf("it has served %d, and refused %d", w.served, w.refused)
	}
}

func TestWaitersForALockDoNotFillTheWindowForLong(t *testing.T) {
	w := newWorld()
	w.run(time.Second, 3*perTick, 250*time.Millisecond)
	w.run(300*time.Millisecond, 0, 0)
	w.keeps, w.served, w.refused = 5000, 0, 0
	w.run(tick, 5000, time.Minute)
	w.run(time.Second, 1, 2*time.Second)
	if w.run(time.Second, 0, 0); w.keeps > 0 || w.served != 1000 {
		t.Errorf("%d waiters are unsent, and of the other calls %d are served and %d refused", w.keeps, w.served, w.refused)
	}
}
