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

func TestAGatewaysForgeryFreesNoTrustedLockAndWritesNothing(t *testing.T) {
	t.Parallel()
	const lease = 2 * time.Second
	for _, cheat := range liar.Forgeries {
		t.Run(cheat.Name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{})
			direct, gateway := w.client(0), w.gateways(1)
			c := w.client(lease)
			w.hold(c, sim.Shared("earlier")).Release()
			w.Run(50 * ms)
			w.orders[gateway] = liar.Orders{Cheat: cheat}
			first, holder := c.Session(0).Current(), w.hold(c, sim.Exclusive("a"))
			heir := direct.Acquire(sim.Exclusive("a"))
			if heir.AwaitGrant(2*lease) || !holder.Valid() {
				t.Fatalf("the heir has the lock: %v. The worker trusts it: %v", heir.Granted, holder.Valid())
			}
			w.need("the lie", w.lied[gateway] != 0)
			w.commit(holder, "true")
			w.need("the worker's value", heir.AwaitGrant(time.Second) && heir.Value(0) == "true")
			w.need("the same session", c.Session(0).Current() == first)
			w.blamesOnly(gateway)
		})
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
	forged.Light, forged.Sent, forged.Tokens = true, last.Sent, wire.Tokens{}.With(wire.Token{1})
	forged.Rehash()
	for _, m := range append(sent, &forged) {
		thief.Send(0, gateway, m)
	}
	if w.Run(3 * time.Second); !holder.Valid() || w.blamesOnly(nil) > 0 {
		t.Error("the worker has lost its lock")
	}
}
