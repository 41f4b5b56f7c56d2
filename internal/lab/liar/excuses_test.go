package liar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// In these tests the provider brings about what would excuse an honest leader.

func TestALeaderWithoutAHeartbeatIsRecordedAndReplaced(t *testing.T) {
	t.Parallel()
	for name, claim := range map[string]wire.Claim{"mute-censor": sim.Shared("a"), "mute-holder": sim.Exclusive("a")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{})
			leader, c := w.Leader(0), w.client(0)
			w.need("a first read", c.Get("a").AwaitEnd(time.Second))
			cheat, _ := liar.Find(name)
			w.orders[leader] = liar.Orders{Cheat: cheat, Delay: 2600 * ms}
			w.Run(time.Second)
			w.need("a grant", c.Acquire(claim).AwaitGrant(2*time.Second))
			w.need("the record and another leader", w.within(100*ms, func() bool { return w.recorded(leader, evidence.WithheldFrame) && w.Leader(0) != leader }))
			w.clears(leader)
		})
	}
}

func TestFailoversWipeOutNoDebt(t *testing.T) {
	t.Parallel()
	for cheat, c := range map[string]struct {
		charge evidence.Charge
		within time.Duration
		incur  func(*world)
	}{
		"censor-writes":    {evidence.WithheldFrame, 2 * time.Second, func(w *world) { w.client(0).Acquire(sim.Exclusive(w.record("a", 0))) }},
		"withhold-expiry":  {evidence.WithheldExpiry, 4 * time.Second, func(w *world) { w.prepare(liar.DeadHolder) }},
		"withhold-outcome": {evidence.WithheldOutcome, 4 * time.Second, func(w *world) { w.prepare(liar.DeadHolder) }},
	} {
		t.Run(cheat, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{Shards: 2})
			for _, n := range w.Coordinators {
				w.cheat(n, cheat)
			}
			c.incur(w)
			for i := range 7 {
				w.After(time.Duration(i+1)*600*ms, func() { w.Leader(0).Restart() })
			}
			w.need("a record against each", w.within(c.within, func() bool {
				return w.recorded(w.Coordinators[0], c.charge) && w.recorded(w.Coordinators[1], c.charge)
			}))
		})
	}
}

func TestAnHonestSuccessorInheritsNoBlame(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Coordinators: 3})
	cheats := w.Coordinators[:2]
	for _, n := range cheats {
		w.cheat(n, "censor-writes")
	}
	write := w.client(0).Acquire(sim.Exclusive("a"))
	for range cheats {
		w.Run(700 * ms)
		w.Leader(0).Kill()
	}
	w.need("the write", write.AwaitGrant(time.Second))
	epoch := w.Certified(0).Epoch
	w.Run(2 * time.Second)
	w.need("a record against each cheat", w.recorded(cheats[0], evidence.WithheldFrame) && w.recorded(cheats[1], evidence.WithheldFrame))
	if w.clears(cheats...); w.Certified(0).Epoch != epoch {
		t.Error("the successor lost its epoch")
	}
}

// scripted is a hoarder whose next step a test can choose.
type scripted struct {
	hoarder
	step func() // in place of the hoarder's, if set
}

func (s *scripted) Step() time.Duration {
	if s.step == nil {
		return s.hoarder.Step()
	}
	s.step()
	s.toWitnesses(&wire.Offer{Boot: s.boot, Tip: s.book.Tip(), Elected: s.book.Tip().Epoch})
	return s.Now() + 10*ms
}

func newScripted(t *testing.T) (*world, *scripted) {
	w, s := &world{World: sim.New(sim.Config{Coordinators: 1, CheckpointAfter: 1 << 30}), t: t}, new(scripted)
	w.Coordinators[0].Load = func(cfg replica.Config) (func(core.Env) core.Core, error) {
		start, err := s.load(cfg)
		return func(env core.Env) core.Core { start(env); return s }, err
	}
	w.Coordinators[0].Restart()
	w.Run(time.Second)
	return w, s
}

// The new-view batch is the last that the rules allow before a certificate.
func TestANewViewBatchLetsNoReadPassAWrite(t *testing.T) {
	t.Parallel()
	w, s := newScripted(t)
	writer, reader := w.AddClient(cluster.Worker, 0), w.AddClient(cluster.Worker, 0)
	w.need("first reads", writer.Get("a").AwaitEnd(time.Second) && reader.Get("a").AwaitEnd(time.Second))
	s.hoards, s.floods, s.short = true, true, 1
	w.need("a log that is nearly full", w.Until(2*time.Second, func() bool { return w.Certified(0).Index-s.book.Settled().Index == wire.MaxUnsettled-1 }))
	s.step = func() {}
	writer.Acquire(sim.Exclusive("a"))
	w.Run(50 * ms)
	read, epoch := reader.Get("a"), s.book.Tip().Epoch
	w.Run(20 * ms)
	s.opening = s.book.Admit(slices.DeleteFunc(s.frames, func(f wire.Frame) bool { return evidence.FirstClaim(&f, lock.Exclusive) != nil }))
	s.boot++
	w.need("a new-view batch with the read", w.Until(time.Second, func() bool { return s.book.Tip().Epoch > epoch && len(s.result.Frames) > 0 }))
	if read.AwaitEnd(time.Second) {
		t.Errorf("the read has ended while the log lacks the write: %v", read.Err)
	}
}

func TestALeaderCannotStopADeadHoldersLease(t *testing.T) {
	t.Parallel()
	const lease = 5 * time.Second
	for name, c := range map[string]struct{ gap, epoch time.Duration }{
		"rare batches":                  {520 * ms, 0},
		"one certificate in each epoch": {50 * ms, 2500 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, s := newScripted(t)
			holder := w.AddClient(cluster.Worker, lease)
			w.hold(holder, sim.Exclusive("a"))
			holder.Kill()
			resigned := s.Now()
			s.step = func() {
				tip := s.book.Tip()
				s.hoards = c.epoch != 0 && s.book.Settled().Epoch == tip.Epoch
				if c.epoch != 0 && s.Now()-resigned > c.epoch {
					s.boot, resigned = s.boot+1, s.Now()
				} else if s.certified() && s.Now()-s.sentAt >= c.gap {
					s.kept = s.kept[len(s.kept)-1:]
					s.cut(tip.Epoch, new(wire.Body))
				}
			}
			notices := w.sent(sim.Is[*wire.Notice])
			if w.Run(lease); *notices > 0 {
				t.Fatal("a notice came within the lease")
			}
			w.need("a notice", w.Until(6*time.Second, func() bool { return *notices > 0 }))
		})
	}
}
