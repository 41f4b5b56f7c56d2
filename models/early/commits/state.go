// Package commits model-checks early commits with Once ids, by ../rules.md.
//
// It follows one shard's certified log. The leader's word may say anything at any time after a request was sent,
// which covers a lie and a batch that a failover undoes. Frames stay in order, and each is stamped once.
package commits

import (
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/models/explore"
)

const (
	namesContent explore.Rule = "the commit names each record's content"
	namesVersion explore.Rule = "the commit names each record's version"
	namesShared  explore.Rule = "the commit names shared claims too"
	namesID      explore.Rule = "the commit names the id, even with no writes"
	holdsAll     explore.Rule = "the request holds all its tickets"
	staleFirst   explore.Rule = "stale comes before any other refusal of a commit"
	keepsPlace   explore.Rule = "a stale commit leaves its request open"
	errorWaits   explore.Rule = "the function's error waits for the certificate"
	successWaits explore.Rule = "a success waits for the certificate"
	repeatWaits  explore.Rule = "a receipt that shows a spent id ends nothing"
	refusalWaits explore.Rule = "a receipt that says too old ends nothing"
	freeWaits    explore.Rule = "a receipt that shows a free id does not move the terms"
	keepsFrames  explore.Rule = "a frame is kept until it is certified"
	doubtStays   explore.Rule = "an unanswered early commit is an unknown outcome, through later attempts"
	retryNeedsID explore.Rule = "only a job with an id is tried again after an unanswered commit"
	newNumber    explore.Rule = "a refused request is asked again under a new number"
	twoEarlyRuns explore.Rule = "a request runs early at most twice"
	acquireWaits explore.Rule = "Acquire takes no early values"
	ticketDefers explore.Rule = "a request is not told too old while its id has a ticket"

	trueValues  explore.Promise = "a write rests on the values that were granted"
	inTurn      explore.Promise = "no write passes an earlier request"
	paidOnce    explore.Promise = "a job is saved once, and never after its call-off"
	final       explore.Promise = "no delivery commits after its id was called too old"
	shownTruth  explore.Promise = "a caller sees only values that were granted"
	trueOutcome explore.Promise = "a caller is told the true outcome"
	placeKept   explore.Promise = "the leader's word costs no call its place"
	fewRuns     explore.Promise = "the leader cannot keep a function running"
)

const maxCalls, earlyRuns = 3, 2

type kind uint8

const (
	update kind = iota
	picky       // an Update whose function fails unless somebody has written X
	hold        // Acquire and Commit
	callOff
)

// Claims are sets of these. All calls that claim the id are deliveries of one job.
const (
	x uint8 = 1 << iota
	y
	id
)

type plan struct {
	kind              kind
	shared, exclusive uint8
}

func (p plan) claims() uint8 { return p.shared | p.exclusive }

// A cell is a record's content, which is the set of calls that have written it, and its version.
type cell struct{ content, version uint8 }

// An id's memo.
const (
	free uint8 = iota
	paid
	calledOff
)

type view struct {
	records [2]cell
	memo    uint8
}

func (v view) only(claims uint8) (out view) {
	for r := range v.records {
		if claims>>r&1 == 1 {
			out.records[r] = v.records[r]
		}
	}
	if claims&id != 0 {
		out.memo = v.memo
	}
	return out
}

func (v view) String() string {
	return fmt.Sprintf("X=%d v%d, Y=%d v%d", v.records[0].content, v.records[0].version, v.records[1].content, v.records[1].version)
}

// A verb is an operation, or a certified answer.
type verb uint8

const (
	ask verb = iota + 1
	commit
	commitIf
	release
	granted
	done
	stale
	notOpen
	invalid
	tooOld // or forgotten, for an undated id
	comeAgain
)

func (v verb) String() string {
	return [...]string{"", "request", "commit", "early commit", "release", "granted", "done", "stale", "not open", "invalid", "too old", "come again"}[v]
}

type message struct {
	verb   verb
	number uint8 // of its request
	writes bool
	since  uint8 // an undated request overlooks this many spendings of its id
	values view
}

type link [6]message

func (l *link) push(m message) { l[slices.Index(l[:], message{})] = m }

func (l *link) pop() message {
	m := l[0]
	_ = slices.Delete(l[:], 0, 1)
	return m
}

type phase uint8

const (
	idle phase = iota
	asking
	sent // a commit is in flight
	// How a call ends.
	succeeded
	refused // by its function
	repeated
	wasCalledOff
	old
	failed
	unknown
)

// A call has a session of its own.
type call struct {
	phase               phase
	number, runs, since uint8
	hasGrant, doubt     bool
	grant, used         view
	up, down            link
	unkept              bool // it has dropped the frames that it has yet to see certified

	// The ledger's side, which the checks read.
	ticket                     uint8 // the number of its open request
	wasGranted, wrote, excused bool
	truth                      view
}

type state struct {
	calls   [maxCalls]call
	order   [maxCalls]uint8 // the calls with open requests, plus one, in receipt order
	now     view            // the memo stays here while the id is kept, or has a ticket
	outcome uint8           // the memo, for ever
	lapsed  bool            // the retention is over, or for a dated id the horizon has passed
	saidOld bool
	mishaps uint8
}

type scene struct {
	plans   []plan
	dated   bool
	mishaps uint8 // lost sessions, failovers, refusals for lack of room, and callers that give up
}

type mover struct {
	*explore.Mover[state]
	scene
}

func (n scene) model(e *explore.Mover[state]) {
	m := mover{e, n}
	finished := m.Now.order[0] == 0
	for i := range m.plans {
		m.work(i)
		m.listenToLeader(i)
		m.suffer(i)
		if c := &m.Now.calls[i]; c.up[0].verb != 0 {
			m.Must(func(s *state) { m.stamp(s, i, s.calls[i].up.pop()) }, "%c's %v is certified", 'A'+i, c.up[0].verb)
		}
		if c := &m.Now.calls[i]; c.down[0].verb != 0 {
			m.Must(func(s *state) { m.hear(s, i, s.calls[i].down.pop()) }, "%c hears %q", 'A'+i, c.down[0].verb)
		}
		finished = finished && m.Now.calls[i].phase >= succeeded
	}
	m.Done(finished)
	m.lapse()
}
