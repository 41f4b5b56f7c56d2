package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// At this many grants a second, nearly every frame of the load holds a write once writes are late.
const busyRate = 5000

// LiesConfig describes a drill in which coordinators cheat.
type LiesConfig struct {
	Cheats []*liar.Cheat
	// Duration is shared among the cheats. Each takes longer if it must.
	Duration time.Duration
	Seed     uint64
	Rate     int           // grants a second
	Delay    time.Duration // see liar.Orders
	// Out is the directory for the evidence and the logs. Empty means a new temporary one.
	Out      string
	Progress io.Writer
}

// LiesReport is the result of Lies.
type LiesReport struct {
	Held   bool     `json:"held"`
	Seed   uint64   `json:"seed"`
	Dir    string   `json:"dir"`
	Cheats []Caught `json:"cheats"`
}

// Caught is what came of one cheat.
type Caught struct {
	Name string `json:"name"`
	Does string `json:"does"`
	Held bool   `json:"held"`
	// Harmless is for a cheat that the rules leave no gain, and that need leave no evidence.
	Harmless bool `json:"harmless"`
	// DetectedMs runs from the first lie until the drill had fetched the evidence from the witnesses.
	DetectedMs float64       `json:"detected_ms"`
	Evidence   string        `json:"evidence"`
	Cluster    string        `json:"cluster"`
	Kind       evidence.Kind `json:"kind"`
	Summary    string        `json:"summary"`
	// Successor leads in the end. After a mere report that may be the cheat itself.
	Successor    string   `json:"successor"`
	Grants       int      `json:"grants"`
	Violations   int      `json:"violations"`
	FailedCalls  int      `json:"failed_calls"`
	LongestGapMs float64  `json:"longest_gap_ms"`
	Problems     []string `json:"problems,omitempty"`
}

// Lies runs each cheat against a cluster of its own. Its error means that the
// drill could not be run; what the cluster did wrong is in the report.
func Lies(ctx context.Context, config LiesConfig) (*LiesReport, error) {
	dir, done, err := makeDir(config.Out)
	if err != nil {
		return nil, err
	}
	defer done()
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	report := &LiesReport{Held: true, Seed: config.Seed, Dir: dir, Cheats: make([]Caught, len(config.Cheats))}
	var mu sync.Mutex
	stopped := ctx.Err
	group, ctx := errgroup.WithContext(ctx)
	// A cluster keeps about four cores busy for each 5,000 grants a second.
	group.SetLimit(min(max(runtime.GOMAXPROCS(0)*1250/config.Rate, 1), 4))
	for i, cheat := range config.Cheats {
		group.Go(func() error {
			caught := &report.Cheats[i]
			if err := playCheat(ctx, config, filepath.Join(dir, cheat.Name), cheat, caught); err != nil {
				return fmt.Errorf("%s: %w", cheat.Name, err)
			}
			mu.Lock()
			defer mu.Unlock()
			report.Held = report.Held && caught.Held
			fmt.Fprintln(config.Progress, caught.line())
			return nil
		})
	}
	if err := group.Wait(); stopped() != nil && config.Out == "" {
		return nil, errors.Join(stopped(), os.RemoveAll(dir))
	} else if err != nil {
		return nil, fmt.Errorf("%w (logs are in %s)", err, dir)
	}
	return report, saveJSON(filepath.Join(dir, reportFile), report)
}

func playCheat(ctx context.Context, config LiesConfig, dir string, cheat *liar.Cheat, caught *Caught) error {
	if err := errors.Join(ctx.Err(), os.Mkdir(dir, 0o700)); err != nil {
		return err
	}
	*caught = Caught{Name: cheat.Name, Does: cheat.Does, Harmless: cheat.Harmless()}
	t := &trial{cheat: cheat, delay: config.Delay, dir: dir, caught: caught}
	defer t.closeLinks()
	options := local.Options{Command: liar.Command, Route: t.route}
	if cheat.Accomplice != nil {
		options.Coordinators = 3
	}
	if cheat.Needs&liar.SecondShard != 0 {
		options.Shards = 2
	}
	if cheat.Needs&(liar.LyingGateway|liar.Gateways) != 0 {
		options.Gateways = new(1) // with more, the workers would soon have left the liar for good
	}
	s := scenario{play: t.play}
	if cheat.Needs&liar.LyingAgent != 0 {
		options.Agents, s.inFrontOfAgents = new(1), t.startFalseAgent
	}
	if cheat.Needs&liar.DeadApplier != 0 {
		options.Retention = shortRetention
	}
	if cheat.Needs&liar.BusyClients != 0 {
		config.Rate = max(config.Rate, busyRate)
	}
	report, err := faultsIn(ctx, dir, Config{
		Cluster: options, Duration: config.Duration / time.Duration(len(config.Cheats)), Seed: config.Seed, Rate: config.Rate,
		Progress: io.Discard,
	}, s)
	if err != nil {
		return err
	}
	caught.Held, caught.Problems, caught.Grants, caught.Violations = report.Held, report.Problems, report.Grants, report.Violations
	caught.FailedCalls, caught.LongestGapMs = report.FailedCalls, report.LongestGapMs
	for _, v := range report.Examples {
		caught.Problems = append(caught.Problems, fmt.Sprintf("%s: %s", v.Rule, v.Detail))
	}
	if caught.Held {
		err = os.RemoveAll(filepath.Join(dir, clusterDir))
	}
	return errors.Join(err, report.save(dir))
}

func (c *Caught) line() string {
	if !c.Held {
		return fmt.Sprintf("FAILED  %-26s  %v", c.Name, c.Problems)
	}
	if c.Harmless && c.Summary != "" {
		return fmt.Sprintf("counted %-26s  %s", c.Name, c.Summary)
	}
	if c.Harmless {
		return fmt.Sprintf("futile  %-26s  tried, and no promise broke", c.Name)
	}
	return fmt.Sprintf("caught  %-26s  %-7s in %4.0f ms, then %s led", c.Name, c.Kind, c.DetectedMs, c.Successor)
}

// Print writes the report for a person to read.
func (r *LiesReport) Print(w io.Writer) {
	failed, harmless := 0, 0
	var last Caught // with evidence
	for _, c := range r.Cheats {
		fmt.Fprintf(w, "\n%s: the coordinator %s\n", c.Name, c.Does)
		if c.Evidence != "" {
			fmt.Fprintf(w, "  %s in %.0f ms: %s\n", c.Kind, c.DetectedMs, c.Summary)
			last = c
		} else if c.Harmless && c.Held {
			fmt.Fprintln(w, "  harmless:", cmp.Or(c.Summary, "it was tried, broke no promise, and need leave no evidence"))
			harmless++
		}
		fmt.Fprintf(w, "  %d grants, %d violations, %d failed calls, longest gap %.0f ms\n", c.Grants, c.Violations, c.FailedCalls, c.LongestGapMs)
		for _, problem := range c.Problems {
			fmt.Fprintf(w, "  PROBLEM: %s\n", problem)
		}
		if !c.Held {
			failed++
		}
	}
	if r.Held {
		caught := len(r.Cheats) - harmless
		fmt.Fprintf(w, "\npassed: %d of %d cheats caught, %d more harmless, 0 violations (seed %d)\n", caught, caught, harmless, r.Seed)
		if caught > 0 {
			fmt.Fprintf(w, "check one yourself:\n  lockledger verify --cluster %s %s\n", last.Cluster, last.Evidence)
			fmt.Fprintf(w, "see them all:\n  lockledger dashboard --evidence %s\n", r.Dir)
		}
	} else {
		fmt.Fprintf(w, "\nFAILED: %d of %d cheats (seed %d)\n", failed, len(r.Cheats), r.Seed)
	}
	fmt.Fprintf(w, "the evidence is in %s\n", r.Dir)
}
