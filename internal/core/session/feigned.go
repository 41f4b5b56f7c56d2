package session

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file checks the gateways' word that the shard is down. A session that has waited for long asks one witness,
// twice, how far the log has come. In a true outage that costs a handshake now and then, and no node keeps a link.

// A carried session asks after this long without a certified frame, and up to 2 s more so that a crowd does not ask at once.
// Most outages and overloads are over by then, and a call has half of its Patience left.
const feignedAfter = 12 * time.Second

type inquiry struct {
	at    time.Duration // when the last began
	count int           // which picks the witness
	open  bool
	index uint64        // of the first answer
	again time.Duration // when to ask for the second, or zero
}

func (s *Session) inquired() core.Peer {
	return s.relays.witnesses[s.route.inquiry.count%len(s.relays.witnesses)].Peer
}

func (s *Session) stepInquiry() time.Duration {
	q := &s.route.inquiry
	if s.route.direct || len(s.frames) == 0 && !s.awaitsLeader() || q.open && s.link.progress > q.at {
		s.endInquiry()
		return s.never()
	}
	if q.again != 0 {
		if s.now < q.again {
			return q.again
		}
		q.again = 0
		s.env.Send(s.inquired(), s.hello())
	}
	if due := max(s.link.progress, s.route.flowedAt, q.at) + feignedAfter + s.regreetPause()/2; s.now < due {
		return due
	}
	s.endInquiry()
	*q = inquiry{at: s.now, count: q.count + 1, open: true}
	s.env.Send(s.inquired(), s.hello())
	return s.now
}

func (s *Session) endInquiry() {
	r := &s.route
	if r.inquiry.open && !r.direct && !r.widened {
		s.env.Hangup(s.inquired())
	}
	r.inquiry.open, r.inquiry.again = false, 0
}

// receiveInquired goes direct if the log grows. A witness that lies about it costs the session only some links.
func (s *Session) receiveInquired(from core.Peer, m *wire.Lead) {
	r, q := &s.route, &s.route.inquiry
	switch {
	case !q.open || from != s.inquired() || q.again != 0:
	case q.index == 0 && m.Index != 0:
		q.index, q.again = m.Index, s.now+silentAfter
	case m.Index <= q.index || m.Swamped:
		s.endInquiry()
	default:
		r.returnAt = s.now + Patience
		for _, g := range slices.Clone(r.gateways) {
			s.shun(g)
		}
	}
}
