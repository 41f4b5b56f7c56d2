package liar_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has what a cheat gains by the leeway for thin links and outages, and what an honest leader still loses.

// readPasses reports whether a read passes a write that was made 2 s before it, behind others like it, while the leader slows the writer's rounds.
func readPasses(t *testing.T, writes, bytes int) bool {
	t.Helper()
	w := newWorld(t, sim.Config{})
	victim, reader := w.client(0), w.client(0)
	w.timePuts(victim, 1)
	w.need("a first read", reader.Get("a").AwaitEnd(time.Second))
	w.delay(200*ms, sim.To(w.Leader(0)), func(p *sim.Packet) bool { return p.From == victim.Node || sim.Is[*wire.Offers](p) })
	for i := range writes {
		putOf(victim, fmt.Sprint(i), bytes)
	}
	write := putOf(victim, "last", bytes)
	w.Run(2 * time.Second)
	read := reader.Get("last")
	w.need("the read and the write", read.AwaitEnd(time.Minute) && write.AwaitEnd(time.Minute))
	return read.Value(0) == ""
}

func TestSlowRoundsLetNoReadPassWritesThatWaitForCredit(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ writes, bytes int }{{20, 100}, {20, 4000}, {200, 4000}} {
		if readPasses(t, c.writes, c.bytes) {
			t.Errorf("a read passes a write of %d bytes behind %d others", c.bytes, c.writes)
		}
	}
}

func TestSlowRoundsLetNoReadPassWritesThatWaitForTheWindow(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "window-lets-reads-pass-writes", readPasses(t, 3000, 100), "a read passes a write that was made 2 s before it")
}

func TestALeaderAndAStandbyThatReadSlowlyStallNoSmallWrite(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5})
	writer := w.client(0)
	w.Run(300 * ms)
	for _, n := range w.Coordinators {
		n.Bandwidth = 150_000
	}
	began := w.Now()
	w.largeWrite(w.Witnesses...)
	w.Run(30 * ms)
	w.need("a grant", writer.Acquire(sim.Exclusive("a")).AwaitGrant(15*time.Second))
	knownbug.Shows(t, "slow-reader-stalls-ten-seconds", w.Now()-began > 6*time.Second, "a small write waits for over 6 s")
}

func TestALargeWriteOnAVeryThinLineCostsNoEpoch(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	w.Run(300 * ms)
	epoch, line := w.Certified(0).Epoch, &sim.Line{Bandwidth: 100_000}
	for _, n := range w.Coordinators {
		n.Line = line
	}
	w.largeWrite(w.Witnesses...)
	lost := w.within(20*time.Second, func() bool { return w.Witnesses[0].Witness(0).Status().Epoch != epoch })
	knownbug.Shows(t, "thin-link-still-storms-epochs", lost, "an honest leader loses its epoch")
}

func TestAWorkerGoesDirectWhenItsGatewayFeignsAnOutage(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	gateway, c := w.gateways(1), w.client(0)
	w.need("a first read", c.Get("a").AwaitEnd(time.Second))
	w.Drop(sim.From(gateway), sim.To(c.Node), func(p *sim.Packet) bool {
		m, ok := p.Message.(*wire.Welcome)
		if ok && len(m.Certificate.Signers) > 0 {
			gateway.Send(0, c.Node, &wire.Welcome{Gateway: m.Gateway, Link: m.Link})
			return true
		}
		return !ok
	})
	read := c.Get("a")
	w.need("the read", read.AwaitEnd(15*time.Second) && read.Err == nil)
}
