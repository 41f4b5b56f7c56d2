package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The nodes take about 30 frames a second from the gateway, so a round of the crowd lasts longer than the holder's lease.
func TestAHolderOutlastsACrowdThatOverloadsItsGateway(t *testing.T) {
	const bytesPerSecond, crowd = 12_000, 100
	w := startCarried(t, 1)
	readers := make([]*sim.Client, crowd)
	for i := range readers {
		readers[i] = w.AddClient(cluster.Reader, time.Minute)
		expect(t, readers[i], "a", "")
	}
	for _, c := range w.Clients {
		w.Drop(sim.From(c.Node), sim.To(w.Servers()...))
	}
	w.Run(100 * time.Millisecond)
	busy := map[*sim.Node]time.Duration{}
	w.Drop(sim.From(w.Gateways...), sim.To(w.Servers()...), func(p *sim.Packet) bool {
		busy[p.To] = max(busy[p.To], w.Now()) + time.Duration(p.Size())*time.Second/bytesPerSecond
		w.After(busy[p.To]-w.Now(), func() { w.Deliver(p) })
		return true
	})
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
