// Package shards model-checks when each of two shards may stop for an order, by rules 22 to 25 of ../rules.md.
//
// In each shard the order keeps one witness, moves another, and replaces the third by a newcomer. Hand-overs are taken as given,
// and a report of readiness is true when it is used. A fault that strikes within a report's age is one after the decision.
package shards

import "github.com/lockledger/lockledger/models/explore"

const (
	allPrepare    explore.Rule = "the first shard stops only once the other is ready"
	needsDecision explore.Rule = "being ready lets no other shard stop"
	disksWork     explore.Rule = "a node whose disk hangs is not ready"
	triesAddress  explore.Rule = "a running node is first reached at its new address"
	majorityEnds  explore.Rule = "after the decision a majority of the new set is enough"
	anybodyTells  explore.Rule = "the decision is taken from anybody"
	freeToUndo    explore.Rule = "a withdrawal waits for no other shard"

	couldServe explore.Promise = "at the decision, and at its own stop, each shard's new set could serve"
	noneLost   explore.Promise = "no running witness is moved out of reach"
	oneOutcome explore.Promise = "no shard takes up an order that is withdrawn"
)

const (
	stays = iota
	moves
	joins
)

// witness starts as one that runs. A newcomer may go down before anything else happens, which is never having started.
type witness struct{ down, hung bool }

type state struct {
	sets      [2][3]witness
	crossed   [2]bool
	mistyped  bool
	handedIn  bool
	told      bool // the second shard has the decision
	oldGone   bool // nobody whom the second shard knows in the first is left
	regretted bool // the owner has signed a withdrawal
	withdrawn bool
}

// serves reports whether a majority of a shard's new set could work.
func (s *state) serves(shard int) bool {
	able := 0
	for n, w := range s.sets[shard] {
		if !w.down && !w.hung && (n != moves || !s.mistyped) {
			able++
		}
	}
	return able >= 2
}

type mover struct{ *explore.Mover[state] }

// ready is what the shard's witnesses believe.
func (m mover) ready(shard int, decided bool) bool {
	set := m.Now.sets[shard]
	fit := func(n int) bool { return !set[n].down && (!set[n].hung || !m.Keeps(disksWork)) }
	reached := !m.Now.mistyped || !m.Keeps(triesAddress)
	if decided && m.Keeps(majorityEnds) {
		return fit(stays) && fit(joins) || fit(moves) && reached && (fit(stays) || fit(joins))
	}
	return fit(joins) && (reached || set[moves].down) && (fit(stays) || fit(moves))
}

func model(e *explore.Mover[state]) {
	m, now := mover{e}, &e.Now
	if !now.handedIn {
		m.Must(func(s *state) { s.handedIn = true }, "an order is handed in")
		m.May(func(s *state) { s.handedIn, s.mistyped = true, true }, "an order with a wrong address is handed in")
		return
	}
	m.faults()
	if !now.crossed[0] && !now.withdrawn {
		m.decide()
	}
	if now.crossed[0] && (!now.oldGone || m.Keeps(anybodyTells)) {
		m.Must(func(s *state) { s.told = true }, "shard 1 learns the decision")
	}
	if !now.crossed[1] && (now.told || !m.Keeps(needsDecision)) && m.ready(1, now.told) {
		m.Must(func(s *state) {
			s.crossed[1] = true
			m.Require(couldServe, s.serves(1))
			m.Require(oneOutcome, !s.withdrawn)
			m.Reach("a shard crosses without its newcomer", s.sets[1][joins].down)
		}, "shard 1 hands over")
	}
	m.Done(now.crossed[0] && (now.crossed[1] || !now.serves(1)) || !now.crossed[0] && now.regretted == now.withdrawn)
}

func (m mover) decide() {
	m.May(func(s *state) { s.regretted = true }, "the owner signs a withdrawal")
	if m.Now.regretted && (m.Keeps(freeToUndo) || m.ready(1, true)) {
		m.Must(func(s *state) { s.withdrawn = true }, "the withdrawal takes effect")
	}
	if m.ready(0, false) && (m.ready(1, false) || !m.Keeps(allPrepare)) {
		m.Must(func(s *state) {
			s.crossed[0] = true
			m.Require(couldServe, s.serves(0) && s.serves(1))
			m.Require(noneLost, !s.mistyped || s.sets[0][moves].down)
		}, "shard 0 hands over")
	}
}

func (m mover) faults() {
	for i, set := range m.Now.sets {
		for n := range set {
			m.May(func(s *state) { s.sets[i][n] = witness{down: true} }, "witness %d of shard %d is down", n, i)
			m.May(func(s *state) { s.sets[i][n] = witness{hung: true} }, "the disk of witness %d of shard %d hangs", n, i)
			m.May(func(s *state) { s.sets[i][n] = witness{} }, "witness %d of shard %d restarts", n, i)
		}
	}
	if m.Now.crossed[0] {
		m.May(func(s *state) { s.oldGone = true }, "the old witnesses of shard 0 are stopped")
	}
}
