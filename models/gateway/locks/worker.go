package locks

// This file has the worker's rules.

func (m mover) work() {
	now := &m.Now
	if now.pleaded == 0 && now.trust > 0 {
		m.step(func(s *state) { s.pleaded = 1 }, "the worker pleads for a respite")
	}
	if now.made == m.frames {
		return
	}
	var nonce uint8
	if m.Keeps(hasNonce) {
		nonce = 1
	}
	m.send(frameOf(renew, 0, nonce), false, 0)
	m.send(frameOf(renew, 0, nonce), true, 0)
	m.send(frameOf(move, 2-now.gateway, 0), true, 0)
	for op := uint8(1); op <= 2; op++ {
		secret := op
		if !m.Keeps(ownSecret) {
			secret = 1
		}
		switch now.requests[op] {
		case 0:
			if op == 1 || now.requests[1] != 0 {
				m.send(frameOf(acquire, op, secret), false, asked)
				m.send(frameOf(apply, op, 0), true, closing)
			}
		case trusted:
			m.send(frameOf(commit, op, 0), true, closing)
			fallthrough
		case asked: // a call that is cancelled, or a client that closes
			m.send(frameOf(release, op, secret), false, ended)
		}
	}
}

func (m mover) send(f frame, signed bool, becomes uint8) {
	text := "the worker sends frame %d unsigned: %v"
	if signed {
		text = "the worker signs frame %d: %v"
	}
	m.step(func(s *state) {
		if becomes != 0 {
			s.requests[f.op()] = becomes
		}
		if signed {
			s.signed |= 1 << s.made
		}
		if s.sent[s.made], s.made = f, s.made+1; f.verb() == move { // it signs all its uncertified frames
			s.gateway, s.signed = f.op()-1, (1<<s.made-1)&^(1<<s.certified-1)
		}
	}, text, m.Now.made+1, f)
}

func (s *state) trustFor(ticks, age uint8) { s.trust = max(s.trust, ticks-age) }

func (s *state) lose() {
	for op, r := range s.requests {
		if r == trusted {
			s.requests[op] = ended
		}
	}
}

func (m mover) hear() {
	now := &m.Now
	// A delivery has one or more parts, and only the last one's digest is compared.
	for n := uint8(1); n <= now.unread; n++ {
		if last := now.parts[n-1].frames; last <= now.made && (now.agree(last) || !m.Keeps(checksDigest)) {
			m.step(func(s *state) { m.accept(s, n) }, "the worker accepts the certified parts up to frame %d", last)
			continue
		}
		m.step(func(s *state) {
			m.Require(noBlame, m.Keeps(blamesGate))
			s.stopped, s.age, s.parts, s.unread, s.certified, s.gateway, s.foreseen = true, [maxFrames]uint8{}, [5]part{}, 0, s.made, 0, 0
		}, "the worker finds a certified frame that is not its own")
	}
	switch {
	case now.trust == 0:
		return
	case now.pleaded == 2:
		m.step(func(s *state) { s.trustFor(respite, s.asked) }, "the worker gets its respite")
	case now.pleaded == 1 && !m.Keeps(respiteMAC):
		m.step(func(s *state) { s.trustFor(respite, s.asked) }, "the gateway makes up a respite")
	}
	if now.made > now.certified && !m.Keeps(onlyHints) {
		m.step(func(s *state) { s.trustFor(lease, s.age[s.made-1]) }, "the gateway hints that frame %d is certified", now.made)
	}
}

func (m mover) accept(s *state, n uint8) {
	last := s.parts[n-1]
	m.Require(fresh, s.foreseen == 0 || s.foreseen > last.frames)
	if last.renewed > s.certified {
		s.trustFor(lease, s.age[last.renewed-1])
	}
	for ; s.certified < last.frames; s.certified++ {
		s.age[s.certified], s.signed = 0, s.signed&^(1<<s.certified)
	}
	for _, p := range s.parts[:n] {
		switch r := &s.requests[p.op]; {
		case p.event == expired:
			s.lose()
		case p.event == granted && *r == asked:
			*r = trusted
		case p.event == written && *r == closing:
			*r = acknowledged
		case p.event == refused && (*r == closing || *r == asked):
			*r = failed
		}
	}
	if s.trust == 0 {
		s.lose()
	}
	s.unread -= n
	clear(s.parts[copy(s.parts[:], s.parts[n:]):])
}
