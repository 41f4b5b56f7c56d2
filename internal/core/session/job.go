package session

import (
	"fmt"

	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file is a session's share of a Get or an Apply. The rules end those by themselves, so the
// watcher hears only Ended: with nil once the job has run, and has written just what its plan gives.

var (
	// ErrLate ends an Apply whose time is up.
	ErrLate = fmt.Errorf("%w: the Apply could not run soon enough after its call, and has written nothing", ErrUnavailable)
	// ErrSumsTooLong ends an Apply whose sums take its values over the limit. A shard gives the same answer if its records hold too much.
	ErrSumsTooLong = fmt.Errorf("%w: with its sums, the Apply would write over %d bytes of values, or its records have over %d MiB in one shard",
		ErrTooLarge, wire.MaxRequest, wire.MaxGetBytes>>20)

	errTooLarge = fmt.Errorf("%w: the records have over %d MiB of values in one shard", ErrTooLarge, wire.MaxGetBytes>>20)
)

// Job is what a Request for an Apply needs besides its Op.
type Job struct {
	Plan wire.Plan
	// Result is what the plan gives for the Records.
	job.Result
}

// applies reports whether the rules run the request's plan.
func (r *Request) applies() bool { return r.Op.Verb == wire.Apply }

// underLocks reports whether an Apply goes as a request for its locks and then as a commit, since it has waited too long for credit.
// Its watcher still hears only Ended, but may hear ErrLost.
func (r *Request) underLocks() bool { return r.Job != nil && !r.applies() }

// commitJob ends such an Apply, once it has its locks, as the rules would have.
func (s *Session) commitJob(r *Request) {
	switch j := r.Job; {
	case j.Bytes() > wire.MaxRequest:
		s.fail(r, ErrSumsTooLong)
	case j.Verdict != job.Done && len(j.Writes) == 0:
		s.Release(r)
	default:
		s.Commit(r, j.Writes)
	}
}

// State is the record as it was granted.
func (rec *Record) State() job.State {
	s := job.State{Version: rec.Version, HasValue: rec.Value != nil, Value: rec.Value}
	if rec.Version == 0 {
		s.Unwritten = job.Unwritten(rec.NextVersion() - 1)
	}
	return s
}

// cite ties a request that has yet to be sent to the newest certified batch. An Apply with no RunBy has no window either.
func (s *Session) cite(r *Request) {
	if r.Job == nil {
		return
	}
	if r.Job.Plan.Cited = s.newest(); r.RunBy == 0 {
		r.Job.Plan.Cited = wire.NoWindow
	}
}

// deadline is a request's RunBy by the witnesses' clocks, or zero. It takes the later of two guesses at those, so that no slow clock makes every Apply late.
func (s *Session) deadline(r *Request) int64 {
	if r.RunBy == 0 {
		return 0
	}
	now := max(s.env.Wall()+s.clock.offset, s.certifiedAt+int64(s.now-s.lastPart))
	return max(now+int64(r.RunBy-s.now), 0)
}

// Withdraw ends a job whose caller has given up. An Apply that has been sent may still run.
func (s *Session) Withdraw(r *Request, cause error) {
	if !r.framed && !r.finished {
		s.gaveUp(r)
	}
	r.abandon(cause)
	s.Release(r)
}

// withdrawn is the error of a request that has ended as it last asked to.
func (r *Request) withdrawn() error {
	switch {
	case r.room == failedForRoom && r.closing == wire.Commit && r.Rounds == nil:
		return ErrFailedForRoom
	case !r.Op.Verb.IsJob() || r.ran:
		return nil
	case r.late:
		return ErrLate
	}
	return ErrClosed // whoever else withdraws a job has ended it before
}

// plan works out what a job must write, once it has all its grants.
func (r *Request) plan() {
	if r.Job != nil {
		r.Job.Run(&r.Job.Plan, func(i int) job.State { return r.Records[i].State() })
	}
}

// passed is given each entry of a job that has met nobody. Those follow one another in one part.
func (s *Session) passed(r *Request, it Certified) (*Request, error) {
	if it.Claim == 0 {
		s.passing = s.passing[:0]
	}
	first := r.Records[0].Grant
	if !r.Op.Verb.IsJob() || len(s.passing) != int(it.Claim) || int(r.held) != len(s.passing)+1 ||
		first.delivery != it.delivery || first.part != it.part || first.index+int32(it.Claim) != it.index {
		return nil, ErrNotAsked
	}
	if s.passing = append(s.passing, it.Item); !r.allHeld() {
		return nil, nil
	}
	for i, e := range s.passing {
		if !r.closedAsAsked(i, e) {
			return nil, ErrNotAsked
		}
	}
	r.closed, r.ran = r.held, true
	return r, nil
}

// jobRefused ends a job by its answer, which leaves it no ticket.
func (s *Session) jobRefused(r *Request, answer wire.Answer) {
	s.requests.Delete(r.Op.Number)
	switch {
	case answer == wire.Done:
		r.finish(ErrInvalid) // only entries say that a job has run
	case answer == wire.TooLarge && r.Job != nil:
		r.finish(ErrSumsTooLong)
	case answer != wire.Overloaded && (answer != wire.Late || !r.citedTooEarly()):
		r.finish(refusal(answer))
	case r.closing != 0:
		r.finish(r.withdrawn())
	case answer == wire.Overloaded:
		s.overloaded(r)
	default:
		s.reportCall(wire.Call{Op: r.Op.Number, Kind: wire.CallRepeated})
		s.resubmit(r)
	}
}

// citedTooEarly reports whether an Apply that was late is to be sent again. A session that has been idle
// has no recent batch to cite until the refusal. One that has had its ticket would go behind later requests.
func (r *Request) citedTooEarly() bool { return r.Records[0].Ticket == 0 }

// wrote reports whether an entry that ends the record's ticket has this write.
func (rec *Record) wrote(w *wire.Write, e *wire.Item) bool {
	rec.ending().written = w
	return rec.Grant.Set() && verify.Ends(&e.Entry, e.Name, w, rec.NextVersion())
}
