package cli

import (
	"context"

	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func init() {
	register(command{
		name: "coordinator", group: groupDeploy, order: 60, flags: &coordinatorCommand{},
		summary: "Run one coordinator.",
		detail:  "The witnesses choose which coordinator leads each shard. The others stand by.",
		example: "lockledger coordinator --dir cluster/coordinator-0",
	})
}

type coordinatorCommand struct{ ServerFlags }

func (c *coordinatorCommand) Run(ctx context.Context) error {
	return c.serve(ctx, cluster.Coordinator, func(o node.Options) error {
		return node.RunCoordinator(ctx, c.Dir, o)
	})
}
