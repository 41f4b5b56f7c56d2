package liar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// blamesOnly fails if the witnesses have evidence against anybody else, and returns how many pieces they have.
func (w *world) blamesOnly(gateway *sim.Node) int {
	held := w.held(w.Witnesses[0])
	if i := slices.IndexFunc(held, func(v *evidence.Verdict) bool { return gateway == nil || v.Accused != gateway.Member.Credential.Key }); i >= 0 {
		w.Failf("%s", held[i].Summary)
	}
	return len(held)
}

// The worker finds out from the gateway's own delivery, or from its spare, or from the witnesses.
func TestAGatewaysForgeryFreesNoTrustedLockAndWritesNothing(t *testing.T) {
	t.Parallel()
	const lease = 2 * time.Second
	for _, cheat := range liar.Forgeries {
		for _, from := range []string{"delivery", "spare", "witnesses"} {
			t.Run(cheat.Name+"/"+from, func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, sim.Config{})
				direct, gateway := w.client(0), w.gateways(1)
				if from == "spare" {
					w.AddGateway()
				}
				c := w.client(lease)
				apart := w.Drop(sim.From(c.Node), func(p *sim.Packet) bool { return p.To != gateway })
				w.hold(c, sim.Shared("earlier")).Release()
				w.Run(50 * ms)
				apart.Remove()
				if from != "delivery" {
					w.Drop(sim.From(gateway), sim.To(c.Node), func(*sim.Packet) bool { return w.lied[gateway] != 0 })
				}
				w.orders[gateway] = liar.Orders{Cheat: cheat}
				first, holder := c.Session(0).Current(), c.Acquire(sim.Exclusive("a"))
				w.Run(20 * ms)
				heir := direct.Acquire(sim.Exclusive("a"))
				w.need("the heir's grant", heir.AwaitGrant(2*lease+time.Second))
				if w.Until(100*ms, holder.Valid) || heir.Value(0) != "" {
					t.Errorf("the heir has read %q. The worker trusts its lock: %v", heir.Value(0), holder.Valid())
				}
				w.commit(w.hold(c, sim.Exclusive("b")), "later")
				w.need("a new session", c.Session(0).Current() != first)
				w.Run(500 * ms)
				if reports := w.blamesOnly(gateway); reports == 0 && from == "delivery" {
					t.Error("the gateway has not been reported")
				}
			})
		}
	}
}

// A gateway could have a frame that it has guessed stamped early. The worker would count its lease from later, and outlast it.
func TestEveryUnsignedFrameHasATokenThatItsGatewayHasNeverSeen(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	w.gateways(1)
	c, seen, unsigned, all := w.client(0), map[wire.Token]bool{}, 0, 0
	w.Tap(func(p *sim.Packet) {
		if f, ok := p.Message.(*wire.Frame); ok && p.From == c.Node {
			before := len(seen)
			for i := range f.Tokens.Len() {
				seen[f.Tokens.At(i)] = true
			}
			if all++; f.Light {
				if unsigned++; len(seen) == before {
					t.Errorf("frame %d has none", f.Number)
				}
			}
		}
	})
	holder := w.hold(c, sim.Exclusive("a"))
	for range 10 {
		w.hold(c, sim.Shared("b")).Release()
		w.Run(1500 * ms)
		w.need("a read", c.Get("b").AwaitEnd(time.Second))
	}
	if !holder.Valid() || unsigned < all*2/3 {
		t.Errorf("%d of %d frames were unsigned. The lock is held: %v", unsigned, all, holder.Valid())
	}
}

func TestACopyOfTheProfileCannotSendUnsignedFramesThroughAGateway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	gateway, c := w.gateways(1), w.client(0)
	var sent []wire.Message
	var last *wire.Frame
	w.Tap(func(p *sim.Packet) {
		if p.From == c.Node {
			sent = append(sent, p.Message)
			if f, ok := p.Message.(*wire.Frame); ok {
				last = f
			}
		}
	})
	holder, thief := w.hold(c, sim.Exclusive("a")), c.Another()
	forged := last.Next()
	forged.Light, forged.Sent, forged.Tokens = true, last.Sent, last.Tokens
	forged.Rehash()
	for _, m := range append(sent, &forged) {
		thief.Send(0, gateway, m)
	}
	if w.Run(3 * time.Second); !holder.Valid() || w.blamesOnly(nil) > 0 {
		t.Error("the worker has lost its lock")
	}
}
