package drill

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/lab/drill/load"
	"github.com/lockledger/lockledger/internal/tools/inspect"
)

const (
	// neededGap is the longest gap in grants when a witness is needed.
	neededGap = 250 * time.Millisecond
	// A throttled node runs and pauses in turn.
	throttledRun, throttledPause = 100 * time.Millisecond, 300 * time.Millisecond
	// One that stutters does so faster than any answer becomes overdue.
	stutterRun, stutterPause = 50 * time.Millisecond, 150 * time.Millisecond
	// Behind that, this share of the jobs should succeed within stutterDeadline.
	leastBehindStutter = 0.95
	stutterDeadline    = time.Second
	stutterTicks       = int(6 * time.Second / load.Tick)
)

// slowWitness slows one witness down, and then kills so many others that it is needed.
func slowWitness(r *run) {
	picked := r.pickWitnesses(r.tolerated() + 1)
	slow := picked[0]
	restore := r.throttle(slow, throttledRun, throttledPause)
	r.phase("a witness is slow", witnessGap, func() {
		r.sleep(faultLength)
		advice := inspect.Status(r.ctx, r.operator).Advice
		if i := slices.IndexFunc(advice, func(a string) bool { return strings.HasPrefix(a, slow.Name+" is no spare") }); i >= 0 {
			r.say("  status says: %s", advice[i])
		}
	})
	r.phase("it is needed", neededGap, func() {
		for _, w := range picked[1:] {
			r.kill(w)
		}
		r.sleep(faultLength)
		r.awaitService()
	})
	restore()
	r.comeBack()
}

// stutterWitness needs a witness that keeps stopping, and offers as many jobs a second again as the drill asks for grants.
// Clients that took its pauses for a queue would hold those back beside idle servers.
func stutterWitness(r *run) {
	s, err := r.load.NewSurge(r.ctx, stutterDeadline)
	if r.problem(err); r.failed() {
		return
	}
	picked := r.pickWitnesses(r.tolerated() + 1)
	for _, w := range picked[1:] {
		r.kill(w)
	}
	r.awaitService()
	r.phase("a needed witness stutters", neededGap+stutterPause, func() {
		defer r.throttle(picked[0], stutterRun, stutterPause)()
		var due, succeeded int64
		for _, t := range s.Offer(r.ctx, float64(r.config.Rate), stutterTicks)() {
			due, succeeded = due+t.Due, succeeded+t.Succeeded
		}
		r.behindStutter = new(float64(succeeded) / float64(max(due, 1)))
	})
	r.comeBack()
}

// throttle lets a node run and pause in turn, as a busy host would.
func (r *run) throttle(n *node, run, pause time.Duration) (restore func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var throttling sync.WaitGroup
	throttling.Go(func() {
		for ctx.Err() == nil {
			n.Pause()
			time.Sleep(pause)
			n.Resume()
			time.Sleep(run)
		}
	})
	r.fault("throttle %s", n.Name)
	return func() {
		cancel()
		throttling.Wait()
	}
}
