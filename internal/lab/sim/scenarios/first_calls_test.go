package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// As on swamped nodes, the grant takes most of a lease to come, and no later frame is stamped meanwhile.
func TestAGrantThatHasUsedUpItsLeaseWaitsForMore(t *testing.T) {
	for _, c := range []struct{ lease, late time.Duration }{
		{time.Second, 850 * time.Millisecond}, {5 * time.Second, 3 * time.Second}, {5 * time.Second, 4450 * time.Millisecond}, {10 * time.Second, 8950 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(c.late), func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			client := w.AddClient(cluster.Worker, c.lease)
			replies := w.Hold(sim.To(client.Node), sim.Is[*wire.Delivery])
			call := client.Acquire(sim.Exclusive("a"))
			w.Run(20 * time.Millisecond)
			frames := w.Hold(sim.From(client.Node), func(p *sim.Packet) bool { return !sim.Is[*wire.Plea](p) })
			w.Run(c.late - 20*time.Millisecond)
			if replies.Release(); !call.AwaitGrant(100 * time.Millisecond) {
				t.Fatal("the grant waits for a renewal, where a respite would do")
			}
			if left := client.Session(0).TrustedUntil() - client.Now(); left < wire.RespiteFor(c.lease)/2 {
				t.Errorf("the caller gets its grant with %v left", left)
			}
			frames.Release()
			commit(t, call, "1")
		})
	}
}

func TestAGrantWithAThinLeaseAndNoRespiteWaitsForARenewal(t *testing.T) {
	w := newWorld(t, sim.Config{})
	client := w.AddClient(cluster.Worker, 5*time.Second)
	replies := w.Hold(sim.To(client.Node), sim.Is[*wire.Delivery])
	call := client.Acquire(sim.Exclusive("a"))
	w.Run(20 * time.Millisecond)
	unsent := w.Hold(sim.From(client.Node))
	w.Run(4400 * time.Millisecond)
	if replies.Release(); call.AwaitGrant(200 * time.Millisecond) {
		t.Fatal("the caller gets a grant that is about to be lost")
	}
	if unsent.Release(); !call.AwaitGrant(time.Second) {
		t.Fatal("no grant")
	}
	commit(t, call, "1")
}

// New sessions have seen no batch that would show them the crowd. Each overdue one sends and is sent about 20 more messages.
func TestACrowdsFirstCallsAreNotRepeatedToNodesThatAreBehind(t *testing.T) {
	w := newWorld(t, sim.Config{Witnesses: 5})
	overdue := 0
	w.Tap(func(p *sim.Packet) {
		if m, ok := p.Message.(*wire.Relay); ok && m.Overdue {
			overdue++
		}
	})
	behind := w.Hold(sim.To(w.Coordinators...), func(p *sim.Packet) bool { return sim.Is[*wire.Frame](p) || sim.Is[*wire.Offers](p) })
	calls := make([]*sim.Call, 400)
	for i := range calls { // 1,000 a second
		calls[i] = w.AddClient(cluster.Worker, 5*time.Second).Acquire(sim.Exclusive(fmt.Sprint(i)))
		w.Run(time.Millisecond)
	}
	w.Run(300 * time.Millisecond)
	behind.Release()
	for _, call := range calls {
		if !call.AwaitGrant(time.Second) {
			t.Fatal("no grant")
		}
	}
	if sessions := overdue / len(w.Witnesses); sessions > 128 { // those that came before it was a crowd
		t.Errorf("%d sessions were overdue", sessions)
	}
}

// Only a witness that it has lost is greeted again, and its reports and renewals are checked by their MACs.
func TestAClientThatSeldomWritesCostsTheWitnessesOnlyItsRelays(t *testing.T) {
	w := newWorld(t, sim.Config{Witnesses: 5})
	client, restarted := w.AddClient(cluster.Worker, 5*time.Second), w.Witnesses[4]
	commit(t, hold(t, client, "a"), "0")
	restarted.Restart()
	var greeted []*sim.Node
	var frames, macs int
	w.Tap(func(p *sim.Packet) {
		switch {
		case p.From != client.Node:
		case sim.Is[*wire.Hello](p):
			greeted = append(greeted, p.To)
		case sim.Is[*wire.Frame](p):
			frames++
		case sim.Is[*wire.MACs](p):
			macs++
		}
	})
	for range 3 {
		w.Run(11 * time.Second)
		call := hold(t, client, "a")
		w.Run(1500 * time.Millisecond)
		commit(t, call, "1")
	}
	if !slices.Equal(greeted, []*sim.Node{restarted}) || frames <= 6 || macs != frames {
		t.Errorf("it greeted %v, and %d of its %d frames had MACs", greeted, macs, frames)
	}
}
