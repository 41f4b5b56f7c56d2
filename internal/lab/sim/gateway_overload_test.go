package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// overload adds readers, and then limits what the gateways can send to each node.
func (w *carried) overload(crowd int, lease time.Duration, bytesPerSecond int) []*sim.Client {
	readers := make([]*sim.Client, crowd)
	for i := range readers {
		readers[i] = w.AddClient(cluster.Reader, lease)
		expect(w.t, readers[i], "a", "")
	}
	for _, c := range w.Clients {
		w.Drop(sim.From(c.Node), sim.To(w.Servers()...))
	}
	w.Run(100 * time.Millisecond)
	busy := map[*sim.Node]time.Duration{}
	w.Drop(sim.From(w.Gateways...), sim.To(w.Servers()...), func(p *sim.Packet) bool {
		busy[p.To] = max(busy[p.To], w.Now()) + time.Duration(p.Size())*time.Second/time.Duration(bytesPerSecond)
		w.After(busy[p.To]-w.Now(), func() { w.Deliver(p) })
		return true
	})
	return readers
}

// The nodes take about 30 frames a second from the gateway, so a round of the crowd lasts longer than the holder's lease.
func TestAHolderOutlastsACrowdThatOverloadsItsGateway(t *testing.T) {
	const bytesPerSecond, crowd = 12_000, 100
	w := startCarried(t, 1)
	readers := w.overload(crowd, time.Minute, bytesPerSecond)
	if w.Run(2 * w.worker.Lease); !w.held.Valid() {
		t.Fatal("the holder has lost its lock before the crowd came")
	}
	for i, c := range readers {
		c.Acquire(sim.Shared(fmt.Sprint("r", i)))
	}
	w.Run(2 * w.worker.Lease)
	if !w.held.Valid() {
		t.Error("a holder's renewal has waited behind the crowd's reads until its lock was lost")
	}
}

// No window limits pleas, so a holder's would wait behind those of the waiters.
func TestWaitersPleasCostNoHolderItsLockInAnOverload(t *testing.T) {
	lengthy.Test(t)
	w := startCarried(t, 1)
	for _, c := range w.overload(200, 4*time.Second, 45_000) {
		c.Acquire(sim.Shared("held"))
		w.Run(10 * time.Millisecond)
	}
	if w.Run(12 * time.Second); !w.held.Valid() {
		t.Error("the holder has lost its lock")
	}
}

// Each question brings two answers and a certificate to check, which costs more than the frame that was slow.
func TestAWorkerWhoseRoundsAreAllSlowDoesNotAskItsGatewaysAboutEach(t *testing.T) {
	w := startCarried(t, 2)
	w.Drop(sim.From(w.Gateways...), sim.To(w.Servers()...), func(p *sim.Packet) bool {
		w.After(200*time.Millisecond, func() { w.Deliver(p) })
		return true
	})
	w.write(2 * time.Second)
	hellos, frames := 0, 0
	w.Tap(func(p *sim.Packet) {
		if p.From == w.worker.Node && sim.Is[*wire.Hello](p) {
			hellos++
		} else if p.From == w.worker.Node && sim.Is[*wire.Frame](p) {
			frames++
		}
	})
	if w.write(5 * time.Second); hellos > 0 {
		t.Errorf("it has asked %d times for %d frames", hellos, frames)
	}
}

// lostInOverload has so many workers in each of 20 clients read flat out for 40 s. The nodes take about three frames a second for each client.
func (w *carried) lostInOverload(workers int) (lost int) {
	jobs := 0
	var work func(*sim.Client)
	work = func(c *sim.Client) {
		jobs++
		call, holding := c.Acquire(sim.Shared(fmt.Sprint("r", jobs))), false
		var look func()
		look = func() {
			if call.Ended {
				if work(c); call.Lost {
					lost++
				}
				return
			}
			if call.Granted && !holding {
				holding = true
				w.After(200*time.Millisecond, func() { call.Release() })
			}
			w.After(time.Duration(20+jobs%37)*time.Millisecond, look)
		}
		look()
	}
	readers := w.overload(20, 0, 15_000)
	w.Run(4 * time.Second)
	for i, c := range readers {
		for n := range workers {
			w.After(time.Duration(7*i+130*n)*time.Millisecond, func() { work(c) })
		}
	}
	w.Run(40 * time.Second)
	w.t.Logf("%d of %d jobs lost their locks", lost, jobs)
	return lost
}

func TestAGatewayDoesNotFeedALastingOverloadWithCopies(t *testing.T) {
	w, relayed := startCarried(t, 1), uint64(0)
	w.Tap(func(p *sim.Packet) {
		if m, ok := p.Message.(*wire.Relay); ok && p.From == w.Gateways[0] && p.To == w.Witnesses[0] {
			relayed += uint64(wire.CountWithBundled(m.Frames) - len(m.Frames))
		}
	})
	if lost := w.lostInOverload(8); lost > 0 {
		t.Errorf("%d jobs have lost their locks", lost)
	}
	if carried := w.Gateways[0].Gateway(0).Status().Frames; relayed > 2*carried {
		t.Errorf("it has relayed %d frames to one witness, for %d that it carried", relayed, carried)
	} else {
		t.Log(relayed, "relayed for", carried)
	}
}

func TestBusyHoldersMakeFewerFramesWhileTheirGatewayIsBehind(t *testing.T) {
	if lost := startCarried(t, 1).lostInOverload(16); lost > 0 {
		t.Errorf("%d jobs have lost their locks", lost)
	}
}

// A holder's renewal passes the crowd, but takes the requests before it along.
func TestBusyClientsThatAllHoldLocksOutlastAnOverloadedGateway(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	var shortLeaseLost [2]bool
	for i, workers := range []int{32, 64} {
		t.Run(fmt.Sprint(workers), func(t *testing.T) {
			w := startCarried(t, 1)
			if lost := w.lostInOverload(workers); lost > 0 {
				t.Errorf("%d jobs have lost their locks", lost)
			}
			shortLeaseLost[i] = !w.held.Valid()
		})
	}
	t.Cleanup(func() {
		knownbug.Shows(t, "overloaded-gateway-costs-locks", shortLeaseLost != [2]bool{}, "a holder with a lease of 2 s loses its lock")
	})
}

// slowUplink delays all that the gateways send to the nodes, so that no renewal or respite leaves the worker half of its lease.
func (w *carried) slowUplink() (end func()) {
	return w.Drop(sim.From(w.Gateways...), sim.To(w.Servers()...), func(p *sim.Packet) bool {
		w.After(w.worker.Lease*9/20, func() { w.Deliver(p) })
		return true
	}).Remove
}

func TestACarriedGrantWaitsUntilHalfOfItsLeaseIsLeft(t *testing.T) {
	w := startCarried(t, 1)
	w.Drop(sim.From(w.worker.Node), sim.To(w.Servers()...))
	w.After(2*w.worker.Lease, w.slowUplink())
	if !w.worker.Acquire(sim.Exclusive("late")).AwaitGrant(3 * w.worker.Lease) {
		t.Fatal("no grant")
	}
	if left := w.worker.Session(0).TrustedUntil() - w.worker.Now(); left < w.worker.Lease/2 {
		t.Errorf("the grant came with %v left", left)
	}
}

func TestARouteThatStaysSlowStillBringsGrants(t *testing.T) {
	w := startCarried(t, 1)
	w.Drop(sim.From(w.worker.Node), sim.To(w.Servers()...))
	w.slowUplink()
	for i, limit := range []time.Duration{6 * w.worker.Lease, 3 * w.worker.Lease / 2} {
		if !w.worker.Acquire(sim.Exclusive(fmt.Sprint("late", i))).AwaitGrant(limit) {
			t.Fatalf("call %d has no grant after %v", i, limit)
		}
	}
}
