package drill

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/lab/drill/history"
)

const (
	// clientsPerAgent gives each agent some, though they choose at random.
	clientsPerAgent = 4
	// The longest that a worker should wait for a record that its agent neither held nor awaited.
	killedAgentGap, hungAgentGap = time.Second, 2 * time.Second
	// The others should be free after the default lease.
	orphanedFor = 6 * time.Second
)

// failAgents harms one agent after another, each while it holds a record that a client of another waits for.
func failAgents(r *run) {
	r.lossless = false // each phase is judged instead
	watched := r.load.WatchFromEachClient()
	r.sleep(time.Second)
	fail := func(name string, gap time.Duration, hold func(context.Context, int, int, func()) error, harm func(*run, *node)) {
		victim, its, others := r.busiestAgent(watched)
		r.timedPhase(name, gap, orphanedFor, func() {
			r.within(patience, "the agent's record was not freed", func(ctx context.Context) error {
				return hold(ctx, its[0], others[0], func() { harm(r, victim) })
			})
		})
		if !r.failed() {
			p := &r.phases[len(r.phases)-1]
			p.clients, p.watchedByEach, p.spared = r.load.Clients(), watched, others
		}
		r.comeBack()
	}
	fail("an agent is killed", killedAgentGap, r.load.Orphan, (*run).kill)
	fail("an agent hangs", hungAgentGap, r.load.Orphan, (*run).pause)
	fail("an agent is asked to stop", killedAgentGap, r.load.Spare, (*run).stop)
}

// busiestAgent returns the one that has most clients, those, and all others.
func (r *run) busiestAgent(watched uint32) (busiest *node, its, others []int) {
	for _, a := range r.agents {
		var clients []int
		r.within(patience, a.Name+" did not serve", func(ctx context.Context) (err error) {
			clients, err = r.load.ClientsOf(ctx, a.Address, watched)
			return err
		})
		if len(clients) > len(its) {
			busiest, its = a, clients
		}
	}
	for n := range r.load.Clients() {
		if !slices.Contains(its, n) {
			others = append(others, n)
		}
	}
	if len(its) == 0 || len(others) == 0 {
		r.problem(errors.New("the clients are not spread over the agents"))
	}
	return busiest, its, others
}

// harmToSpared counts the failed calls and lost locks of the clients whose agent has not failed.
func (p *Phase) harmToSpared(h *history.History) int {
	s := measure(h, p.period, func(j *history.Job) bool { return !slices.Contains(p.spared, int(j.Client)) })
	return s.FailedCalls + s.LostLocks
}
