// Package relief model-checks the rule by which witnesses try a standby in place of a slow leader.
// It shares no code with the product: docs/epochs.md gives the rule. Any change of epoch is safe by models/epochs,
// so this model asks only when the lead moves.
//
// There are two coordinators and three witnesses, and the third witness may pre-vote for anybody at any time.
// A host is slow or sound, and a coordinator is near or far. Time passes in ticks, at each of which an honest witness
// weighs what it hears. A pre-vote counts until its witness's next tick.
//
//	go test ./models/relief -v
package relief

import "github.com/lockledger/lockledger/models/explore"

const (
	honest, quorum = 2, 2
	// In ticks. The product's rest also doubles, which only makes it longer.
	slowFor, rest = 2, 4
)

const (
	compares   explore.Rule = "the standby's host must be quicker"
	lasts      explore.Rule = "the slowness must last"
	staysNear  explore.Rule = "the standby's distance must not outweigh it"
	needsHarm  explore.Rule = "a slow link counts only once writes are overtaken"
	comparesTo explore.Rule = "the standby's link must be quicker"
	noConvict  explore.Rule = "a convict is not tried"
	rests      explore.Rule = "a witness rests after a trial"
	restsAlike explore.Rule = "it rests even if the leader stays"
	undoesOnce explore.Rule = "only a trial is undone, and not its undoing"
	majority   explore.Rule = "a trial takes f+1 pre-votes"
)

const (
	hasCause    explore.Promise = "an epoch ends only if an honest witness has seen that the standby would do better"
	notAConvict explore.Promise = "the lead never goes to a convict"
	noChurn     explore.Promise = "in a rest, an honest witness helps with at most one trial and its undoing"
)

type coordinator struct{ slow, far, convicted bool }

type witness struct {
	strain, rest uint8
	wishes       bool
	tries        bool // this epoch is a trial
	// These are for the promises only.
	slowTicks, sinceTrial uint8
	justified, forConvict bool
	undone                bool
}

type state struct {
	leader, standby coordinator
	overtakes       bool // the leader has a habit of letting reads pass writes, by a lie or by its links
	witnesses       [honest]witness
	liarVotes       bool
}

type mover = explore.Mover[state]

func model(m *mover) {
	s := m.Now
	// A coordinator that lies about itself looks like one whose host or link has changed.
	m.May(func(s *state) { s.leader.slow = !s.leader.slow }, "the leader's host changes")
	m.May(func(s *state) { s.standby.slow = !s.standby.slow }, "the standby's host changes")
	m.May(func(s *state) { s.leader.far = !s.leader.far }, "the leader's links change")
	m.May(func(s *state) { s.standby.far = !s.standby.far }, "the standby's links change")
	m.May(func(s *state) { s.overtakes = !s.overtakes }, "overtaking begins or ends")
	m.May(func(s *state) { s.standby.convicted = true }, "the standby is convicted")
	m.May(func(s *state) { s.liarVotes = !s.liarVotes }, "the third witness changes its pre-vote")
	votes := 0
	for n, w := range s.witnesses {
		m.Must(func(s *state) { weigh(m, s, n) }, "witness %d weighs", n)
		if w.wishes {
			votes++
		}
	}
	if votes >= quorum {
		m.Must(func(s *state) { end(m, s, true) }, "the standby takes over")
	}
	if s.liarVotes && (votes+1 >= quorum || !m.Keeps(majority)) {
		m.May(func(s *state) { end(m, s, true) }, "the standby takes over, with the third witness's pre-vote")
		m.May(func(s *state) { end(m, s, false) }, "the third witness's pre-vote names the leader, which stays")
	}
	m.Done(s.standby.convicted || !hostIsWorse(&s) && !linkIsWorse(&s))
}

func hostIsWorse(s *state) bool { return s.leader.slow && !s.standby.slow && !s.standby.far }
func linkIsWorse(s *state) bool { return s.overtakes && s.leader.far && !s.standby.far }

// weigh is one tick of a witness.
func weigh(m *mover, s *state, n int) {
	w := &s.witnesses[n]
	w.rest, w.sinceTrial = less(w.rest), less(w.sinceTrial)
	outrun := s.leader.slow && (!s.standby.slow || !m.Keeps(compares)) && (!s.standby.far || !m.Keeps(staysNear))
	w.strain, w.slowTicks = toward(w.strain, outrun), toward(w.slowTicks, hostIsWorse(s))
	overtaken := s.leader.far && (s.overtakes || !m.Keeps(needsHarm)) && (!s.standby.far || !m.Keeps(comparesTo))
	w.wishes = (outrun && (w.strain == slowFor || !m.Keeps(lasts)) || overtaken) && w.rest == 0 && (!s.standby.convicted || !m.Keeps(noConvict))
	regrets := w.tries && w.rest > 0 && s.leader.far && !s.standby.far
	w.wishes = w.wishes || regrets && (!s.standby.convicted || !m.Keeps(noConvict))
	w.justified, w.forConvict = w.slowTicks == slowFor || linkIsWorse(s) || regrets, s.standby.convicted
}

func end(m *mover, s *state, moves bool) {
	cause := false
	for n := range s.witnesses {
		w := &s.witnesses[n]
		tries := false
		if w.wishes {
			cause = cause || w.justified
			m.Require(notAConvict, !moves || !w.forConvict)
		}
		if w.wishes && w.rest > 0 {
			m.Require(noChurn, !w.undone)
			m.Reach("a trial of a far standby is undone", moves)
			w.undone, tries = true, !m.Keeps(undoesOnce)
		} else if w.wishes {
			m.Require(noChurn, w.sinceTrial == 0)
			if w.sinceTrial = rest; m.Keeps(rests) && (moves || m.Keeps(restsAlike)) {
				w.rest = rest
			}
			w.undone, tries = false, moves
		}
		*w = witness{rest: w.rest, sinceTrial: w.sinceTrial, tries: tries, undone: w.undone}
	}
	m.Require(hasCause, cause)
	m.Reach("a slow host loses the lead", moves && hostIsWorse(s))
	m.Reach("a leader that overtakes writes loses the lead", moves && linkIsWorse(s))
	if moves {
		s.leader, s.standby, s.overtakes = s.standby, s.leader, false
	}
}

func less(ticks uint8) uint8 { return max(ticks, 1) - 1 }

func toward(ticks uint8, up bool) uint8 {
	if up {
		return min(ticks+1, slowFor)
	}
	return less(ticks)
}
