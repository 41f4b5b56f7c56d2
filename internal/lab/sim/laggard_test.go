package sim_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/host/store"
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
