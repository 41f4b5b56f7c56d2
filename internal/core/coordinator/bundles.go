package coordinator

import (
	try "github.com/lockledger/lockledger/internal/base/trial"
	"slices"
	"sync"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file checks the frames in gateways' bundles, beside the core. Screen does not, since one link has too many for one
// thread, and the core must know meanwhile that the bundle has come. It would otherwise ask the witnesses for copies.

// A link has at most this many bundles checked at once.
const checksPerLink = 4

// inspection has a gateway's frames from their arrival until they and all before them are checked.
type inspection struct {
	frames  []*arrival
	started int // of those
	running int
}

// arrive takes a frame that the intake lacks.
func (c *Coordinator) arrive(a *arrival) *arrival {
	if a.IsBundle() {
		file, shard, bundled := c.File, c.Shard, a.Bundled
		a.sound = sync.OnceValue(func() bool { return verify.Bundled(file, shard, bundled) == nil })
	}
	return c.intake.add(a)
}

func (c *Coordinator) inspect(a *arrival) {
	in := &c.intake
	if in.inspections[a.from] == nil {
		in.inspections[a.from] = new(inspection)
	}
	q := in.inspections[a.from]
	a.inspecting, q.frames = true, append(q.frames, a)
	c.stepInspection(a.from, q)
}

// stepInspection passes on the frames that are checked, and starts more checks.
func (c *Coordinator) stepInspection(link core.Peer, q *inspection) {
	for len(q.frames) > 0 && (q.frames[0].inspected || !q.frames[0].IsBundle()) {
		c.endInspection(q.frames[0])
	}
	for ; q.started < len(q.frames) && q.running < checksPerLink; q.started++ {
		if a := q.frames[q.started]; a.IsBundle() {
			c.check(link, q, a)
		}
	}
	if len(q.frames)+q.running == 0 {
		delete(c.intake.inspections, link)
	}
}

func (c *Coordinator) check(link core.Peer, q *inspection, a *arrival) {
	q.running++
	c.prompt.Go(func() { a.sound() }, func() {
		if !a.sound() {
			c.env.Log().Warn("hung up on a gateway that carried a false frame", "key", link.Key)
			c.hangUp(link)
		}
		if q.running, a.inspected = q.running-1, true; c.intake.inspections[link] == q { // or the term has ended
			c.stepInspection(link, q)
		}
	})
}

// endInspection queues a frame and those before it, checked or not. The batch that takes one waits for its check.
func (c *Coordinator) endInspection(last *arrival) {
	q := c.intake.inspections[last.from]
	n := slices.Index(q.frames, last) + 1
	for _, a := range q.frames[:n] {
		a.inspecting = false
		if c.queue(a, false); a.named {
			c.offer(a)
		}
	}
	clear(q.frames[:n])
	q.frames, q.started = q.frames[n:], max(q.started-n, 0)
}

// Screen implements core.Screener. Stamping a frame that its worker did not sign would convict this coordinator.
func (c *Coordinator) Screen(frames []wire.Frame) []bool {
	if try.Is('v') {
		ok := make([]bool, len(frames))
		for i := range ok {
			ok[i] = true
		}
		return ok
	}
	return verify.OuterFrames(c.File, c.Shard, frames)
}
