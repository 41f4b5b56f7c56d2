package liar_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// On full links, offers and batches name the frames that their receiver has.

// flood has eight clients write 400 KB a second in all, 2 KB at a time, on links of this many bytes a second.
// It returns how many writes have been saved.
func (w *world) flood(bandwidth int) (saved *int) {
	var clients []*sim.Client
	for range 8 {
		clients = append(clients, w.client(time.Minute))
	}
	w.Run(300 * ms)
	for _, n := range w.Servers() {
		n.Bandwidth = bandwidth
	}
	saved = new(int)
	var write func(i int)
	write = func(i int) {
		call := clients[i%len(clients)].Apply(sim.Change{Name: fmt.Sprint(i), Change: wire.Change{Action: wire.Put, Value: make([]byte, 2000)}})
		call.Changed = func() {
			if call.Ended && call.Err == nil {
				*saved++
			}
		}
		w.After(5*ms, func() { write(i + 1) })
	}
	write(0)
	return saved
}

// namesAlone matches offers that name a frame which their witness has not sent whole before.
func namesAlone() sim.Match {
	type offer struct {
		from *sim.Node
		wire.FrameName
	}
	whole := map[offer]bool{}
	return func(p *sim.Packet) bool {
		m, ok := p.Message.(*wire.Offers)
		if !ok {
			return false
		}
		for i := range m.Frames {
			whole[offer{p.From, m.Frames[i].Name()}] = true
		}
		return slices.ContainsFunc(m.Names, func(name wire.FrameName) bool { return !whole[offer{p.From, name}] })
	}
}

func TestSmallWritesThatFillTheLinksCostNoEpoch(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for bandwidth, least := range map[int]int{50_000: 500, 100_000: 1500, 200_000: 1900, 1_000_000: 1990} {
		t.Run(fmt.Sprint(bandwidth), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{Witnesses: 3})
			epoch, saved := w.Certified(0).Epoch, w.flood(bandwidth)
			w.Run(10 * time.Second)
			w.clears()
			if failovers := w.Certified(0).Epoch - epoch; failovers > 0 || *saved < least {
				t.Errorf("%d failovers, and %d of 2,000 writes saved", failovers, *saved)
			}
		})
	}
}

// All that a coordinator receives shares one line, which is too thin even for the clients' own copies.
func TestSmallWritesThatOverloadOneSharedLineCostNoEpoch(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	overloadOneLine(t, newWorld(t, sim.Config{Witnesses: 5}))
}

func TestCarriedWritesThatOverloadOneSharedLineCostNoEpoch(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5})
	w.gateways(2)
	overloadOneLine(t, w)
}

func overloadOneLine(t *testing.T, w *world) {
	t.Helper()
	epoch, saved := w.Certified(0).Epoch, w.flood(300_000)
	for _, n := range w.Coordinators {
		n.Line = &sim.Line{Bandwidth: 300_000}
	}
	w.Run(10 * time.Second)
	w.clears()
	var failovers wire.Epoch
	for _, n := range w.Witnesses {
		w.Idle(n.Witness(0).Replica)
		failovers = max(failovers, n.Witness(0).Status().Epoch-epoch)
	}
	if failovers > 0 || *saved < 500 {
		t.Errorf("%d failovers, and %d of 2,000 writes saved", failovers, *saved)
	}
}

func TestLongLinksWithRoomCarryNoNames(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	names, offers := w.sent(namesAlone()), w.sent(sim.Is[*wire.Offers])
	w.delay(30*ms, sim.From(w.Witnesses...), sim.To(w.Coordinators...))
	w.delay(30*ms, sim.From(w.Coordinators...), sim.To(w.Witnesses...))
	saved := w.flood(10_000_000)
	if w.Run(time.Second); *names > 0 || *offers == 0 || *saved < 150 {
		t.Errorf("%d of %d messages of offers have names, and %d writes are saved", *names, *offers, *saved)
	}
}

// Each wrong guess is mended by one question, long before anything is overdue.
func TestANameThatItsReceiverLacksCostsAnHonestLeaderNothing(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(w *world, writer *sim.Client) (asker *sim.Node){
		"the leader lacks it": func(w *world, writer *sim.Client) *sim.Node {
			w.Drop(sim.From(writer.Node), sim.Is[*wire.Frame])
			return w.Leader(0)
		},
		"and some questions are lost": func(w *world, writer *sim.Client) *sim.Node {
			w.Drop(sim.From(writer.Node), sim.Is[*wire.Frame])
			w.Drop(sim.Is[*wire.FetchFrame], func(*sim.Packet) bool { return w.rng.IntN(3) == 0 })
			return w.Leader(0)
		},
		"a needed witness lacks it": func(w *world, writer *sim.Client) *sim.Node {
			w.Witnesses[2].Kill()
			w.Drop(sim.From(writer.Node), sim.To(w.Witnesses[0]), sim.Is[*wire.Relay], func(p *sim.Packet) bool {
				// It offers the frames without keeping them, as when it passes on a peer's.
				w.Witnesses[0].Send(0, w.Leader(0), &wire.Offers{Frames: p.Message.(*wire.Relay).Frames})
				return true
			})
			return w.Witnesses[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{})
			writer, epoch := w.client(time.Minute), w.Certified(0).Epoch
			w.need("a first write", writer.Acquire(sim.Exclusive("first")).AwaitGrant(time.Second))
			w.flood(300_000)
			w.Run(500 * ms)
			questions := w.sent(sim.From(trouble(w, writer)), func(p *sim.Packet) bool { return sim.Is[*wire.FetchFrame](p) || sim.Is[*wire.Lacks](p) })
			for i := range 10 {
				w.need("a write", writer.Acquire(claims(sim.Exclusive, 30*i, 30)...).AwaitGrant(250*ms))
			}
			if w.clears(); *questions == 0 || w.Certified(0).Epoch != epoch {
				t.Errorf("%d questions, and %d more epochs", *questions, w.Certified(0).Epoch-epoch)
			}
		})
	}
}

func TestALeaderThatIgnoresNamesIsRecordedAndReplaced(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{})
	victim, leader := w.client(time.Minute), w.Leader(0)
	w.need("a first write", victim.Acquire(sim.Exclusive("first")).AwaitGrant(time.Second))
	w.flood(300_000)
	names := w.sent(namesAlone())
	w.Run(500 * ms)
	w.need("names", *names > 0)
	w.Drop(sim.From(victim.Node), sim.To(leader), sim.Is[*wire.Frame])
	w.Drop(sim.From(leader), sim.Is[*wire.FetchFrame])
	w.Drop(sim.To(leader), sim.Is[*wire.Offers], func(p *sim.Packet) bool { return len(p.Message.(*wire.Offers).Frames) > 0 })
	write := victim.Acquire(sim.Exclusive("a"))
	w.need("a record", w.within(1200*ms, func() bool { return w.recorded(leader, evidence.WithheldFrame) }))
	for _, n := range w.Servers() {
		n.Bandwidth = 0 // or the standby, which gets every write whole, could not catch up
	}
	w.need("the write, from another leader", write.AwaitGrant(3*time.Second) && w.Leader(0) != leader)
}

func TestAFailoverOnFullLinksCostsOneEpoch(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{})
	epoch, saved, leader := w.Certified(0).Epoch, w.flood(300_000), w.Leader(0)
	w.Run(time.Second)
	leader.Pause()
	w.Run(700 * ms)
	leader.Resume()
	w.Run(5 * time.Second)
	if w.convictsNobody(); w.Certified(0).Epoch != epoch+1 || *saved < 1000 {
		t.Errorf("%d more epochs, and %d writes saved", w.Certified(0).Epoch-epoch, *saved)
	}
}
