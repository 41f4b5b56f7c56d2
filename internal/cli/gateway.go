package cli

import (
	"context"

	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func init() {
	register(command{
		name: "gateway", group: groupDeploy, order: 65, flags: &gatewayCommand{},
		summary: "Run one gateway, which carries the calls of many clients.",
		detail: "Clients use the gateways that LOCKLEDGER_GATEWAYS lists. A gateway keeps no data, and can be stopped at any time. " +
			"It can read and delay what it carries, so the coordinators' provider must never run one.",
		example: "lockledger gateway --dir gateway-1",
	})
}

type gatewayCommand struct {
	Dir    string `required:"" placeholder:"DIR" help:"The gateway's directory: cluster file, key and certificate."`
	Listen string `placeholder:"ADDR" help:"Listen here. The default is what the file DIR/address says, or else :7410."`
	Admin  string `placeholder:"ADDR" help:"Serve metrics, health checks and profiles here, without authentication: 127.0.0.1:9410."`
}

func (c *gatewayCommand) Run(ctx context.Context) error {
	return ServerFlags{Dir: c.Dir, Listen: c.Listen, Admin: c.Admin}.serve(ctx, cluster.Gateway, func(o node.Options) error {
		return node.RunGateway(ctx, c.Dir, o)
	})
}
