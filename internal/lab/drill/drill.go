// Package drill breaks a cluster of real processes under a recorded load, and
// checks the record against the promises.
package drill

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
	"github.com/lockledger/lockledger/internal/lab/drill/load"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// Config describes one drill.
type Config struct {
	// Profile, if set, names a running cluster, which is loaded and not harmed.
	Profile string
	Cluster local.Options // otherwise the cluster to start
	// RoundTrip is added to each link of that cluster.
	RoundTrip time.Duration
	// Scenario is one of Scenarios, or empty for the seeded mix of faults.
	Scenario string
	Duration time.Duration // of the load; a scenario takes longer if it must
	Seed     uint64
	Rate     int // grants a second
	Records  int // 0 leaves it to the scenario
	// Out is a directory for the report and the logs. If it is empty they are
	// kept only when the drill fails.
	Out      string
	Doomed   func() *exec.Cmd // see load.Config
	Progress io.Writer
}

const (
	defaultRecords = 100_000
	// patience is how long a healed cluster may take to serve again. It is a
	// bound on a hang, on any machine, and no target.
	patience = time.Minute
)

// Faults runs a drill. Its error means that the drill could not be run; what
// the cluster did wrong is in the report.
func Faults(ctx context.Context, config Config) (*Report, error) {
	s, err := chooseScenario(config)
	if err != nil {
		return nil, err
	}
	return s.drill(ctx, config)
}

func (s scenario) drill(ctx context.Context, config Config) (*Report, error) {
	config.Cluster.Shards = max(config.Cluster.Shards, s.shards)
	config.Cluster.Coordinators = max(config.Cluster.Coordinators, s.coordinators)
	config.Cluster.Gateways, config.Cluster.Tolerance = &s.gateways, s.tolerance
	if s.agents > 0 {
		config.Cluster.Agents = &s.agents
	}
	if s.confined {
		if err := confine(&config.Cluster); err != nil {
			return nil, err
		}
	}
	dir, done, err := makeDir(config.Out)
	if err != nil {
		return nil, err
	}
	defer done()
	report, err := faultsIn(ctx, dir, config, s)
	switch {
	case config.Out == "" && (ctx.Err() != nil || err == nil && report.Held):
		return report, errors.Join(err, os.RemoveAll(dir))
	case err != nil:
		return nil, fmt.Errorf("%w (logs are in %s)", err, dir)
	}
	report.Dir = dir
	return report, report.save(dir)
}

// makeDir gives each drill a cluster of its own, and never clears what is there.
// A temporary one is swept away later, unless the drill lives to call done.
func makeDir(out string) (dir string, done func(), err error) {
	if out == "" {
		scratch, err := durable.NewScratch(os.TempDir())
		if err != nil {
			return "", nil, err
		}
		return scratch.Dir, scratch.Keep, nil
	}
	for _, name := range []string{clusterDir, reportFile} {
		if _, err := os.Lstat(filepath.Join(out, name)); err == nil {
			return "", nil, fmt.Errorf("%s already holds %s; choose another directory", out, name)
		}
	}
	return out, func() {}, os.MkdirAll(out, 0o700)
}

func faultsIn(ctx context.Context, dir string, config Config, s scenario) (*Report, error) {
	r := newRun(ctx, config)
	workload := load.Config{
		Profile: config.Profile, Prefix: "drill/" + rand.Text()[:10], Seed: config.Seed, Doomed: config.Doomed, Crowded: s.crowded,
		Gateways: profiles.Gateways(), Agents: s.agentsAt, EveryWay: s.everyWay,
		Rate: config.Rate, Records: cmp.Or(config.Records, s.fill, defaultRecords), Clients: max(min(4+config.Rate/10_000, 16), clientsPerAgent*max(s.agents, len(s.agentsAt))),
	}
	if s.gatewaysAt != nil {
		workload.Gateways = s.gatewaysAt
	}
	if config.Profile == "" {
		if err := r.startCluster(filepath.Join(dir, clusterDir), s); err != nil {
			return nil, err
		}
		defer r.closeCluster()
		// With fixed names, a seed also fixes each record's shard.
		workload.Profile, workload.Prefix = r.cluster.Profile(), "drill"
		workload.Gateways, workload.Agents = r.cluster.GatewayAddresses(), r.cluster.AgentAddresses()
		if s.inFrontOfAgents != nil {
			var err error
			if workload.Agents, err = s.inFrontOfAgents(r); err != nil {
				return nil, err
			}
		}
	}
	file, err := profiles.Load(filepath.Join(workload.Profile, cluster.FileName))
	if err != nil {
		return nil, err
	}
	workload.Shared, workload.NoDeletes = config.Profile != "", file.Retention < 2*config.Duration+10*time.Minute
	// A running cluster may hold proofs of real cheats from before.
	var earlier []string
	if config.Profile != "" {
		if earlier, _, err = accusations(ctx, config.Profile, nil); err != nil {
			return nil, err
		}
	}
	if r.load, err = load.Open(ctx, workload); err != nil {
		return nil, err
	}
	defer r.load.Close()
	if s.fill > 0 {
		r.say("writing %d records", workload.Records)
		r.within(10*patience, "the records were not written", r.load.Fill)
	}

	r.say("loading at %d grants a second", config.Rate)
	r.load.Start()
	served := history.Period{From: r.load.Now()}
	r.deadline = served.From + config.Duration
	s.play(r)
	r.sleep(r.deadline - r.load.Now())
	served.To = r.load.Now()
	r.recover()
	for _, c := range r.coordinators {
		r.await(c, "did not catch up", r.checkFollowing)
	}

	r.say("reading every record back")
	h, err := r.load.Finish(ctx, patience)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	r.problem(err)
	h.Outages = r.outages
	h.Convictions, r.complaints, err = accusations(ctx, workload.Profile, r.cheats)
	h.Convictions = slices.DeleteFunc(h.Convictions, func(proof string) bool { return slices.Contains(earlier, proof) })
	if r.problem(err); s.afterLoad != nil {
		s.afterLoad(r)
	}
	r.noticeExits()

	r.say("checking %d jobs", len(h.Jobs))
	report := r.report(h, served)
	return report, saveJobs(dir, h, report.Examples)
}
