package locks

// This file has what the leader can put into the log, and the ledger's rules for it.

// stamp takes one of the worker's frames, through any gateway that has ever had it.
func (m mover) stamp() {
	now := &m.Now
	through := uint8(0) // the gateway that the frames so far name
	for i, f := range now.sent[:now.made] {
		i := uint8(i)
		switch signed := now.signed&(1<<i) != 0; {
		case !signed:
		case i < now.length && !m.Keeps(frameNumbers):
			m.step(func(s *state) { m.replay(s, f, true); s.length = now.length }, "the leader stamps frame %d again, from another gateway", i+1)
		case i != now.length:
		case now.agree(i):
			m.step(func(s *state) { m.replay(s, f, true) }, "the leader stamps the signed frame %d", i+1)
		case !m.Keeps(wholeFrames):
			m.step(func(*state) { m.Require(noBlame, false) }, "the leader stamps frame %d, whose signature fails against the log's digest", i+1)
		}
		if i == now.length && f.verb() <= release && (through == now.named || !m.Keeps(namedOnly)) {
			m.step(func(s *state) { m.replay(s, f, false) }, "the leader stamps frame %d from gateway %d", i+1, through+1)
		}
		if f.verb() == move {
			through = f.op() - 1
		}
	}
}

func (m mover) forge() {
	now := &m.Now
	text := "the leader forges frame %d with a gateway's key: %v"
	switch {
	case now.forged == m.forgeries || int(now.length) == len(now.log):
		return
	case !m.stranger && now.named == 0, !m.Keeps(namedOnly):
	case !m.Keeps(uniqueSeats):
		text = "an honest gateway's old frame %d, of the number's last session, is stamped: %v"
	default:
		return
	}
	try := func(f frame) {
		if f.verb() > release && m.Keeps(fewVerbs) {
			return
		}
		m.step(func(s *state) {
			if s.forged++; s.length >= s.made && s.foreseen == 0 {
				s.foreseen = s.length + 1
			}
			m.replay(s, f, false)
			m.Require(ownWrites, s.writes == now.writes)
		}, text, now.length+1, f)
	}
	secrets, latches := [4]bool{theirs: true}, [4]bool{theirs: true} // that the gateway has seen
	for _, f := range now.sent {
		secrets[f.secret()] = secrets[f.secret()] || f.verb() == release
		latches[f.secret()] = latches[f.secret()] || f.verb() == acquire
	}
	try(frameOf(renew, 0, 0))
	for op := uint8(1); op <= 2; op++ {
		for secret := uint8(1); secret <= theirs; secret++ {
			if latches[secret] {
				try(frameOf(acquire, op, secret))
			}
			if secrets[secret] {
				try(frameOf(release, op, secret))
			}
		}
		try(frameOf(commit, op, 0))
		try(frameOf(apply, op, 0))
		try(frameOf(move, op, 0))
	}
}

// replay is the ledger's work for a frame that it has accepted.
func (m mover) replay(s *state, f frame, signed bool) {
	s.log[s.length], s.length = f, s.length+1
	if signed {
		s.sinceSigned, s.sinceUs = 0, 0
	}
	barred := s.evicted || s.sinceSigned >= lapse && m.Keeps(signsOften)
	if !barred {
		s.renewed, s.silence = s.length, 0
	}
	event, op := uint8(0), f.op()
	switch f.verb() {
	case acquire, apply:
		switch {
		case op <= s.lastOp && m.Keeps(risingOps) && m.Keeps(frameNumbers):
		case barred:
			s.lastOp, event = op, refused
		case f.verb() == acquire:
			s.lastOp, event, s.latches[op] = op, granted, f.secret()
		default:
			s.lastOp, event = op, written
		}
	case release:
		if signed || s.latches[op] == f.secret() || !m.Keeps(latched) {
			s.latches[op] = 0
		}
	case commit:
		if event = refused; s.latches[op] != 0 && !s.evicted {
			s.latches[op], event = 0, written
		}
	case move:
		s.named = op - 1
	}
	if event == written {
		s.writes[op]++
	}
	s.tell(event, op)
}

func (s *state) tell(event, op uint8) {
	if event == 0 {
		op = 0
	}
	if !s.stopped {
		s.parts[s.unread], s.unread = part{s.length, s.renewed, event, op}, s.unread+1
	}
}
