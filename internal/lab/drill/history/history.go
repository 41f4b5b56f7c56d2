// Package history checks what clients sent and got back against the service's
// promises. It imports nothing of the system, so that a mistake in the lock
// rules cannot be repeated here.
//
// The clients keep three conventions. Records start unwritten. Each value
// names the job that wrote it and holds a balance, and a job's writes move
// money without making any; sums, which Apply adds to, hold only the latter. A job that deletes
// a record also writes another, and so leaves its name. Last of all, each record is read by a Final job.
package history

import (
	"fmt"
	"strings"
	"time"
)

// Time is a reading of one monotonic clock, shared by all the clients.
type Time = time.Duration

// History is all that the checker knows.
type History struct {
	// VersionFloors is set if the shards may have forgotten other records, so that these start above version 1.
	VersionFloors bool
	Jobs          []Job
	// Outages are periods throughout which no quorum of witnesses was reachable.
	Outages []Period
	// Convictions describes each proof held against a coordinator known to be honest.
	Convictions []string
}

// Period is a stretch of time, both ends included.
type Period struct{ From, To Time }

func (p Period) covers(from, to Time) bool { return p.From <= from && to <= p.To }

// Job is one request for locks, and what its worker did with the grant. Its records are all sums, or none is.
type Job struct {
	ID    uint64 // unique, and not 0
	Once  uint64 // shared by all deliveries of one job, or 0
	Locks []Lock

	Sent     Time // before Acquire was called
	Answered Time // after it returned
	// Held is the last time at which the worker had not begun to give the grant
	// back and Lost was still open. It is 0 if the grant arrived lost.
	Held Time
	// Ending and Ended enclose the call of Commit or Release.
	Ending, Ended Time
	// Due is the deadline of a call that its client has refused before that, for want of time.
	Due Time

	Client int32
	Answer Answer
	End    End
	Lost   bool // Lost closed while the worker held the grant, or giving it back returned ErrLost
	Final  bool // sent after every job that is not Final had ended
	// OneRound marks a Get or an Apply. It is never Held, and an Apply's Ending and Ended are its Sent and Answered.
	OneRound bool
	AllSums  bool // it reads every sum
	Peeks    bool // it is of one round, and may pass any holder
	// Follows is the ID of the job before it in a batch, or 0.
	Follows uint64
}

// Lock is one record of a job. The fields after Exclusive count once granted.
type Lock struct {
	Record    uint32
	Exclusive bool
	Writes    bool // the job set the record to Value{job.ID, Balance}
	Deletes   bool // that write was of no value
	Balance   int64
	Token     uint64 // 0 if a call of one round does not tell
	Version   uint64 // the checker works it out for a Get of a value that names its writer
	// VersionFloor is what the record's own version exceeds Version by. The checker works it out, except for a Sum.
	VersionFloor uint64
	Read         Value
	// A write to a Sum changes its balance by Amount, and has no use for Balance.
	Sum, Floored bool
	Amount       int64
}

// Value is a record's content. The zero Value is that of a record never written, or deleted.
type Value struct {
	Writer  uint64 // a job's ID, or Garbled
	Balance int64
}

// Garbled is the Writer of bytes that no job can have written.
const Garbled = ^uint64(0)

// Answer is how Acquire returned.
type Answer uint8

// The answers. Busy and Cancelled are those that the worker asked for.
const (
	Refused Answer = iota // any error not named below
	Granted
	Busy
	Cancelled
	AlreadyCommitted
	Unmet      // an Apply's floor refused it, and Read is set where it is Floored
	StillUnmet // it did that to an earlier one with the same id
)

func (a Answer) String() string {
	return [...]string{"refused", "granted", "busy", "cancelled", "already committed", "unmet", "still unmet"}[a]
}

// End is how a grant was given back.
type End uint8

// The ends.
const (
	Abandoned End = iota // never granted, or the client died holding it
	Released
	ReleaseFailed
	Committed
	CommitUnknown // ErrUnknownOutcome, or the client died in Commit
	CommitFailed  // any other error, which promises that nothing was written
)

func (e End) String() string {
	return [...]string{"abandoned", "released", "release failed", "committed", "commit unknown", "commit failed"}[e]
}

func (j *Job) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "job %d (client %d, sent %v, %v %v", j.ID, j.Client, j.Sent, j.Answer, j.Answered)
	if j.Answer == Granted {
		fmt.Fprintf(&b, ", held to %v, %v %v..%v", j.Held, j.End, j.Ending, j.Ended)
	}
	return b.String() + ")"
}

// valid reports whether there was a moment at which the worker could trust its grant.
func (j *Job) valid() bool { return j.Answer == Granted && !j.OneRound && j.Held >= j.Answered }

// grant is one record granted to one job.
type grant struct {
	*Job
	*Lock
}

func (g grant) written() Value {
	if g.Deletes {
		return Value{}
	}
	return Value{g.ID, g.Balance}
}

// fenced reports whether the job's token is known.
func (g grant) fenced() bool { return !g.OneRound || g.Token != 0 }

func (g grant) String() string {
	mode := "shared"
	if g.Exclusive {
		mode = "exclusive"
	}
	return fmt.Sprintf("%v %s with token %d at version %d", g.Job, mode, g.Token, g.Version)
}
