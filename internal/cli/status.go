package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/inspect"
)

func init() {
	register(command{
		name: "status", group: groupOperate, order: 10, flags: &statusCommand{},
		summary: "Show leaders, quorum, lag, disks and versions, and which witness is safe to stop.",
		detail:  "Exits with 1, and says what to do, unless every shard has a leader and a quorum. Lag is in batches.",
		example: "lockledger status --profile cluster/reader\nlockledger status --safe-to-stop oslo && ssh oslo sudo systemctl restart lockledger-witness",
	})
}

type statusCommand struct {
	ProfileFlag
	JSONFlag
	Gateways   string `env:"LOCKLEDGER_GATEWAYS" placeholder:"ADDR,..." help:"Also show these gateways."`
	SafeToStop string `placeholder:"WITNESS" help:"Also exit with 1 unless every shard keeps its quorum without this witness."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	member, err := c.current(ctx)
	if err != nil {
		return err
	}
	addresses := profiles.SplitGateways(c.Gateways)
	if err := profiles.CheckGateways(addresses); err != nil {
		return err
	}
	gateways := make(chan []inspect.Gateway, 1)
	go func() { gateways <- inspect.Gateways(ctx, member, addresses) }()
	status := inspect.Survey(ctx, member)
	asked := func() int {
		return slices.IndexFunc(status.Witnesses, func(w inspect.Witness) bool { return w.Name == c.SafeToStop })
	}
	if c.SafeToStop != "" && asked() < 0 {
		return fmt.Errorf("the cluster has no witness named %q", c.SafeToStop)
	}
	if !status.Serving { // a change of leader is over by now
		time.Sleep(300 * time.Millisecond)
		status = inspect.Survey(ctx, member)
	}
	status.Gateways = <-gateways
	if err := c.report(status, func() { printStatus(status) }); err != nil {
		return err
	}
	for _, s := range status.Shards {
		if !s.Serving {
			return s.Err()
		}
	}
	if n := asked(); n >= 0 && !status.Witnesses[n].SafeToStop {
		return fmt.Errorf("%s is not safe to stop: wait until more of the others are in good standing, keep up, hear each other and have their clients back", c.SafeToStop)
	}
	return nil
}

func printStatus(c *inspect.Cluster) {
	columns("SHARD\tSTATE\tLEADER\tGOOD WITNESSES\tEPOCH\tBATCH\tRECORDS\tSESSIONS\tOTHER COORDINATORS", func(out io.Writer) {
		for _, s := range c.Shards {
			state, leader := "DOWN", "none"
			if s.Refused() {
				state, leader = "UNKNOWN", "unknown"
			}
			var others []string
			for _, c := range s.Coordinators {
				switch c.State {
				case "leading":
					state, leader = "serving", c.Name+cheated(c)
					switch {
					case s.State != cluster.Thawed:
						state = strings.ToUpper(s.State.String())
					case s.Full:
						state = "FULL"
					case s.Slow != "":
						state = "SLOW"
					}
				case "standby":
					others = append(others, fmt.Sprintf("%s (lag %d)%s", c.Name, c.Lag, cheated(c)))
				default:
					others = append(others, fmt.Sprintf("%s (%s)%s", c.Name, c.State, cheated(c)))
				}
			}
			fmt.Fprintf(out, "%d\t%s\t%s\t%d of %d, needs %d\t%v\t%d\t%d\t%d\t%s\n", s.Number, state, leader,
				s.Good, len(s.Witnesses), s.Quorum, s.Epoch, s.Batch, s.Records, s.Sessions, strings.Join(others, ", "))
		}
	})
	fmt.Fprintln(stdout)
	columns("WITNESS\tADDRESS\tSTANDING\tLAG\tDISK USED\tDISK FREE\tSAFE TO STOP\tVERSION", func(out io.Writer) {
		for _, w := range c.Witnesses {
			standing, lag, used, free, safe := w.Standing, fmt.Sprint(w.Lag), "-", "-", "no"
			if w.Error != "" {
				standing, lag = standing+": "+w.Error, "-"
			}
			if w.Disk != nil {
				used, free = humanize.IBytes(uint64(w.Disk.Used)), humanize.IBytes(uint64(w.Disk.Free))
			}
			if w.SafeToStop {
				safe = "yes"
			}
			fmt.Fprintf(out, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", w.Name, w.Address, standing, lag, used, free, safe, cmp.Or(w.Version, "-"))
		}
	})
	fmt.Fprintln(stdout)
	columns("COORDINATOR\tADDRESS\tFROM HERE\tVERSION", func(out io.Writer) {
		for _, c := range c.Coordinators {
			fmt.Fprintf(out, "%s\t%s\t%s\t%s\n", c.Name, c.Address, cmp.Or(c.Error, "answers"), cmp.Or(c.Version, "-"))
		}
	})
	if len(c.Gateways) > 0 {
		fmt.Fprintln(stdout)
		columns("GATEWAY\tSTATE\tWORKERS\tVERSION", func(out io.Writer) {
			for _, g := range c.Gateways {
				state := cmp.Or(g.Problem, "ready")
				if g.ForOthers {
					state += " (its prefixes do not cover this profile's)"
				}
				fmt.Fprintf(out, "%s\t%s\t%d\t%s\n", g.Address, state, g.Workers, cmp.Or(g.Version, "-"))
			}
		})
	}
	for _, s := range c.Shards {
		if s.Slow != "" {
			fmt.Fprintf(stdout, "\nShard %d is slow: %s.\n", s.Number, s.Slow)
		}
	}
	for _, advice := range c.Advice {
		fmt.Fprintf(stdout, "\nNote: %s.\n", advice)
	}
}

func cheated(c inspect.Coordinator) string {
	if c.Cheated {
		return " CHEATED"
	}
	return ""
}
