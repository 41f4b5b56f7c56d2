package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func init() {
	register(command{
		name: "up", group: groupTry, order: 20, flags: &upCommand{},
		summary: "Run a local cluster in the foreground, one process for each node.",
		detail: "Creates the directory or reopens it, upgrading data of format 1, and prints a line that starts with \"ready\" once locks are granted. " +
			"DIR/reader, DIR/worker and DIR/operator are its clients' profiles. " +
			"It archives the log for disputes. A node that dies is not restarted. SIGTERM or Ctrl-C stops them all.",
		example: "lockledger up --dir cluster\nlockledger put --profile cluster/worker acct/1 100   # in another terminal",
	})
}

// The sizes and the retention are pointers because a cluster that is reopened keeps its own.
type upCommand struct {
	Dir          string         `required:"" placeholder:"DIR" help:"Where the cluster keeps its keys, data and logs."`
	Witnesses    *int           `placeholder:"5" help:"Witnesses of a new cluster: an odd number from 3 to 15."`
	Coordinators *int           `placeholder:"2" help:"Coordinators of a new cluster."`
	Shards       *int           `placeholder:"1" help:"Shards of a new cluster: 1 to 64."`
	Gateways     *int           `placeholder:"0" help:"Also run so many gateways, and write their addresses to DIR/gateways."`
	Agents       *int           `placeholder:"0" help:"Also run so many agents that serve enrolled keys, and write their addresses to DIR/agents."`
	Retention    *time.Duration `placeholder:"1h" help:"How long a new cluster remembers a dated Once id or a deleted record."`
	Admin        bool           `help:"Have each node serve metrics and health checks on a free loopback port, which its log names."`
	ArchiveSize  byteSize       `default:"8GB" help:"Keep about this much of the log in DIR/archive (default: ${default}). 0 keeps none."`
}

func (c *upCommand) options() (o local.Options, err error) {
	given := func(flag string, n *int) int {
		if n == nil {
			return 0
		}
		if *n < 1 {
			err = fmt.Errorf("%s must be above zero", flag)
		}
		return *n
	}
	if c.Admin {
		o.Command = func(_ string, argv []string) []string { return append(argv, "--admin", "127.0.0.1:0") }
	}
	o.Witnesses = given("--witnesses", c.Witnesses)
	o.Coordinators = given("--coordinators", c.Coordinators)
	o.Shards = given("--shards", c.Shards)
	if o.Gateways = c.Gateways; c.Gateways != nil && (*c.Gateways < 0 || *c.Gateways > local.MaxGateways) {
		err = fmt.Errorf("--gateways must be from 0 to %d", local.MaxGateways)
	}
	if o.Agents = c.Agents; c.Agents != nil && (*c.Agents < 0 || *c.Agents > local.MaxAgents) {
		err = fmt.Errorf("--agents must be from 0 to %d", local.MaxAgents)
	}
	if c.Retention != nil {
		o.Retention = *c.Retention
		if o.Retention <= 0 {
			err = errors.New("--retention must be above zero")
		}
	}
	return o, err
}

func (c *upCommand) Run(ctx context.Context) error {
	options, err := c.options()
	if err != nil {
		return err
	}
	options.Upgrading = sayUpgrade(c.Dir)
	running, err := local.Start(ctx, c.Dir, options)
	if err != nil {
		return err
	}
	defer running.Close()
	profile := running.Unrevoked(ctx, cluster.Worker, cluster.Operator, cluster.Reader)
	fmt.Fprintf(stdout, "ready: witnesses %d, coordinators %d, shards %d; use --profile %s\n",
		len(running.Witnesses), len(running.Coordinators), len(running.File.Shards), profile)
	if len(running.Gateways) > 0 {
		fmt.Fprintf(stdout, "To use the gateways: export %s=%s\n", profiles.GatewaysVariable, strings.Join(running.GatewayAddresses(), ","))
	}
	if len(running.Agents) > 0 {
		fmt.Fprintf(stdout, "To use the agents: export %s=%s\n", profiles.AgentsVariable, strings.Join(running.AgentAddresses(), ","))
	}
	if c.ArchiveSize > 0 {
		defer c.archive(ctx, running)()
	}
	for _, n := range running.Nodes() {
		go func() {
			<-n.Exited()
			if ctx.Err() == nil {
				fmt.Fprintf(os.Stderr, "%s has stopped; see %s. To restart it: lockledger %s\n", n.Name, n.Log(), strings.Join(n.Command(), " "))
			}
		}()
	}
	<-ctx.Done()
	return nil
}

// archive keeps the log until ctx ends. The nodes must run until wait has returned.
func (c *upCommand) archive(ctx context.Context, running *local.Cluster) (wait func()) {
	profile := running.Unrevoked(ctx, cluster.Reader, cluster.Operator, cluster.Worker)
	keeper := &archiveCommand{ProfileFlag: ProfileFlag{profile}, Dir: filepath.Join(c.Dir, "archive"), Size: c.ArchiveSize}
	if c.Admin {
		keeper.Admin = "127.0.0.1:0"
	}
	untune := node.TuneCollector() // its heap is small, and Go would collect ten times a second
	var keeping sync.WaitGroup
	keeping.Go(func() { keeper.keepUp(ctx) })
	return func() {
		keeping.Wait()
		untune()
	}
}
