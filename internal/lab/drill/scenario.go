package drill

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

type scenario struct {
	play     func(*run)
	fill     int  // how many records to write first, by default
	proxied  bool // proxies cost time, so only a scenario that cuts links has them
	confined bool // see confine
	crowded  bool // see load.Config
	outage   bool // it takes the quorum away, so locks may be lost and calls fail
	changes  bool // the cluster file, after which no member has its own copy
	switched bool // see switchboard
	// inFrontOfAgents, if set, returns the addresses that the load takes for the agents'.
	inFrontOfAgents func(*run) ([]string, error)
	// afterLoad, if set, is played once the records have been read back. The clients are still open.
	afterLoad func(*run)
	// gatewaysAt and agentsAt are for the load of a running cluster.
	gatewaysAt, agentsAt []string
	everyWay             bool          // see load.Config
	tolerance            time.Duration // of its cluster, if not the default
	// The least that it needs. A smaller cluster is raised to these.
	shards, coordinators, gateways, agents int
}

// The longest gaps in grants that a failure should cause.
const (
	witnessGap    = 50 * time.Millisecond
	killedLeadGap = 500 * time.Millisecond
	hungLeadGap   = 250 * time.Millisecond
	// The next leader has to copy or replay first. After this long a holder with the default lease may lose its lock.
	unreadyLeadGap = 3500 * time.Millisecond
)

// refillLength is how long an empty witness should take to reach good standing.
const refillLength = 20 * time.Second

// faultLength is long enough for any time-out that a fault sets off.
const faultLength = 3 * time.Second

var scenarios = map[string]scenario{
	"kill-witnesses":             {play: failWitnesses((*run).kill)},
	"hang-witnesses":             {play: failWitnesses((*run).pause)},
	"slow-witness":               {play: slowWitness},
	"stutter-witness":            {play: stutterWitness, crowded: true},
	"kill-coordinator":           {play: failLeader((*run).kill, killedLeadGap, false)},
	"hang-coordinator":           {play: failLeader((*run).pause, hungLeadGap, false)},
	"kill-coordinator-degraded":  {play: failLeader((*run).kill, killedLeadGap, true)},
	"hang-coordinator-degraded":  {play: failLeader((*run).pause, hungLeadGap, true)},
	"kill-coordinator-lagging":   {play: killLeaderOfLaggard, fill: 1_000_000, coordinators: 2},
	"kill-coordinator-in-burst":  {play: killLeaderInBurst, fill: 3_000_000, coordinators: 2, crowded: true},
	"kill-followers":             {play: killFollowers, fill: 2_000_000, shards: 2, coordinators: 4},
	"kill-agent":                 {play: failAgents, agents: 8},
	"kill-gateway":               {play: failGateways, gateways: 3},
	"lose-quorum":                {play: loseQuorum((*run).kill), outage: true},
	"vouch":                      {play: loseQuorum((*run).reboot, "--vouch"), outage: true},
	"restart-all":                {play: restartAll, outage: true},
	"forget":                     {play: forgetMajority, proxied: true, outage: true},
	"refill":                     {play: refill, fill: 3_000_000},
	"witness-needed-after-burst": {play: needWitnessAfterBurst, fill: 3_000_000, crowded: true},
	"restart-after-burst":        {play: restartAfterBurst, fill: 3_000_000, crowded: true, outage: true},
	"overload":                   {play: overload, confined: true, crowded: true},
	"overload-patient":           {play: overloadPatient, confined: true, crowded: true},
	"overload-stalled":           {play: overloadStalled, confined: true, crowded: true},
	"overload-agent":             {play: overload, confined: true, crowded: true, agents: 1},
	"overload-agent-patient":     {play: overloadPatient, confined: true, crowded: true, agents: 1},
	"stampede":                   {play: stampede, crowded: true},
	"replace-witness":            {play: replaceWitness, fill: 3_000_000, changes: true},
	"grow-witnesses":             {play: growWitnesses, fill: 3_000_000, changes: true},
	"change-owner":               {play: changeOwner, changes: true},
	"cut-off-in-changes":         {play: cutOffInChanges, changes: true},
	"faults-in-changes":          {play: faultsInChanges, changes: true, switched: true, coordinators: 2},
	"lose-region":                {play: loseRegion, changes: true, switched: true, coordinators: 2, tolerance: regionsTolerance},
	"rolling-restart":            {play: rollingRestart},
}

// Scenarios lists the names that Config.Scenario may have.
func Scenarios() []string { return slices.Sorted(maps.Keys(scenarios)) }

func chooseScenario(config Config) (scenario, error) {
	named, found := scenarios[config.Scenario]
	switch {
	case config.Profile != "" && config.Scenario != "":
		return scenario{}, errors.New("a scenario needs a local cluster; leave out the profile")
	case config.Profile != "" && config.RoundTrip > 0:
		return scenario{}, errors.New("only a local cluster's links can be delayed; leave out the profile")
	case config.Profile != "":
		return scenario{play: func(*run) {}}, nil
	case config.Scenario == "":
		return scenario{play: playMix, proxied: true}, nil
	case named.changes && config.RoundTrip > 0:
		return scenario{}, errors.New("the links cannot be delayed in a scenario that changes the cluster file")
	case !found:
		return scenario{}, fmt.Errorf("there is no scenario %q; choose from %s", config.Scenario, strings.Join(Scenarios(), ", "))
	}
	play := named.play
	named.play = func(r *run) {
		r.awaitStanding(r.witnesses...)
		r.sleep(time.Second)
		r.phase("no fault", 0, func() { r.sleep(2 * time.Second) })
		r.lossless = !named.outage
		play(r)
	}
	return named, nil
}

// comeBack measures the return of every node that is down.
func (r *run) comeBack() {
	r.phase("all nodes return", 0, func() {
		r.recover()
		r.sleep(time.Second)
	})
}

func (r *run) failMinority(harm func(*run, *node)) {
	r.phase("a minority of witnesses fails", witnessGap, func() {
		for _, w := range r.pickWitnesses(r.tolerated()) {
			harm(r, w)
		}
		r.sleep(faultLength)
		r.awaitService()
	})
}

func failWitnesses(harm func(*run, *node)) func(*run) {
	return func(r *run) {
		r.failMinority(harm)
		r.comeBack()
	}
}

// queueThrough keeps a holder and its waiters in place while disturb runs.
func (r *run) queueThrough(disturb func()) {
	r.within(5*patience, "the queue was not served", func(ctx context.Context) error {
		r.displaced += r.load.Queue(ctx, r.waiters, disturb)
		return ctx.Err()
	})
}

func failLeader(harm func(*run, *node), target time.Duration, degraded bool) func(*run) {
	return func(r *run) {
		if degraded {
			r.failMinority((*run).kill)
		}
		r.queueThrough(func() {
			leader := r.leader()
			r.phase("the leader fails", target, func() {
				harm(r, leader)
				r.sleep(faultLength)
				if len(r.coordinators) == 1 {
					r.revive(leader)
				}
				r.awaitService()
			})
		})
		r.comeBack()
	}
}

// killLeaderOfLaggard leaves only a standby that has just been started, after missing some of the log.
func killLeaderOfLaggard(r *run) {
	r.queueThrough(func() {
		leader := r.leader()
		others := slices.DeleteFunc(slices.Clone(r.coordinators), func(c *node) bool { return c == leader })
		r.phase("the standbys fail", 0, func() {
			for _, c := range others {
				r.kill(c)
			}
			r.sleep(faultLength)
		})
		r.phase("one starts, and the leader fails", unreadyLeadGap, func() {
			r.revive(others[0])
			r.kill(leader)
			r.sleep(faultLength)
			r.awaitService()
		})
	})
	r.comeBack()
}

// killFollowers leaves the queue's shard only its spares, and watches another, whose leader lives.
func killFollowers(r *run) {
	for _, c := range r.coordinators {
		r.await(c, "did not take its place", r.checkPlace)
	}
	file := r.cluster.File
	shard := file.ShardOf([]byte(r.load.QueueName()))
	followers := file.Succession(shard)[:file.Followers()]
	var other uint16
	for int(other) < len(file.Shards)-1 && slices.Contains(followers, file.Succession(other)[0]) {
		other++
	}
	stopped, working := r.load.Watch(shard, file.ShardOf), r.load.Watch(other, file.ShardOf)
	r.queueThrough(func() {
		r.phase(fmt.Sprintf("shard %d's leader and standby fail", shard), unreadyLeadGap, func() {
			for _, n := range followers {
				r.kill(r.coordinators[n])
			}
			r.sleep(faultLength)
			r.awaitService()
		})
	})
	if !r.failed() {
		outage := &r.phases[len(r.phases)-1]
		outage.watched = stopped
		r.phases = append(r.phases, Phase{
			Name: fmt.Sprintf("meanwhile, one reader of shard %d", other), TargetGapMs: milliseconds(killedLeadGap),
			period: outage.period, watched: working, alone: true,
		})
	}
	r.comeBack()
}

// loseQuorum fails f+1 witnesses and brings back the last, whose disk is current.
func loseQuorum(harm func(*run, *node), flags ...string) func(*run) {
	return func(r *run) {
		victims := r.pickWitnesses(r.tolerated() + 1)
		r.phase("a majority of witnesses fails", 0, func() {
			for _, w := range victims {
				harm(r, w)
			}
			r.sleep(faultLength)
		})
		r.phase("one witness returns", 0, func() {
			r.revive(victims[len(victims)-1], flags...)
			r.awaitService()
			r.sleep(time.Second)
		})
		r.comeBack()
	}
}

func restartAll(r *run) {
	r.phase("the power fails everywhere", 0, r.cutPower)
	r.comeBack()
}

func forgetMajority(r *run) {
	r.phase("a bare majority forgets", 0, r.forget)
	r.comeBack()
}

func refill(r *run) {
	w := r.pickWitnesses(1)[0]
	r.timedPhase("a witness refills an empty disk", witnessGap, refillLength, func() {
		r.reboot(w)
		r.spoilDisk(w)
		r.revive(w)
		r.awaitStanding(w)
	})
	r.phase("just after it rejoins", witnessGap, func() { r.sleep(2 * time.Second) })
}

func rollingRestart(r *run) {
	for _, n := range r.nodes() {
		target := witnessGap
		if n.Role == cluster.Coordinator {
			target = killedLeadGap
		}
		r.phase(n.Name+" restarts", target, func() {
			r.stop(n)
			r.recover()
			r.sleep(time.Second)
		})
	}
}
