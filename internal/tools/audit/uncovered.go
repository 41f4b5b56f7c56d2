package audit

import (
	"cmp"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A gateway could have forged an unsigned frame, and so its timing. A later signed frame covers it, since frames are chained.

// uncovered is what a session's frames have said since its last signed one.
type uncovered struct {
	any      bool
	requests []*request // that would otherwise be booked
	expired  []unsent
}

// unsent is calls that gave up before they were sent. They are dated by their report, which is all that the log has of them.
type unsent struct{ at, calls int64 }

// cover is given each frame before its timing is taken.
func (m *meter) cover(s *session, f *wire.Frame) {
	u := &s.uncovered
	if f.Unsigned() || !u.any {
		u.any = f.Unsigned()
		return
	}
	m.over = append(m.over, u.requests...)
	for _, e := range u.expired {
		m.gaveUp(s, e)
	}
	*u = uncovered{}
}

// bookCovered books a request, as soon as all that is known of it is its worker's own word.
func (m *meter) bookCovered(r *request) {
	if u := &r.session.uncovered; u.any {
		u.requests = append(u.requests, r)
	} else {
		m.over = append(m.over, r)
	}
}

// expiredCovered does the same for calls that gave up unsent.
func (m *meter) expiredCovered(s *session, calls int64) {
	if e := (unsent{m.batch.when.Earliest.UnixNano(), calls}); s.uncovered.any {
		s.uncovered.expired = append(s.uncovered.expired, e)
	} else {
		m.gaveUp(s, e)
	}
}

func (m *meter) gaveUp(s *session, e unsent) {
	m.expired(s, cmp.Or(s.awaited, m.terms.last()), e.at, e.calls)
}

// disbelieve books the requests that no signed frame will cover, as if their worker had reported nothing.
func (m *meter) disbelieve(s *session) {
	for _, r := range s.uncovered.requests {
		r.unconfirmed, r.took, r.kept, r.round, r.call = true, bounds{}, 0, 0, nil
		if r.latest > 0 {
			r.latest = -1
		}
	}
	m.over, s.uncovered = append(m.over, s.uncovered.requests...), uncovered{}
}
