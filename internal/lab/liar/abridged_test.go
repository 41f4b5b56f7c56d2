package liar_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A batch leaves out the frames that their clients have relayed, and long values wait in their client for credit.

func putOf(c *sim.Client, name string, bytes int) *sim.Call {
	return c.Apply(sim.Change{Name: name, Change: wire.Change{Action: wire.Put, Value: make([]byte, bytes)}})
}

// timePuts returns the longest of some writes of 2 KB, made one after another.
func (w *world) timePuts(c *sim.Client, count int) (longest time.Duration) {
	w.t.Helper()
	for range count {
		began, call := w.Now(), putOf(c, "a", 2000)
		w.need("a write", w.Until(5*time.Second, func() bool { return call.Ended }) && call.Err == nil)
		longest = max(longest, w.Now()-began)
	}
	return longest
}

func TestAWriteCrossesTheLeadersLinkOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5, Latency: 100 * time.Microsecond})
	c, leader, copies := w.client(0), w.Leader(0), 0
	w.timePuts(c, 100)
	w.Tap(func(p *sim.Packet) {
		if (p.From == leader || p.To == leader) && p.To != c.Node {
			copies += p.Size() / 2000
		}
	})
	if w.timePuts(c, 100); copies > 200 {
		t.Errorf("100 writes cross it %d times", copies)
	}
}

func TestAWrongGuessCostsTheRoundNoLongTrip(t *testing.T) {
	t.Parallel()
	const oneWay = 40 * ms
	for _, far := range []bool{false, true} {
		for name, spoil := range map[string]func(*world, *sim.Packet){
			"lost relays": func(*world, *sim.Packet) {},
			"relays with another signature": func(_ *world, p *sim.Packet) {
				m := *p.Message.(*wire.Relay)
				m.Frames, m.Fresh = []wire.Frame{m.Frames[0]}, false
				m.Frames[0].Signature[0]++
				p.From.Send(0, p.To, &m)
			},
		} {
			t.Run(fmt.Sprint(name, " far ", far), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, sim.Config{Witnesses: 5})
				c, epoch, questions := w.client(0), w.Certified(0).Epoch, w.sent(sim.Is[*wire.Lacks])
				if far {
					w.delay(oneWay, sim.From(w.Witnesses...), sim.To(w.Coordinators...))
					w.Run(11 * time.Second) // until the leader has forgotten the short trips
				}
				w.timePuts(c, 3)
				right := w.timePuts(c, 10)
				w.Drop(sim.From(c.Node), sim.Is[*wire.Relay], func(p *sim.Packet) bool {
					fresh := p.Message.(*wire.Relay).Fresh
					if fresh {
						spoil(w, p)
					}
					return fresh
				})
				*questions = 0
				wrong := w.timePuts(c, 10)
				if w.clears(); *questions == 0 || wrong > right+oneWay/2 || w.Certified(0).Epoch != epoch {
					t.Errorf("a write takes %v in place of %v, with %d questions and %d more epochs", wrong, right, *questions, w.Certified(0).Epoch-epoch)
				}
			})
		}
	}
}

func TestALeaderCannotKeepLongWritesInTheirClientByNotAnswering(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	c, relayed := w.client(0), 0
	w.timePuts(c, 1)
	w.Drop(sim.From(w.Leader(0)), sim.To(c.Node))
	w.Tap(func(p *sim.Packet) {
		if p.From == c.Node && p.To == w.Witnesses[0] {
			relayed += p.Size()
		}
	})
	const writes, bytes = 20, 8000
	for i := range writes {
		putOf(c, fmt.Sprint(i), bytes)
	}
	if w.Run(20 * ms); relayed < writes*bytes {
		t.Errorf("only %d of %d writes have reached a witness", relayed/bytes, writes)
	}
}
