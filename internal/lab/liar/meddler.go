package liar

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// meddler is what a lying coordinator and a lying gateway share: the real Env, dice and timers.
type meddler struct {
	core.Env
	timers []timer // ascending by time
}

// forgiving drops what is sent to a server that the roster no longer has, as a real node's Env does.
// A meddler's timers can outlast a change of members. The simulator's Env takes such a message for a bug.
type forgiving struct {
	core.Env
	roster *core.Roster
}

// SetRoster implements core.Env.
func (e *forgiving) SetRoster(r *core.Roster) {
	e.roster = r
	e.Env.SetRoster(r)
}

// Send implements core.Env.
func (e *forgiving) Send(to core.Peer, m wire.Message) {
	if e.roster != nil && !to.Role.IsClient() {
		if _, listed := e.roster.Node(to); !listed {
			return
		}
	}
	e.Env.Send(to, m)
}

type timer struct {
	at time.Duration
	f  func()
}

func (l *meddler) at(when time.Duration, f func()) {
	i := len(l.timers)
	for i > 0 && l.timers[i-1].at > when {
		i--
	}
	l.timers = slices.Insert(l.timers, i, timer{when, f})
}

// step runs the timers that are due, and then the honest core.
func (l *meddler) step(honest core.Core) time.Duration {
	for now := l.Now(); len(l.timers) > 0 && l.timers[0].at <= now; {
		f := l.timers[0].f
		l.timers = l.timers[1:]
		f()
	}
	next := honest.Step()
	if len(l.timers) > 0 {
		next = min(next, l.timers[0].at)
	}
	return next
}

func (l *meddler) upTo(n int) int { return int(l.Rand() % uint64(n)) }

func (l *meddler) soon(f func()) { l.at(l.Now()+time.Millisecond<<l.upTo(10), f) }

// mistime drops, delays or repeats a message, and reports whether that stands in for its delivery.
func (l *meddler) mistime(deliver func()) bool {
	how := l.upTo(3)
	if how > 0 {
		l.soon(deliver)
	}
	return how < 2
}

// garble returns a copy of a message with one byte changed, or nil if that no longer parses.
func (l *meddler) garble(m wire.Message) wire.Message {
	b := wire.Append(nil, m)
	if len(b) == 1 {
		return nil
	}
	i := 1 + l.upTo(len(b)-1)
	b[i] = []byte{0, 0xff, b[i] + 1, b[i] - 1}[l.upTo(4)]
	m, _ = wire.Decode(b) // nil if it fails
	return m
}
