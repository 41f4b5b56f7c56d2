package commits

import "slices"

// This file has the shard's rules.

func (s *state) place(i int) int { return slices.Index(s.order[:], uint8(i+1)) }

func (m mover) blocked(s *state, i int) bool {
	return slices.ContainsFunc(s.order[:s.place(i)], func(o uint8) bool {
		a, b := m.plans[o-1], m.plans[i]
		return a.exclusive&b.claims() != 0 || a.claims()&b.exclusive != 0
	})
}

func (m mover) idHasTicket(s *state) bool {
	return slices.ContainsFunc(s.order[:], func(o uint8) bool { return o != 0 && m.plans[o-1].claims()&id != 0 })
}

// lapse forgets the id. A dated one can also be passed by the horizon before it is spent.
func (m mover) lapse() {
	if m.dated || m.Now.outcome != free {
		m.May(func(s *state) { s.lapsed = true; m.settle(s) }, "the id lapses, or the horizon passes its date")
	}
}

func (s *state) close(i int) {
	if at := s.place(i); at >= 0 {
		_ = slices.Delete(s.order[:], at, at+1)
	}
	s.calls[i].ticket = 0
}

// settle grants what has become free, and drops a lapsed id that has no ticket.
func (m mover) settle(s *state) {
	for _, o := range s.order {
		if i := int(o) - 1; o != 0 && !s.calls[i].wasGranted && !m.blocked(s, i) {
			c := &s.calls[i]
			c.wasGranted, c.truth = true, s.now.only(m.plans[i].claims())
			c.down.push(message{verb: granted, number: c.ticket, values: c.truth})
		}
	}
	if s.lapsed && !m.idHasTicket(s) {
		s.now.memo = free
	}
}

func (m mover) stamp(s *state, i int, op message) {
	c := &s.calls[i]
	answer := func(v verb) { c.down.push(message{verb: v, number: op.number}) }
	invalidWrite := op.writes && m.plans[i].claims()&id != 0 && s.now.memo != free
	switch {
	case op.verb == ask && m.doubts(s, i, op):
		s.saidOld = m.dated
		answer(tooOld)
	case op.verb == ask:
		s.order[slices.Index(s.order[:], 0)] = uint8(i + 1)
		c.ticket, c.wasGranted, c.truth = op.number, false, view{}
	case op.verb == release:
		s.close(i)
	case c.ticket != op.number:
		answer(notOpen)
	case op.verb == commitIf && !m.matches(s, i, op) && (m.Keeps(staleFirst) || !invalidWrite):
		m.Reach("a commit is stale", true)
		if answer(stale); !m.Keeps(keepsPlace) {
			s.close(i)
		}
	case invalidWrite:
		answer(invalid)
	default:
		if op.writes {
			m.write(s, i, op)
		}
		s.close(i)
		answer(done)
	}
	m.settle(s)
}

// doubts reports whether an unknown id may have been forgotten. All deliveries have the same date.
func (m mover) doubts(s *state, i int, op message) bool {
	switch {
	case m.plans[i].claims()&id == 0 || s.now.memo != free || !s.lapsed:
		return false
	case m.dated:
		return !m.idHasTicket(s) || !m.Keeps(ticketDefers)
	}
	return op.since == 0
}

func (m mover) matches(s *state, i int, op message) bool {
	named := m.plans[i].claims()
	if !m.Keeps(namesShared) {
		named = m.plans[i].exclusive
	}
	if !m.Keeps(namesID) && !op.writes {
		named &^= id
	}
	a, b := op.values.only(named), s.now.only(named)
	for r := range a.records {
		if !m.Keeps(namesContent) {
			a.records[r].content = b.records[r].content
		}
		if !m.Keeps(namesVersion) {
			a.records[r].version = b.records[r].version
		}
	}
	return a == b && (s.calls[i].wasGranted || !m.Keeps(holdsAll))
}

func (m mover) write(s *state, i int, op message) {
	c, p := &s.calls[i], m.plans[i]
	m.Require(inTurn, !m.blocked(s, i))
	m.Require(trueValues, op.values == c.truth)
	m.Require(paidOnce, !c.wrote)
	m.Reach("an early commit is saved", op.verb == commitIf)
	c.wrote = true
	for r := range s.now.records {
		if p.exclusive>>r&1 == 1 {
			s.now.records[r] = cell{op.values.records[r].content | 1<<i, s.now.records[r].version + 1}
		}
	}
	if p.claims()&id != 0 {
		m.Require(paidOnce, s.outcome == free)
		m.Require(final, !s.saidOld)
		if s.outcome = paid; p.kind == callOff {
			s.outcome = calledOff
		}
		s.now.memo = s.outcome
	}
}
