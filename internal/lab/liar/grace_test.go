package liar_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Witnesses put off their offers. These tests show that this neither helps a cheat nor hurts the honest.

const us = time.Microsecond

// every calls f at random gaps with this mean.
func (w *world) every(gap time.Duration, f func()) {
	w.After(time.Duration(w.rng.Int64N(int64(2*gap))), func() {
		f()
		w.every(gap, f)
	})
}

// touch locks a record and gives it up at once. It calls granted with the time of the request.
func (w *world) touch(c *sim.Client, claim wire.Claim, granted func(made time.Duration)) {
	made, call := w.Now(), c.Acquire(claim)
	call.Changed = func() {
		if call.Valid() {
			granted(made)
			call.Release()
		}
	}
}

// scribble has a client write free records.
func (w *world) scribble(c *sim.Client, gap time.Duration) {
	w.every(gap, func() { w.touch(c, sim.Exclusive(fmt.Sprint("free", w.rng.Uint64())), func(time.Duration) {}) })
}

// relayAtOnce gives the witnesses each of a client's frames as it leaves for the leader, and does not call it fresh. They offer those at once.
func (w *world) relayAtOnce(c *sim.Client) {
	var opener wire.Opener
	w.Tap(func(p *sim.Packet) {
		if f, ok := p.Message.(*wire.Frame); ok && p.From == c.Node {
			if f.Number == 1 {
				opener = f.Opener()
			}
			for _, n := range w.Witnesses {
				c.Send(0, n, &wire.Relay{Hello: wire.Hello{Session: f.Session}, Opener: opener, Frames: []wire.Frame{*f}})
			}
		}
	})
}

// leads runs a cheat against a writer. For each read that is answered ahead of a write,
// it returns how long after that write was sent the read was made.
// One run may have only 50 such reads, whose mean is often a tenth off. So it goes on to further seeds until it has enough.
func leads(t *testing.T, orders liar.Orders, tolerance time.Duration, atOnce bool) (leads []time.Duration) {
	for seed := uint64(0); seed < 8 && len(leads) < 300; seed++ {
		leads = append(leads, leadsInOneRun(t, seed, orders, tolerance, atOnce)...)
	}
	return leads
}

func leadsInOneRun(t *testing.T, seed uint64, orders liar.Orders, tolerance time.Duration, atOnce bool) (leads []time.Duration) {
	// Quick links and nodes let a cheat use all of the tolerance. With no standby, it is never replaced.
	w := newWorld(t, sim.Config{Seed: seed, Coordinators: 1, Latency: 20 * us, Work: 20 * us})
	w.File.Tolerance = tolerance
	writer, unstamped := w.client(0), map[uint64]time.Duration{}
	if atOnce {
		w.relayAtOnce(writer)
	}
	w.Tap(func(p *sim.Packet) {
		if f, ok := p.Message.(*wire.Frame); ok && p.From == writer.Node && unstamped[f.Number] == 0 && evidence.FirstClaim(f, lock.Exclusive) != nil {
			unstamped[f.Number] = w.Now()
		}
	})
	w.every(12*ms, func() {
		w.touch(writer, sim.Shared("other"), func(time.Duration) {})
		w.After(200*us, func() { w.touch(writer, sim.Exclusive(fmt.Sprint("free", w.rng.Uint64())), func(time.Duration) {}) })
	})
	readers := []*sim.Client{w.client(0), w.client(0), w.client(0), w.client(0)}
	w.every(500*us, func() {
		w.touch(readers[w.rng.IntN(len(readers))], sim.Shared("read"), func(made time.Duration) {
			oldest := made
			for number, sent := range unstamped {
				if number <= w.stamped(writer) {
					delete(unstamped, number)
				} else {
					oldest = min(oldest, sent)
				}
			}
			if oldest < made && w.lied[w.Coordinators[0]] != 0 {
				leads = append(leads, made-oldest)
			}
		})
	})
	w.Run(50 * ms)
	w.orders[w.Leader(0)] = orders
	w.Run(400 * ms)
	return leads
}

// stamped is the last of a client's frames that any idle witness has in its log.
func (w *world) stamped(c *sim.Client) (number uint64) {
	for _, n := range w.Witnesses {
		if l := n.Witness(0).Ledger; !l.Busy() {
			number = max(number, l.Stamp(c.Session(0).Current()).Frame)
		}
	}
	return number
}

// The control offers every frame at once. The cheats' delays span those that stall nothing and those that use the last instant.
func TestLateOffersGainACheatNothing(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []struct {
		cheat            string
		delay, tolerance time.Duration
	}{
		{"hold-writes", 3 * ms, 3 * ms}, {"hold-writes", 4 * ms, 3 * ms}, {"hold-writes", 8 * ms, 3 * ms}, {"late-writes", 9 * ms, 3 * ms},
		{"hold-writes", 4 * ms, ms}, {"hold-writes", 25 * ms, 10 * ms},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			cheat, _ := liar.Find(c.cheat)
			orders := liar.Orders{Cheat: cheat, Delay: c.delay}
			got, control := leads(t, orders, c.tolerance, false), leads(t, orders, c.tolerance, true)
			t.Logf("%d reads got ahead, by at most %v and on average %v; in the control %d, %v and %v",
				len(got), slices.Max(got), mean(got), len(control), slices.Max(control), mean(control))
			// A relay takes up to 20 µs, and a witness's clock may be 1% slow.
			if bound := c.tolerance*101/100 + 20*us; slices.Max(got) > bound || mean(got) > mean(control)*11/10 {
				t.Errorf("the cheat gains more than the bound of %v, or than in the control", bound)
			}
			if slices.Max(got) < c.tolerance/2 {
				t.Error("the cheat is too weak to test the bound")
			}
		})
	}
}

// besideAWriter returns the times of others' reads, and the highest share of held countersignatures.
// If it only relays, it still calls its frames fresh.
func besideAWriter(t *testing.T, onlyRelays bool) (took []time.Duration, held float64) {
	w := newWorld(t, sim.Config{})
	writer, reader, epoch := w.client(0), w.client(0), w.Certified(0).Epoch
	if onlyRelays {
		w.Drop(sim.From(writer.Node), sim.Is[*wire.Frame])
	}
	w.scribble(writer, 700*us)
	w.Run(50 * ms)
	w.every(ms, func() {
		w.touch(reader, sim.Shared("read"), func(made time.Duration) { took = append(took, w.Now()-made) })
	})
	w.Run(600 * ms)
	for _, n := range w.Witnesses {
		w.Idle(n.Witness(0).Replica)
		held = max(held, n.Witness(0).Status().Held)
	}
	if w.clears(); w.Certified(0).Epoch != epoch || w.stamped(writer) < 100 {
		t.Errorf("%d more epochs, and the log has %d of the writer's frames", w.Certified(0).Epoch-epoch, w.stamped(writer))
	}
	return took, held
}

func TestAKeyThatOnlyRelaysSlowsNobodyAndBlamesNobody(t *testing.T) {
	t.Parallel()
	honest, _ := besideAWriter(t, false)
	if took, held := besideAWriter(t, true); held > 0.01 || mean(took) > mean(honest)*105/100 {
		t.Errorf("reads took %v, against %v, and %.3f of the countersignatures were held", mean(took), mean(honest), held)
	}
}

func TestWritesAreSeldomOffered(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{Latency: 100 * us, Work: 100 * us})
	writer := w.client(0)
	w.scribble(writer, 100*us)
	w.Run(50 * ms)
	frames, offers := w.sent(sim.From(writer.Node), sim.Is[*wire.Frame]), w.sent(sim.From(w.Witnesses[0]), sim.Is[*wire.Offers])
	relays := w.sent(sim.To(w.Witnesses[0]), sim.Is[*wire.Relay])
	if w.Run(200 * ms); *relays < 200 || *offers > *relays/10 {
		t.Errorf("%d frames, %d relays to a witness and %d offers from it", *frames, *relays, *offers)
	}
}

// Nothing else goes on, so only the witnesses' timers can bring the write to the leader.
func TestALostWriteOfAnIdleClientIsOfferedWithinTheGrace(t *testing.T) {
	t.Parallel()
	for _, tolerance := range []time.Duration{1, ms, 3 * ms, 900 * ms} {
		for _, far := range []time.Duration{0, 20 * ms} {
			for _, behindARead := range []bool{false, true} {
				w := newWorld(t, sim.Config{Latency: 20 * us, Work: 20 * us})
				w.File.Tolerance = tolerance
				writer := w.client(0)
				w.need("a first write", writer.Acquire(sim.Exclusive("first")).AwaitGrant(time.Second))
				w.Run(110 * ms)
				w.delay(far, sim.To(w.Witnesses...))
				w.delay(far, sim.From(w.Witnesses...))
				w.Drop(sim.From(writer.Node), sim.Is[*wire.Frame])
				if behindARead {
					writer.Acquire(sim.Shared("other"))
					w.Run(200 * us)
				}
				var offered time.Duration
				w.Tap(func(p *sim.Packet) {
					if offered == 0 && sim.Is[*wire.Offers](p) {
						offered = w.Now()
					}
				})
				made := w.Now()
				w.need("the write", writer.Acquire(sim.Exclusive("a")).AwaitGrant(5*far+5*ms))
				if w.clears(); offered-made > far+min(tolerance/2, 1500*us)+100*us {
					t.Errorf("tolerance %v, %v away, behind a read %v: offered after %v", tolerance, far, behindARead, offered-made)
				}
			}
		}
	}
}
