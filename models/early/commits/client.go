package commits

import "math/bits"

// This file has the client's rules, and what can befall it.

func (m mover) work(i int) {
	switch c := &m.Now.calls[i]; {
	case c.phase == idle:
		m.Must(func(s *state) { m.ask(s, i, 1) }, "%c asks", 'A'+i)
	case c.phase == asking && c.hasGrant:
		m.Must(func(s *state) { m.run(s, i, c.grant, commit) }, "%c acts on its certified grant", 'A'+i)
	}
}

func (m mover) ask(s *state, i int, number uint8) {
	c := &s.calls[i]
	c.phase, c.number, c.runs, c.hasGrant, c.grant, c.used = asking, number, 0, false, view{}, view{}
	c.up.push(message{verb: ask, number: number, since: c.since})
}

func (m mover) fails(i int, v view) bool {
	return m.plans[i].kind == picky && v.records[0].content == 0
}

// run sends what the function has set. One that fails sets nothing.
func (m mover) run(s *state, i int, v view, how verb) {
	c := &s.calls[i]
	c.used, c.phase, c.runs = v, sent, c.runs+1
	m.Require(fewRuns, c.runs <= earlyRuns+1)
	switch {
	case v.memo == paid:
		m.end(s, i, repeated)
	case v.memo == calledOff:
		m.end(s, i, wasCalledOff)
	case m.fails(i, v) && (how == commit || !m.Keeps(errorWaits)):
		m.end(s, i, refused)
	default:
		c.up.push(message{verb: how, number: c.number, writes: !m.fails(i, v), values: v})
	}
}

// listenToLeader offers each receipt that the leader could sign.
func (m mover) listenToLeader(i int) {
	c, p, who := &m.Now.calls[i], m.plans[i], 'A'+i
	if c.phase == sent && !m.Keeps(successWaits) {
		m.May(func(s *state) { m.end(s, i, succeeded) }, "%c returns on a receipt for its commit", who)
	}
	if c.up[0].verb != 0 && !m.Keeps(keepsFrames) {
		m.May(func(s *state) { s.calls[i].unkept = true }, "%c drops its frames on a receipt", who)
	}
	if c.phase != asking {
		return
	}
	if (c.runs < earlyRuns || !m.Keeps(twoEarlyRuns)) && (p.kind <= picky || p.kind == hold && !m.Keeps(acquireWaits)) {
		m.words(i, func(v view) {
			m.May(func(s *state) {
				m.Require(shownTruth, p.kind != hold || c.wasGranted && v == c.truth)
				if !m.Keeps(freeWaits) && s.outcome != free {
					s.calls[i].since = 1
				}
				m.run(s, i, v, commitIf)
			}, "%c runs on a receipt for %v", who, v)
		})
	}
	if !m.Keeps(repeatWaits) {
		m.May(func(s *state) { m.end(s, i, repeated) }, "%c returns on a receipt that shows its id spent", who)
	}
	if !m.Keeps(refusalWaits) {
		m.May(func(s *state) { s.saidOld = true; m.end(s, i, old) }, "%c returns on a receipt that says too old", who)
	}
}

// words visits the values that a receipt may show with a free id: any writes of the others, at the right version or the next.
func (m mover) words(i int, visit func(view)) {
	var cells [2][]cell
	for r := range cells {
		var writers uint8
		for k, p := range m.plans {
			if k != i && p.exclusive>>r&1 == 1 {
				writers |= 1 << k
			}
		}
		for set := range writers + 1 {
			if n := uint8(bits.OnesCount8(set)); set&^writers == 0 {
				cells[r] = append(cells[r], cell{set, n}, cell{set, n + 1})
			}
		}
		if m.plans[i].claims()>>r&1 == 0 {
			cells[r] = []cell{{}}
		}
	}
	for _, a := range cells[0] {
		for _, b := range cells[1] {
			visit(view{records: [2]cell{a, b}})
		}
	}
}

// hear takes one certified answer.
func (m mover) hear(s *state, i int, a message) {
	switch c := &s.calls[i]; {
	case c.phase >= succeeded || a.number != c.number:
	case a.verb == granted:
		c.hasGrant, c.grant = true, a.values
	case a.verb == stale && m.Keeps(keepsPlace):
		c.phase, c.used = asking, view{}
	case a.verb == done && m.fails(i, c.used):
		m.end(s, i, refused)
	case a.verb == done:
		m.end(s, i, succeeded)
	// A request without tickets has saved nothing, whatever was sent after it.
	case a.verb == comeAgain && m.Keeps(newNumber):
		m.ask(s, i, c.number+1)
	case a.verb == comeAgain:
		m.ask(s, i, c.number)
	case a.verb == tooOld:
		m.end(s, i, old)
	default:
		m.end(s, i, failed)
	}
}

func (m mover) end(s *state, i int, how phase) {
	c := &s.calls[i]
	if c.doubt && (how == old || how == failed) {
		how = unknown
	}
	switch how {
	case succeeded, refused:
		m.Require(trueOutcome, c.wrote == (how == succeeded))
		m.Require(shownTruth, c.wasGranted && c.used == c.truth)
	case repeated:
		m.Require(trueOutcome, s.outcome == paid)
	case wasCalledOff:
		m.Require(trueOutcome, s.outcome == calledOff)
	case old, failed:
		m.Require(trueOutcome, !c.wrote)
		m.Require(placeKept, how == old || c.excused)
	}
	m.Reach("a retry finds its own payment", how == repeated && c.wrote)
	m.Reach("a job is called off", how == wasCalledOff)
	c.up.push(message{verb: release, number: c.number})
	c.phase, c.hasGrant, c.grant, c.used, c.runs = how, false, view{}, view{}, 0
}

func (m mover) suffer(i int) {
	now, who := &m.Now.calls[i], 'A'+i
	if m.Now.mishaps == m.mishaps || now.phase == idle || now.phase >= succeeded {
		return
	}
	inDoubt := now.doubt || now.phase == sent && m.Keeps(doubtStays)
	m.May(func(s *state) {
		s.mishaps++
		s.calls[i].excused, s.calls[i].doubt = true, inDoubt
		m.end(s, i, failed)
	}, "%c gives up", who)

	// The session's frames and answers are lost with it. Whatever of them was stamped first, other steps have covered.
	m.May(func(s *state) {
		c := &s.calls[i]
		s.mishaps++
		s.close(i)
		c.excused, c.doubt, c.up, c.down = true, inDoubt, link{}, link{}
		if m.settle(s); !inDoubt || m.plans[i].claims()&id != 0 || !m.Keeps(retryNeedsID) {
			m.ask(s, i, 1)
		} else {
			m.end(s, i, failed)
		}
	}, "%c loses its session in an outage", who)

	if now.up[0].verb == ask {
		m.May(func(s *state) {
			c := &s.calls[i]
			s.mishaps++
			c.down.push(message{verb: comeAgain, number: c.up.pop().number})
		}, "%c's request is told to come again", who)
	}
	// Otherwise a failover changes nothing here: it voids receipts, and the frames are sent again.
	if now.unkept {
		m.May(func(s *state) { s.mishaps++; s.calls[i].up = link{} }, "a failover undoes %c's frames", who)
	}
}
