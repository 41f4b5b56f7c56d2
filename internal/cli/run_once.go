package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/inspect"
)

// This file records that the command of a `run --once` has succeeded.

func (c *runCommand) lacksRoom(ctx context.Context, member *cluster.Member) bool {
	return inspect.Full(ctx, member, int(member.File.ShardOf([]byte(withID(c.Once)[0]))))
}

// record waits out an outage or a full shard, since the next host would do the job again if it gave up.
// A success counts even if a signal came, so it gives up only a lease after one.
func (c *runCommand) record(stopped context.Context, client *lockledger.Client, locks []lockledger.Lock, g *lockledger.Grant) error {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(stopped))
	defer cancel(nil)
	defer context.AfterFunc(stopped, func() { time.AfterFunc(c.Lease, func() { cancel(context.Cause(stopped)) }) })()
	defer time.AfterFunc(c.Lease, func() {
		complain(fmt.Errorf("the command succeeded; waiting until %q can be recorded as done. See `lockledger status`", *c.Once))
	}).Stop()
	patiently, stop := context.WithTimeout(ctx, math.MaxInt64) // a call with no deadline gives up in an outage
	defer stop()
	err := g.Commit(patiently)
	// A refusal ends the grant. A host that gets the lock meanwhile finds the shard full, and does not start.
	for errors.Is(err, lockledger.ErrFull) {
		err = patient.Insist(patiently, shell.Now(), func(ctx context.Context) error {
			g, err := client.Acquire(ctx, locks...)
			if err != nil {
				return err
			}
			time.Sleep(c.Lease / 10)
			return g.Commit(ctx)
		})
	}
	return err
}
