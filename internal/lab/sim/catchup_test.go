package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// comeBack keeps a witness away from a busy shard, and lets it catch up.
func comeBack(t *testing.T, w *sim.World, away time.Duration) {
	t.Helper()
	n := w.Witnesses[0]
	n.Kill()
	w.Run(away)
	n.Start()
	if !w.Until(10*time.Second, func() bool { return n.Witness(0).Ledger.Tip().Index >= w.Certified(0).Index }) {
		t.Fatal("it does not catch up")
	}
}

func TestFarWitnessCatchesUpInFewRoundTrips(t *testing.T) {
	t.Parallel()
	const usual = 2 << 10
	w := start(t, sim.Config{Latency: 10 * time.Millisecond, LogPerReply: usual, CheckpointAfter: 1 << 20})
	newSteady(w)
	replies, bytes := 0, 0
	w.Tap(func(p *sim.Packet) {
		if m, ok := p.Message.(*wire.Fetched); ok && p.To == w.Witnesses[0] {
			replies++
			size := 0
			for _, b := range m.Batches {
				size += len(b)
			}
			if bytes += size; size > usual<<wire.MaxLarger {
				t.Errorf("a reply has %d bytes", size)
			}
		}
	})
	if comeBack(t, w, 10*time.Second); bytes < 4*usual*replies {
		t.Errorf("%d bytes took %d replies", bytes, replies)
	}
}

func TestWitnessRefillsOnlyPastMuchLog(t *testing.T) {
	t.Parallel()
	w := start(t, sim.Config{CheckpointAfter: 32 << 10, Store: store.Options{RetainBytes: 16 << 20}})
	newSteady(w)
	refilled := false
	w.Logged = func(n *sim.Node, line string) {
		refilled = refilled || n == w.Witnesses[0] && strings.HasPrefix(line, "refilling")
	}
	left := w.Certified(0).Index
	comeBack(t, w, 600*time.Millisecond)
	if saved, _ := w.Witnesses[1].Witness(0).Store.Checkpoint(); refilled || saved <= left {
		t.Errorf("it left at batch %d, and a peer has a checkpoint of %d; refilled: %v", left, saved, refilled)
	}
	if comeBack(t, w, 5*time.Second); !refilled {
		t.Error("it replays a long log")
	}
}

// The copy of a checkpoint takes longer than the source takes between two, and the log is there to replay.
func TestEmptyWitnessRejoinsThoughCheckpointsComeFasterThanItCopies(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := start(t, sim.Config{CheckpointAfter: 256 << 10, Store: store.Options{RetainBytes: 256 << 20}})
	client, n, value, writes := w.AddClient(cluster.Worker, 0), w.Witnesses[0], strings.Repeat("x", 60_000), 0
	write := func() { writes++; put(t, client, fmt.Sprint(writes%100), value) }
	for range 200 {
		write()
	}
	refills := 0
	w.Logged = func(m *sim.Node, line string) {
		if m == n && strings.HasPrefix(line, "refilling") {
			refills++
		}
	}
	// It is 70 ms further away than the others.
	w.Drop(sim.To(n), func(p *sim.Packet) bool {
		w.After(70*time.Millisecond, func() { w.Deliver(p) })
		return true
	})
	n.Wipe()
	n.Start()
	began := w.Now()
	for n.Witness(0).Ledger.Tip().Index+100 < w.Certified(0).Index {
		if write(); w.Now()-began > 10*time.Second {
			t.Fatalf("it has not caught up after 10 s, %d writes and %d refills", writes, refills)
		}
	}
	t.Logf("caught up after %v, %d writes and %d refills", w.Now()-began, writes, refills)
}

func TestEmptyWitnessRefillsOverAnyLinkInTwiceItsBytesTime(t *testing.T) {
	lengthy.Test(t)
	const records, size = 60, 60_000
	for _, bandwidth := range []int{100_000, 250_000, 2_500_000} {
		t.Run(fmt.Sprint(bandwidth), func(t *testing.T) {
			t.Parallel()
			w := start(t, sim.Config{CheckpointAfter: 2 << 20, Store: store.Options{RetainBytes: 256 << 20}})
			client, n := w.AddClient(cluster.Worker, 0), w.Witnesses[0]
			for i := range records {
				put(t, client, fmt.Sprint(i), noise(i, size))
			}
			w.Run(time.Second)
			n.Wipe()
			n.Bandwidth = bandwidth
			n.Start()
			began, need := w.Now(), records*size*time.Second/time.Duration(bandwidth)
			if !w.Settle(2 * need) {
				t.Fatalf("it is not back after twice the %v that its bytes need", need)
			}
			t.Logf("it took %v, and its bytes need %v", w.Now()-began, need)
		})
	}
}

func TestSlowWitnessIsNeededWithoutAGapOrSaysThatItIsNoSpare(t *testing.T) {
	lengthy.Test(t)
	const ms = time.Millisecond
	for slow, noSpare := range map[time.Duration]bool{0: false, 50 * ms: false, 300 * ms: true, 2000 * ms: true} {
		t.Run(fmt.Sprint(slow), func(t *testing.T) {
			t.Parallel()
			w := start(t, sim.Config{})
			s := newSteady(w)
			w.Witnesses[0].Slow = slow
			w.Run(4 * time.Second)
			for i, n := range w.Witnesses {
				w.Idle(n.Witness(0).Replica)
				if status := n.Witness(0).Status(); status.NoSpare() != (noSpare && i == 0) {
					t.Errorf("%s says that it is %v late", n, status.Late)
				}
			}
			// No quorum can avoid the needed witness's own delay. A round waits for two of its jobs in turn.
			const bug, symptom = "lagging-witness-stops-shard", "grants stop for over 250 ms longer than the needed witness is slow"
			w.Witnesses[1].Kill()
			switch limit := 250*ms + slow; {
			case !noSpare:
				s.check(t, 250*ms)
			case slow < time.Second:
				if s.check(t, limit+slow); s.gap > limit {
					knownbug.Met(t, bug, symptom)
				}
			default:
				w.Run(4 * limit)
				knownbug.Shows(t, bug, max(s.gap, w.Now()-s.last) > limit, symptom)
				if !s.holder.Valid() {
					t.Error("the holder has lost its lock")
				}
			}
		})
	}
}

func TestEmptyWitnessCopiesTheNewestCheckpointThatItCanGet(t *testing.T) {
	for _, reachable := range []bool{true, false} {
		t.Run(fmt.Sprint(reachable), func(t *testing.T) {
			t.Parallel()
			w := start(t, sim.Config{Witnesses: 5, CheckpointAfter: 1 << 20})
			client, n, newest := w.AddClient(cluster.Worker, 0), w.Witnesses[0], w.Witnesses[3]
			for i := range 24 {
				put(t, client, fmt.Sprint(i%2), strings.Repeat("x", 60_000))
			}
			w.Run(2 * time.Second)
			for range 8 {
				put(t, client, "0", strings.Repeat("y", 60_000))
			}
			w.Run(200 * time.Millisecond)
			newest.Stop() // which writes one
			newest.Start()
			if w.Settle(time.Second); !reachable {
				w.Drop(sim.From(newest), sim.Is[*wire.Chunk])
			}
			n.Wipe()
			redial := w.Hold(sim.From(newest), sim.To(n)) // a peer may be 200 ms from its next try
			n.Start()
			w.Run(200 * time.Millisecond)
			redial.Release()
			if !w.Settle(10 * time.Second) {
				t.Fatal("it does not rejoin")
			}
			got, _ := n.Witness(0).Store.Checkpoint()
			if best, _ := newest.Witness(0).Store.Checkpoint(); (got == best) != reachable {
				t.Errorf("it has the checkpoint of batch %d, and the newest is of %d", got, best)
			}
		})
	}
}

// restartWithASlowWitness stops every server after fifty writes, and starts them again.
func restartWithASlowWitness(t *testing.T, stop func(*sim.Node), ahead bool) (w *sim.World, client *sim.Client, slow *sim.Node) {
	t.Helper()
	w = start(t, sim.Config{Witnesses: 5, CheckpointAfter: 1 << 30, LogPerReply: 1 << 10})
	client, slow = w.AddClient(cluster.Worker, 0), w.Witnesses[0]
	for i := range 50 {
		put(t, client, "a", fmt.Sprint(i))
	}
	if ahead {
		// Only it hears enough echoes to store the next batches.
		w.Drop(sim.To(w.Witnesses[1:]...), func(p *sim.Packet) bool {
			return w.Certified(0).Epoch == 1 && !slow.Witness(0).Loading() && slow.Slow == 0 && sim.From(w.Witnesses...)(p)
		})
	} else {
		w.Drop(sim.To(slow), func(*sim.Packet) bool { return slow.Slow == 0 })
	}
	w.Run(120 * time.Millisecond)
	each(w.Servers(), stop)
	slow.Slow = 200 * time.Millisecond
	each(w.Servers(), (*sim.Node).Start)
	return w, client, slow
}

func TestAfterAPowerLossTheShardWaitsOnlyForLedgersThatItNeeds(t *testing.T) {
	for _, ahead := range []bool{false, true} {
		t.Run(fmt.Sprint("the slow one is ahead: ", ahead), func(t *testing.T) {
			t.Parallel()
			w, client, slow := restartWithASlowWitness(t, (*sim.Node).Crash, ahead)
			expect(t, client, "a", "49")
			if loading := slow.Witness(0).Loading(); loading == ahead {
				t.Errorf("at the first grant it is loading: %v", loading)
			}
			if !w.Settle(20*time.Second) || w.Certified(0).Epoch != 2 {
				t.Errorf("healthy: %v, in epoch %d", w.Healthy(), w.Certified(0).Epoch)
			}
		})
	}
}

func TestAfterAKillTheShardWaitsOnlyForLedgersThatItNeeds(t *testing.T) {
	for _, ahead := range []bool{false, true} {
		t.Run(fmt.Sprint("the slow one is ahead: ", ahead), func(t *testing.T) {
			t.Parallel()
			w, client, slow := restartWithASlowWitness(t, (*sim.Node).Kill, ahead)
			w.Until(20*time.Second, func() bool { return w.Witnesses[1].Witness(0).Status().Epoch > 1 })
			if loading := slow.Witness(0).Loading(); loading == ahead {
				t.Errorf("when the next epoch is promised, it is loading: %v", loading)
			}
			expect(t, client, "a", "49")
			if loading := slow.Witness(0).Loading(); loading == ahead {
				t.Errorf("at the first grant it is loading: %v", loading)
			}
			if !w.Settle(20 * time.Second) {
				t.Error("not every witness rejoins")
			}
		})
	}
}

func TestKilledWitnessResumesOnlyOnceItHasReplayedACurrentLog(t *testing.T) {
	for _, old := range []bool{false, true} {
		t.Run(fmt.Sprint("its disk is old: ", old), func(t *testing.T) {
			t.Parallel()
			w := start(t, sim.Config{Witnesses: 5, CheckpointAfter: 1 << 30, LogPerReply: 1 << 10})
			client, n := w.AddClient(cluster.Worker, 0), w.Witnesses[0]
			for i := range 50 {
				put(t, client, "a", fmt.Sprint(i))
			}
			disk := n.Backup()
			put(t, client, "a", "last")
			w.Run(100 * time.Millisecond)
			if n.Kill(); old {
				n.Restore(disk)
			}
			n.Slow = 50 * time.Millisecond
			n.Start()
			if loading := n.Witness(0).Loading(); loading == old {
				t.Errorf("it starts before its replay has ended: %v", loading)
			}
			recovered := false
			good := w.Until(time.Minute, func() bool {
				standing := n.Witness(0).Status().Standing
				if recovered = recovered || standing == wire.Recovering.String(); !n.Witness(0).Loading() {
					n.Slow = 0
				}
				return standing == wire.Good.String()
			})
			if loading := n.Witness(0).Loading(); !good || loading || recovered != old {
				t.Errorf("it is good: %v, still loading: %v, and began a new run: %v", good, loading, recovered)
			}
		})
	}
}

func TestAfterAPowerLossACoordinatorCatchesUpWhileTheWitnessesLoad(t *testing.T) {
	lengthy.Test(t)
	for _, seed := range []uint64{0, 9, 19, 24, 137} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { catchUpWhileTheWitnessesLoad(t, seed) })
	}
}

func catchUpWhileTheWitnessesLoad(t *testing.T, seed uint64) {
	t.Parallel()
	w := start(t, sim.Config{Seed: seed, Witnesses: 5, CheckpointAfter: 50_000, LogPerReply: 1 << 10})
	client := w.AddClient(cluster.Worker, 0)
	// The standby will start from a checkpoint of its own, and the leader from a witness's.
	put(t, client, "a", strings.Repeat("x", 60_000))
	w.Run(time.Second)
	began := w.Certified(0).Index
	for i := range 20 {
		put(t, client, "a", fmt.Sprint(i))
	}
	half := (began + w.Certified(0).Index) / 2
	each(w.Servers(), (*sim.Node).Crash)
	each(w.Witnesses, func(n *sim.Node) { n.Slow = 20 * time.Millisecond })
	each(w.Servers(), (*sim.Node).Start)
	loaded := func(n *sim.Node) bool { return !n.Witness(0).Loading() }
	if !w.Until(20*time.Second, func() bool { return slices.ContainsFunc(w.Witnesses, loaded) }) {
		t.Fatal("no witness loads")
	}
	for _, n := range w.Coordinators {
		if tip := n.Coordinator(0).Ledger.Tip().Index; tip < half {
			t.Errorf("when the first witness has loaded, %v is at batch %d, and half of the log is %d", n, tip, half)
		}
	}
	each(w.Witnesses, func(n *sim.Node) { n.Slow = 0 })
	expect(t, client, "a", "19")
}

func TestStandbyWritesACheckpointAsSoonAsAWitnessWould(t *testing.T) {
	t.Parallel()
	const after, size = 1 << 20, 60_000
	w := start(t, sim.Config{CheckpointAfter: after})
	client := w.AddClient(cluster.Worker, 0)
	for range after/size + 1 {
		put(t, client, "a", strings.Repeat("x", size))
	}
	w.Run(time.Second)
	if index, _ := w.Coordinators[1-w.Leader(0).Index].Coordinator(0).Store.Checkpoint(); index == 0 {
		t.Error("it has none")
	}
}
