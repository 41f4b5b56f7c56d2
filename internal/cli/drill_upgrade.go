package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/lockledger/lockledger/internal/lab/drill"
	"github.com/lockledger/lockledger/internal/tools/local"
)

type drillUpgradeCommand struct {
	JSONFlag
	Next   string `required:"" placeholder:"BINARY" help:"The program of the release to upgrade to."`
	Rate   int    `default:"2000" help:"Grants a second that the clients of each build ask for."`
	Shards int    `default:"2" help:"Shards of the local cluster."`
	Seed   uint64 `default:"1" help:"Chooses the load."`
	Out    string `placeholder:"DIR" help:"Keep the report and the cluster with its logs here. Otherwise they are kept only after a failure."`
}

// An upgrade takes a few minutes at most.
const maxUpgradeRate = maxDrillGrants / 400

func (*drillUpgradeCommand) Help() string {
	return "Run it with the release that you have. It replaces each witness, coordinator, gateway and agent in turn, three times over, and refills an emptied witness in each mix. " +
		"Clients of both builds work throughout. It then raises the rules, and checks that the old programs are refused. " +
		"Exits 1 after any failed call, lost lock, evidence or unreadable message or disk, and otherwise 3 if a gap in grants missed its target.\n\n" +
		"Example:\n\n  lockledger drill upgrade --next ./lockledger-next"
}

func (c *drillUpgradeCommand) Validate() error {
	if c.Rate < 1 || c.Rate > maxUpgradeRate || c.Shards < 1 {
		return fmt.Errorf("--rate must be from 1 to %d, and --shards above zero", maxUpgradeRate)
	}
	return nil
}

func (c *drillUpgradeCommand) Run(ctx context.Context) error {
	doomed, err := doomedClient(ctx)
	if err != nil {
		return err
	}
	config := drill.Config{Out: c.Out, Progress: os.Stderr, Cluster: local.Options{Shards: c.Shards}, Seed: c.Seed, Rate: c.Rate, Doomed: doomed}
	report, err := drill.Upgrade(ctx, config, c.Next)
	if err != nil {
		return err
	}
	return c.reportDrill(report)
}

type drillLoadCommand struct {
	Profile          string `required:""`
	Gateways, Agents []string
	Rate             int `required:""`
	Seed             uint64
}

func (c *drillLoadCommand) Run(ctx context.Context) error {
	report, err := drill.Load(ctx, drill.Config{Profile: c.Profile, Seed: c.Seed, Rate: c.Rate, Progress: os.Stderr}, c.Gateways, c.Agents, os.Stdin, stdout)
	if err != nil {
		return err
	}
	return json.NewEncoder(stdout).Encode(report)
}
