package session

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// An answer is also late when the link is slow for its size, and copies would make it later still. This file decides
// which copies are worth sending or asking for. Small ones always are, so a leader gains nothing by sending slowly.

const (
	// A larger reply is not copied while it may still be arriving.
	smallCopy = 16 << 10
	// Behind a queue, only a reply that is about as long as the countersignature beside it is copied by all.
	tinyCopy = 2 << 10
	// On a link of at least this many bytes a second, a reply that keeps coming is never copied.
	slowestLink = 32 << 10
)

// arriving reports whether a long message is on its way in, from the leader or a witness.
func (s *Session) arriving() bool {
	from := func(p core.Peer) bool {
		at := s.env.Arriving(p)
		return at != 0 && s.now-at < overdueAfter
	}
	return from(core.Coordinator(s.link.leader)) || slices.ContainsFunc(s.relays.witnesses, func(w witness) bool { return from(w.Peer) })
}

// flowing reports whether the oldest frame's answer may only be behind other bytes. A leader
// can feign that, so it ends with the time that the longest reply could take, or before a lock is lost.
func (s *Session) flowing() bool {
	if len(s.frames) == 0 || s.carried() > wire.MaxMessage || s.atLastChance() {
		return false
	}
	if !s.route.direct {
		return s.route.flowedAt == s.now
	}
	l := &s.link
	return s.arriving() || l.progress > s.frames[0].at && s.now-l.progress < overdueAfter && l.bypassed == 0
}

// noteFlow takes a long reply that is on its way through the carrier for an answer, since a move would bring it again from the start.
// The gateway can feign that, so it ends with the time that the records which the session awaits could take.
func (s *Session) noteFlow() {
	r := &s.route
	if r.carrier == nil || len(s.frames) == 0 {
		return
	}
	if at := max(r.comingAt, s.env.Arriving(r.carrier.Peer)); at == 0 || s.now-at >= silentAfter {
		return
	}
	awaited := 0
	for _, request := range s.requests.Sorted() {
		if !request.granted {
			awaited += len(request.Op.Claims) * wire.MaxValue
		}
	}
	if s.carried() >= awaited {
		return
	}
	if r.flowedAt, r.rival = s.now, nil; r.carrier.askedAt != 0 {
		r.carrier.askedAt = s.now
	}
}

// lastChance is when a holder needs the witnesses' answer, whatever that costs. Respites do not put it off, or a leader could hold a reply for minutes.
func (s *Session) lastChance() time.Duration { return s.respites.renewed + s.Lease - 2*s.margin() }

func (s *Session) atLastChance() bool {
	return s.now >= s.lastChance() && s.relays.overdueAt < s.lastChance() && s.holdsLock()
}

// carried is how many bytes the slowest link would have brought since the oldest frame left.
func (s *Session) carried() int { return int((s.now - s.frames[0].at).Seconds() * slowestLink) }

// limited returns m for the witness of a rank. One copy of a large reply is enough, and
// none while it may be on its way. That one is asked of the quickest to deliver so far, since the nearest may not hear the leader.
func (s *Session) limited(m wire.Relay, rank int, flowing bool) *wire.Relay {
	r, limit := &s.relays, smallCopy
	if len(m.Frames) == 0 {
		return &m
	}
	if s.linkQueues() {
		limit = tinyCopy
	}
	if rank == max(r.find(r.delivered), 0) && !s.behindQueue() {
		if !flowing {
			return &m
		}
		limit = max(limit, s.carried())
	}
	m.Limit = limitOf(limit)
	return &m
}

// limitOf rounds down to what a message's Limit can say.
func limitOf(bytes int) uint8 { return uint8(bits.Len(uint(bytes)) - 1) }

// mayRepeat reports whether the unanswered frames are worth sending to p again. Large
// ones are more likely under way than lost, at first and for as long as the link has a backlog.
func (s *Session) mayRepeat(p core.Peer) bool {
	return s.bytes <= smallCopy || s.relays.overdue > 1 && !s.env.Backlogged(p) && !s.congested()
}

// congested reports whether the session's own link is full, so that more frames would only
// keep its renewals waiting. That takes f+1 witnesses' backlogs, which no leader can cause.
func (s *Session) congested() bool {
	if s.bytes <= frameBytes {
		return false
	}
	full := 0
	for _, w := range s.relays.witnesses {
		if s.env.Backlogged(w.Peer) {
			full++
		}
	}
	return full >= s.file.Shards[s.Shard].Quorum()
}

// leaving reports whether the unanswered frames are still on their way out. It ends with the time that the slowest link would need.
func (s *Session) leaving() bool {
	return len(s.frames) > 0 && s.carried() < s.bytes && s.env.Backlogged(core.Coordinator(s.link.leader))
}

// repeat gives the leader the overdue frames again. While any witness answers, those with long values are left to its offers, since copies would fill a thin link.
func (s *Session) repeat() {
	if !s.behindQueue() {
		s.greetLeader()
	}
	alone := s.relays.answered == 0 && s.relays.overdue > 1
	for _, f := range s.frames {
		if f.ahead == 0 || len(f.Ops) < longValues || alone {
			s.toLeader(f.Frame)
		}
	}
}
