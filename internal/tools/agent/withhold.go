package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/stream"
)

// This file keeps a request's answer back until its caller's key is confirmed. The key was so when the request was admitted,
// but may have been revoked while it waited. A key that is confirmed once the answer is at hand had the right to all that is in it.

// unanswered are the errors that tell nothing of any record. They need not wait, as long as they go without a proof.
var unanswered = []error{lockledger.ErrUnavailable, lockledger.ErrUnknownOutcome, lockledger.ErrDenied, context.Canceled, context.DeadlineExceeded}

// mustWithhold reports whether an answer that is at hand has to wait for onceConfirmed.
func (c *call) mustWithhold(now moment) bool {
	g := c.table.guest
	if g == nil || c.request == nil {
		return false
	}
	pause := clock() - now.clock // the moment may be from before the answer
	return !g.key.confirmedAt(now.lease+pause) || c.rights != g.key.rights.Load()
}

// onceConfirmed returns a detached request's outcome when its caller may have it. If that time does not come, it gives another error.
func (c *call) onceConfirmed(ctx context.Context, outcome error) error {
	if !c.mustWithhold(readClocks()) {
		return outcome
	}
	if slices.ContainsFunc(unanswered, func(err error) bool { return errors.Is(outcome, err) }) {
		c.trail = nil
		return outcome
	}
	why := c.awaitKey(ctx)
	if why == nil {
		return outcome
	}
	c.proof, c.trail = nil, nil
	switch {
	case c.Kind == stream.Apply || c.Kind == stream.CallOff:
		return fmt.Errorf("%w: its answer is withheld: %s", lockledger.ErrUnknownOutcome, why.Error())
	case c.Kind == stream.Acquire && outcome == nil:
		unwaited.Release(noWaiting, c.grant)
	}
	return why
}

// awaitKey waits until the witnesses have said that the caller's key may still make the request.
func (c *call) awaitKey(ctx context.Context) error {
	g := c.table.guest
	ctx, cancel := c.table.agent.room.untilStopping(ctx, defaultHold)
	defer cancel()
	if c.deadline == 0 && !c.insists() { // it gives up in an outage, as the client does
		ctx, cancel = context.WithTimeout(ctx, g.standing.patience)
		defer cancel()
	}
	for {
		news := g.keys.newsOf(g.key)
		confirmed := g.key.confirmedAt(shell.Now()) // first, as in admit
		switch err := cmp.Or(g.keys.denied(g.key), g.check(c)); {
		case err != nil:
			return err
		case c.other != nil && c.other.rights != g.key.rights.Load(): // its reply has the ids that the earlier rights let it see
			return errNarrowed
		case confirmed:
			return nil
		}
		select {
		case <-news:
		case <-ctx.Done():
			return fmt.Errorf("%w (%w)", errUnconfirmed, context.Cause(ctx))
		}
	}
}
