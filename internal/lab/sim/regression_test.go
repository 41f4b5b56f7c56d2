package sim_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Each test here once failed. journal/epochs.md has the stories.

func TestOwnPauseUsesUpNoPatience(t *testing.T) {
	w := start(t, sim.Config{})
	c := w.AddClient(cluster.Worker, 0)
	put(t, c, "a", "1")
	lost := w.Drop(sim.From(c.Node))
	call := c.Acquire(sim.Exclusive("a"))
	w.Run(time.Millisecond)
	lost.Remove()
	if w.Suspend(time.Minute); !call.AwaitGrant(time.Second) {
		t.Fatalf("no grant from a healthy cluster: %v", call.Err)
	}
}

func TestCallsFailAfterPatienceAndWorkOnceTheOutageEnds(t *testing.T) {
	w := start(t, sim.Config{})
	c := w.AddClient(cluster.Worker, 0)
	put(t, c, "a", "1")
	each(w.Servers(), (*sim.Node).Kill)
	call, began := c.Acquire(sim.Exclusive("a")), w.Now()
	if call.AwaitEnd(time.Minute); !errors.Is(call.Err, session.ErrUnavailable) || (w.Now()-began-session.Patience).Abs() > 2*time.Second {
		t.Fatalf("%v after %v", call.Err, w.Now()-began)
	}
	w.After(2*time.Second, func() { each(w.Servers(), (*sim.Node).Start) })
	expect(t, c, "a", "1")
}

func TestCallsWithTimeLeftOutlastALongOutage(t *testing.T) {
	w := start(t, sim.Config{})
	c := w.AddClient(cluster.Worker, 0)
	commit := c.Acquire(sim.Exclusive("a"))
	commit.AwaitGrant(time.Second)
	each(w.Servers(), (*sim.Node).Crash)
	commit.Commit("1")
	calls := []*sim.Call{commit}
	for i := range 100 { // more than are sent at once
		calls = append(calls, c.Acquire(sim.Exclusive(fmt.Sprint(i))))
	}
	for _, call := range calls {
		call.Request.Deadline = c.Now() + time.Minute
	}
	w.Run(session.Patience + 5*time.Second)
	each(w.Servers(), (*sim.Node).Start)
	if !commit.AwaitEnd(5 * time.Second) {
		t.Errorf("the commit: %v", commit.Err)
	}
	for i, call := range calls[1:] {
		if !call.AwaitGrant(time.Second) || !call.Valid() {
			t.Fatalf("call %d: %v", i, call.Err)
		}
	}
}

func TestViewChangesThatCannotOpenCostNoLongWait(t *testing.T) {
	w := start(t, sim.Config{})
	each(w.Witnesses, (*sim.Node).Reboot)
	lost := w.Drop(sim.Is[*wire.ViewChange], sim.From(w.Witnesses[0]))
	w.Run(6 * time.Second)
	lost.Remove()
	spoiled := w.Witnesses[0].Witness(0).Status().Epoch
	w.Drop(sim.From(w.Witnesses[0]), func(p *sim.Packet) bool {
		viewChange, ok := p.Message.(*wire.ViewChange)
		return ok && viewChange.Epoch == spoiled
	})
	if !w.Settle(time.Second) {
		t.Fatal("still no epoch")
	}
}

func TestFramesDoNotPileUpInAnOutage(t *testing.T) {
	w := start(t, sim.Config{})
	holder, c := w.AddClient(cluster.Worker, wire.MaxLease), w.AddClient(cluster.Worker, time.Second)
	held := holder.Acquire(sim.Exclusive("a"))
	held.AwaitGrant(time.Second)
	waiter := c.Acquire(sim.Exclusive("a"))
	w.Run(100 * time.Millisecond)
	each(w.Witnesses[:2], (*sim.Node).Kill)
	most := 0
	w.Tap(func(p *sim.Packet) {
		if a, ok := p.Message.(*wire.Relay); ok {
			most = max(most, len(a.Frames))
		}
	})
	if w.Run(40 * time.Second); most == 0 || most > 20 {
		t.Errorf("a relay of %d frames", most)
	}
	w.Witnesses[0].Start()
	w.Run(3 * time.Second)
	if held.Release(); !waiter.AwaitGrant(time.Second) {
		t.Errorf("the outage cost the waiter its place: %v", waiter.Err)
	}
}

func TestClientThatHearsNothingGivesUpItsPlace(t *testing.T) {
	w := start(t, sim.Config{})
	deaf, c := w.AddClient(cluster.Worker, time.Second), w.AddClient(cluster.Worker, 0)
	put(t, deaf, "a", "1")
	w.Drop(sim.To(deaf.Node))
	deaf.Acquire(sim.Exclusive("a"))
	w.Run(10 * time.Millisecond)
	if !c.Acquire(sim.Exclusive("a")).AwaitGrant(4 * time.Second) {
		t.Fatal("the lock is still with a client that will never learn of its grant")
	}
}

func TestWaiterWithALongLeaseFindsTheNextLeader(t *testing.T) {
	w := start(t, sim.Config{})
	held := w.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive("a"))
	held.AwaitGrant(time.Second)
	waiter := w.AddClient(cluster.Worker, wire.MaxLease).Acquire(sim.Exclusive("a"))
	w.Run(100 * time.Millisecond)
	w.Leader(0).Pause()
	if held.Release(); !waiter.AwaitGrant(2 * time.Second) {
		t.Fatal("it still listens to the leader that hangs")
	}
}

// With a long path, batches are certified well before the log says so.
func TestRefillDropsNoBatchThatCameMeanwhile(t *testing.T) {
	w := start(t, sim.Config{Latency: 60 * time.Millisecond, CheckpointAfter: 1, Store: store.Options{SegmentBytes: 8 << 10, RetainBytes: 1}})
	w.AddClient(cluster.Worker, 0).Acquire(sim.Shared("a")) // an idle shard's batches are so far apart that each may settle the last
	late := w.Witnesses[2]
	batches, chunks := w.Hold(sim.To(late), sim.IsBatch), w.Hold(sim.To(late), sim.Is[*wire.Chunk])
	echoes, log := w.Hold(sim.To(late), sim.Is[*wire.Echo]), w.Drop(sim.To(late), sim.Is[*wire.Fetched])
	w.Run(4 * time.Second)
	log.Remove()
	if !w.Until(5*time.Second, func() bool { return len(chunks.Held) > 0 }) {
		t.Fatal("no refill began")
	}
	w.Drop(sim.To(late), sim.Is[*wire.Fetched])
	next := chunks.Held[0].Message.(*wire.Chunk).Checkpoint + 1
	for _, p := range batches.Held {
		if p.Header().Index <= next {
			w.Deliver(p)
		}
	}
	echoes.Release()
	if !w.Until(time.Second, func() bool { return late.Witness(0).Status().Batch == next }) || late.Witness(0).Ledger.Fixed()+1 >= next {
		t.Fatalf("the witness stands at %d with %d settled, not at %d with the checkpoint before it unsettled", late.Witness(0).Status().Batch, late.Witness(0).Ledger.Fixed(), next)
	}
	chunks.Release()
	if w.Run(time.Second); late.Witness(0).Status().Batch < next {
		t.Fatalf("the checkpoint has replaced batch %d, which the witness had countersigned", next)
	}
}

func TestWitnessStopsAtDamageInItsCheckpoint(t *testing.T) {
	w := start(t, sim.Config{CheckpointAfter: 8 << 10})
	source := w.Witnesses[0]
	var index uint64
	w.Until(5*time.Second, func() bool { index, _ = source.Witness(0).Store.Checkpoint(); return index > 0 })
	files, _ := source.Disk(0).Mount().List()
	for _, f := range files {
		if strings.HasPrefix(f.Name, "checkpoint") {
			source.Disk(0).Flip(f.Name, 8*f.Size/2)
		}
	}
	w.Witnesses[1].Send(0, source, &wire.FetchChunk{Checkpoint: index})
	if w.Run(10 * time.Millisecond); !errors.Is(source.Failure, core.ErrDamaged) {
		t.Fatalf("it goes on offering a checkpoint that nobody can read: %v", source.Failure)
	}
	if source.Start(); !w.Settle(2 * time.Second) {
		t.Fatal("it does not refill")
	}
}

func TestLeaderIsNotBlamedForAnOutage(t *testing.T) {
	for name, outage := range map[string]func(*sim.World) (end func()){
		"no witness is heard": func(w *sim.World) func() { return w.Drop(sim.From(w.Witnesses...)).Remove },
		"a majority hangs, and one wakes": func(w *sim.World) func() {
			each(w.Witnesses[:3], (*sim.Node).Pause)
			return w.Witnesses[0].Resume
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t, sim.Config{Witnesses: 5})
			s, epoch := newSteady(w), w.Certified(0).Epoch
			end := outage(w)
			w.Run(3500 * time.Millisecond)
			end()
			s.restartClock()
			if s.check(t, 200*time.Millisecond); w.Certified(0).Epoch != epoch {
				t.Error("the epoch has changed")
			}
		})
	}
}

func TestLeaderIsGivenTimeToCatchUp(t *testing.T) {
	w := start(t, sim.Config{})
	w.Run(time.Second)
	epoch, slow := w.Certified(0).Epoch, w.Hold(sim.To(w.Coordinators...), sim.Is[*wire.Fetched])
	each(w.Coordinators, (*sim.Node).Wipe)
	w.Run(100 * time.Millisecond)
	each(w.Coordinators, (*sim.Node).Start)
	w.Run(200 * time.Millisecond)
	promised := w.Witnesses[0].Witness(0).Status().Epoch
	w.Run(5 * time.Second)
	if slow.Release(); !w.Settle(100*time.Millisecond) || promised == epoch || w.Certified(0).Epoch != promised {
		t.Errorf("epoch %d is certified; %d was promised while nobody was ready", w.Certified(0).Epoch, promised)
	}
}

func TestTooManyEmptyDisksCauseNoEpochs(t *testing.T) {
	w := start(t, sim.Config{})
	epoch := w.Certified(0).Epoch
	each(w.Witnesses[:2], (*sim.Node).Wipe)
	each(w.Witnesses[:2], (*sim.Node).Start)
	if w.Run(5 * time.Second); w.Witnesses[2].Witness(0).Status().Epoch != epoch || w.Healthy() {
		t.Errorf("%+v", w.Witnesses[2].Witness(0).Status())
	}
}

func TestLeaderCannotSpinThroughEpochs(t *testing.T) {
	w := start(t, sim.Config{Coordinators: 1})
	leader, epoch := w.Coordinators[0], w.Certified(0).Epoch
	w.Tap(func(p *sim.Packet) {
		if sim.Is[*wire.Countersigned](p) {
			w.After(2*time.Millisecond, leader.Restart)
		}
	})
	w.Run(3 * time.Second)
	if epochs := w.Witnesses[0].Witness(0).Status().Epoch - epoch; epochs < 3 || epochs > 20 {
		t.Errorf("%d epochs in 3 s", epochs)
	}
}

// A round then takes about 3.5 s, which is longer than any of the leader's time-outs.
func TestSlowWitnessesKeepTheirLeaderAndGoOnGranting(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(4) {
		w := start(t, sim.Config{Seed: seed})
		s, epoch := newSteady(w), w.Certified(0).Epoch
		each(w.Witnesses, func(n *sim.Node) { n.Slow = 2 * time.Second })
		w.Run(20 * time.Second)
		if gap := max(s.gap, w.Now()-s.last); gap > 9*time.Second || w.Witnesses[0].Witness(0).Status().Epoch != epoch {
			t.Errorf("seed %d: no grant for %v; %+v", seed, gap, w.Witnesses[0].Witness(0).Status())
		}
	}
}

func TestBadDeliveriesDoNotPutOffGivingUp(t *testing.T) {
	w := start(t, sim.Config{})
	c, cheat := w.AddClient(cluster.Worker, 0), w.Leader(0)
	put(t, c, "a", "1")
	each(w.Witnesses[:2], (*sim.Node).Kill)
	for i := range 400 {
		w.After(time.Duration(i)*100*time.Millisecond, func() { cheat.Send(0, c.Node, &wire.Delivery{Parts: [][]byte{{1}}}) })
	}
	call := c.Acquire(sim.Exclusive("a"))
	if call.AwaitEnd(session.Patience + 2*time.Second); !errors.Is(call.Err, session.ErrUnavailable) {
		t.Fatalf("the call has not failed: %v", call.Err)
	}
}

// A witness serves a peer one read at a time. The request that starts over at the
// fork was passed over each time, behind the one that had been made ahead.
func TestWitnessOnADeadBranchCatchesUpFromFarBehind(t *testing.T) {
	w := start(t, sim.Config{Latency: time.Millisecond / 4, Work: 20 * time.Millisecond, LogPerReply: 2 << 10, CheckpointAfter: 1 << 30})
	c, alone, others := w.AddClient(cluster.Worker, 0), w.Witnesses[0], w.Witnesses[1:]
	put(t, c, "a", "1")
	tip := func(n *sim.Node) uint64 { return n.Witness(0).Ledger.Tip().Index }
	unheard := w.Drop(sim.To(others...), func(p *sim.Packet) bool { return sim.Is[*wire.Echo](p) || sim.Is[*wire.Fetched](p) })
	if !w.Until(time.Second, func() bool { return tip(alone) > max(tip(others[0]), tip(others[1])) }) {
		t.Fatal("cannot stage: no batch is stored by one witness alone")
	}
	cut := w.Isolate(alone)
	w.Leader(0).Restart()
	w.Run(100 * time.Millisecond)
	unheard.Remove()
	for range 20 {
		put(t, c, "a", "2")
	}
	if others[0].Witness(0).Ledger.Tip().Epoch == alone.Witness(0).Ledger.Tip().Epoch {
		t.Fatal("cannot stage: the epoch has not changed")
	}
	cut.Remove()
	if far := tip(others[0]); !w.Until(time.Second, func() bool { return tip(alone) >= far }) {
		t.Fatalf("it stands at batch %d of %d", tip(alone), far)
	}
}
