package audit

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file finds the time that a call is shown to have waited for the provider. That is time in which the leader owed
// an answer, less all that the worker, its gateway and the witnesses cannot vouch for. Whatever is unknown is not charged.

const (
	// At most so many of a session's laps are remembered, and at least so many of its answered frames.
	keptLaps   = 512
	keptFrames = 128
	// A gateway makes hundreds of laps a second, and its workers report up to 5 seconds later.
	keptGatewayLaps = 1 << 14
	// A wait for a lock is timed by the witnesses' clocks, and its grant by the worker's. NTP slews a clock by one part in so many at most.
	driftShare = 2000
)

// debt is a time, by a session's clock, in which the leader owed it what a batch then brought.
type debt struct {
	from, to time.Duration
	batch    uint64
}

// excused remembers the last answer of meter.excuse, since a frame's requests all ask the same.
type excused struct {
	debt
	by time.Duration
}

// excuse returns the most of a debt's time that the bank's own processes can have taken.
func (m *meter) excuse(s *session, d debt) time.Duration {
	if s.excused.debt != d {
		own, witnesses := s.laps.Between(d.from, d.to), m.hindered(d.batch, d.to-d.from, d.to-d.from)
		if witnesses.flooded {
			own.Away = 0 // a worker takes the witnesses' late answers for a fault of its own links
		}
		s.excused = excused{d, own.Round() + witnesses.of(1)}
	}
	return s.excused.by
}

// answered notes the debt of a frame. Its excuse is worked out when a late call needs it.
func (s *session) answered(d debt) {
	if n := len(s.frames); n > 0 && s.frames[n-1].debt == d {
		return
	} else if n >= 2*keptFrames {
		s.frames = slices.Delete(s.frames, 0, keptFrames)
	}
	s.frames = append(s.frames, excused{d, -1})
}

// keptFor returns how much of a call's wait in its client was for earlier frames that the provider had.
// It goes back from one to the next, so each is excused in full, and no time counts twice.
func (m *meter) keptFor(s *session, called, framed time.Duration) (charged time.Duration) {
	for i := len(s.frames) - 1; i >= 0 && framed > called && s.frames[i].to > called; i-- {
		f := &s.frames[i]
		if end := min(f.to, framed); f.from < end && (i == 0 || s.frames[i-1].to < end) {
			if f.by < 0 {
				f.by = m.excuse(s, f.debt)
			}
			charged, framed = charged+max(0, end-max(f.from, called)-f.by), f.from
		}
	}
	return charged
}

// charge adds the provider's share of one reply to its request.
func (m *meter) charge(r reply, a wire.Arrival) {
	if !wire.SignedTurns.In(m.batch.rules) {
		chargeAllButPauses(r, a)
		return
	}
	s, timer := r.session, r.session
	d := debt{r.called + r.kept, a.At, r.batch}
	if b := r.bundle; b != nil {
		timer, d.from, d.to = b.gateway, b.made, s.lackedUntil(r)
		d.to = max(d.to, s.passedAt(r, a))
	} else if r.moved() {
		return // the reply came anew, and nothing shows who lost the first
	} else if !r.grant {
		s.answered(d)
	}
	waited := a.At - r.called
	if r.grant && r.receipted == 0 {
		return
	} else if r.grant { // the wait behind a holder had begun by the receipt
		behind := r.lockWait.most
		if wire.DriftExcused.In(m.batch.rules) {
			behind += behind / driftShare
		}
		d.from, waited = r.receipted+behind, waited-r.first-behind
	}
	addsUp := r.queued || r.role != wire.Sole && r.bundle != nil
	if r.receipted = d.to; d.to <= d.from || !addsUp && waited <= m.ReplyTime {
		return
	}
	r.charged += max(0, min(d.to-d.from, waited)-m.excuse(timer, d))
	if !r.grant && r.bundle == nil {
		r.charged += m.keptFor(s, r.called, d.from)
	}
}
