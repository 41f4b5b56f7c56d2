package session

import (
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file is a session's share of a request across shards, which package span
// directs. Left to itself, a session never releases a pin with which
// the home may commit. It abandons the pin, which is always safe.

const maxForgets = 4096 // in one frame

// Leg is the Watcher of one shard's share of a request.
type Leg interface {
	// Numbered says that the request is going into a frame, and has its Ref. It gets another if it has to be sent again.
	Numbered()
	// Waits says that the request is not to be granted at once: it is in a queue, must be sent again, or its answer is overdue.
	Waits()
	// Posting reports whether the request's post has been handed to its home, and has yet to end.
	Posting() bool
	// Recall takes the grant back, unless the caller has been given it. Granted
	// is then called again once the lease is sure.
	Recall() bool
	// Pledged returns the pin's writes, once they may have been sent to the
	// home. From then on the witnesses may save them before the session asks.
	Pledged() ([]wire.Write, bool)
	// Broken reports whether any of the legs has been lost.
	Broken() bool
	// Failed says that the home has refused the commit for lack of room. The one that follows must only save the job's ids as failed.
	Failed()
	// Postponed says whether the home's commit waits for room, and so has written nothing. It reports whether the caller has given up.
	Postponed(waits bool) (withdrawn bool)
}

// across is what the next frame has to say about other shards.
type across struct {
	cites     []wire.Citation // by shard
	forgets   []uint64
	forgetBy  time.Duration
	forgotIn  uint64 // the last frame that had any
	unwritten int    // commits whose pins have yet to end
	postponed postponed
	latest    wire.Citation // see Latest
}

func (r *Request) isPin() bool { return r.Op.Verb == wire.Pin || r.Op.Verb == wire.TryPin }

// trails reports whether a request's end is a pin's write, for which neither its caller nor any other is known to wait.
func (r *Request) trails() bool { return r.isPin() && r.closing == wire.Commit && !r.awaited }

// asked returns the writes with which the worker has let the request end, if it has.
func (r *Request) asked() ([]wire.Write, bool) {
	if r.applies() {
		return r.Job.Writes, r.allHeld()
	} else if r.Op.Verb == wire.Get {
		return nil, r.allHeld()
	}
	if r.isPin() && r.closing != wire.Release {
		if p, ok := r.leg(); ok {
			return p.Pledged()
		}
	}
	return r.writes, r.sent
}

// ToReserve is how many bytes a granted pin must reserve for writes. Its home may be asked to commit only after that.
// A pin that was drawn in a full shard reserves for any growth, which asks whether the shard has reopened.
func (r *Request) ToReserve(writes []wire.Write) int {
	state := func(i int) job.State { return r.Records[i].State() }
	bytes := job.ToReserve(writes, state)
	isID := func(i int) bool { return wire.IsOnce(r.Op.Claims[i].Name) }
	if r.room != warned || !job.Grows(job.OnRecords(writes, isID), state) {
		return bytes
	}
	return max(bytes, 1)
}

// recall spares a leg whose lease is in doubt while later legs still wait, so
// that an outage costs such a request no place either.
func (s *Session) recall(r *Request) bool {
	leg, ok := r.leg()
	if !ok || !r.granted || r.lost || r.finished {
		return false
	}
	if recalled := leg.Recall(); !recalled {
		return false
	}
	r.granted, r.recalled, s.heldBack = false, true, append(s.heldBack, r)
	s.patience.expect(r.RunBy) // stepLate passed it over while it was granted
	return true
}

// drop gives a request up on the session's own account.
func (s *Session) drop(r *Request) {
	if r.isPin() && r.granted && !r.neverPledged() {
		s.Orphan(r)
	} else {
		s.Release(r)
	}
}

// neverPledged reports whether a pin has ended before its writes went to its home. They then never will, so it need not wait for a home that may be down.
func (r *Request) neverPledged() bool {
	leg, ok := r.leg()
	if !ok || !r.finished {
		return false
	}
	_, pledged := leg.Pledged()
	return !pledged
}

// waits tells a leg so, unless it has had its grant.
func (r *Request) waits() {
	if leg, ok := r.leg(); ok && !r.granted && !r.recalled {
		leg.Waits()
	}
}

func (r *Request) leg() (leg Leg, ok bool) {
	if r.Rounds != nil {
		leg, ok = r.Watcher.(Leg)
	}
	return leg, ok
}

// stall notes that an answer is overdue.
func (s *Session) stall() {
	if !s.stalled.Swap(true) && len(s.file.Shards) > 1 {
		for _, r := range s.calls() {
			r.waits()
		}
	}
}

// PinsMayLead reports whether a pin may be sent before its home here is certified.
// The shard can bar an orphan from a later request only once it has the session.
func (s *Session) PinsMayLead() bool {
	return s.stamp.Frame > 0 && wire.PinsBeforeHome.In(s.header.Rules)
}

// Ref names a request that is in a frame.
func (s *Session) Ref(r *Request) wire.Ref {
	return wire.Ref{Shard: s.Shard, Session: s.stamp.Session, Op: r.Op.Number}
}

// Latest is the batch of the last certified delivery.
func (s *Session) Latest() wire.Citation {
	if s.across.latest.Index < s.header.Index {
		s.across.latest = s.header.Cite(s.file.ID)
	}
	return s.across.latest
}

// Now is the time of this turn.
func (s *Session) Now() time.Duration { return s.now }

// Decide is Commit for a transfer's home, with the writes for its pins.
func (s *Session) Decide(r *Request, writes []wire.Write, legs *wire.Across) {
	r.Op.Rest = &wire.Op{Across: legs}
	s.Commit(r, writes)
}

// Orphan leaves a granted pin to end as its home decides.
func (s *Session) Orphan(r *Request) { s.close(r, wire.Abandon, nil) }

// AwaitPins follows a home's commit. The session then does not close before PinsEnded.
func (s *Session) AwaitPins() { s.across.unwritten++ }

// PinsEnded has a home forget its commit, if all the pins were written. Otherwise the witnesses still need it.
func (s *Session) PinsEnded(home wire.Ref, written bool) {
	a := &s.across
	if home.Session != s.stamp.Session {
		return
	}
	if a.unwritten--; written {
		if len(a.forgets) == 0 {
			a.forgetBy = s.now + forgetWithin
		}
		a.forgets = append(a.forgets, home.Op)
		a.postponed.madeRoom(s.now)
	}
}

// Cite says that what the session is asked next depends on another shard's batch.
func (s *Session) Cite(shard uint16, batch wire.Citation) {
	if s.across.cites == nil {
		s.across.cites = make([]wire.Citation, len(s.file.Shards))
	}
	if batch.Index > s.across.cites[shard].Index {
		s.across.cites[shard] = batch
	}
}

func (a *across) due(now time.Duration) bool { return len(a.forgets) > 0 && now >= a.forgetBy }

// forgotten hurries the Forgets of a session that is closing, and reports whether they are certified.
func (s *Session) forgotten() bool {
	s.across.forgetBy = 0
	return s.across.unwritten+len(s.across.forgets) == 0 && s.stamp.Frame >= s.across.forgotIn
}

// pack starts a frame.
func (a *across) pack(c *codec.Coder, op *wire.Op, frame uint64) {
	for shard, batch := range a.cites {
		if batch.Index != 0 {
			*op = wire.Op{Verb: wire.Cite, Shard: uint16(shard), Number: batch.Index, Hash: batch.Hash}
			op.Code(c)
		}
	}
	clear(a.cites)
	n := min(len(a.forgets), maxForgets)
	for _, number := range a.forgets[:n] {
		op.Verb, op.Number, a.forgotIn = wire.Forget, number, frame
		op.Code(c)
	}
	a.forgets = append(a.forgets[:0], a.forgets[n:]...)
}
