package audit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file times a carried call at its gateway, which is the bank's own: from its bundle to its reply.

// bundle is one that carried requests. Its times are by its gateway's clock.
type bundle struct {
	gateway        *session
	batch          uint64
	made, answered time.Duration // the latter is zero until it is reported
}

// carriage is what a session has to do with gateways.
type carriage struct {
	// Of a worker:
	named bool          // it has said where its parts should go
	moved time.Duration // when it last did so on another link
	link  link
	parts []madePart // that it has yet to acknowledge
	// Of a gateway:
	unanswered []*bundle
	passed     map[uint64]time.Duration // by batch, when a reply last went through
	stays      map[uint64][]wire.Stay   // by their Session
	clock      time.Duration            // in its latest frame
}

// link is a worker's connection to a gateway. It is zero for a worker that is direct.
type link struct {
	gateway wire.SessionID
	token   wire.Token
}

func linkOf(f *wire.Frame) link {
	if n := f.Tokens.Len(); n > 0 {
		return link{*f.Via, f.Tokens.At(n - 1)}
	}
	return link{}
}

// recallLink is for a session that the replay meets, which may have named its gateway long before.
func (m *meter) recallLink(s *session, carried bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s.link, s.named = m.links[linked{m.shard, s.id}]
	s.named = s.named || carried
}

// noteLink keeps what the period's frames name, for the replay of the next.
func (m *meter) noteLink(s *session, f *wire.Frame) {
	if f.Via == nil || m.links == nil || !m.batch.when.Earliest.Before(m.To) {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	of, named := linked{m.shard, s.id}, linkOf(f)
	if _, known := m.links[of]; !known && f.Number > 1 && named != (link{}) && !m.batch.when.Latest.Before(m.From) {
		m.guessed[of] = named
	}
	m.links[of] = named
}

func (m *meter) forgetLinks(gone func(wire.SessionID) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.links, func(of linked, _ link) bool { return of.shard == m.shard && gone(of.session) })
}

type madePart struct {
	part, batch uint64
	owed        *session // the gateway that the leader had to give it to, if any
}

// carried follows the reading of a bundle, and notes which frames were in it. Of two copies, the rules take the first.
func (m *meter) carried(f *wire.Frame) {
	g := m.sessions[f.Session]
	b := &bundle{gateway: g, batch: m.batch.index, made: g.clock}
	g.unanswered = append(g.unanswered, b)
	for i := range f.Bundled {
		if key := (ref{f.Bundled[i].Session, f.Bundled[i].Number}); m.bundles[key] == nil {
			m.bundles[key] = b
		}
	}
}

// heed takes what a frame says of its sender's own running and of gateways.
func (s *session) heed(f *wire.Frame, t *wire.Timing) {
	keep := keptLaps
	if s.passed != nil {
		keep = keptGatewayLaps
	}
	s.pauses.add(t.Pauses)
	for _, lap := range t.Laps {
		core.AddLap(&s.laps, lap, keep)
	}
	if s.clock = t.Clock; f.Via != nil {
		// A link that lasts loses nothing, so whatever a worker asks for again on it had not reached the gateway.
		if now := linkOf(f); now != s.link || now == (link{}) {
			s.named, s.moved, s.link = true, t.Clock, now
		}
	}
	for _, stay := range t.Stays {
		if s.stays == nil {
			s.stays = map[uint64][]wire.Stay{}
		}
		s.stays[stay.Session] = append(s.stays[stay.Session], stay)
	}
	for _, p := range t.Passed {
		if s.passed == nil {
			s.passed = map[uint64]time.Duration{}
		}
		s.passed[p.Batch] = max(s.passed[p.Batch], p.At)
		for ; len(s.unanswered) > 0 && s.unanswered[0].batch <= p.Batch; s.unanswered = s.unanswered[1:] {
			s.unanswered[0].answered = p.At
		}
	}
}

// made returns nil for a part that is forgotten, or has gone to no gateway.
func (s *session) made(part uint64) *madePart {
	if i, found := slices.BinarySearchFunc(s.parts, part, func(p madePart, part uint64) int { return cmp.Compare(p.part, part) }); found {
		return &s.parts[i]
	}
	return nil
}

// forgetParts drops those that a worker has reported.
func (s *session) forgetParts(upTo uint64) {
	for len(s.parts) > 0 && s.parts[0].part <= upTo {
		s.parts = s.parts[1:]
	}
}

// forgetPasses drops those whose replies live workers have reported.
func (s *session) forgetPasses() {
	maps.DeleteFunc(s.passed, func(_ uint64, at time.Duration) bool { return s.clock-at > time.Minute })
	maps.DeleteFunc(s.stays, func(_ uint64, all []wire.Stay) bool { return s.clock-all[len(all)-1].To > time.Minute })
}

// moved reports whether the request's worker has turned to a gateway, left one or dialled one again since the call.
func (r *request) moved() bool {
	return r.left || r.session.named && r.session.moved >= max(r.called, r.watched)
}

// passedAt returns a time, by the gateway's clock, before which a carried request's reply had not reached it.
func (s *session) passedAt(r reply, a wire.Arrival) time.Duration {
	// After a move the reply comes anew, and nothing shows who lost the first.
	if p := s.made(a.Part); p != nil && !r.moved() {
		if at, ok := r.bundle.gateway.passed[p.batch]; ok {
			return at
		}
	}
	return r.bundle.answered // no frame is answered sooner than its bundle
}

// lackedUntil returns when a request's worker left its gateway, if that says that the reply had not come by then. Otherwise it is zero.
func (s *session) lackedUntil(r reply) time.Duration {
	g := r.bundle.gateway
	if p := s.made(r.part); p == nil || p.owed != g {
		return 0
	}
	for _, stay := range g.stays[s.id.Tag()] {
		if stay.From <= r.bundle.made && r.bundle.made < stay.To && stay.Part < r.part {
			return stay.To
		}
	}
	return 0
}
