package lockledger

import (
	"context"
	"errors"
	"fmt"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/echoed"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/runmarks"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Every reader of an id takes "called off" to mean that its job never ran. So a call-off first calls off the mark
// that a first `run --once` would save. If that succeeds, no run has started and none can. Otherwise the id is saved as unclear.
// Where the job has a gate (see runmarks.Gate), to call that off does as well, and needs only the id's shard.

// CallOff makes sure that a job never runs. Give the id as the job does, with its date.
// If the job is under way, CallOff waits for its end, as an Apply would.
//
// Nil means that the job has written nothing and never will, also if it was called off before or a condition
// has refused it. From then on an unused id gives [ErrCalledOff]. Otherwise the error is [ErrAlreadyCommitted] if the job is done,
// [ErrJobFailed] if it has run and failed, [ErrMayHaveRun] if the command `run --once` has started it, or [ErrTooOld] if the cluster
// cannot tell. After those last two the job is stopped all the same, and gets ErrTooOld. After [ErrUnknownOutcome], call again.
//
// Without a date, the error is ErrTooOld whenever the cluster may have forgotten the id, as it does a dated one.
func (c *Client) CallOff(ctx context.Context, id Lock) error {
	began := c.begin()
	if !id.once {
		return c.observed("apply", began, fmt.Errorf("%w: CallOff takes a Once id, and no lock such as that on %.300q", ErrInvalid, id.name))
	}
	return c.observed("apply", began, c.callOff(ctx, id))
}

// runs is what the first mark of a job shows.
type runs int

const (
	runsUnread runs = iota
	noRun
	runStarted
	runsForgotten
)

func (c *Client) callOff(ctx context.Context, id Lock) error {
	unproved := echoed.With(ctx, nil) // an agent's proof is only of the job's own id
	found, memo := runsUnread, wire.CallOff
	switch err := c.askAsAnyJob(unproved, wire.Try, id); {
	case endingOf(err) != nil:
		// The mark is left alone, so that the answer needs no other shard. With this memo it comes at once, even in a freeze.
	case echoed.Of(ctx) != nil && (errors.Is(err, ErrFull) || errors.Is(err, ErrFrozen) || errors.Is(err, ErrTooEarly)):
		// A worker needs a proof, so the call-off itself must be refused. If it gets through after all, no mark is barred.
		memo = wire.Unclear
	case err != nil && !errors.Is(err, ErrBusy):
		return err
	case c.agents == nil: // or else the agent does this
		if found, err = c.barRuns(unproved, id); err != nil {
			return err
		} else if found != noRun {
			memo = wire.Unclear
		}
	}
	err := c.stopID(ctx, id, memo)
	stopped := err == nil || errors.Is(err, ErrCalledOff) || errors.Is(err, ErrCondition)
	if !stopped && !errors.Is(err, ErrTooOld) {
		return err
	}
	if found == runsUnread { // an agent, or a client of 0.6.0, may have stopped the job though a run had started it
		if found, err = c.readRuns(unproved, id, stopped); err != nil && stopped {
			// Only as text, since what is said of a mark is no answer about the job.
			return session.Unknown(fmt.Errorf("%q is stopped, but a run may have started it before: %s", id.name, err.Error()))
		}
	}
	switch {
	case found == runStarted:
		return &session.IDError{How: ErrMayHaveRun, IDs: []string{id.name}}
	case found == runsForgotten || !stopped:
		return &session.IDError{How: ErrTooOld, IDs: []string{id.name}}
	}
	return nil
}

// barRuns calls off the job's gate, and its first mark unless that shows that no run has got so far.
func (c *Client) barRuns(ctx context.Context, id Lock) (runs, error) {
	if gate, has := c.gateOf(id); has {
		if found, err := runsBy(c.saveID(ctx, gate, wire.CallOff)); err != nil || found == noRun {
			return found, err
		}
	}
	return runsBy(c.saveID(ctx, firstMark(id), wire.CallOff))
}

func (c *Client) gateOf(id Lock) (_ Lock, has bool) {
	id.name = runmarks.Gate(c.member.File, id.name)
	return id, id.name != ""
}

// readRuns asks about the first mark of a job that can no longer start. If never is set, the caller
// is to hear that it never ran. Without a date that takes a call-off of an unused mark, since only a call-off is told that an id may be forgotten.
func (c *Client) readRuns(ctx context.Context, id Lock, never bool) (runs, error) {
	ask := func(ctx context.Context) error {
		if gate, has := c.gateOf(id); has && errors.Is(c.askAsAnyJob(ctx, wire.Try, gate), ErrCalledOff) {
			return nil
		}
		err := c.askAsAnyJob(ctx, wire.Acquire, firstMark(id))
		if (err == nil || errors.Is(err, ErrFull)) && never && id.issued == 0 {
			err = c.saveID(ctx, firstMark(id), wire.CallOff)
		}
		if errors.Is(err, ErrFull) { // only a new id needs room
			return nil
		}
		return err
	}
	if patient.Of(ctx) != nil {
		return runsBy(patient.Insist(ctx, ask))
	}
	return runsBy(ask(ctx))
}

func firstMark(id Lock) Lock {
	id.name = runmarks.Name(id.name, 1)
	return id
}

// runsBy reads the answer to a request for a first mark. Any job that has used its name counts as a run.
func runsBy(answer error) (runs, error) {
	switch {
	case answer == nil, errors.Is(answer, ErrCalledOff):
		return noRun, nil
	case errors.Is(answer, ErrTooOld), errors.Is(answer, session.ErrForgotten):
		return runsForgotten, nil
	case endingOf(answer) != nil:
		return runStarted, nil
	}
	return runsUnread, answer
}

// stopID saves a memo in an unused id. It gives ErrTooOld if that is Unclear, as it must be for an id that may be forgotten.
func (c *Client) stopID(ctx context.Context, id Lock, memo wire.Memo) error {
	switch err := c.saveID(ctx, id, memo); {
	case memo == wire.CallOff && errors.Is(err, session.ErrForgotten):
		return c.stopID(ctx, id, wire.Unclear)
	case memo == wire.Unclear && err == nil:
		return ErrTooOld
	default:
		return err
	}
}

// saveID gives an unused id a memo, and writes nothing else.
func (c *Client) saveID(ctx context.Context, id Lock, memo wire.Memo) error {
	a, err := c.newApply(ctx, []Step{id})
	if err != nil {
		return err
	}
	a.job.Plan.Memo, a.grant.request.IDs.Job = memo, wire.CallOff
	a.grant.request.RunBy = 0 // it waits for a running job, however long that takes
	_, err = a.run(ctx)
	return err
}

// askAsAnyJob returns how the job of an id has ended, or nil if the id is unused. Behind an agent, one that named a record gives ErrIDReused.
func (c *Client) askAsAnyJob(ctx context.Context, verb wire.Verb, id Lock) error {
	g, err := c.newGrant(verb, []Lock{id})
	if err != nil {
		return err
	}
	job := wire.CallOff
	if c.agents != nil { // a proof for that memo would have to be of an Apply
		job = wire.NewMemo(nil, nil).Done()
	}
	ids, err := idsOf([]Lock{id}, g.claims(), job)
	if err != nil {
		return err
	}
	return c.askID(ctx, verb, 0, g.claims()[0], ids)
}
