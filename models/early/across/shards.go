package across

import "slices"

// This file has the shards' rules.

func (m mover) serve(i, r int) {
	c, who, what := &m.Now.calls[i], 'A'+i, requestNames[r]
	switch req := &c.requests[r]; req.status {
	case sent:
		m.Must(func(s *state) { m.draw(s, i, r) }, "%c's %s is certified", who, what)
	case orphan:
		m.resolve(i, r)
	case waiting, held:
		if req.letGo && (r != first || !c.decides) {
			m.Must(func(s *state) { m.close(s, i, r) }, "%c's %s is released", who, what)
		}
		if m.Now.mishaps < m.mishaps {
			m.May(func(s *state) { s.mishaps++; m.expire(s, i, r) }, "%c's %s expires", who, what)
		}
		if r == int(c.pin) && r != first && c.phase == inDoubt {
			m.Must(func(s *state) { m.expire(s, i, r) }, "%c abandons its pin", who)
		}
		if r == int(c.pin) && c.phase == ended && c.saved {
			m.Must(func(s *state) { m.finish(s, i) }, "%c writes its pin", who)
		}
	}
}

func (m mover) draw(s *state, i, r int) {
	req, queue := &s.calls[i].requests[r], s.queues[m.shardOf(i, r)][:]
	s.calls[i].started = s.calls[i].started || r == first
	judged := m.hasID(i, r) && (r != secondPin || m.Keeps(judgedAgain) || !s.calls[i].requests[triedPin].granted)
	switch {
	case r == triedPin && queue[0].call != 0:
		req.status = closed // busy
	case judged && s.memo == free && s.lapsed && (!m.dated || !m.idHasTicket(s)):
		req.status, req.tooOld, s.saidOld = closed, true, m.dated
	default:
		req.status, req.waited = waiting, queue[0].call != 0
		queue[slices.Index(queue, ticket{})] = ticket{uint8(i + 1), uint8(r)}
		m.settle(s)
	}
}

// settle grants what has become free, and drops a lapsed id that has no ticket.
func (m mover) settle(s *state) {
	for shard := range s.queues {
		if t := s.queues[shard][0]; t.call != 0 && s.calls[t.call-1].requests[t.request].status == waiting {
			req := &s.calls[t.call-1].requests[t.request]
			if req.status, req.granted = held, true; m.hasID(int(t.call-1), int(t.request)) {
				req.memo = s.memo
			}
		}
	}
	if s.lapsed && !m.idHasTicket(s) {
		s.memo = free
	}
}

func (m mover) close(s *state, i, r int) {
	queue := s.queues[m.shardOf(i, r)][:]
	at := slices.Index(queue, ticket{uint8(i + 1), uint8(r)})
	_ = slices.Delete(queue, at, at+1)
	c := &s.calls[i]
	c.requests[r].status = closed
	m.Require(whole, r == first || r != int(c.pin) || c.saved == c.written)
	m.settle(s)
}

func (m mover) expire(s *state, i, r int) {
	if req := &s.calls[i].requests[r]; r != first && req.status == held {
		req.status = orphan
	} else {
		m.close(s, i, r)
	}
}

// resolve carries an orphan's question to its home, and the answer back.
func (m mover) resolve(i, r int) {
	switch c, who := &m.Now.calls[i], 'A'+i; {
	case c.requests[r].aborted:
		m.Must(func(s *state) { m.close(s, i, r) }, "Aborted ends %c's %s", who, requestNames[r])
	case c.saved && int(c.pin) == r:
		m.Must(func(s *state) { m.finish(s, i) }, "Committed writes %c's pin", who)
	default:
		m.Must(func(s *state) {
			req := &s.calls[i].requests[r]
			// A bar is kept with the home's session, so there is none without one.
			req.aborted, req.barred = true, c.started && (c.requests[first].status > sent || m.Keeps(barsUnmade))
		}, "the home answers Aborted for %c's %s", who, requestNames[r])
	}
}

func (m mover) finish(s *state, i int) {
	if s.calls[i].written = true; m.idShard == 1 {
		s.memo = paid
	}
	m.close(s, i, int(s.calls[i].pin))
}

func (m mover) spend(s *state, how uint8) {
	m.Require(paidOnce, s.outcome == free)
	m.Require(final, !s.saidOld)
	s.outcome = how
}

// decide is the home's commit. One that comes after its request has closed is lost.
func (m mover) decide(i int) {
	now := &m.Now.calls[i]
	if !now.decides {
		return
	}
	m.Must(func(s *state) {
		c := &s.calls[i]
		pin := &c.requests[c.pin]
		switch c.decides = false; {
		case c.requests[first].status != held || pin.barred:
		case c.requests[triedPin].barred && !m.Keeps(barsOnePin):
			m.Require(unspoiled, false)
		default:
			m.Require(whole, pin.holds())
			m.Reach("a transfer is saved in two rounds", c.pin == triedPin)
			m.Reach("a transfer is saved by its second pin", c.pin == secondPin && c.requests[triedPin].status != unsent)
			m.spend(s, paid)
			if c.saved = true; m.idShard == 0 {
				s.memo = paid
			}
			m.close(s, i, first)
		}
	}, "%c's commit reaches the home", 'A'+i)
}
