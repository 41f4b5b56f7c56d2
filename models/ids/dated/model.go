// Package dated model-checks Once ids, with and without dates, and the outcomes of jobs, by ../rules.md.
//
// It follows one id in its shard's certified log. The model has no clock: whatever rests on one, such as when an id
// is forgotten, may happen at any time. Other ids appear only as steps that raise the horizon.
package dated

import (
	"cmp"
	"slices"

	"github.com/lockledger/lockledger/models/explore"
)

const (
	raisesHorizon   explore.Rule = "forgetting an id raises the horizon to its date"
	neverFalls      explore.Rule = "the horizon never falls"
	refusesEqual    explore.Rule = "a date equal to the horizon is refused"
	ticketKeeps     explore.Rule = "an id keeps its memo while it has a ticket"
	ticketDefers    explore.Rule = "a request is not told too old while its id has a ticket"
	lookDefers      explore.Rule = "a look is not told too old while its id has a ticket"
	sameDateQueues  explore.Rule = "an old date queues only behind an oldest ticket of that date"
	keepsUndated    explore.Rule = "an undated id is never forgotten"
	callOffDoubts   explore.Rule = "an undated call-off of an id that may have been forgotten is saved as unclear"
	memoHasEnding   explore.Rule = "the memo says how the job ended"
	doubtStays      explore.Rule = "after an unanswered commit, too old is an unknown outcome"
	restoresHighest explore.Rule = "a restore gives every shard the highest horizon"
	restoresPins    explore.Rule = "a restore writes the id of a decided transfer"

	endsOnce   explore.Promise = "an id is not spent again under the same or an earlier date, nor ever if it had none"
	final      explore.Promise = "no delivery commits after its id and date were called too old"
	trueAnswer explore.Promise = "a caller is told the job's true outcome"
)

const (
	maxCalls = 5
	undated  = 0
	lastDate = 2
	forGood  = lastDate + 1
)

// An ending is what a memo says. It is also what a call has come to do.
type ending uint8

const (
	unspent ending = iota
	paid
	failed
	calledOff
	unclear
)

func (e ending) String() string { return [...]string{"", "paid", "failed", "called off", "unclear"}[e] }

type call struct {
	waits   bool // it has yet to draw a ticket
	date    uint8
	callOff bool
	unsure  bool // the shard has told the call-off that it may have forgotten the id
	decided bool // its ticket is a pin, whose home has committed
	// It has sent a commit that was never answered, and that commit was saved.
	doubt, wrote bool
}

// shard is all that a restore takes back.
type shard struct {
	kept          ending
	date, horizon uint8
	// The checks read how the id was last spent, and the latest date under which it has been.
	truth   ending
	spentAs uint8
}

type state struct {
	shard
	queue   [maxCalls]call // the id's tickets, oldest first
	tickets uint8
	record  ending // the memo in the id's record, while that has tickets
	again   call   // one whose commit went unanswered
	tooOld  [lastDate + 1]bool

	calls, restores uint8
	backup          shard
}

type scene struct {
	calls, restores uint8
	earlierCut      bool // a restore may go back to a backup
}

type mover struct {
	*explore.Mover[state]
	scene
}

func (n scene) model(e *explore.Mover[state]) {
	m := mover{e, n}
	m.deliver()
	m.serve()
	m.forget()
	m.restore()
}

func (m mover) deliver() {
	for date := range uint8(lastDate + 1) {
		m.May(func(s *state) { m.look(s, date) }, "a look comes with date %d", date)
		if m.Now.calls < m.calls {
			m.May(func(s *state) { s.calls++; m.request(s, call{date: date}) }, "the job comes with date %d", date)
			m.May(func(s *state) { s.calls++; m.request(s, call{date: date, callOff: true}) }, "a call-off comes with date %d", date)
		}
	}
	if c := m.Now.again; c.waits {
		m.May(func(s *state) { s.again, c.waits = call{}, false; m.request(s, c) }, "the unanswered call asks again")
	}
}

func (m mover) isOld(s *state, date uint8) bool {
	return date != undated && (date < s.horizon || date == s.horizon && m.Keeps(refusesEqual))
}

// look goes by the spent ids alone, and not by the id's record.
func (m mover) look(s *state, date uint8) {
	if s.kept != unspent {
		m.Require(trueAnswer, s.kept == s.truth)
	} else if m.isOld(s, date) && (s.tickets == 0 || !m.Keeps(lookDefers)) {
		s.tooOld[date] = true
	}
}

func (m mover) request(s *state, c call) {
	if s.tickets == 0 {
		s.record = s.kept
	}
	switch {
	case s.record != unspent || !m.isOld(s, c.date):
	case s.tickets == 0 || !m.Keeps(ticketDefers):
		s.tooOld[c.date] = true
		m.Require(trueAnswer, !c.wrote || c.doubt && m.Keeps(doubtStays))
		m.Reach("a paid job is too old", s.truth == paid)
		return
	case s.queue[0].date != c.date && m.Keeps(sameDateQueues):
		return // it is told to come again
	default:
		m.Reach("an old date queues", true)
	}
	// The shard has a trace of each id that it has forgotten, or knows that it has dropped some.
	c.unsure = c.callOff && c.date == undated && s.record == unspent && s.truth != unspent && m.Keeps(callOffDoubts)
	s.queue[s.tickets] = c
	s.tickets++
}

func (s *state) close(i int) {
	_ = slices.Delete(s.queue[:], i, i+1)
	if s.tickets--; s.tickets == 0 {
		s.record = unspent
	}
}

// serve ends a ticket. Only the oldest holds the id.
func (m mover) serve() {
	for i, c := range m.Now.queue[:m.Now.tickets] {
		if !c.decided {
			m.May(func(s *state) { s.close(i) }, "ticket %d is released or expires", i+1)
		}
	}
	switch c := m.Now.queue[0]; {
	case m.Now.tickets == 0:
	case c.decided:
		m.May(func(s *state) { m.store(s, paid, c.date); s.close(0) }, "the pin is written")
	case m.Now.record != unspent:
		m.May(func(s *state) { m.Require(trueAnswer, s.record == s.truth); s.close(0) }, "the holder is told that the job is %v", m.Now.record)
	case c.unsure:
		m.May(func(s *state) { m.end(s, unclear); m.store(s, unclear, c.date); s.close(0) }, "the job is stopped, and may have been done")
	case c.callOff:
		m.May(func(s *state) {
			m.Require(trueAnswer, c.date != undated || s.truth != paid)
			m.end(s, calledOff)
			m.store(s, calledOff, c.date)
			s.close(0)
		}, "the job is called off")
	default:
		m.run(c)
	}
}

func (m mover) run(c call) {
	commit := func(s *state, how ending) { m.end(s, how); m.store(s, how, c.date); s.close(0) }
	m.May(func(s *state) { commit(s, paid) }, "the job is paid")
	m.May(func(s *state) { commit(s, failed) }, "the job fails")
	m.May(func(s *state) { m.end(s, paid); s.queue[0].decided = true }, "the job is paid at a home in another shard")
	if !c.doubt && !m.Now.again.waits {
		again := call{waits: true, date: c.date, doubt: true}
		m.May(func(s *state) { s.again = again; s.close(0) }, "the job's commit is lost")
		m.May(func(s *state) { s.again = again; s.again.wrote = true; commit(s, paid) }, "the job is paid, and the answer is lost")
	}
}

// end is the moment from which the job's outcome stands.
func (m mover) end(s *state, how ending) {
	date := s.queue[0].date
	m.Require(endsOnce, date == undated && s.spentAs != forGood || date > s.spentAs)
	m.Require(final, !s.tooOld[date])
	s.truth, s.spentAs = how, max(s.spentAs, cmp.Or(date, forGood))
}

// store spends the id.
func (m mover) store(s *state, how ending, date uint8) {
	if !m.Keeps(memoHasEnding) {
		how = paid
	}
	s.record, s.kept, s.date = how, how, date
}

func (m mover) raise(s *state, date uint8) {
	if date > s.horizon || !m.Keeps(neverFalls) {
		s.horizon = date
	}
}

func (m mover) forget() {
	for date := uint8(1); date <= lastDate; date++ {
		m.May(func(s *state) { m.raise(s, date) }, "another id of date %d is forgotten", date)
	}
	if m.Now.kept == unspent || m.Now.date == undated && m.Keeps(keepsUndated) {
		return
	}
	m.May(func(s *state) {
		if m.Keeps(raisesHorizon) && s.date != undated {
			m.raise(s, s.date)
		}
		if s.kept, s.date = unspent, undated; !m.Keeps(ticketKeeps) {
			s.record = unspent
		}
	}, "the id is forgotten")
}

// restore starts a new cluster, in which the id's shard may have been another.
// One to an earlier cut takes payments back with their ids, so it is the same as a restore at that moment, but for what callers were told since.
func (m mover) restore() {
	if m.Now.restores == m.restores {
		return
	}
	m.May(func(s *state) {
		if c := s.queue[0]; c.decided && m.Keeps(restoresPins) {
			m.store(s, paid, c.date)
		}
		if !m.Keeps(restoresHighest) {
			s.horizon = 0
		}
		s.restart()
	}, "the cluster is restored")
	if m.earlierCut && m.Now.tickets == 0 {
		m.May(func(s *state) { s.backup = s.shard }, "a backup is taken")
		m.May(func(s *state) { s.shard, s.again = s.backup, call{}; s.restart() }, "the backup is restored")
	}
}

func (s *state) restart() {
	s.queue, s.tickets, s.record = [maxCalls]call{}, 0, unspent
	s.restores++
}
