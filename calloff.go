package lockledger

import (
	"context"
	"errors"
	"fmt"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/echoed"
	"github.com/lockledger/lockledger/internal/host/foreseen"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/runmarks"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// CallOff makes sure that a job never runs: from now on it gets [ErrCalledOff]. Give the id
// as the job does, with its date. If the job is under way, CallOff waits for its end, as an Apply would.
//
// Nil means that the job has written nothing and never will, also if it was called off before or a condition
// has refused it. Otherwise the error is [ErrAlreadyCommitted] if it is done, [ErrJobFailed] if it has run and failed,
// [ErrMayHaveRun] if the command `run --once` has started it and left no ending, or [ErrTooOld] if the cluster
// cannot tell. After [ErrUnknownOutcome], call again.
//
// Without a date, the error is ErrTooOld whenever the shard may have forgotten the id, as it does a dated one. The job is stopped all the same.
func (c *Client) CallOff(ctx context.Context, id Lock) error {
	began := c.begin()
	if !id.once {
		return c.observed("apply", began, fmt.Errorf("%w: CallOff takes a Once id, and no lock such as that on %.300q", ErrInvalid, id.name))
	}
	err := c.saveID(ctx, id, wire.CallOff)
	if errors.Is(err, session.ErrForgotten) {
		if err = c.saveID(ctx, id, wire.Unclear); err == nil {
			err = &session.IDError{How: ErrTooOld, IDs: []string{id.name}}
		}
	}
	if err == nil || errors.Is(err, ErrCalledOff) || errors.Is(err, ErrCondition) {
		err = c.earlierRun(ctx, id)
	}
	return c.observed("apply", began, err)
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

// earlierRun returns nil unless a `run --once` may have done a job that is now stopped.
// It needs no lock: a run holds the job's id, and one that has lost it starts nothing.
func (c *Client) earlierRun(ctx context.Context, id Lock) error {
	ctx = foreseen.With(echoed.With(ctx, nil), []byte(foreseen.Run)) // an agent's proof is only of the call-off
	var last runmarks.Last
	find := func(ctx context.Context) error {
		return last.Find(func(n int) error {
			mark := id
			mark.name = runmarks.Name(id.name, n)
			return c.askMark(ctx, mark)
		})
	}
	var err error
	if patient.Of(ctx) != nil {
		err = patient.Insist(ctx, find)
	} else {
		err = find(ctx)
	}
	switch {
	case errors.Is(err, ErrTooOld):
		return &session.IDError{How: ErrTooOld, IDs: []string{id.name}}
	case err != nil: // only as text, since what is said of a mark is no answer about the job
		return session.Unknown(fmt.Errorf("%q is called off, but a run may have started it before: %s", id.name, err.Error()))
	case last.Started:
		return &session.IDError{How: ErrMayHaveRun, IDs: []string{id.name}}
	}
	return nil
}

// askMark returns what a run is told about a mark: nil if no run has saved it.
func (c *Client) askMark(ctx context.Context, mark Lock) error {
	g, err := c.newGrant(wire.Acquire, []Lock{mark})
	if err != nil {
		return err
	}
	ids, err := heldIDs(ctx, []Lock{mark}, g.claims())
	if err == nil {
		err = c.askID(ctx, wire.Acquire, 0, g.claims()[0], ids)
	}
	// Only a new id needs room, and no run gets past a name that another job has used.
	if errors.Is(err, ErrFull) || errors.Is(err, ErrIDReused) || errors.Is(err, ErrCalledOff) {
		return nil
	}
	return err
}
