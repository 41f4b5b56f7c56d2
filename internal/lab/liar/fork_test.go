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
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// way is the only one by which one of a fork's two histories leaves the liar.
type way struct {
	toWorkers bool
	late      bool // it arrives when the next leader is at work
}

func (y way) String() string {
	return map[bool]string{true: "workers", false: "witnesses"}[y.toWorkers] + map[bool]string{true: " late"}[y.late]
}

// forkBy plays fork-at-failover up to its lie, and lets each history out by one way. It returns when all of that is on its way.
func (w *world) forkBy(c *liar.Cheat, ways [2]way, beforeLate func()) (leader *sim.Node) {
	leader = w.Leader(0)
	var sent, late []*sim.Packet
	w.Drop(sim.From(leader), func(p *sim.Packet) bool {
		w.After(0, func() {
			if w.lied[leader] == 0 {
				w.Deliver(p)
			} else {
				sent = append(sent, p)
			}
		})
		return true
	})
	w.orders[leader] = liar.Orders{Cheat: c}
	w.need("the lie", w.Until(5*time.Second, func() bool { return w.lied[leader] != 0 }))
	if w.Run(ms); slices.Contains(ways[:], way{toWorkers: true, late: true}) {
		leader.Pause() // its death would close the workers' links
	}
	var first wire.Header
	for _, p := range sent {
		if b, ok := p.Message.(*wire.Batch); ok && p.To == w.Witnesses[0] {
			first = b.Header
		}
	}
	var out [2]bool
	for i, p := range sent {
		var h wire.Header
		switch m := p.Message.(type) {
		case *wire.Proposed:
			h = sent[i+1].Header() // the liar sends a batch's halves together
		case *wire.Batch:
			h = m.Header
		case *wire.Delivery:
			h = m.Header
		}
		history := 0
		if h != first {
			history = 1
		}
		if y := ways[history]; h.Index != first.Index || y.toWorkers != sim.Is[*wire.Delivery](p) {
			continue
		} else if y.late {
			late = append(late, p)
		} else {
			w.Deliver(p)
		}
		out[history] = true
	}
	w.need("both histories", out[0] && out[1])
	if len(late) > 0 {
		w.need("the next leader's work", w.serves())
		beforeLate()
	}
	for _, p := range late {
		w.Deliver(p)
	}
	return leader
}

func TestAForkIsProvedByWhateverWayItsHistoriesArrive(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c, _ := liar.Find("fork-at-failover")
	ways := []way{{false, false}, {false, true}, {true, false}, {true, true}}
	for _, first := range ways {
		for _, second := range ways {
			for _, lossy := range []bool{false, true} {
				t.Run(fmt.Sprintf("%v and %v, lossy %v", first, second, lossy), func(t *testing.T) {
					t.Parallel()
					w := worldFor(t, c, sim.Config{})
					w.prepare(c.Needs)
					w.contend(10 * ms)
					w.Run(30 * ms)
					epoch := w.Certified(0).Epoch
					// The echoes of the fork are lost, and so is all that each worker shows at first.
					showed := map[*sim.Node]time.Duration{}
					w.Drop(func(p *sim.Packet) bool {
						if echo, ok := p.Message.(*wire.Echo); ok {
							return lossy && len(w.lied) > 0 && echo.Epoch == epoch
						}
						if !lossy || len(w.lied) == 0 || !sim.Is[*wire.Uncertified](p) || slices.Contains(w.Witnesses, p.From) {
							return false
						}
						if showed[p.From] == 0 {
							showed[p.From] = w.Now()
						}
						return w.Now() < showed[p.From]+400*ms
					})
					leader := w.forkBy(c, [2]way{first, second}, func() {})
					w.need("the proof", w.within(2*time.Second, func() bool { return w.charged(w.Witnesses[1], leader, evidence.Forked) != nil }))
					w.clears(leader)
				})
			}
		}
	}
}

// Neither history is in any log here.
func TestAForkIsProvedWhateverComesBetweenItsHistories(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c, _ := liar.Find("fork-at-failover")
	powerCut := func(w *world) {
		w.Run(2 * time.Second)
		for _, n := range w.Witnesses {
			n.Crash()
		}
		for _, n := range w.Witnesses {
			n.Start()
		}
		w.need("their return", w.Settle(5*time.Second))
	}
	for name, between := range map[string]func(*world){
		"a pause": func(w *world) { w.Run(3 * time.Second) },
		"restarts": func(w *world) {
			w.Run(2 * time.Second)
			for _, n := range w.Witnesses {
				n.Restart()
				w.need("its return", w.Settle(5*time.Second))
			}
		},
		"a power cut and dead links": func(w *world) {
			powerCut(w)
			w.Run(3 * time.Second) // until then a worker may reach no witness, as below
		},
		"a power cut and resets": func(w *world) {
			powerCut(w)
			// A machine that is up resets a link that it does not know. The simulator would take up to 3 s, by chance.
			reset := map[[2]*sim.Node]bool{}
			w.Tap(func(p *sim.Packet) {
				if link := [2]*sim.Node{p.From, p.To}; p.From.Peer().Role.IsClient() && !reset[link] {
					reset[link] = true
					w.After(ms, func() { w.Break(p.From, p.To) })
				}
			})
		},
		"many batches": func(w *world) {
			end := w.Certified(0).Index + 2*wire.MaxUnsettled
			w.need("the batches", w.Until(time.Minute, func() bool { return w.Certified(0).Index > end }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := worldFor(t, c, sim.Config{})
			w.prepare(c.Needs)
			w.contend(10 * ms)
			w.Run(30 * ms)
			leader := w.forkBy(c, [2]way{{toWorkers: true}, {toWorkers: true, late: true}}, func() { between(w) })
			w.need("the proof", w.within(2*time.Second, func() bool { return w.charged(w.Witnesses[1], leader, evidence.Forked) != nil }))
		})
	}
}
