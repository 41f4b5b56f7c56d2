package credits

import "github.com/lockledger/lockledger/models/explore"

type mover struct {
	*explore.Mover[state]
	scene
}

func (sc scene) model(em *explore.Mover[state]) {
	m, done := mover{em, sc}, true
	for j := range sc.jobs {
		m.ask(j)
		m.decide(j)
		for r, t := range m.Now.tickets[j] {
			done = done && t.phase != waiting && t.phase != held
			if t.phase == waiting {
				m.grant(j, r)
			}
		}
		for shard := range 2 {
			if m.Now.outcomes[j] != undecided {
				m.Must(func(s *state) { m.end(s, j, shard) }, "job %d ends in shard %d", j, shard)
			}
		}
		done = done && m.Now.outcomes[j] != undecided
	}
	for r := range records {
		m.peek(r)
	}
	if m.Done(done); done {
		m.May(func(s *state) { m.Require(balanced, s.stored == s.truth) }, "the books are checked")
	}
}

// ask draws all of a job's tickets in its next shard, once it holds all in the one before (C1).
func (m mover) ask(j int) {
	for r, c := range m.jobs[j] {
		switch phase := m.Now.tickets[j][r].phase; {
		case m.Now.outcomes[j] != undecided, phase == waiting:
			return
		case c.mode != none && phase == unasked:
			m.Must(func(s *state) { m.draw(s, j, shardOf(r)) }, "job %d asks in shard %d", j, shardOf(r))
			return
		}
	}
}

func (m mover) draw(s *state, j, shard int) {
	for r, c := range m.jobs[j] {
		if c.mode == none || shardOf(r) != shard {
			continue
		}
		for k := range m.jobs {
			if phase := s.tickets[k][r].phase; phase == waiting || phase == held {
				s.tickets[j][r].ahead |= 1 << k
			}
		}
		s.tickets[j][r].phase = waiting
	}
}

// shares reports whether a ticket of one mode may be held beside an earlier one (C2).
func (m mover) shares(later, earlier mode) bool {
	switch {
	case later == credit && earlier != credit:
		return !m.Keeps(addersWait)
	case later == read && earlier == credit:
		return !m.Keeps(readsWait)
	case later == exclusive && earlier == credit:
		return !m.Keeps(debitsWait)
	}
	return later == earlier && later != exclusive
}

func (m mover) grant(j, r int) {
	c, ahead, value := m.jobs[j][r], m.Now.tickets[j][r].ahead, m.first[r]+m.Now.stored[r]
	var pledged int8
	passes := false
	for k := range m.jobs {
		switch earlier := m.Now.tickets[k][r]; {
		case ahead>>k&1 == 0:
		case earlier.phase == waiting && c.mode == credit && m.jobs[k][r].mode != credit && !m.Keeps(noJumping):
			passes = true
		case earlier.phase == waiting || earlier.alone || !m.shares(c.mode, m.jobs[k][r].mode):
			return
		case m.Keeps(pledges):
			pledged += m.jobs[k][r].amount
		}
	}
	// Its conditions must hold whether all the others are saved, or none (C3).
	doubt := c.mode == credit && (!c.allows(value) || !c.allows(value+pledged))
	if doubt && ahead != 0 && m.Keeps(doubtWaits) {
		m.Reach("a credit waits to be alone", true)
		return
	}
	m.Must(func(s *state) {
		s.tickets[j][r] = ticket{held, ahead, value, doubt}
		m.Require(inTurn, !passes)
		m.Reach("credits share a lock", c.mode == credit && ahead != 0)
	}, "job %d is granted record %d", j, r)
}

// decide is the commit at home, which the caller then hears of. Before it, a worker may die or give up at any time.
func (m mover) decide(j int) {
	if m.Now.outcomes[j] != undecided {
		return
	}
	m.May(func(s *state) { s.outcomes[j] = unsaved }, "job %d is given up", j)
	allowed, truly, fresh, home := true, true, true, -1
	for r, c := range m.jobs[j] {
		t, truth := m.Now.tickets[j][r], m.first[r]+m.Now.truth[r]
		switch {
		case c.mode == none:
			continue
		case t.phase != held:
			return
		case home < 0:
			home = shardOf(r)
		}
		allowed, truly = allowed && c.allows(t.seen), truly && c.allows(truth)
		fresh = fresh && (c.mode == credit || t.seen == truth) // a credit's caller is told no value
	}
	m.Must(func(s *state) {
		m.Require(current, fresh)
		m.Require(exact, allowed == truly)
		m.Reach("a job is refused", !allowed)
		if s.outcomes[j] = unsaved; allowed {
			s.outcomes[j] = saved
			for r, c := range m.jobs[j] {
				s.truth[r] += c.amount
			}
		}
		m.end(s, j, home)
	}, "job %d commits", j)
}

// end closes a job's tickets in one shard. The worker or the witnesses do that, at any later time.
func (m mover) end(s *state, j, shard int) {
	for r, c := range m.jobs[j] {
		t := s.tickets[j][r]
		if shardOf(r) != shard || t.phase != waiting && t.phase != held {
			continue
		}
		if s.outcomes[j] == saved && c.writes() {
			m.write(s, j, r, t.seen)
		}
		s.tickets[j][r] = ticket{phase: closed}
		for k := range m.jobs {
			s.tickets[k][r].ahead &^= 1 << j
		}
	}
}

func (m mover) write(s *state, j, r int, seen int8) {
	c := m.jobs[j][r]
	if c.mode == credit && m.Keeps(onlyAdds) {
		s.stored[r] += c.amount
	} else {
		s.stored[r] = seen - m.first[r] + c.amount
	}
	for k := range m.jobs {
		commute := c.mode == credit && m.jobs[k][r].mode == credit && m.Keeps(feedAmounts)
		if s.writers[r]>>k&1 == 1 && !commute {
			s.follows[j] |= 1<<k | s.follows[k]
		}
	}
	s.writers[r] |= 1 << j
	for k := range m.jobs {
		if s.follows[k]>>j&1 == 1 {
			s.follows[k] |= s.follows[j]
		}
	}
	m.Require(ordered, s.follows[j]>>j&1 == 0)
}

// peek reads a record with no ticket.
func (m mover) peek(r int) {
	for j := range m.jobs {
		if mode := m.jobs[j][r].mode; m.Now.tickets[j][r].phase == held && (mode == exclusive || mode == credit && m.Keeps(peeksRefuse)) {
			return
		}
	}
	m.May(func(s *state) { m.Require(current, s.stored[r] == s.truth[r]) }, "somebody peeks at record %d", r)
}
