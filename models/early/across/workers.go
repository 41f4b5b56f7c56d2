package across

// This file has the workers' rules.

func (m mover) work(i int) {
	c, who := &m.Now.calls[i], 'A'+i
	switch {
	case c.phase == idle:
		m.begin(i)
		return
	case c.phase >= ended:
		return
	case c.phase == deciding && !c.decides && c.saved:
		m.Must(func(s *state) { s.calls[i].phase = ended }, "%c is acknowledged", who)
	case c.phase == deciding && !c.decides:
		m.Must(func(s *state) { m.end(s, i) }, "%c hears that its commit was refused", who)
	case c.phase == deciding:
	case m.kinds[i] == early:
		m.commitEarly(i)
	default:
		m.hearOfID(i)
		m.lock(i)
	}
	if m.Now.mishaps < m.mishaps {
		m.May(func(s *state) {
			if s.mishaps++; c.phase == deciding {
				s.calls[i].phase, s.calls[i].requests[first].letGo = inDoubt, true
			} else {
				m.end(s, i)
			}
		}, "%c gives up", who)
	}
}

func (m mover) begin(i int) {
	if m.kinds[i] != atOnce {
		m.Must(func(s *state) { s.calls[i].phase, s.calls[i].requests[first].status = ordered, sent }, "%c asks", 'A'+i)
		return
	}
	m.Must(func(s *state) {
		c := &s.calls[i]
		c.phase, c.started = trying, m.Keeps(sessionFirst)
		c.requests[first].status, c.requests[triedPin].status = sent, sent
	}, "%c asks both shards", 'A'+i)
}

// end ends a call that has saved nothing across shards.
func (m mover) end(s *state, i int) {
	c := &s.calls[i]
	c.phase = ended
	for r := range c.requests {
		c.requests[r].letGo = true
	}
}

// hearOfID ends a call on any certified word about its id, without waiting for the other shard.
func (m mover) hearOfID(i int) {
	for r, req := range m.Now.calls[i].requests {
		if req.tooOld || req.memo != free {
			m.Must(func(s *state) {
				m.Require(trueOutcome, req.tooOld || req.memo == s.outcome)
				m.Reach("a repeat is told the outcome", !req.tooOld)
				m.end(s, i)
			}, "%c's %s tells it that the id is spent or too old", 'A'+i, requestNames[r])
		}
	}
}

func (m mover) lock(i int) {
	c, who := &m.Now.calls[i], 'A'+i
	home, tried, second := &c.requests[first], &c.requests[triedPin], &c.requests[secondPin]
	usable := func(r *request) bool { return r.granted && r.memo == free }
	commit := func(pin uint8, text string) {
		m.Must(func(s *state) { c := &s.calls[i]; c.phase, c.pin, c.decides = deciding, pin, true }, text, who)
	}
	if home.status == closed || second.status == closed {
		m.Must(func(s *state) { m.end(s, i) }, "%c has lost its place", who)
	}
	if c.phase == trying && (home.waited && m.Keeps(yields) || tried.status == closed) {
		m.Must(func(s *state) { s.calls[i].phase, s.calls[i].requests[triedPin].letGo = ordered, true }, "%c releases its pin, and goes on in order", who)
	}
	switch {
	case !usable(home):
	case m.kinds[i] == callOff:
		if home.status == held {
			m.Must(func(s *state) { m.spend(s, calledOff); s.memo = calledOff; m.end(s, i); m.close(s, i, first) }, "%c calls the job off", who)
		}
	case usable(tried) && (c.phase == trying || !m.Keeps(newPin)):
		commit(triedPin, "%c commits with its tried pin")
	case c.phase == trying && !m.Keeps(certified):
		commit(triedPin, "%c commits on a receipt for its pin, which a failover may undo")
	case c.phase == trying:
	case second.status == unsent:
		m.Must(func(s *state) { s.calls[i].requests[secondPin].status = sent }, "%c asks for a pin that may wait", who)
	case usable(second):
		commit(secondPin, "%c commits with its waiting pin")
	}
}

// commitEarly is a commit-if whose values match. Those of a pin that is decided and unwritten still do.
func (m mover) commitEarly(i int) {
	switch status := m.Now.calls[i].requests[first].status; {
	case status == closed:
		m.Must(func(s *state) { m.end(s, i) }, "%c has lost its place", 'A'+i)
	case status == held || status == waiting && !m.Keeps(earlyHolds):
		m.Must(func(s *state) {
			for _, c := range s.calls {
				m.Require(freshReads, c.saved == c.written)
			}
			m.end(s, i)
			m.close(s, i, first)
		}, "%c's early commit is saved", 'A'+i)
	}
}
