package vectors

import (
	"errors"
	"fmt"

	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// These cases are certified through and through. The agent lies only by what it asks of the log, and by what it shows.

var errTurn = errors.New("it has run out of its turn")

// ofChosenMemos has posts, whose tags lack the memo that their ids are compared with.
func (all *calls) ofChosenMemos() {
	pay, locks := paying(25, jobID, payer), locking(wire.Acquire, lock.Exclusive, jobID, payer)
	post := paying(900, jobID, payer)
	post.Plan.Post = new(wire.Post)
	for _, a := range []wire.Answer{wire.Spent, wire.Refused, wire.Reused, wire.CalledOff, wire.Failed} {
		all.add(fmt.Sprint("an Apply, and a post that is answered ", a), pay, clip(0, echoOf(post, a))).answers(verify.Unproved)
		all.add(fmt.Sprint("locks, and a post that is answered ", a), locks, clip(0, echoOf(post, a))).answers(verify.Unproved)
	}
	all.add("a post whose date is too old", pay, clip(0, echoOf(post, wire.TooOld))).answers(wire.TooOld)
	all.add("a look after a post", pay, clip(0, echoOf(post, wire.Spent), ofRequest(3, echoOf(lookOf(pay, jobID), wire.Reused)))).answers(wire.Reused)
}

func (all *calls) ofBusyIDs() {
	try := locking(wire.Try, lock.Exclusive, jobID, otherID)
	look := func(id string, a wire.Answer) clipped { return clip(0, ofRequest(1, echoOf(lookOf(try, id), a))) }
	refused := clip(0, echoOf(try, wire.Busy))
	all.add("a busy try with no look, under rules 5", try, refused).answers(wire.Busy)
	add := func(name string, proof ...clipped) *callVector {
		v := all.add(name, try, proof...)
		v.Cluster = "rules 6"
		return v
	}
	add("a busy try whose ids are unused", look(jobID, wire.Done), look(otherID, wire.Done), refused).answers(wire.Busy)
	add("a busy try with no look", refused).answers(verify.Unproved)
	add("a busy try with a look at one of its ids", look(jobID, wire.Done), refused).answers(verify.Unproved)
	add("a busy try with a look that is denied", look(jobID, wire.Done), look(otherID, wire.Denied), refused).answers(verify.Unproved)
	add("a busy try whose second id is done", look(jobID, wire.Done), look(otherID, wire.Spent), refused).answers(wire.Spent)
}

func (all *calls) ofTurns() {
	inTurn := func(place uint32, id string) wire.Op {
		op := paying(25, id, payer)
		op.Nonce[0], op.Plan.Turn = byte(place), wire.Turn{Line: 7, Place: place}
		return op
	}
	first, next, paid := inTurn(0, jobID), inTurn(1, otherID), []byte("75")
	numbered := func(number uint64, items ...wire.Item) []wire.Item {
		for i := range items {
			items[i].Op = number
		}
		return items
	}
	id, record := passing(0, otherID, next.Plan.Memo[:]), passing(1, payer, paid)
	after := func(name string, second clipped, before ...clipped) *callVector {
		v := all.add(name, next, second)
		v.Before = new(calls).add("the job before", first, before...)
		return v
	}
	ran, outOfTurn := clip(0, id, record, echoOf(next, 0)), clip(0, echoOf(next, wire.Busy))
	firstAs := func(number uint64) []wire.Item {
		return numbered(number, passing(0, jobID, first.Plan.Memo[:]), passing(1, payer, paid), echoOf(first, 0))
	}
	answered := func(a wire.Answer) clipped { return clip(0, ofRequest(1, echoOf(first, a))) }
	after("a job in its turn", ran, clip(0, firstAs(1)...)).grants(id, record).Verdict = job.Done
	after("a job after a repeat", ran, answered(wire.Spent)).grants(id, record).Verdict = job.Done
	after("a job whose turn has not come", outOfTurn, answered(wire.Full)).answers(wire.Busy)
	after("a job that has run first", ran, clip(0, firstAs(3)...)).fails("turn")
	after("a job after one of another session", ran, strangers(0, firstAs(1)...)).fails("turn")
	after("a job after one that has no ending", ran, answered(wire.Full)).fails("turn")
	after("a job after one whose id is another's", ran, answered(wire.Reused)).fails("turn")
	a, b := taking(0, jobID), taking(1, payer)
	after("a job after one that had to wait", ran, clip(0, numbered(1, a, b, echoOf(first, 0))...), clip(0, numbered(1, closing(a, first.Plan.Memo[:]), closing(b, paid))...)).fails("turn")
}
