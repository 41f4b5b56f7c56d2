package liar_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// pinched has a leader log no certificate, while a key reads until it is refused for that.
func pinched(t *testing.T) (w *world, s *scripted, writer, reader *sim.Client) {
	w, s = newScripted(t)
	room := make([]wire.RoomNotice, len(w.Witnesses))
	w.Tap(func(p *sim.Packet) {
		if m, ok := p.Message.(*wire.RoomNotice); ok {
			room[p.From.Index] = *m
		}
	})
	for _, n := range w.Witnesses {
		n.Allowance = 2 << 20
	}
	w.Run(time.Second)
	s.cut(s.book.Tip().Epoch, &wire.Body{Room: slices.Clone(room)})
	writer, reader = w.AddClient(cluster.Worker, 0), w.AddClient(cluster.Reader, 0)
	w.commit(w.hold(writer, sim.Exclusive("long")), strings.Repeat("x", wire.MaxValue))
	w.need("a first read", reader.Get("a").AwaitEnd(time.Second))
	s.hoards = true
	for !s.result.Pinched {
		read := writer.Get("long")
		w.need("an answer", w.Until(time.Second, func() bool { return read.Ended || s.result.Pinched }))
	}
	return w, s, writer, reader
}

func TestHoardedCertificatesLetNoReadPassARefusedWrite(t *testing.T) {
	t.Parallel()
	w, s, writer, reader := pinched(t)
	write, epoch := writer.Acquire(sim.Exclusive("a")), s.book.Tip().Epoch
	w.Run(50 * ms)
	if reader.Get("a").AwaitEnd(2 * time.Second) {
		t.Fatal(answeredAhead)
	}
	w.need("the end of its epoch", s.book.Tip().Epoch > epoch)
	w.succeed(func() *sim.Call { return write })
}

func TestAnHonestLeaderSettlesWhatItsRefusalsWaitFor(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	for _, n := range w.Witnesses {
		n.Allowance = 2 << 20
	}
	heavy, light := w.client(0), w.AddClient(cluster.Reader, 0)
	w.commit(w.hold(heavy, sim.Exclusive("long")), strings.Repeat("x", wire.MaxValue))
	w.Run(time.Second)
	epoch, refusals := w.Certified(0).Epoch, 0
	w.Tap(func(p *sim.Packet) {
		if d, ok := p.Message.(*wire.Delivery); ok && p.To == heavy.Node {
			parts, _ := verify.Delivery(d)
			for _, it := range parts[len(parts)-1].All {
				if it.Answer == wire.Overloaded {
					refusals++
				}
			}
		}
	})
	// The pipeline fills with batches that the witnesses hold, and then no frame makes the leader cut another.
	late, dying := w.Hold(sim.Is[*wire.Countersigned]), heavy.Another()
	for range 100 {
		dying.Get("long")
		light.Get("a")
		w.Run(ms)
	}
	dying.Kill()
	quiet := w.Hold(sim.From(light.Node))
	w.Run(5 * ms)
	tip := w.Witnesses[0].Witness(0).Ledger.Tip()
	late.Release()
	w.need("their certificates", w.Until(20*ms, func() bool { return w.Certified(0).Index >= tip.Index }))
	quiet.Release()
	for _, far := range []time.Duration{0, 100 * ms} {
		w.delay(far, sim.From(w.Witnesses...), sim.To(w.Coordinators...))
		var calls []*sim.Call
		for i := range 150 {
			if calls = append(calls, light.Get("a")); i < 20 {
				calls = append(calls, heavy.Get("long"))
			}
			w.Run(ms)
		}
		for _, call := range calls {
			w.need("an answer", call.AwaitEnd(10*time.Second) && call.Err == nil)
		}
	}
	if w.clears(); refusals == 0 || w.Certified(0).Epoch != epoch {
		t.Errorf("%d refusals, and %d new epochs", refusals, w.Certified(0).Epoch-epoch)
	}
}

// The leader settles as soon as the read has its place, so the write draws its ticket only when it is sent again.
func TestARefusalHidesNoOvertaking(t *testing.T) {
	t.Parallel()
	w, s, writer, reader := pinched(t)
	w.overtaken = map[*sim.Client][]*evidence.Verdict{}
	writer.Session(0).Overtaken = func(v *evidence.Verdict) { w.overtaken[writer] = append(w.overtaken[writer], v) }
	s.step = func() {}
	write := writer.Acquire(sim.Exclusive("a"))
	w.Run(50 * ms)
	reader.Get("a")
	w.Run(10 * ms)
	s.cut(s.book.Tip().Epoch, &wire.Body{Frames: s.book.Admit(s.frames)})
	s.frames, s.hoards, s.step, s.kept = nil, false, nil, s.kept[len(s.kept)-1:]
	w.need("a refusal", s.result.Pinched)
	s.cut(s.book.Tip().Epoch, new(wire.Body))
	w.need("the write", write.AwaitGrant(3*time.Second))
	w.need("the record", w.within(2*time.Second, func() bool {
		lead, _ := w.overtakings(true)
		return lead >= 49*ms
	}))
}
