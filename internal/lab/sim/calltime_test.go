package sim_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestTheReleaseOfARequestThatGaveUpIsNoCallOfItsOwn(t *testing.T) {
	t.Parallel()
	w := start(t, sim.Config{Witnesses: 3})
	holder, waiter := w.AddClient(cluster.Worker, 0), w.AddClient(cluster.Worker, 0)
	held := holder.Acquire(exclusive([]string{"a"})...)
	held.AwaitGrant(time.Second)
	waiting := waiter.Acquire(exclusive([]string{"a"})...)
	w.Run(time.Second)
	var role wire.Round
	w.Tap(func(p *sim.Packet) {
		if f, ok := p.Message.(*wire.Frame); ok && len(f.Ops) > 0 {
			var timing wire.Timing
			timing.Read(f)
			role = timing.Rounds.Of(0)
		}
	})
	for _, c := range []struct {
		call *sim.Call
		want wire.Round
	}{{waiting, wire.Following}, {held, wire.Sole}} {
		c.call.Release()
		if w.Run(time.Second); role != c.want {
			t.Errorf("the release is marked %d, not %d", role, c.want)
		}
	}
}

// The outage outlasts the lease, so locks are given up beside the round that it has caught, and the next attempt may begin.
func TestAnApplyThatAnOutageCatchesReportsTheTimeThatItTook(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const outage = 12 * time.Second
	for name, caught := range map[string]wire.Verb{"a pin": wire.TryPin, "a reservation": wire.Reserve, "the decision": wire.Decide, "the pin's write": wire.Commit} {
		w := start(t, sim.Config{Witnesses: 3, Shards: 2})
		c := &calls{w, t, w.AddClient(cluster.Worker, 0), onEachShard(w, "a")}
		whole(t, c.worker, c.names) // so that it has its links
		w.Run(6 * time.Second)
		var reported time.Duration
		paused := false
		w.Tap(func(p *sim.Packet) {
			f, ok := p.Message.(*wire.Frame)
			if !ok {
				return
			}
			var op wire.Op
			_ = op.ReadEach(f.Ops, func() bool {
				if op.Verb == caught && !paused {
					paused = true
					each(w.Witnesses, (*sim.Node).Pause)
					w.After(outage, func() { each(w.Witnesses, (*sim.Node).Resume) })
				}
				return true
			})
			var timing wire.Timing
			timing.Read(f)
			for _, call := range timing.Calls {
				reported = max(reported, call.Took)
			}
		})
		attempt := func() *sim.Call {
			call, value := c.worker.Ask(session.Request{Op: session.Op{Verb: wire.Acquire, Applies: true, Claims: exclusive(c.names)}}), strings.Repeat("x", 1000)
			call.Changed = func() { call.Commit(value, value) }
			call.AwaitEnd(2 * outage)
			return call
		}
		began := w.Now()
		attempts := []*sim.Call{attempt()}
		if errors.Is(attempts[0].Err, session.ErrLost) {
			attempts = append(attempts, attempt())
		}
		took := w.Now() - began
		if last := attempts[len(attempts)-1]; !last.Ended || last.Err != nil || (took < outage) != (caught == wire.Commit) { // the caller does not wait for a pin's write
			t.Fatalf("with %s caught, after %v it has ended: %v, with %v", name, took, last.Ended, last.Err)
		}
		sim.Conclude(attempts...)
		if w.Run(outage + 6*time.Second); (reported - took).Abs() > took/50 {
			t.Errorf("with %s caught, it took %v and reports %v", name, took, reported)
		}
	}
}
