package cli

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/foreseen"
)

// This file records that the command of a `run --once` has succeeded.

// asRun has the id remember that its job was a program, and no write. It leaves out the arguments, which may differ from host to host.
func asRun(ctx context.Context) context.Context { return foreseen.With(ctx, []byte("run")) }

// record waits out an outage, since the next host would do the job again if it gave up.
// A success counts even if a signal came, so it gives up only a lease after one.
func (c *runCommand) record(stopped context.Context, g *lockledger.Grant) error {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(stopped))
	defer cancel(nil)
	defer context.AfterFunc(stopped, func() { time.AfterFunc(c.Lease, func() { cancel(context.Cause(stopped)) }) })()
	defer time.AfterFunc(c.Lease, func() {
		complain(fmt.Errorf("the command succeeded; waiting until %q can be recorded as done. See `lockledger status`", *c.Once))
	}).Stop()
	patiently, stop := context.WithTimeout(ctx, math.MaxInt64) // a call with no deadline gives up in an outage
	defer stop()
	return g.MarkDone(patiently)
}
