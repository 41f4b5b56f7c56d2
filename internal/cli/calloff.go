package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lockledger/lockledger"
)

func init() {
	register(command{
		name: "call-off", group: groupLocks, order: 24, flags: &callOffCommand{},
		summary: "Make sure that a job with a --once id never runs.",
		detail: "If the job is under way, it waits for its end. Exits with 0 if the job has written nothing and never will, also on a repeat. " +
			"Otherwise the status is 69 if the job is done, 68 if it has run and failed, 66 if it is too old for the cluster to tell, " +
			"71 if it is stopped but an earlier run has started it, " +
			"75 if the time ran out, and 74 if the outcome is unknown, so call it again. Without --issued the status is 66 if the cluster may have forgotten the id, and the job is stopped all the same.",
		example: "lockledger call-off --profile cluster/worker payment-8 --issued 2027-01-05T09:00:00Z",
	})
}

type callOffCommand struct {
	ID verbatim `arg:"" help:"The job's id."`
	IssuedFlag
	ProfileFlag
	Timeout *time.Duration `placeholder:"DURATION" help:"Give up after this time. The default is to wait."`
}

func (c *callOffCommand) Run(ctx context.Context) error {
	err := WaitFlags{ProfileFlag: c.ProfileFlag, Timeout: c.Timeout, id: &c.ID}.apply(ctx, nil, func(ctx context.Context, client *lockledger.Client) error {
		return client.CallOff(ctx, c.dated(c.ID))
	})
	if errors.Is(err, lockledger.ErrMayHaveRun) {
		return exitWith(exitMayHaveRun, fmt.Errorf("%q will not run again, but an earlier run has started it, so it may have been done", c.ID))
	} else if errors.Is(err, lockledger.ErrAlreadyCommitted) {
		return exitWith(exitDone, fmt.Errorf("%q has been done already, so it cannot be called off", c.ID))
	} else if status := c.repeated(err); status != nil {
		return status
	} else if err != nil {
		return err
	}
	return written{}
}
