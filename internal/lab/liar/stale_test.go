package liar_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// These tests are of a leader that keeps the log's time as it was.

func ledBy(t *testing.T, h *hoarder) *world {
	w := &world{World: sim.New(sim.Config{Coordinators: 1, CheckpointAfter: 1 << 30}), t: t}
	w.honest, w.overtaken = map[wire.ShortID]bool{}, map[*sim.Client][]*evidence.Verdict{}
	w.Coordinators[0].Load = h.load
	w.Coordinators[0].Restart()
	w.Run(time.Second)
	return w
}

func TestAStaleLogHidesNoOvertaking(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, catchesUp := range map[string]bool{"with dates": false, "that catches up between the read and the write": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := new(hoarder)
			w := ledBy(t, h)
			h.hoards, h.ticks = true, true
			w.Run(63 * time.Second)
			writer, reader := w.client(0), w.client(0)
			w.need("first reads", writer.Get("b").AwaitEnd(time.Second) && reader.Get("b").AwaitEnd(time.Second))
			held := w.Hold(sim.From(writer.Node))
			write := writer.Acquire(sim.Exclusive("a"))
			w.Run(50 * ms)
			w.need("the read", reader.Get("a").AwaitEnd(100*ms))
			if catchesUp {
				h.hoards, h.kept = false, h.kept[len(h.kept)-1:]
				w.Run(100 * ms)
			}
			held.Release()
			w.need("the write", write.AwaitGrant(time.Second))
			w.Run(1100 * ms)
			if lead, count := w.overtakings(true); count != 1 || lead < 49*ms {
				t.Errorf("%d overtakings, by %v", count, lead)
			}
		})
	}
}

func TestWitnessesStoreNoBatchWhoseSendTimesAreCutShortForWantOfADate(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	h := &hoarder{undated: true}
	w := ledBy(t, h)
	h.hoards, h.ticks = true, true
	w.Run(63 * time.Second)
	if w.AddClient(cluster.Worker, 0).Get("a").AwaitEnd(500 * ms) {
		t.Error("a read is served")
	}
	w.convictsNobody()
}
