package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/foreseen"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/runmarks"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/guard"
)

// This file records that the command of a `run --once` starts, and how it has ended.

// repeatVariable is 1 for a job that an earlier run has started, and empty otherwise.
const repeatVariable = "LOCKLEDGER_REPEAT"

// asRun has the id remember that its job was a program, and no write. It leaves out the arguments, which may differ from host to host.
func asRun(ctx context.Context) context.Context { return foreseen.With(ctx, []byte(foreseen.Run)) }

// firstMarks returns the records behind the marks that a job's first run needs, if it has an id.
func (c *runCommand) firstMarks() []string {
	if c.Once == nil {
		return nil
	}
	return withID(new(markName(*c.Once, 2)), withID(new(markName(*c.Once, 1)))...)
}

// markStart takes the job's locks and saves the mark of its start. It reports whether there was an earlier one.
func (c *runCommand) markStart(ctx context.Context, w *waiter, m *marks) (repeat bool, err error) {
	patiently, stop := c.patiently(ctx)
	defer stop()
	for {
		if m.lock, err = c.awaitTurn(ctx, w, m); errors.Is(err, lockledger.ErrCalledOff) {
			return false, explain(w.ctx, string(c.Name), m.confirmCallOff(w.ctx, err))
		} else if err != nil {
			return false, err
		}
		if repeat, err = m.start(w.ctx, patiently, c.Again); c.NoWait || !errors.Is(err, lockledger.ErrBusy) {
			return repeat, c.explainUnmarked(w, err)
		} else if err := m.giveWay(w.ctx); err != nil {
			return false, c.explainUnmarked(w, err)
		}
	}
}

// awaitTurn waits for the job's locks.
func (c *runCommand) awaitTurn(ctx context.Context, w *waiter, m *marks) (g *lockledger.Grant, err error) {
	if c.NoWait || !wire.WaitingRunsHoldMarks.In(w.member.File.MaxRules()) {
		return c.takeJobLocks(ctx, w)
	}
	err = m.reserveDuring(w.ctx, func() (err error) {
		g, err = c.takeJobLocks(ctx, w)
		return err
	})
	return g, err
}

func (c *runCommand) explainUnmarked(w *waiter, err error) error {
	switch {
	case errors.Is(err, errMayHaveRun):
		c.report(fmt.Errorf("an earlier run started the job %q and left no ending, so it may have been done, and the command was not run. "+
			"If it was not done, give --again. If it was, give --again and the command `true` to record that", *c.Once))
		return exitStatus(exitMayHaveRun)
	case errors.Is(err, errLostUnstarted):
		c.report(err)
		return exitStatus(guard.Lost)
	case err != nil:
		return explain(w.ctx, string(c.Name), fmt.Errorf("the command was not run, since its start could not be marked: %w", err))
	}
	return nil
}

// runOnce runs the job between the mark of its start and the record of its end.
func (c *runCommand) runOnce(ctx context.Context, w *waiter, run func(g *lockledger.Grant, env map[string]any) guard.End) error {
	m := &marks{client: w.client, id: *c.Once, gateID: verbatim(runmarks.Gate(w.member.File, string(*c.Once))), date: c.IssuedFlag}
	repeat, err := c.markStart(ctx, w, m)
	if err != nil {
		return err
	}
	env := map[string]any{repeatVariable: ""}
	if repeat {
		env[repeatVariable] = 1
	}
	end := run(m.lock, env)
	switch {
	case end.Status == 0:
		return c.recordSuccess(ctx, m)
	case end.CutOff, m.inDoubt && (end.Unstarted || !hasRun(end.Status)):
		c.report(fmt.Errorf("the job may have done its work, so %q will now run only with --again", *c.Once))
	default:
		c.report(c.recordFailure(ctx, m))
	}
	return exitStatus(end.Status)
}

// hasRun reports whether a status shows that the command has run. Only a repeat that has run and failed
// may clear an earlier run's doubt: `--again -- true` is given for a job that must not run.
func hasRun(status int) bool { return status < guard.Failed && status != guard.Lost }

// patiently returns a context that lasts through an outage, and for a lease after a signal.
func (c *runCommand) patiently(stopped context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(stopped))
	ignore := context.AfterFunc(stopped, func() { time.AfterFunc(c.Lease, func() { cancel(context.Cause(stopped)) }) })
	ctx, stop := context.WithTimeout(ctx, math.MaxInt64) // a call with no deadline gives up in an outage
	return ctx, func() { ignore(); stop(); cancel(nil) }
}

// recording is patiently for the job's end, without which the next host would find the job in doubt. It says so if that takes a lease.
func (c *runCommand) recording(stopped context.Context, did, as string) (context.Context, context.CancelFunc) {
	ctx, stop := c.patiently(stopped)
	slow := time.AfterFunc(c.Lease, func() {
		complain(fmt.Errorf("the command %s; waiting until %q can be recorded as %s. See `lockledger status`", did, *c.Once, as))
	})
	return ctx, func() { slow.Stop(); stop() }
}

// relock takes the job's locks again.
func (c *runCommand) relock(ctx context.Context, client *lockledger.Client) (g *lockledger.Grant, err error) {
	err = patient.Insist(asRun(ctx), func(ctx context.Context) (err error) {
		g, err = client.Acquire(ctx, c.jobLocks()...)
		return err
	})
	return g, err
}

func (c *runCommand) recordSuccess(stopped context.Context, m *marks) error {
	ctx, stop := c.recording(stopped, "succeeded", "done")
	defer stop()
	m.release(ctx)
	if err := c.markDone(ctx, m.client, m.lock); err != nil {
		return exitWith(exitMaybeSaved, fmt.Errorf("the command succeeded, but %q may not be recorded as done, so later runs may exit with 71: %w", *c.Once, err))
	}
	return exitStatus(0)
}

// markDone saves the job's id. The job ended under its lock, so it is done even if that has been lost since.
func (c *runCommand) markDone(ctx context.Context, client *lockledger.Client, g *lockledger.Grant) error {
	for maySave := false; ; {
		err := g.MarkDone(ctx)
		if !mustRetake(err) {
			return err
		}
		maySave = maySave || errors.Is(err, lockledger.ErrUnknownOutcome)
		switch g, err = c.relock(ctx, client); {
		case errors.Is(err, lockledger.ErrAlreadyCommitted) && maySave:
			return nil
		case errors.Is(err, lockledger.ErrAlreadyCommitted):
			return errors.New("the lock was lost, and a run with --again has done the job a second time")
		case err != nil:
			return err
		}
	}
}

func (c *runCommand) recordFailure(stopped context.Context, m *marks) error {
	ctx, stop := c.recording(stopped, "failed", "free for another try")
	defer stop()
	err := m.clear(ctx, func() (*lockledger.Grant, error) { return c.relock(ctx, m.client) })
	if _, ended := errors.AsType[*session.IDError](err); err == nil || ended { // then no run gets as far as the marks
		return nil
	}
	return fmt.Errorf("the failure of %q may not be recorded, so its next try may need --again: %w", *c.Once, err)
}
