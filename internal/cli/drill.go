package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/lab/drill"
	"github.com/lockledger/lockledger/internal/lab/drill/load"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func init() {
	register(command{
		name: "drill", group: groupTest, order: 20, flags: &drillCommand{},
		summary: "Break or upgrade a local cluster under load, or make its coordinator cheat, and check the promises.",
		example: "lockledger drill faults --seconds 30 --seed 7",
	})
}

type drillCommand struct {
	Faults  drillFaultsCommand  `cmd:"" help:"Kill, pause, cut off and wipe nodes while workers post transfers."`
	Lies    drillLiesCommand    `cmd:"" help:"Make the coordinator cheat in every way that we know, and catch it."`
	Upgrade drillUpgradeCommand `cmd:"" help:"Roll a local cluster to another build, back and forward under load, and raise its rules."`
	Load    drillLoadCommand    `cmd:"" hidden:"" help:"Be the clients of an earlier release's drill of an upgrade."`
	Liar    drillLiarCommand    `cmd:"" hidden:"" help:"Be a coordinator that cheats when a drill says so."`
	Doomed  drillDoomedCommand  `cmd:"" hidden:"" help:"Be a client for a drill to kill."`
}

// DrillFlags is embedded by each kind of drill.
type DrillFlags struct {
	JSONFlag
	Seconds int    `default:"20" help:"How long to keep up the load."`
	Seed    uint64 `default:"1" help:"Chooses the faults and the load."`
	Out     string `placeholder:"DIR" help:"Keep the report and the cluster with its logs here. Otherwise they are kept only after a failure."`
}

type drillFaultsCommand struct {
	DrillFlags
	Scenario     string        `placeholder:"NAME" help:"Measure one named failure in place of the random mix."`
	Rate         int           `default:"10000" help:"Grants a second to ask for."`
	Records      int           `placeholder:"100000" help:"Accounts to spread the load over. Scenarios that copy a shard have more."`
	Shards       int           `default:"1" help:"Shards of the local cluster."`
	Witnesses    int           `default:"5" help:"Witnesses of the local cluster."`
	Coordinators int           `default:"2" help:"Coordinators of the local cluster."`
	RoundTrip    time.Duration `placeholder:"2ms" help:"Add this to every link of the local cluster."`
	// LOCKLEDGER_PROFILE is not read: nobody should load a real cluster by accident.
	Profile string `placeholder:"DIR" help:"Load and check this running cluster, and harm no node. Leaves records under drill/ in it."`
}

// The record of a drill is kept in memory, at about 500 bytes a grant.
const (
	maxDrillGrants  = 50_000_000
	maxDrillRecords = 30_000_000
)

const maxDrillRoundTrip = 200 * time.Millisecond

// exitMissed says that every promise held, but a time or a rate missed its target.
const exitMissed = 3

func (*drillFaultsCommand) Help() string {
	return "Records what the clients sent and got back, and checks that against each promise. " +
		"Exits 1 if one was broken, service did not resume or a scenario missed a target that is a count, and otherwise 3 if it missed a time or a rate. " +
		"The record takes about 500 bytes of memory a grant.\n\n" +
		"For each phase it gives the longest gap in grants, the p99 of a read, and how soon that was normal: at most 50 ms, or twice its usual.\n\n" +
		"A seed fixes the faults and each worker's choices, but not their timing. A simulated reboot loses no unsynced write. " +
		"A request that is delayed before it gets its ticket goes unseen, and a stall in one of several shards shows only as a lower rate. " +
		"With --profile it cannot check that nothing is granted without a quorum.\n\n" +
		"Scenarios: " + strings.Join(drill.Scenarios(), ", ") + ".\n\n" +
		"Example:\n\n  lockledger drill faults --seconds 30 --seed 7\n  lockledger drill faults --scenario kill-coordinator --rate 120000"
}

func (c *drillFaultsCommand) Validate() error {
	switch {
	case min(c.Seconds, c.Rate, c.Shards, c.Witnesses, c.Coordinators) < 1:
		return errors.New("--seconds, --rate, --shards, --witnesses and --coordinators must be above zero")
	case c.Seconds > maxDrillGrants/c.Rate:
		return fmt.Errorf("--seconds times --rate must not exceed %d grants; run several shorter drills", maxDrillGrants)
	case c.RoundTrip < 0 || c.RoundTrip > maxDrillRoundTrip:
		return fmt.Errorf("--round-trip must be from 0 to %v", maxDrillRoundTrip)
	case c.Records != 0 && (c.Records < load.MinRecords || c.Records > maxDrillRecords):
		return fmt.Errorf("--records must be from %d to %d", load.MinRecords, maxDrillRecords)
	}
	return nil
}

func (c *drillFaultsCommand) Run(ctx context.Context) error {
	doomed, err := doomedClient(ctx)
	if err != nil {
		return err
	}
	report, err := drill.Faults(ctx, drill.Config{
		Profile: c.Profile, Scenario: c.Scenario, Out: c.Out, Progress: os.Stderr,
		Cluster:  local.Options{Witnesses: c.Witnesses, Coordinators: c.Coordinators, Shards: c.Shards},
		Duration: time.Duration(c.Seconds) * time.Second, Seed: c.Seed, Rate: c.Rate, Records: c.Records, RoundTrip: c.RoundTrip,
		Doomed: doomed,
	})
	if err != nil {
		return err
	}
	return c.reportDrill(report)
}

func doomedClient(ctx context.Context) (func() *exec.Cmd, error) {
	self, err := os.Executable()
	return func() *exec.Cmd { return exec.CommandContext(ctx, self, "drill", "doomed") }, err
}

func (j JSONFlag) reportDrill(report *drill.Report) error {
	if err := j.report(report, func() { report.Print(stdout) }); err != nil {
		return err
	}
	return drillStatus(report)
}

func drillStatus(report *drill.Report) error {
	switch {
	case !report.Held:
		return exitStatus(exitFailure)
	case len(report.Missed) > 0:
		return exitStatus(exitMissed)
	}
	return nil
}

type drillDoomedCommand struct{}

func (*drillDoomedCommand) Run(ctx context.Context) error { return load.ServeDoomed(ctx) }
