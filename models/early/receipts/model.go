// Package receipts model-checks what a false receipt costs its leader, by ../rules.md.
//
// One session waits for a grant. The log has up to two epochs, and the leader of the first may sign a receipt with any
// epoch, index and place in the session's chain. Witnesses compare a shown header with the one at its index in their log.
package receipts

import "github.com/lockledger/lockledger/models/explore"

const (
	continues explore.Rule = "a receipt continues the session's chain"
	lastEpoch explore.Rule = "a receipt has the epoch of the last certified delivery"
	twoParts  explore.Rule = "two parts with one place in a chain are a proof"
	sameEpoch explore.Rule = "that proof needs both parts in one epoch"

	liarPays   explore.Promise = "a leader that lies is convicted, or loses its epoch"
	honestSafe explore.Promise = "an honest leader is not convicted"
)

const lastIndex = 4

type batch struct {
	epoch, seq uint8 // seq is that of the session's part, or 0 if it has none
	grants     bool
}

type receipt struct {
	epoch, index, seq uint8
	forged            bool
}

type state struct {
	log              [lastIndex + 1]batch
	length, signed   uint8 // batches certified, and signed by the leader
	failovers, heard uint8 // heard counts the batches whose parts the client has
	used             receipt
	undone, answered bool  // a failover dropped the receipt's batch; the early commit has its certified answer
	commitAt         uint8 // the batch that stamped it
}

func (s *state) epoch() uint8 { return 1 + s.failovers }

// chain gives the epoch and place of the session's last part in the first n batches.
func (s *state) chain(n uint8) (epoch, seq uint8) {
	epoch = 1
	for _, b := range s.log[1 : n+1] {
		if b.seq != 0 {
			epoch, seq = b.epoch, b.seq
		}
	}
	return epoch, seq
}

type scene struct{ honest bool }

type mover struct {
	*explore.Mover[state]
	scene
}

func (n scene) model(e *explore.Mover[state]) {
	m, now := mover{e, n}, &e.Now
	m.sign(false)
	m.sign(true)
	if now.length < now.signed {
		m.step(func(s *state) { s.length++ }, "batch %d is certified", now.length+1)
	}
	if now.heard < now.length {
		m.step(func(s *state) { s.heard++; s.answered = s.answered || s.heard == s.commitAt }, "the client hears of batch %d", now.heard+1)
	}
	if now.failovers > 0 {
		return
	}
	m.step(func(s *state) {
		clear(s.log[s.length+1:])
		s.failovers, s.signed, s.undone = 1, s.length, s.used.index > s.length
		if s.commitAt > s.length {
			s.commitAt = 0
		}
	}, "a failover undoes what is not certified")
	if now.signed < lastIndex && now.used.seq == 0 {
		m.showReceipts()
	}
}

func (m mover) step(change func(*state), format string, args ...any) {
	m.May(func(s *state) {
		change(s)
		m.Require(honestSafe, !m.honest || !m.proved(s))
		m.Require(liarPays, !s.used.forged || !s.answered || s.failovers > 0 || m.proved(s))
		m.Reach("an early commit is answered after a failover", s.answered && s.undone)
	}, format, args...)
}

// sign adds a batch. The last one that there is room for must answer a commit that is on its way.
func (m mover) sign(withPart bool) {
	now := &m.Now
	pending := now.used.seq != 0 && now.commitAt == 0
	if now.signed == lastIndex || now.signed == lastIndex-1 && pending && !withPart {
		return
	}
	m.step(func(s *state) {
		_, seq := s.chain(s.signed)
		s.signed++
		if s.log[s.signed] = (batch{epoch: s.epoch()}); withPart {
			s.log[s.signed].seq, s.log[s.signed].grants = seq+1, !pending
			if pending {
				s.commitAt = s.signed
			}
		}
	}, "batch %d is signed in epoch %d (with a part: %v)", now.signed+1, now.epoch(), withPart)
}

func (m mover) showReceipts() {
	now := &m.Now
	epoch, seq := now.chain(now.heard)
	const places = lastIndex + 1
	for n := range uint8(3 * places * places) {
		r := receipt{n % 3, n/3%places + 1, n/3/places + 1, !m.honest}
		signed := r.index <= now.signed && now.log[r.index] == batch{r.epoch, r.seq, true}
		if (signed || !m.honest) && (r.seq == seq+1 || !m.Keeps(continues)) && (r.epoch == epoch || !m.Keeps(lastEpoch)) {
			m.step(func(s *state) { s.used = r }, "the client runs on a receipt of epoch %d, batch %d and place %d", r.epoch, r.index, r.seq)
		}
	}
}

// proved reports whether the client and the witnesses hold two statements that no honest leader signs.
func (m mover) proved(s *state) bool {
	r := s.used
	for i := uint8(1); i <= s.length && (r.forged || s.undone); i++ {
		b := s.log[i]
		fork := b.epoch == r.epoch && i == r.index
		parts := i <= s.heard && b.seq == r.seq && (b.epoch == r.epoch || !m.Keeps(sameEpoch))
		if fork || parts && m.Keeps(twoParts) {
			return true
		}
	}
	return false
}
