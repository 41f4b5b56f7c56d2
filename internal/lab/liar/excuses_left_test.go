package liar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// In these tests the provider tries to gain by ending its epochs.

func TestFailoversPutNoLateReadAheadOfAWrite(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	writer, reader := w.client(0), w.client(0)
	w.need("first reads", writer.Get("a").AwaitEnd(time.Second) && reader.Get("a").AwaitEnd(time.Second))
	for _, n := range w.Coordinators {
		w.cheat(n, "censor-writes")
	}
	write := writer.Acquire(sim.Exclusive("a"))
	var read *sim.Call
	for i := range 5 {
		if w.Run(300 * ms); i == 3 {
			read = reader.Acquire(sim.Shared("a"))
		}
		w.Run(300 * ms)
		w.Leader(0).Restart()
	}
	for _, n := range w.Coordinators {
		w.orders[n] = liar.Orders{}
	}
	w.need("a grant", w.within(10*time.Second, func() bool { return read.Granted || write.Granted }))
	if read.Granted {
		t.Error("a read is granted ahead of a write that was made 2 s before it")
	}
}

func TestEpochsWithoutACertificateStopNoLease(t *testing.T) {
	t.Parallel()
	const lease = 5 * time.Second
	w, s := newScripted(t)
	holder := w.AddClient(cluster.Worker, lease)
	w.hold(holder, sim.Exclusive("a"))
	holder.Kill()
	resigned, before := s.Now(), w.Certified(0).Index
	s.hoards, s.step = true, func() {
		if s.Now()-resigned > 2500*ms {
			s.boot, resigned = s.boot+1, s.Now()
		} else if s.certified() && s.Now()-s.sentAt >= 500*ms {
			slices.SortFunc(s.frames, wire.CompareFrames)
			s.cut(s.book.Tip().Epoch, &wire.Body{Frames: s.book.Admit(s.frames)})
			s.frames = nil
		}
	}
	notices := w.sent(sim.Is[*wire.Notice])
	w.Run(4 * lease)
	w.need("a log that grows", w.Certified(0).Index > before+30)
	w.need("a notice", *notices > 0)
	reader := w.AddClient(cluster.Worker, 0)
	w.need("a record, if it serves others meanwhile", w.within(2*lease, func() bool {
		reader.Get("b").AwaitEnd(time.Second)
		return w.recorded(w.Coordinators[0], evidence.WithheldExpiry)
	}))
}
