package sim_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/sim"
	"github.com/lockledger/lockledger/internal/store"
	"github.com/lockledger/lockledger/internal/wire"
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
