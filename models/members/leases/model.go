// Package leases model-checks a holder's lease across a change of witnesses, by ../rules.md.
//
// It begins at the holder's last certified renewal, and runs without end. Three witnesses hand over to three, of which
// any number are new. models/respites shows how a holder makes sure that a respite follows no notice, so here a witness
// that has signed one gives no respite in that set. Clocks run at one rate.
package leases

import (
	"slices"

	"github.com/lockledger/lockledger/models/explore"
)

const (
	stopEndsRespites explore.Rule = "a witness whose log has a stop gives a respite only while a majority of the new set has not crossed"
	onlyListed       explore.Rule = "only a process that the stop lists may say that it has not crossed"
	firstBatch       explore.Rule = "a witness signs no notice within a respite of storing its set's first batch"
	onlyGood         explore.Rule = "only a witness in good standing gives a respite"
	noticesInSet     explore.Rule = "a notice counts only in its own set"
	respitesInSet    explore.Rule = "the holder needs a majority's respites from one set"
	learnersWait     explore.Rule = "a witness gives respites for the new set only once it has the hand-over"

	oneHolder explore.Promise = "a lock does not expire while its holder trusts it"
	// A holder that adopts the new file relies on this, to count the new set's first respites.
	cleanSlate explore.Promise = "the new set has signed no notice while the old set's respites last"
)

const (
	size, quorum = 3, 2
	// In ticks. A respite is never longer than its lease.
	lease, respite = 2, 2

	oldSet, newSet = 0, 1
)

// A seat is all that concerns one witness. Its times are the ticks that are left.
type seat struct {
	signedStop, hasStop bool
	damaged             bool
	crossed             bool     // it has the hand-over
	seated              bool     // it has saved that, and started afresh as a witness of the new set
	begun               bool     // it has the new set's first batch
	quiet               uint8    // until it may sign a notice
	noticed             [2]bool  // by set
	counted             [2]uint8 // of the respites that the holder has from it, by set
}

type state struct {
	elapsed uint8 // since the renewal, up to a lease
	seats   [2 * size]seat
}

// The old set is the first three seats, and the new set starts so many seats later.
type scene struct {
	newcomers int
	oldDisks  bool
}

type mover struct {
	*explore.Mover[state]
	scene
}

func (n scene) members(s *state, set int) []seat { return s.seats[set*n.newcomers:][:size] }

func count(seats []seat, has func(seat) bool) (n int) {
	for _, w := range seats {
		if has(w) {
			n++
		}
	}
	return n
}

func (s *state) stopped() bool {
	return count(s.seats[:], func(w seat) bool { return w.signedStop }) >= quorum
}

func (m mover) trusts(s *state) bool {
	return s.elapsed < lease || m.hasRespites(s, oldSet) || m.hasRespites(s, newSet)
}

func (m mover) hasRespites(s *state, set int) bool {
	return count(m.members(s, set), func(w seat) bool { return w.counted[set] > 0 || w.counted[1-set] > 0 && !m.Keeps(respitesInSet) }) >= quorum
}

func (m mover) mayExpire(s *state) bool {
	if !s.stopped() {
		return count(s.seats[:], func(w seat) bool { return w.noticed[oldSet] }) >= quorum
	}
	return count(s.seats[:], func(w seat) bool { return w.noticed[newSet] || w.noticed[oldSet] && !m.Keeps(noticesInSet) }) >= quorum
}

func (n scene) model(e *explore.Mover[state]) {
	m := mover{e, n}
	if !m.trusts(&m.Now) { // a holder that has stopped never starts again
		return
	}
	m.step(func(s *state) {
		s.elapsed = min(s.elapsed+1, lease)
		for i := range s.seats {
			w := &s.seats[i]
			for _, ticks := range []*uint8{&w.quiet, &w.counted[oldSet], &w.counted[newSet]} {
				*ticks = max(*ticks, 1) - 1
			}
		}
	}, "a tick passes")
	for i := range size + m.newcomers {
		m.judge(i)
		m.handOver(i)
	}
	if !m.Now.stopped() {
		m.step(func(s *state) { s.dropStop() }, "a new epoch drops the stop")
	}
}

func (m mover) step(change func(*state), format string, args ...any) {
	m.May(func(s *state) {
		change(s)
		m.Require(oneHolder, !m.trusts(s) || !m.mayExpire(s))
		m.Require(cleanSlate, !m.hasRespites(s, oldSet) || !m.Keeps(respitesInSet) || count(s.seats[:], func(w seat) bool { return w.noticed[newSet] }) == 0)
		m.Reach("the holder lives on the new set's respites", s.elapsed == lease && m.hasRespites(s, newSet) && !m.hasRespites(s, oldSet))
	}, format, args...)
}

func (m mover) judge(i int) {
	w, who := m.Now.seats[i], 'A'+i
	give := func(set int, name string) {
		if !w.noticed[set] {
			m.step(func(s *state) { s.seats[i].quiet, s.seats[i].counted[set] = respite, respite }, "%c gives a respite in the %s set", who, name)
		}
	}
	inOld := i < size && !w.crossed
	// The answers come after the plea, from which the holder counts. A process that has restarted on an old disk may have forgotten its crossing.
	waiting := count(m.members(&m.Now, newSet), func(w seat) bool { return !w.crossed })
	if m.oldDisks && !m.Keeps(onlyListed) {
		waiting++
	}
	if inOld && (!w.hasStop || waiting >= quorum || !m.Keeps(stopEndsRespites)) && (!w.damaged || !m.Keeps(onlyGood)) {
		give(oldSet, "old")
	}
	if w.crossed || i >= size && !m.Keeps(learnersWait) {
		give(newSet, "new")
	}
	switch {
	case m.Now.elapsed < lease || w.quiet > 0:
	case w.crossed && !w.seated, w.crossed && !w.begun && m.Keeps(firstBatch):
	case w.crossed:
		m.step(func(s *state) { s.seats[i].noticed[newSet] = true }, "%c signs a notice in the new set", who)
	case inOld && !w.damaged:
		m.step(func(s *state) { s.seats[i].noticed[oldSet] = true }, "%c signs a notice in the old set", who)
	}
}

func (m mover) handOver(i int) {
	w, who := m.Now.seats[i], 'A'+i
	if i >= m.newcomers && !w.crossed && m.Now.stopped() {
		m.step(func(s *state) { s.seats[i].crossed = true }, "%c gets the hand-over", who)
	}
	if w.crossed && !w.seated {
		m.step(func(s *state) { s.seats[i].seated, s.seats[i].quiet = true, respite }, "%c takes its seat", who)
	}
	if w.seated && !w.begun && m.Keeps(firstBatch) && count(m.Now.seats[:], func(w seat) bool { return w.seated }) >= quorum {
		m.step(func(s *state) { s.seats[i].begun, s.seats[i].quiet = true, respite }, "%c stores the first batch", who)
	}
	switch {
	case i >= size || w.crossed:
	case w.damaged: // it recovers in a new epoch, which has the stop if that can ever be certified
		m.step(func(s *state) {
			if s.seats[i].damaged, s.seats[i].hasStop = false, true; !s.stopped() {
				s.dropStop()
			}
		}, "%c recovers", who)
	default:
		m.step(func(s *state) { s.seats[i].signedStop, s.seats[i].hasStop = true, true }, "%c countersigns the stop", who)
		if m.oldDisks && w.hasStop && !slices.ContainsFunc(m.Now.seats[:], func(w seat) bool { return w.damaged }) {
			m.step(func(s *state) { s.seats[i].hasStop, s.seats[i].damaged = false, true }, "%c returns on an old disk", who)
		}
	}
}

func (s *state) dropStop() {
	for i := range s.seats {
		s.seats[i].signedStop, s.seats[i].hasStop = false, false
	}
}
