package sim_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// noise returns a value that cannot be compressed.
func noise(seed, size int) string {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(value) // it never fails
	return string(value)
}

func TestARefillIsCompressed(t *testing.T) {
	t.Parallel()
	w := start(t, sim.Config{CheckpointAfter: 12_000_000})
	client, n := w.AddClient(cluster.Worker, 0), w.Witnesses[0]
	for i := range 200 {
		put(t, client, fmt.Sprint(i), strings.Repeat("x", 60_000))
	}
	w.Run(time.Second)
	var began, ended time.Duration
	w.Logged = func(m *sim.Node, line string) {
		if m == n && began == 0 && strings.HasPrefix(line, "refilling") {
			began = w.Now()
		} else if m == n && strings.HasPrefix(line, "copied") {
			ended = w.Now()
		}
	}
	n.Wipe()
	n.Bandwidth = 10_000_000
	n.Start()
	if !w.Until(10*time.Second, func() bool { return ended != 0 }) {
		t.Fatal("it copies nothing")
	}
	if took := ended - began; took > 600*time.Millisecond {
		t.Errorf("the copy takes %v, and its plain bytes would need 1.2 s", took)
	}
}

func TestTheLeaderSendsNoBatchesThatAWitnessWouldDrop(t *testing.T) {
	t.Parallel()
	w := start(t, sim.Config{CheckpointAfter: 1 << 30})
	s, n := newSteady(w), w.Witnesses[0]
	n.Kill()
	left := w.Certified(0).Index
	w.Until(time.Minute, func() bool { return w.Certified(0).Index > left+wire.MaxUnsettled+50 })
	log := w.Drop(sim.To(n), sim.Is[*wire.Fetched])
	n.Start()
	w.Run(500 * time.Millisecond)
	batches := w.Hold(sim.To(n), sim.IsBatch)
	w.Run(200 * time.Millisecond)
	if len(batches.Held) > 0 {
		t.Errorf("it is sent %d", len(batches.Held))
	}
	batches.Remove()
	log.Remove()
	w.Run(3 * time.Second)
	s.restartClock()
	w.Witnesses[1].Kill()
	s.check(t, 100*time.Millisecond)
}

func TestAWitnessCatchesUpBeforeItWritesACheckpoint(t *testing.T) {
	t.Parallel()
	w := start(t, sim.Config{CheckpointAfter: 400 << 10, LogPerReply: 8 << 10, Store: store.Options{RetainBytes: 16 << 20}})
	newSteady(w)
	n := w.Witnesses[0]
	n.Pause()
	deaf := w.Drop(sim.To(n))
	left := w.Certified(0).Index
	w.Until(time.Minute, func() bool { return w.Certified(0).Index > left+1500 })
	deaf.Remove()
	n.Bandwidth = 1_000_000
	n.Resume()
	end := w.Certified(0).Index
	w.Until(10*time.Second, func() bool { return n.Witness(0).Saving() })
	if at := n.Witness(0).Ledger.Tip().Index; !n.Witness(0).Saving() || at+200 < end {
		t.Errorf("at batch %d of %d, it writes one: %v", at, end, n.Witness(0).Saving())
	}
}

// startBetweenCheckpoints returns a shard of over 12 MB, whose witnesses could write a checkpoint but are not due to. Record i has noise(i).
func startBetweenCheckpoints(t *testing.T) (w *sim.World, client *sim.Client, records int) {
	t.Helper()
	w = start(t, sim.Config{Witnesses: 5, CheckpointAfter: 1 << 20, Store: store.Options{RetainBytes: 64 << 20}})
	client = w.AddClient(cluster.Worker, 0)
	// After each write, every witness that is due gets its turn. So all save the same records.
	for records < 200 || w.Witnesses[0].Witness(0).Logged()/600_000 != 2 {
		put(t, client, fmt.Sprint(records), noise(records, 60_000))
		records++
		w.Until(5*time.Second, func() bool {
			return !slices.ContainsFunc(w.Witnesses, func(n *sim.Node) bool {
				_, size := n.Witness(0).Store.Checkpoint()
				return n.Witness(0).Saving() || n.Witness(0).Logged() >= max(size/4, 1<<20)
			})
		})
	}
	return w, client, records
}

func TestAWitnessOnASlowLinkCopiesAFreshCheckpoint(t *testing.T) {
	lengthy.Test(t)
	for name, fault := range map[string]func(source *sim.Node){
		"no fault":            nil,
		"the source restarts": (*sim.Node).Restart,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, client, records := startBetweenCheckpoints(t)
			n, emptied := w.Witnesses[0], w.Certified(0).Index
			n.Wipe()
			n.Bandwidth = 20_000_000
			n.Start()
			early := false
			w.Tap(func(p *sim.Packet) {
				if m, ok := p.Message.(*wire.Fetch); ok && m.Fresh {
					p.To.Slow = 250 * time.Millisecond // so that the copy has to wait for the writing
					w.After(3*time.Second, func() { p.To.Slow = 0 })
				}
				if m, ok := p.Message.(*wire.Chunk); ok && !early && len(m.Bytes) > 0 && p.From.Witness(0).Writing() == m.Checkpoint {
					if early = true; fault != nil {
						w.After(0, func() { fault(p.From) })
					}
				}
			})
			if !w.Settle(20 * time.Second) {
				t.Fatal("it does not rejoin")
			}
			if copied, _ := n.Witness(0).Store.Bounds(); !early || copied <= emptied && fault == nil {
				t.Errorf("it was emptied at batch %d, and its log begins at %d; it read one that was being written: %v", emptied, copied, early)
			}
			each(w.Witnesses[3:], (*sim.Node).Kill)
			for i := range records {
				expect(t, client, fmt.Sprint(i), noise(i, 60_000))
			}
		})
	}
}

func TestACoordinatorCannotMakeAWitnessWriteACheckpoint(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w, _, _ := startBetweenCheckpoints(t)
	source := w.Witnesses[1]
	for _, asker := range []*sim.Node{w.Coordinators[0], w.Witnesses[0]} {
		asked := w.Certified(0).Index
		asker.Send(0, source, &wire.Fetch{Fresh: true})
		w.Run(time.Second)
		if saved, _ := source.Witness(0).Store.Checkpoint(); (saved >= asked) != (asker == w.Witnesses[0]) {
			t.Errorf("%v asks at batch %d, and the checkpoint is of %d", asker, asked, saved)
		}
	}
}
