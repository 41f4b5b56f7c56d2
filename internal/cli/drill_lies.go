package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/lab/drill"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

type drillLiesCommand struct {
	DrillFlags
	Cheat []string      `placeholder:"NAME" help:"Run only these cheats."`
	Rate  int           `default:"5000" help:"Grants a second to ask for."`
	Delay time.Duration `placeholder:"45ms" help:"How long the cheats that stamp frames late sit on one."`
}

func (*drillLiesCommand) Help() string {
	var cheats strings.Builder
	for _, c := range drill.Cheats {
		fmt.Fprintf(&cheats, "  %-26s  %s\n", c.Name, c.Does)
	}
	return "Each cheat gets a cluster of its own under a recorded load, and a share of --seconds or as long as it needs. " +
		"Exits 0 only if every promise held, each cheat left the strongest evidence that it allows within 2 seconds, " +
		"and service went on. Some are harmless: they must be tried, and need leave none. The evidence is always kept, in a temporary directory if there is no --out.\n\n" +
		"Cheats:\n\n" + cheats.String() +
		"\nExample:\n\n  lockledger drill lies --out lies\n  lockledger drill lies --cheat reads-jump-write --rate 120000"
}

func (c *drillLiesCommand) Validate() error {
	switch {
	case c.Seconds < 1 || c.Rate < 1000 || c.Delay < 0:
		return errors.New("--seconds must be above zero, --delay not below, and --rate at least 1000, so that every cheat gets its chance")
	case c.Seconds > maxDrillGrants/c.Rate:
		return fmt.Errorf("--seconds times --rate must not exceed %d grants; run several shorter drills", maxDrillGrants)
	}
	for _, name := range c.Cheat {
		if !slices.ContainsFunc(drill.Cheats, func(cheat *liar.Cheat) bool { return cheat.Name == name }) {
			return fmt.Errorf("there is no cheat %q", name)
		}
	}
	return nil
}

func (c *drillLiesCommand) Run(ctx context.Context) error {
	cheats := slices.DeleteFunc(slices.Clone(drill.Cheats), func(cheat *liar.Cheat) bool {
		return len(c.Cheat) > 0 && !slices.Contains(c.Cheat, cheat.Name)
	})
	report, err := drill.Lies(ctx, drill.LiesConfig{
		Cheats: cheats, Duration: time.Duration(c.Seconds) * time.Second, Seed: c.Seed, Rate: c.Rate, Delay: c.Delay,
		Out: c.Out, Progress: os.Stderr,
	})
	if err != nil {
		return err
	}
	if err := c.report(report, func() { report.Print(stdout) }); err != nil || report.Held {
		return err
	}
	return exitStatus(exitFailure)
}

type drillLiarCommand struct {
	ServerFlags
	Role string `arg:"" enum:"coordinator,gateway" default:"coordinator"`
}

func (c *drillLiarCommand) Run(ctx context.Context) error {
	role, err := cluster.ParseRole(c.Role)
	if err != nil {
		return err
	}
	return c.serve(ctx, role, func(o node.Options) error {
		return liar.Run(ctx, role, c.Dir, o)
	})
}
