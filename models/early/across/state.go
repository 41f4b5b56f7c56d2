// Package across model-checks transfers that ask all their shards at once, with Once ids, by ../rules.md.
//
// There are two shards, the home and the pin's, each with one exclusive lock and a certified log that is taken as given.
// Every transfer is a delivery of one job, whose id is in either shard. A frame or an answer may be late for any time.
// models/commit has the rest of the protocol, such as buggy workers and how a home forgets.
package across

import (
	"slices"

	"github.com/lockledger/lockledger/models/explore"
)

const (
	sessionFirst explore.Rule = "the home's session is certified before a pin is sent"
	barsUnmade   explore.Rule = "Aborted also bars a pin from a request that is not yet made"
	yields       explore.Rule = "the pins are released if the home has to wait"
	newPin       explore.Rule = "a released pin's grant is never used"
	judgedAgain  explore.Rule = "the second pin's id is checked afresh"
	barsOnePin   explore.Rule = "Aborted bars only the pin that it names"
	pinsDefer    explore.Rule = "an id is not too old while a pin has its ticket"
	certified    explore.Rule = "a transfer takes no early values"
	earlyHolds   explore.Rule = "an early commit waits for a pin that is ahead of it"

	whole       explore.Promise = "a transfer is saved in both shards or in neither"
	paidOnce    explore.Promise = "a job is saved once, and never after its call-off"
	final       explore.Promise = "no delivery commits after its id was called too old"
	trueOutcome explore.Promise = "a caller is told the true outcome"
	unspoiled   explore.Promise = "a transfer is refused only for a pin of its own commit"
	freshReads  explore.Promise = "a commit rests on every acknowledged transfer"
)

const maxCalls = 3

type kind uint8

const (
	atOnce  kind = iota // a transfer that asks both shards together
	inOrder             // a transfer as today
	callOff
	early // an Update in the pin's shard, without an id, that commits on the leader's word
)

// A call's requests. One that stays within a shard has only the first.
const (
	first     = iota // the home's
	triedPin         // sent beside it
	secondPin        // sent after its grant
)

type status uint8

const (
	unsent status = iota
	sent
	waiting
	held
	orphan
	closed
)

// An id's memo.
const (
	free uint8 = iota
	paid
	calledOff
)

type request struct {
	status status
	// Certified facts, which the worker may hear at any later time.
	granted, waited, tooOld bool
	memo                    uint8

	letGo   bool // its worker has sent a release
	aborted bool // the home has said so of this pin
	barred  bool // and has noted it
}

func (r *request) holds() bool { return r.status == held || r.status == orphan }

type phase uint8

const (
	idle phase = iota
	trying
	ordered
	deciding
	ended
	inDoubt
)

type call struct {
	phase    phase
	requests [3]request
	started  bool  // its home session's first frame is certified
	pin      uint8 // that its commit names
	decides  bool  // that commit is on its way
	saved    bool  // at the home
	written  bool  // in the pin's shard
}

// A ticket names a call, plus one, and a request.
type ticket struct{ call, request uint8 }

type state struct {
	calls  [maxCalls]call
	queues [2][2 * maxCalls]ticket

	memo, outcome   uint8 // in the id's shard; and for ever, from the home's commit on
	lapsed, saidOld bool
	mishaps         uint8
}

type scene struct {
	kinds   []kind
	idShard int
	dated   bool
	mishaps uint8 // expiries, and callers that give up
}

type mover struct {
	*explore.Mover[state]
	scene
}

func (n scene) model(e *explore.Mover[state]) {
	m := mover{e, n}
	finished := m.Now.queues == [2][2 * maxCalls]ticket{}
	for i := range m.kinds {
		m.work(i)
		m.decide(i)
		for r := range m.Now.calls[i].requests {
			m.serve(i, r)
		}
		finished = finished && m.Now.calls[i].phase >= ended
	}
	m.Done(finished)
	if m.dated || m.Now.memo != free {
		m.May(func(s *state) { s.lapsed = true; m.settle(s) }, "the id lapses, or the horizon passes its date")
	}
}

func (m mover) shardOf(i, r int) int {
	switch {
	case m.kinds[i] == callOff:
		return m.idShard
	case m.kinds[i] == early || r != first:
		return 1
	}
	return 0
}

func (m mover) hasID(i, r int) bool { return m.kinds[i] != early && m.shardOf(i, r) == m.idShard }

func (m mover) idHasTicket(s *state) bool {
	return slices.ContainsFunc(s.queues[m.idShard][:], func(t ticket) bool {
		return t.call != 0 && m.kinds[t.call-1] != early && (t.request == first || m.Keeps(pinsDefer) || s.memo != free)
	})
}

var requestNames = [...]string{first: "request", triedPin: "tried pin", secondPin: "waiting pin"}
