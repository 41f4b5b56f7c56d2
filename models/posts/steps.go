package posts

import "github.com/lockledger/lockledger/models/explore"

type mover struct {
	*explore.Mover[state]
	jobs scene
}

func (sc scene) model(em *explore.Mover[state]) {
	m, done := mover{em, sc}, true
	for j := range sc {
		for r, t := range m.Now.attempts[j].tickets {
			done = done && t.phase != waiting && t.phase != held
			if t.phase == waiting {
				m.grant(j, r)
			}
		}
		if m.Now.outcomes[j] == undecided {
			done = false
			m.ask(j)
			m.decide(j)
			m.orphan(j)
			continue
		}
		for shard := range shards {
			m.Must(func(s *state) { m.end(s, j, shard) }, "job %d ends in shard %d", j, shard)
		}
	}
	for r := range records {
		m.peek(r)
	}
	if m.Done(done); done {
		m.May(func(s *state) { m.Require(balanced, s.stored == s.truth) }, "the books are checked")
	}
}

// posts is P1. Any other job locks in the order of the shards, and commits in the lowest.
func (m mover) posts(j int) bool {
	for r, c := range m.jobs[j].claims {
		if c.mode != none && shardOf(r) > m.jobs[j].home && m.Keeps(homeLast) {
			return false
		}
	}
	return m.jobs[j].posts
}

// home is the shard that decides a job.
func (m mover) home(j int) int {
	for r, c := range m.jobs[j].claims {
		if c.mode != none && !m.posts(j) {
			return shardOf(r)
		}
	}
	return m.jobs[j].home
}

// has reports whether any of a job's tickets in some shards is in a phase.
func (m mover) has(j int, p phase, in func(shard int) bool) bool {
	for r, c := range m.jobs[j].claims {
		if c.mode != none && in(shardOf(r)) && m.Now.attempts[j].tickets[r].phase == p {
			return true
		}
	}
	return false
}

func only(shard int) func(int) bool { return func(n int) bool { return n == shard } }

func allBut(shard int) func(int) bool { return func(n int) bool { return n != shard } }

// ask draws all of a job's tickets in its next shard, once it holds all in those before. A post comes last (P1, P2).
func (m mover) ask(j int) {
	home, order := m.home(j), []int{0, 1, 2}
	if m.posts(j) {
		order = append(append(order[:home:home], order[home+1:]...), home)
	}
	for _, shard := range order {
		switch {
		case m.has(j, waiting, only(shard)) && (m.Keeps(pinsFirst) || !m.posts(j)):
			return
		case m.has(j, unasked, only(shard)):
			m.Must(func(s *state) { m.draw(s, j, shard) }, "job %d asks in shard %d", j, shard)
			return
		}
	}
}

func (m mover) draw(s *state, j, shard int) {
	for r, c := range m.jobs[j].claims {
		if c.mode == none || shardOf(r) != shard {
			continue
		}
		own := ticket{phase: waiting}
		for k := range m.jobs {
			if t := &s.attempts[k].tickets[r]; t.phase == waiting || t.phase == held {
				own.ahead |= 1 << k
			}
		}
		s.attempts[j].tickets[r] = own
		m.Require(modest, own.ahead == 0 || !m.has(j, held, func(n int) bool { return n > shard }))
		m.Reach(waited, own.ahead != 0 && m.posts(j) && shard == m.home(j))
	}
}

func (m mover) grant(j, r int) {
	for k := range m.jobs {
		shares := m.jobs[j].claims[r].mode == read && m.jobs[k].claims[r].mode == read && m.Now.attempts[k].tickets[r].phase == held
		if m.Now.attempts[j].tickets[r].ahead>>k&1 == 1 && !shares {
			return
		}
	}
	m.Must(func(s *state) {
		t := &s.attempts[j].tickets[r]
		t.phase, t.seen = held, first+s.stored[r]
	}, "job %d is granted record %d", j, r)
}

// decide is the commit at home, or the run of a post (P3).
func (m mover) decide(j int) {
	home, a := m.home(j), m.Now.attempts[j]
	needed := func(shard int) bool { return shard == home || !m.posts(j) }
	if m.has(j, unasked, allBut(-1)) || m.has(j, waiting, needed) || m.has(j, closed, only(home)) {
		return
	}
	if a.barred && (m.Keeps(barAtRun) || !m.posts(j)) {
		m.Must(func(s *state) { s.outcomes[j] = unsaved }, "job %d is refused for an aborted pin", j)
		return
	}
	allowed, truly, fresh := true, true, true
	for r, c := range m.jobs[j].claims {
		if c.mode == none {
			continue
		}
		seen, truth := a.tickets[r].seen, first+m.Now.truth[r]
		allowed = allowed && (c.allows(seen) || shardOf(r) != home && m.posts(j) && !m.Keeps(onlyIfDone))
		truly, fresh = truly && c.allows(truth), fresh && seen == truth
	}
	m.Must(func(s *state) {
		m.Require(current, fresh)
		m.Require(exact, allowed == truly)
		m.Reach(refused, !allowed && m.posts(j))
		if s.outcomes[j] = unsaved; allowed {
			s.outcomes[j] = saved
			for r, c := range m.jobs[j].claims {
				s.truth[r] += c.amount
			}
		}
		m.end(s, j, home)
	}, "job %d is decided", j)
}

// orphan has a pin lose its worker, and its home call it aborted. A job may also be given up whole.
func (m mover) orphan(j int) {
	m.May(func(s *state) { s.outcomes[j] = unsaved }, "job %d is given up", j)
	for shard := range shards {
		if m.posts(j) && shard != m.home(j) && m.has(j, held, only(shard)) && !m.has(j, waiting, only(shard)) {
			m.May(func(s *state) {
				m.end(s, j, shard)
				s.attempts[j].barred = true
			}, "the pin of job %d in shard %d is aborted", j, shard)
		}
	}
}

// end closes a job's tickets in one shard. The worker or the witnesses do that, at any later time.
func (m mover) end(s *state, j, shard int) {
	for r, c := range m.jobs[j].claims {
		t := &s.attempts[j].tickets[r]
		if shardOf(r) != shard || t.phase != waiting && t.phase != held {
			continue
		}
		if s.outcomes[j] == saved && c.mode == exclusive {
			m.write(s, j, r)
		}
		t.phase, t.ahead = closed, 0
		for k := range m.jobs {
			s.attempts[k].tickets[r].ahead &^= 1 << j
		}
	}
}

func (m mover) write(s *state, j, r int) {
	s.stored[r] = s.attempts[j].tickets[r].seen - first + m.jobs[j].claims[r].amount
	for k := range m.jobs {
		if s.writers[r]>>k&1 == 1 {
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

// peek reads a record with no ticket, unless a pin holds it whose home is no longer open.
func (m mover) peek(r int) {
	for j := range m.jobs {
		open := m.Now.outcomes[j] == undecided || m.posts(j) && !m.Keeps(staysOpen)
		if m.Now.attempts[j].tickets[r].phase == held && m.jobs[j].claims[r].mode == exclusive && !open {
			return
		}
	}
	m.May(func(s *state) { m.Require(current, s.stored[r] == s.truth[r]) }, "somebody peeks at record %d", r)
}

// The events that the searches must reach.
const refused, waited = "a post is refused for a condition", "a post waits"
