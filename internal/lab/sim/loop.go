package sim

import (
	"log/slog"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// A turn starts at most this long after its cause, so that events come in bursts.
	turnDelay = 50 * time.Microsecond
	// As in the real loop, no sleep is longer.
	maxSleep = 500 * time.Millisecond
	// A core that asks this many times in a row to step again at once would burn a CPU.
	maxSpins = 5000
)

// loop runs one core of one process, and is its core.Env.
type loop struct {
	*Node
	shard    uint16
	core     core.Core
	roster   *core.Roster
	log      *slog.Logger
	inbox    []func()
	turnDue  bool
	alarmAt  time.Duration // by the node's clock; zero if none is set
	spins    int
	dead     bool
	fenceDue bool
	// unprovenSince is when it started, if nothing then showed its disk to be current.
	unprovenSince time.Duration
	links         []*link // with clients, or a client's with servers
}

func newLoop(n *Node, shard uint16) *loop {
	l := &loop{Node: n, shard: shard, roster: core.NewRoster(n.Member.File, shard, n.key())}
	l.log = slog.New(handler{l})
	return l
}

// after runs f once d has passed and the process is not paused.
func (l *loop) after(d time.Duration, f func()) {
	l.w.After(d, func() {
		switch {
		case l.dead:
		case l.paused:
			l.frozen = append(l.frozen, func() { l.after(0, f) })
		default:
			f()
		}
	})
}

func (l *loop) post(f func()) {
	l.inbox = append(l.inbox, f)
	l.wake()
}

func (l *loop) wake() {
	if !l.turnDue {
		l.turnDue = true
		l.after(l.w.upTo(turnDelay), l.turn)
	}
}

func (l *loop) turn() {
	burst := l.inbox
	l.inbox, l.turnDue = nil, false
	for _, call := range burst {
		call()
		if l.dead {
			return
		}
	}
	l.fenceSoon()
	now := l.Now()
	next := min(l.core.Step(), now+maxSleep)
	if l.w.stepped != nil {
		l.w.stepped(l)
	}
	if next <= now {
		l.spins++
		if l.spins > maxSpins {
			l.w.Failf("%s never sleeps", l.Name)
		}
		l.wake()
		return
	}
	l.spins = 0
	if l.alarmAt <= now || next < l.alarmAt {
		l.alarmAt = next
		l.after(l.clock.until(next), func() {
			if l.alarmAt == next {
				l.alarmAt = 0
				l.wake()
			}
		})
	}
}

func (l *loop) Rand() uint64      { return l.w.rng.Uint64() }
func (l *loop) Log() *slog.Logger { return l.log }

func (l *loop) Fail(err error) {
	if !l.dead {
		l.fail(err, false)
	}
}

func (l *loop) SendFinished(to core.Peer, m wire.Message, finish func()) {
	finish()
	l.Send(to, m)
}

// Go runs work and done at two separate later times, so a crash can come between.
func (l *loop) Go(work, done func()) { l.beside(0, l.w.Work+l.Slow, work, done) }

// Compute is part of the core's own pace, which Slow does not change.
func (l *loop) Compute(work, done func()) { l.beside(l.Applying, l.w.Work, work, done) }

func (l *loop) beside(least, most time.Duration, work, done func()) {
	half := most / 2
	l.after(least+l.w.upTo(half), func() {
		l.saveTime = 0
		if work(); done != nil {
			l.after(l.saveTime+l.w.upTo(half), func() { l.post(done) })
		}
	})
}

func (l *loop) Reached(core.Stage, uint64, int64) {}
