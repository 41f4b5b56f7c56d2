package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// steady is a client that takes one lock after another, beside a holder and a
// waiter that no fault may disturb.
type steady struct {
	w              *sim.World
	holder, waiter *sim.Call
	last, gap      time.Duration
	failed         error
}

func newSteady(w *sim.World) *steady {
	s := &steady{w: w, holder: w.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive("held"))}
	s.holder.AwaitGrant(time.Second)
	s.waiter = w.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive("held"))
	c := w.AddClient(cluster.Worker, 0)
	var next func()
	next = func() {
		call := c.Acquire(sim.Exclusive("busy"))
		call.Changed = func() {
			if call.Err != nil {
				s.failed = call.Err
			} else if !call.Ended && !call.Lost {
				s.gap, s.last = max(s.gap, w.Now()-s.last), w.Now()
				call.Release()
				w.After(10*time.Millisecond, next)
			}
		}
	}
	next()
	w.Run(300 * time.Millisecond)
	s.restartClock()
	return s
}

func (s *steady) restartClock() { s.last, s.gap = s.w.Now(), 0 }

func (s *steady) check(t *testing.T, limit time.Duration) {
	t.Helper()
	s.w.Run(limit + 300*time.Millisecond)
	if gap := max(s.gap, s.w.Now()-s.last); gap > limit {
		t.Errorf("no grant for %v; the limit is %v", gap, limit)
	}
	if s.failed != nil {
		t.Errorf("a call failed: %v", s.failed)
	}
	if !s.holder.Valid() {
		t.Error("the holder has lost its lock")
	}
	if s.holder.Release(); !s.waiter.AwaitGrant(1500*time.Millisecond) || s.waiter.Request.Records[0].Ticket != s.holder.Request.Records[0].Ticket+1 {
		t.Errorf("the waiter has lost its place: %v", s.waiter.Err)
	}
}

func each(nodes []*sim.Node, f func(*sim.Node)) {
	for _, n := range nodes {
		f(n)
	}
}

func TestGaps(t *testing.T) {
	lengthy.Test(t)
	const ms = time.Millisecond
	for _, c := range []struct {
		name  string
		limit time.Duration
		fault func(w *sim.World, s *steady)
	}{
		{"two witnesses killed", 50 * ms, func(w *sim.World, _ *steady) { each(w.Witnesses[:2], (*sim.Node).Kill) }},
		{"two witnesses hung", 50 * ms, func(w *sim.World, _ *steady) { each(w.Witnesses[:2], (*sim.Node).Pause) }},
		{"a witness rebooted", 50 * ms, func(w *sim.World, _ *steady) { w.Witnesses[0].Reboot() }},
		{"leader killed", 150 * ms, func(w *sim.World, _ *steady) { w.Leader(0).Kill() }},
		{"leader restarted", 150 * ms, func(w *sim.World, _ *steady) { w.Leader(0).Restart() }},
		{"leader hung", 700 * ms, func(w *sim.World, _ *steady) { w.Leader(0).Pause() }},
		{"leader and two witnesses killed", 150 * ms, func(w *sim.World, _ *steady) {
			each(w.Witnesses[:2], (*sim.Node).Kill)
			w.Leader(0).Kill()
		}},
		{"leader and two witnesses hung", 700 * ms, func(w *sim.World, _ *steady) {
			each(w.Witnesses[:2], (*sim.Node).Pause)
			w.Leader(0).Pause()
		}},
		{"the third witness returns", 200 * ms, func(w *sim.World, s *steady) {
			each(w.Witnesses[:3], (*sim.Node).Kill)
			w.Run(2500 * ms)
			w.Witnesses[0].Start()
			s.restartClock()
		}},
		{"the third witness returns to an epoch that never opened", 200 * ms, func(w *sim.World, s *steady) {
			newViews := w.Drop(sim.IsBatch)
			w.Leader(0).Restart()
			w.Run(100 * ms)
			each(w.Witnesses[:3], (*sim.Node).Kill)
			newViews.Remove()
			w.Run(2000 * ms)
			w.Witnesses[0].Start()
			s.restartClock()
		}},
		{"the operator vouches for a third", 200 * ms, func(w *sim.World, s *steady) {
			each(w.Witnesses[:3], (*sim.Node).Crash)
			w.Witnesses[0].Vouch()
			w.Run(3000 * ms) // in which the two that are silent could refute the word
			s.restartClock()
		}},
		{"power returns everywhere", 600 * ms, func(w *sim.World, s *steady) {
			each(w.Servers(), (*sim.Node).Kill)
			each(w.Servers(), (*sim.Node).Crash)
			for _, n := range w.Servers() {
				w.Run(100 * ms)
				n.Start()
			}
			s.restartClock()
		}},
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprintf("%s/%d", c.name, seed), func(t *testing.T) {
				t.Parallel()
				w := start(t, sim.Config{Seed: seed, Witnesses: 5})
				s := newSteady(w)
				c.fault(w, s)
				s.check(t, c.limit)
			})
		}
	}
}

func TestAVouchAfterAnOutageOfHalfALease(t *testing.T) {
	lengthy.Test(t)
	for seed := range uint64(2) {
		w := start(t, sim.Config{Seed: seed, Witnesses: 5})
		s := newSteady(w)
		each(w.Witnesses[:3], (*sim.Node).Crash)
		w.Run(2500 * time.Millisecond)
		w.Witnesses[0].Vouch()
		s.restartClock()
		w.Run(3500 * time.Millisecond)
		if gap := max(s.gap, w.Now()-s.last); gap > 3200*time.Millisecond || s.failed != nil || s.waiter.Err != nil {
			t.Errorf("no grant for %v; the calls give %v and %v", gap, s.failed, s.waiter.Err)
		}
		knownbug.Shows(t, "vouch-waits-for-silent-peers", s.gap > 200*time.Millisecond && !s.holder.Valid(), "service returns 3 s after the vouch, and the holder loses its lock")
	}
}

// No new leader would do better here, and each change adds to the trouble.
func TestNoStormOfEpochs(t *testing.T) {
	lengthy.Test(t)
	for _, c := range []struct {
		name    string
		latency time.Duration
		most    wire.Epoch
		fault   func(w *sim.World)
	}{
		{"one slow witness", 0, 0, func(w *sim.World) { w.Witnesses[0].Slow = 3 * time.Second }},
		{"all witnesses slow", 0, 0, func(w *sim.World) { each(w.Witnesses, func(n *sim.Node) { n.Slow = 400 * time.Millisecond }) }},
		{"all witnesses very slow", 0, 3, func(w *sim.World) { each(w.Witnesses, func(n *sim.Node) { n.Slow = 2 * time.Second }) }},
		{"slow coordinators", 0, 3, func(w *sim.World) { each(w.Coordinators, func(n *sim.Node) { n.Slow = 2 * time.Second }) }},
		{"a witness that hears nothing", 0, 0, func(w *sim.World) { w.Drop(sim.To(w.Witnesses[0])) }},
		{"a witness cut off from the leader", 0, 0, func(w *sim.World) { w.Drop(sim.From(w.Leader(0)), sim.To(w.Witnesses[0])) }},
		{"a witness that returns and cannot catch up", 0, 0, func(w *sim.World) {
			w.Drop(sim.To(w.Witnesses[0]), sim.Is[*wire.Fetched])
			w.Witnesses[0].Wipe()
			w.Witnesses[0].Start()
		}},
		{"a witness that returns and is never sent a batch", 0, 1, func(w *sim.World) {
			w.Drop(sim.From(w.Coordinators...), sim.To(w.Witnesses[0]))
			w.Witnesses[0].Reboot()
		}},
		{"a standby that comes and goes", 0, 0, func(w *sim.World) {
			for i := range 20 {
				w.After(time.Duration(i)*500*time.Millisecond, w.Coordinators[1-w.Leader(0).Index].Restart)
			}
		}},
		{"a tenth of messages lost", 0, 2, func(w *sim.World) { w.Weather.Lose = 0.1 }},
		{"sites far apart", 150 * time.Millisecond, 2, func(w *sim.World) { w.Leader(0).Kill() }},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			w := start(t, sim.Config{Latency: c.latency})
			s := newSteady(w)
			before, answered := w.Certified(0).Epoch, w.Now()
			w.Tap(func(p *sim.Packet) {
				if d, ok := p.Message.(*wire.Delivery); ok && len(d.Certificate.Signers) > 1 {
					answered = w.Now()
				}
			})
			c.fault(w)
			w.Run(12 * time.Second)
			if epochs := w.Witnesses[1].Witness(0).Status().Epoch - before; epochs > c.most {
				t.Errorf("%d new epochs; the limit is %d", epochs, c.most)
			}
			if w.Now()-answered > 9*time.Second {
				t.Errorf("no client has been answered for the last %v", w.Now()-answered)
			}
			if w.Now()-s.last > 9*time.Second {
				t.Errorf("no grant for the last %v", w.Now()-s.last)
			}
			each(w.Servers(), func(n *sim.Node) { n.Slow = 0 })
			put(t, w.AddClient(cluster.Worker, 0), "afterwards", "1")
		})
	}
}

func TestStoppedNodeRestartsWithLittleToReplay(t *testing.T) {
	w := start(t, sim.Config{CheckpointAfter: 256 << 10})
	s := newSteady(w)
	w.Run(1500 * time.Millisecond)
	for _, n := range []*sim.Node{w.Witnesses[0], w.Leader(0)} {
		stoppedAt := w.Certified(0).Index
		n.Stop()
		n.Start()
		var disk core.Store
		if witness := n.Witness(0); witness != nil {
			disk = witness.Store
		} else {
			disk = n.Coordinator(0).Store
		}
		if saved, _ := disk.Checkpoint(); saved+5 < stoppedAt {
			t.Errorf("%s stopped at batch %d, and its checkpoint is of %d", n, stoppedAt, saved)
		}
		w.Run(100 * time.Millisecond)
	}
	s.check(t, 150*time.Millisecond)
}

func TestLeaderIsNeededUntilAStandbyHasCaughtUp(t *testing.T) {
	w := start(t, sim.Config{})
	newSteady(w)
	leader := w.Leader(0)
	standby := w.Coordinators[1-leader.Index]
	needed := func(want bool, when string) {
		t.Helper()
		if w.Run(500 * time.Millisecond); leader.Coordinator(0).Status().Needed != want {
			t.Errorf("Needed is not %v %s", want, when)
		}
	}
	needed(false, "beside a standby")
	standby.Wipe()
	needed(true, "while the standby is down")
	slow := w.Hold(sim.To(standby), sim.Is[*wire.Fetched])
	standby.Start()
	needed(true, "while it catches up")
	slow.Release()
	needed(false, "once it has")
	standby.Kill()
	each(w.Witnesses[:2], (*sim.Node).Kill)
	needed(false, "when the shard has stopped anyway")
}
