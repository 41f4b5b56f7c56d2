package session

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file lets a crowd's reads and their releases wait for a write's frame, or for each other. See journal/reads-that-ride.md.

const (
	// They wait for at most so many spacings, which is up to eight rounds.
	rideSpacings = 16
	// Where no leader says that a write waits for one of them, they wait for only so many, and for half of longestRide.
	blindSpacings = 4
	// A call waits for at most this part of the time to its deadline, since its release may wait too.
	rideShare = 4
	// A session remembers so many wanted requests. One with more sends frames often anyway.
	maxWanted = 16
)

// ride is what ends that wait early.
type ride struct {
	pressed bool          // a call that is more than a read has come since the last frame
	by      time.Duration // the first of the waiting calls' limits, or zero
	wanted  []uint64      // held requests that a write is said to wait for
	calls   peak          // those under way at once
	// A call with an earlier deadline than this needs a turn. Any goroutine may read it.
	patientFrom atomic.Int64
}

// peak is the highest count of the last one or two spans.
type peak struct {
	most [2]int
	span time.Duration
}

func (p *peak) note(now time.Duration, count int) {
	if span := now / callsRemembered; span != p.span {
		p.span, p.most = span, [2]int{0, p.most[0]}
	}
	p.most[0] = max(p.most[0], count)
}

// onlyReads reports whether a request's call does nothing but read records.
func (r *Request) onlyReads() bool {
	switch r.Op.Verb {
	case wire.Acquire, wire.Try, wire.Get, wire.Hold, wire.HoldOn, wire.Peek:
		return !r.Op.Exclusive() && (r.Rounds == nil || !r.Rounds.OfWrite)
	default:
		return false
	}
}

// join is given each request that is to be sent, and again when its end is.
func (d *ride) join(r *Request) {
	d.pressed = d.pressed || !r.onlyReads() || r.closing != 0 && (r.closing != wire.Release || r.awaited || slices.Contains(d.wanted, r.Op.Number))
}

// limit is given the deadline of each new call.
func (d *ride) limit(deadline, now time.Duration) {
	if deadline != 0 {
		by := now + max(deadline-now, 0)/rideShare
		d.by = min(cmp.Or(d.by, by), by)
	}
}

// pressing reports whether the next frame has more than reads and releases that nobody waits for.
func (o *outbox) pressing() bool { return o.ride.pressed || len(o.requests[writes])+len(o.heavy) > 0 }

// longestRide is zero outside a crowd.
func (s *Session) longestRide() time.Duration {
	spacing := s.outbox.crowd.spacing(s.outbox.pacer.Round())
	if s.route.direct && wire.HurriedReaders.In(s.header.Rules) {
		return min(rideSpacings*spacing, longestRide)
	}
	return min(blindSpacings*spacing, longestRide/2)
}

// ridesUntil is when a frame of reads leaves at the latest, or zero if waiting would bring it no company, or the window no room for any.
func (s *Session) ridesUntil() time.Duration {
	o, wait := &s.outbox, s.longestRide()
	if s.closed || o.crowded || o.crowd.pace.within(wait) <= 1 || s.missingCalls() <= 0 {
		return 0
	}
	until := o.pacer.Last() + wait
	return min(until, cmp.Or(o.ride.by, until))
}

// missingCalls is how many fewer calls wait for a frame than have lately been under way at once.
// A program with a fixed number of callers makes no further call while all of them wait here.
func (s *Session) missingCalls() int {
	o := &s.outbox
	return max(o.ride.calls.most[0], o.ride.calls.most[1]) - len(o.closings) - o.waiting()
}

// stepRide comes before a turn decides on its frame.
func (s *Session) stepRide() {
	o, patientFrom := &s.outbox, time.Duration(0)
	o.ride.wanted = slices.DeleteFunc(o.ride.wanted, func(op uint64) bool {
		r := s.requests.Get(op)
		return r == nil || r.closing != 0
	})
	o.ride.calls.note(s.now, len(o.closings)+o.waiting()+len(s.releases)+s.open[reads]+s.open[writes])
	if wait := s.longestRide(); wait > 0 {
		patientFrom = s.now + (rideShare+1)*wait
	}
	if o.ride.patientFrom.Load() != int64(patientFrom) { // so that callers keep it in their caches
		o.ride.patientFrom.Store(int64(patientFrom))
	}
}

// MayWait reports whether a read with this deadline can be left for the session's next turn. Any goroutine may call it.
func (s *Session) MayWait(deadline time.Duration) bool {
	return deadline == 0 || int64(deadline) >= s.outbox.ride.patientFrom.Load()
}

// receiveHurry lets a release leave as soon as a write would.
func (s *Session) receiveHurry(m *wire.Hurry) {
	switch d, r := &s.outbox.ride, s.requests.Get(m.Op); {
	case r == nil || m.Session != s.stamp.Session || r.sent:
	case r.closing != 0:
		d.pressed = true
	case len(d.wanted) < maxWanted:
		d.wanted = append(d.wanted, m.Op)
	}
}
