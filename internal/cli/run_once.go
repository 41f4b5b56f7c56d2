package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/foreseen"
	"github.com/lockledger/lockledger/internal/host/patient"
)

// This file records that the command of a `run --once` has succeeded.

// asRun has the id remember that its job was a program, and no write. It leaves out the arguments, which may differ from host to host.
func asRun(ctx context.Context) context.Context { return foreseen.With(ctx, []byte("run")) }

// record waits out an outage, since the next host would do the job again if it gave up.
// A success counts even if a signal came, so it gives up only a lease after one.
func (c *runCommand) record(stopped context.Context, client *lockledger.Client, g *lockledger.Grant, locks []lockledger.Lock) error {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(stopped))
	defer cancel(nil)
	defer context.AfterFunc(stopped, func() { time.AfterFunc(c.Lease, func() { cancel(context.Cause(stopped)) }) })()
	defer time.AfterFunc(c.Lease, func() {
		complain(fmt.Errorf("the command succeeded; waiting until %q can be recorded as done. See `lockledger status`", *c.Once))
	}).Stop()
	patiently, stop := context.WithTimeout(ctx, math.MaxInt64) // a call with no deadline gives up in an outage
	defer stop()
	// The job ended under its lock, so it is done even if that has been lost since.
	for maySave := false; ; {
		err := g.MarkDone(patiently)
		unknown := errors.Is(err, lockledger.ErrUnknownOutcome)
		if !unknown && !errors.Is(err, lockledger.ErrLost) {
			return err
		}
		maySave = maySave || unknown
		err = patient.Insist(asRun(patiently), func(ctx context.Context) (err error) {
			g, err = client.Acquire(ctx, locks...)
			return err
		})
		switch {
		case errors.Is(err, lockledger.ErrAlreadyCommitted) && maySave:
			return nil
		case errors.Is(err, lockledger.ErrAlreadyCommitted):
			return errors.New("the lock was lost, and another run has done the job a second time")
		case err != nil:
			return err
		}
	}
}
