package liar_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A write can wait in a gateway for earlier bundles to be certified. The leader stamps all of those here, and only keeps its answers from the gateway.
func TestALeaderCannotProlongACarriedWritesWaitInItsGateway(t *testing.T) {
	t.Parallel()
	// commits returns a function that has each of some new clients commit so many values of a size.
	commits := func(w *world, clients, values, size int) func() {
		var calls []*sim.Call
		for n := range clients {
			var claims []wire.Claim
			for i := range values {
				claims = append(claims, sim.Exclusive(fmt.Sprint("long/", n, "/", i)))
			}
			calls = append(calls, w.hold(w.client(0), claims...))
		}
		return func() {
			for _, call := range calls {
				call.Commit(slices.Repeat([]string{strings.Repeat("x", size)}, values)...)
				w.Run(ms)
			}
		}
	}
	// Each prepares while the leader answers, and returns what follows once it does not.
	for name, prepare := range map[string]func(*world, *sim.Client) func(){
		"it is connecting": func(*world, *sim.Client) func() { return func() {} },
		"its own frames": func(w *world, c *sim.Client) func() {
			var held []*sim.Call
			for n := range 4 {
				held = append(held, w.hold(c, sim.Exclusive(fmt.Sprint("own/", n))))
			}
			return func() {
				for _, call := range held {
					call.Commit(strings.Repeat("x", wire.MaxValue))
					w.Run(3 * ms)
				}
			}
		},
		"the gateway's bytes": func(w *world, c *sim.Client) func() {
			w.hold(c, sim.Shared("cold"))
			return commits(w, 36, 1, 60_000)
		},
		"another's bulky frame": func(w *world, c *sim.Client) func() {
			own := w.hold(c, sim.Exclusive("o1"), sim.Exclusive("o2"), sim.Exclusive("o3"), sim.Exclusive("o4"))
			others := commits(w, 1, 4, wire.MaxValue)
			return func() {
				others()
				own.Commit(slices.Repeat([]string{strings.Repeat("x", wire.MaxValue)}, 4)...)
				w.Run(20 * ms)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{})
			reader := w.client(0)
			w.hold(reader, sim.Shared("cold"))
			gateway := w.gateways(1)
			writer := w.client(0)
			fill := prepare(w, writer)
			w.Drop(sim.From(w.Coordinators...), sim.To(gateway))
			fill()
			writer.Acquire(sim.Exclusive("a"))
			if w.Run(30 * ms); reader.Acquire(sim.Shared("a")).AwaitGrant(100 * ms) {
				t.Error("a read has passed a write that was made 30 ms before it")
			}
		})
	}
}

// The first read is signed, and the second is not. If the log skipped that one, it would skip the write behind it too.
func TestAnIdleWorkersWriteIsNotOvertakenBehindItsUnsignedRead(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	reader := w.client(0)
	w.hold(reader, sim.Shared("cold"))
	gateway := w.gateways(1)
	writer := w.client(0)
	writer.Get("cold")
	w.Run(3 * writer.Lease)
	gateway.Pause() // so that they share a bundle
	for range 2 {
		writer.Get("cold")
		w.Run(3 * ms)
	}
	writer.Acquire(sim.Exclusive("a"))
	w.Run(3 * ms)
	w.Drop(sim.From(w.Coordinators...), sim.To(gateway))
	gateway.Resume()
	if w.Run(30 * ms); reader.Acquire(sim.Shared("a")).AwaitGrant(100 * ms) {
		t.Error("a read has passed a write that was made 30 ms before it")
	}
}

// A leader is replaced once most witnesses have caught it within a second of each other.
// Few bundles give them the chance.
func TestALeaderThatDelaysBundlesAndHoardsCertificatesIsSoonReplaced(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c, _ := liar.Find("stale-log-time")
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 69, 130, 264} {
		w := worldFor(t, c, sim.Config{Seed: seed})
		w.gateways(3)
		w.contend(10 * ms)
		w.work(w.client(0), sim.Shared("cold"), 10*ms)
		w.Run(30 * ms)
		leader := w.Leader(0)
		w.orders[leader] = liar.Orders{Cheat: c}
		if !w.Until(2*time.Second, func() bool { return w.Leader(0) != leader }) {
			t.Errorf("with seed %d, the leader is still in place after 2 s", seed)
		}
	}
}
