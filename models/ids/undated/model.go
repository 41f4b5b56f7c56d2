// Package undated model-checks the rules for Once ids that rest on time, by ../rules.md.
//
// An id is spent once, and one call then repeats its job, through any number of attempts. The log ages no faster
// than real time, and may stand still. A frame may be delayed for any time.
package undated

import "github.com/lockledger/lockledger/models/explore"

const (
	countsRetention explore.Rule = "the terms reach back a retention before the call"
	countsWait      explore.Rule = "the terms count the whole time that the call has waited"
	citesCertified  explore.Rule = "the terms name a batch that is certified already"
	leavesTrace     explore.Rule = "a forgotten id leaves a trace"
	notesLoss       explore.Rule = "a shard notes the age of the last trace that it has dropped"
	fromSending     explore.Rule = "a look counts from when it was sent"
	lookHasTerms    explore.Rule = "a look carries the terms"
	restoreUntraced explore.Rule = "a restored shard assumes that it has lost all older traces"
	undatedRaises   explore.Rule = "forgetting an undated id raises the horizon"
	addsAhead       explore.Rule = "it raises the horizon to the latest date that the id could have had"
	keepsUntilDate  explore.Rule = "an id is kept until its date has come"

	paidOnce    explore.Promise = "a repeat that begins within the retention is not paid"
	datedLater  explore.Promise = "a job that was paid without its date is not paid again with it"
	newJobsPass explore.Promise = "the horizon is not ahead of the true time"
)

// In ticks. A date may be ahead of the clocks by this much.
const retention, ahead = 1, 1

// A moment is a time or an age, or nothing.
type moment struct {
	set bool
	at  int8
}

func at(t int8) moment               { return moment{true, t} }
func (m moment) reaches(t int8) bool { return m.set && m.at >= t }

type state struct {
	now, age int8

	spent         moment // in true time
	kept          moment // the age at which it was spent, while it is kept
	trace, lost   moment // ages
	date, horizon moment
	restored      bool

	began, freeAt moment // in true time
	since         moment // the age that the call's terms stand for
	lookSent      moment
	lookSince     int8
	lookDone      bool
}

type scene struct {
	ticks       int8
	racingAge   bool // the log may age while no time passes
	clocksWrong bool // a majority's clocks may be behind when an id is forgotten
}

type mover struct {
	*explore.Mover[state]
	scene
}

func (n scene) model(e *explore.Mover[state]) {
	m := mover{e, n}
	if m.Now.now < m.ticks {
		m.May(func(s *state) { s.now++; s.age++ }, "a tick passes")
		m.May(func(s *state) { s.now++ }, "a tick passes in an outage")
	}
	if m.racingAge && m.Now.age < m.ticks {
		m.May(func(s *state) { s.age++ }, "the clocks race a tick")
	}
	m.shard()
	m.repeat()
}

func (m mover) shard() {
	now := &m.Now
	if !now.spent.set {
		spend := func(s *state) { s.spent, s.kept = at(s.now), at(s.age) }
		m.May(spend, "the job is paid without a date")
		m.May(func(s *state) { spend(s); s.date = at(m.ticks) }, "one fast witness lets in a date far ahead, and the job is paid")
	}
	if now.kept.set && now.age-now.kept.at > retention && (!now.date.reaches(now.now+1) || !m.Keeps(keepsUntilDate)) {
		m.May(func(s *state) { m.forget(s, s.spent.at) }, "the id is forgotten")
		if m.clocksWrong {
			m.May(func(s *state) { m.forget(s, s.spent.at-1) }, "the id is forgotten by clocks that were behind")
		}
	}
	if now.trace.set {
		m.May(func(s *state) {
			if m.Keeps(notesLoss) {
				s.lost = s.trace
			}
			s.trace = moment{}
		}, "its trace is dropped")
	}
	// The call outlives the restore if its caller says when it first tried. Its old frames are void.
	if !now.restored {
		m.May(func(s *state) {
			s.restored, s.trace, s.lost = true, moment{}, moment{}
			s.since, s.freeAt, s.lookSent, s.lookSince, s.lookDone = moment{}, moment{}, moment{}, 0, false
			if m.Keeps(restoreUntraced) {
				s.lost = at(s.age - retention - 1)
			}
		}, "the cluster is restored")
	}
}

func (m mover) forget(s *state, spentBy int8) {
	if m.Keeps(leavesTrace) {
		s.trace = s.kept
	}
	switch s.kept = (moment{}); {
	case s.date.set:
		s.horizon = s.date
	case !m.Keeps(undatedRaises):
	case m.Keeps(addsAhead):
		s.horizon = at(spentBy + ahead)
	default:
		s.horizon = at(spentBy)
	}
	m.Require(newJobsPass, !s.horizon.reaches(s.now+1))
}

// seemsNew is the shard's rule for an undated id.
func (s *state) seemsNew(since int8) bool {
	return !s.kept.set && !s.trace.reaches(since) && !s.lost.reaches(since)
}

func (m mover) repeat() {
	now := &m.Now
	if now.spent.set && !now.kept.set && !now.date.set {
		m.May(func(s *state) { m.Require(datedLater, s.horizon.reaches(s.spent.at+ahead)) }, "the job comes with the latest date that it could have had")
	}
	if !now.began.set {
		m.May(func(s *state) { s.began = at(s.now) }, "a repeat begins")
		return
	}
	// An older batch only makes the terms stricter.
	m.May(func(s *state) { m.tie(s, s.age) }, "it ties its terms to the newest batch")
	if !m.Keeps(citesCertified) {
		m.May(func(s *state) { m.tie(s, m.ticks) }, "it ties its terms to a batch that is yet to come")
	}
	if !now.since.set {
		return
	}
	m.May(func(s *state) {
		isNew := s.seemsNew(s.since.at)
		m.Require(paidOnce, !isNew || !s.spent.reaches(s.began.at-retention))
		m.Reach("a late repeat is refused", !isNew && !s.kept.set && s.spent.set)
		m.Reach("a new job passes after a long wait", isNew && !s.spent.set && s.now-s.began.at > retention+1)
	}, "its request draws a ticket")
	m.look()
}

func (m mover) tie(s *state, batchAge int8) {
	var before int8
	if m.Keeps(countsWait) {
		before += s.now - s.began.at
	}
	if m.Keeps(countsRetention) {
		before += retention
	}
	if s.freeAt.set {
		before = min(before, s.now-s.freeAt.at)
	}
	s.since = at(batchAge - before)
}

func (m mover) look() {
	switch now := &m.Now; {
	case !now.lookSent.set:
		m.May(func(s *state) { s.lookSent, s.lookSince = at(s.now), s.since.at }, "it sends a look")
	case now.lookDone:
		m.May(func(s *state) {
			if s.freeAt = s.lookSent; !m.Keeps(fromSending) {
				s.freeAt = at(s.now)
			}
			s.lookSent, s.lookDone = moment{}, false
		}, "it hears that the id is free")
	case now.seemsNew(now.lookSince) || !now.kept.set && !m.Keeps(lookHasTerms):
		m.May(func(s *state) { s.lookDone, s.lookSince = true, 0 }, "the look finds the id free")
	}
}
