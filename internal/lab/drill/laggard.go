package drill

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/tools/inspect"
)

const (
	// neededGap is the longest gap in grants when a witness is needed.
	neededGap = 250 * time.Millisecond
	// A throttled node runs and pauses in turn.
	throttledRun, throttledPause = 100 * time.Millisecond, 300 * time.Millisecond
)

// slowWitness slows one witness down, and then kills so many others that it is needed.
func slowWitness(r *run) {
	picked := r.pickWitnesses(r.tolerated() + 1)
	slow := picked[0]
	restore := r.throttle(slow)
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

// throttle lets a node run for only a quarter of the time, as a busy host would.
func (r *run) throttle(n *node) (restore func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var throttling sync.WaitGroup
	throttling.Go(func() {
		for ctx.Err() == nil {
			n.Pause()
			time.Sleep(throttledPause)
			n.Resume()
			time.Sleep(throttledRun)
		}
	})
	r.fault("throttle %s", n.Name)
	return func() {
		cancel()
		throttling.Wait()
	}
}
