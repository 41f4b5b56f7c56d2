package audit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file finds how much of a worker's wait was the provider's, and which coordinator's. Workers and gateways are the
// bank's own. So their pauses are taken off, and a carried call is timed at its gateway: from its bundle to its reply.

const (
	// No reply comes sooner, so a pause never takes off all of a wait.
	soonest = 10 * time.Microsecond
	// So many of a session's pauses are remembered one by one.
	keptPauses = 256
)

// pauses ascend.
type pauses []wire.Pause

func (p *pauses) add(more []wire.Pause) {
	if len(more) == 0 {
		return
	}
	*p = append(*p, more...)
	slices.SortFunc(*p, func(a, b wire.Pause) int { return cmp.Compare(a.To, b.To) }) // a gateway's bundles are read before its other frames
	for ; len(*p) > keptPauses; *p = (*p)[1:] {
		(*p)[1].From = (*p)[0].From
	}
}

// between bounds the time for which the session's process waited, and was running.
func (p pauses) between(from, to time.Duration) bounds {
	ran := to - from
	for i := len(p) - 1; i >= 0 && p[i].To > from; i-- {
		ran -= p[i].Overlap(from, to)
	}
	return bounds{max(ran, min(to-from, soonest)), to - from}
}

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
	moved time.Duration // when it last did
	parts []madePart    // that it has yet to acknowledge
	// Of a gateway:
	unanswered []*bundle
	passed     map[uint64]time.Duration // by batch, when a reply last went through
	clock      time.Duration            // in its latest frame
}

type madePart struct{ part, batch uint64 }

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

// heed takes what a frame says of its sender's pauses and of gateways.
func (s *session) heed(f *wire.Frame, t *wire.Timing) {
	s.pauses.add(t.Pauses)
	if s.clock = t.Clock; f.Via != nil {
		s.named, s.moved = true, t.Clock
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

// forgetParts drops those that a worker has reported.
func (s *session) forgetParts(upTo uint64) {
	for len(s.parts) > 0 && s.parts[0].part <= upTo {
		s.parts = s.parts[1:]
	}
}

// forgetPasses drops those whose replies live workers have reported.
func (s *session) forgetPasses() {
	maps.DeleteFunc(s.passed, func(_ uint64, at time.Duration) bool { return s.clock-at > time.Minute })
}

// moved reports whether the request's worker has turned to a gateway, or left one, since the call.
func (r *request) moved() bool { return r.session.named && r.session.moved >= r.called }

// waited bounds the provider's share of the time from a call to an arrival, with any wait for a lock.
func (s *session) waited(r reply, a wire.Arrival) bounds {
	own, b := s.pauses.between(r.called, a.At), r.bundle
	// After a move the reply comes anew, and nothing shows who lost the first.
	moved := r.moved()
	if b == nil && !moved {
		return own
	} else if b == nil {
		return bounds{min(own.least, soonest), own.most}
	}
	if s.forgetParts(a.Part - 1); len(s.parts) > 0 && s.parts[0].part == a.Part && !moved {
		if at, ok := b.gateway.passed[s.parts[0].batch]; ok {
			there := b.gateway.pauses.between(b.made, at)
			return bounds{min(there.least, own.most), min(there.most, own.most)}
		}
	}
	// No frame is answered sooner than its bundle.
	return bounds{min(max(b.gateway.pauses.between(b.made, b.answered).least, soonest), own.most), own.most}
}

// term is the time from which a coordinator led, in Unix nanoseconds.
type term struct {
	from   int64
	leader sig.PublicKey
}

// terms ascend by batch.
type terms []term

func (t *terms) add(step *follow.Step) {
	if n := len(*t); !step.Header.Leaderless() && (n == 0 || (*t)[n-1].leader != step.Header.Leader) {
		*t = append(*t, term{step.Earliest.UnixNano(), step.Header.Leader})
	}
}

// at returns who had last led at some time. So a failover counts against the coordinator that failed, and not the one that took over.
func (t terms) at(when int64) sig.PublicKey {
	for len(t) > 1 && t[len(t)-1].from > when {
		t = t[:len(t)-1]
	}
	return t.last()
}

func (t terms) last() sig.PublicKey { return t[len(t)-1].leader }
