package drill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lockledger/lockledger/internal/lab/drill/history"
	"github.com/lockledger/lockledger/internal/lab/drill/load"
)

// run is one drill in progress. Only the goroutine that plays the scenario
// touches it. Once something has gone wrong its waits return at once, so a
// scenario needs no error handling and the history is still checked.
type run struct {
	ctx      context.Context
	config   Config
	rng      *rand.Rand
	load     *load.Load
	deadline history.Time

	rig

	cheats        []string // coordinators that have been told to
	faults        int
	displaced     int
	complaints    int
	lossless      bool
	phases        []Phase
	overload      *Overload
	behindStutter *float64
	others        *Report // of another program's load on the same cluster
	events        []string
	problems      []string
}

func newRun(ctx context.Context, config Config) *run {
	const stream = 1 << 63 // apart from the workers' streams
	return &run{ctx: ctx, config: config, rng: rand.New(rand.NewPCG(config.Seed, stream))}
}

func (r *run) say(format string, args ...any) {
	var now history.Time
	if r.load != nil {
		now = r.load.Now()
	}
	line := fmt.Sprintf("%8.3fs  ", now.Seconds()) + fmt.Sprintf(format, args...)
	r.events = append(r.events, time.Now().Format("15:04:05.000")+" "+line)
	fmt.Fprintln(r.config.Progress, line)
}

func (r *run) problem(err error) {
	if err != nil && r.ctx.Err() == nil {
		r.problems = append(r.problems, err.Error())
		r.say("PROBLEM: %v", err)
	}
}

func (r *run) failed() bool { return len(r.problems) > 0 || r.ctx.Err() != nil }

func (r *run) sleep(d time.Duration) {
	if r.failed() {
		return
	}
	select {
	case <-r.ctx.Done():
	case <-time.After(d):
	}
}

// within calls wait with a time limit, and records its error as a problem.
func (r *run) within(limit time.Duration, problem string, wait func(context.Context) error) {
	if r.failed() {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, limit)
	defer cancel()
	if err := wait(ctx); err != nil {
		r.problem(fmt.Errorf("%s within %v: %w", problem, limit, err))
	}
}

func (r *run) awaitService() { r.within(patience, "service did not resume", r.load.AwaitService) }

// recover undoes every fault, and waits for service and for every witness.
func (r *run) recover() {
	r.healAll()
	r.awaitService()
	r.awaitStanding(r.witnesses...)
}

// phase plays a stretch of the drill that is measured on its own. A target
// other than 0 is the longest gap in grants that it should cause.
func (r *run) phase(name string, target time.Duration, play func()) {
	r.timedPhase(name, target, 0, play)
}

// timedPhase is phase with a target for its length too.
func (r *run) timedPhase(name string, gap, length time.Duration, play func()) {
	if r.failed() {
		return
	}
	r.say("%s", name)
	from := r.load.Now()
	play()
	r.phases = append(r.phases, Phase{
		Name: name, TargetGapMs: milliseconds(gap), TargetSeconds: length.Seconds(), period: history.Period{From: from, To: r.load.Now()},
	})
}
