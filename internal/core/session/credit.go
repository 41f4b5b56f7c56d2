package session

import (
	"math"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file bounds the bytes of long values that are on their way to the log. The window counts requests, and so cannot keep those from
// filling a thin link for seconds, which the witnesses would hold against the leader. What has no credit waits in the outbox, unsigned.
//
// Credit returns with a frame's certificate, or with a witness's word that its log has the frame. So a leader can withhold it only
// by keeping a write out of the log, which stalls all its replies.
//
// Witnesses cannot protect a write that has not been sent. So one that has waited for up to longestUnplaced asks for its locks without credit,
// which gives it its place in the queues, and only its commit waits on.

const (
	// An operation whose values are shorter than this needs no credit, since the window bounds those well enough.
	longValues  = 512
	firstCredit = 4 << 10
)

// credit is in bytes of values. Invariant: used is packed plus the values of the uncertified frames.
type credit struct {
	limit, used int
	packed      int // by the frame that is being made
	// usual is the mean of the last few commits. A request for an exclusive lock takes that much, or far more would be granted than can commit in time.
	usual       int
	last, asked uint64 // the last frame that has taken any, and the last that the witnesses are to confirm
	short       bool   // an operation has had to wait since all credit was last back
	shrunk      bool
}

func committed(r *Request) (bytes int) {
	for i := range r.writes {
		bytes += len(r.writes[i].Value)
	}
	return bytes
}

// price is how much credit a request's next operation takes.
func (c *credit) price(r *Request) (bytes int) {
	switch {
	case r.closing == wire.Commit && !r.finished:
		bytes = committed(r)
	case r.framed:
	case r.applies():
		for i := range r.Job.Plan.Changes {
			bytes += len(r.Job.Plan.Changes[i].Value)
		}
	case c.usual >= longValues && r.Op.Exclusive():
		bytes = c.usual
	}
	if bytes < longValues {
		return 0
	}
	return bytes
}

// spend is given each request as an operation of it is framed.
func (c *credit) spend(r *Request) {
	price := c.price(r)
	if c.used, c.packed = c.used+price, c.packed+price; r.closing == wire.Commit {
		c.usual += (committed(r) - c.usual) / 4
	}
}

// sent moves what has been packed to its frame.
func (c *credit) sent(f *sentFrame) {
	if c.packed > 0 {
		f.values, f.ahead, c.packed, c.last = c.packed, c.used, 0, f.Number
	}
}

// affords is how many operations like a request's next may be framed now. One may always be under way, however long.
func (s *Session) affords(r *Request) (operations int) {
	c := &s.outbox.credit
	price := c.price(r)
	switch {
	case price == 0, !r.framed && !s.route.direct: // no witness could confirm the frames of a gateway's worker
		return math.MaxInt
	case !r.framed && len(s.outbox.heavy) > 0: // commits go first
	case c.used == 0:
		operations = max(c.limit/price, 1)
	case !s.valuesQueue():
		operations = max(c.limit-c.used, 0) / price
	}
	c.short = c.short || operations == 0
	return operations
}

// placedAt is when a write that has no credit asks for its locks all the same.
func (s *Session) placedAt(r *Request) time.Duration {
	if r.made == 0 {
		return s.never()
	}
	at := s.now - r.made.until(s.now) + longestUnplaced
	if o := &s.outbox; o.credit.packed+o.packed[writes] > 0 {
		return at - placeEarly
	}
	return at
}

// stepCredit is when the next write stops waiting for credit.
func (s *Session) stepCredit() time.Duration {
	if r := s.outbox.nextWrite(); r != nil && s.placedAt(r) > s.now {
		return s.placedAt(r)
	}
	return s.never()
}

// packWrite takes a write's credit. Without that an Apply becomes a request for its locks, unless it has a turn to keep.
func (s *Session) packWrite(r *Request) {
	if s.affords(r) > 0 || r.Job != nil && r.Job.Plan.Turn.Line != 0 {
		s.outbox.credit.spend(r)
	} else if r.applies() {
		r.Op.Verb = wire.Acquire
	}
}

func (s *Session) affordsCommit() bool {
	return len(s.outbox.heavy) > 0 && s.affords(s.outbox.heavy[0]) > 0
}

// valuesQueue reports whether the oldest frame that has credit is late, since the longer a queue, the later an answer tells of it.
func (s *Session) valuesQueue() bool {
	for i := range s.frames {
		if f := &s.frames[i]; f.values > 0 {
			return s.now-f.at > s.timely()
		}
	}
	return false
}

// timely is how long a frame may take. The window can mistake a standing queue for a long path, so that counts only if the witnesses bear it out.
func (s *Session) timely() time.Duration {
	path := min(s.rounds.base, max(overdueAfter/2, 3*s.relays.queue.trip))
	return path + max(longRound, path)
}

// refund returns a frame's credit. If that is late, the limit falls below what would have been in time.
// A limit that is too low doubles in a round, or grows by a quarter once it has ever fallen.
func (s *Session) refund(f *sentFrame) {
	if f.values == 0 {
		return
	}
	c, took, timely := &s.outbox.credit, s.now-f.at, s.timely()
	switch {
	case took > timely:
		c.limit, c.shrunk = min(c.limit, int(time.Duration(f.ahead)*timely/took)*3/4), true
	case c.short && c.shrunk:
		c.limit += f.values / 4
	case c.short:
		c.limit += f.values
	}
	c.limit, c.used, f.values = min(c.limit, 2*maxUncertified), c.used-f.values, 0
	c.short = c.short && c.used > 0
}

// askForCredit has the witnesses confirm the frames whose credit a write waits for. They are given those first, and so hold the leader to them.
func (s *Session) askForCredit() {
	c := &s.outbox.credit
	if c.used == 0 || c.asked >= c.last {
		return
	}
	if r := s.outbox.nextWrite(); r == nil || s.affords(r) > 0 {
		return
	}
	c.asked, s.lastWrite = c.last, max(s.lastWrite, c.last)
	s.relay()
	m := s.relayOf(0, 0)
	m.Confirm = c.last
	s.toWitnesses(m)
}

func (s *Session) receiveStamped(from core.Peer, m *wire.Stamped) {
	if from.Role != cluster.Witness || m.Session != s.stamp.Session {
		return
	}
	for i := 0; i < len(s.frames) && s.frames[i].Number <= m.Frame; i++ {
		s.refund(&s.frames[i])
	}
}
