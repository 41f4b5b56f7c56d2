package liar_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// gateways starts some, which every later client uses. The first is honest until it gets orders.
func (w *world) gateways(n int) *sim.Node {
	for range n {
		w.AddGateway()
	}
	first := w.Gateways[0]
	first.Corrupt(w.plan(first))
	w.Run(100 * ms)
	return first
}

func TestALeaderIsCaughtThroughGatewaysToo(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, name := range []string{
		"reads-jump-write", "two-holders", "stale-value", "replay-grant", "few-signers", "release-unasked",
		"withhold-expiry", "censor-writer", "hold-writes", "late-writes", "late-most-writes", "late-client", "stale-log-time",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _ := liar.Find(name)
			w := worldFor(t, c, sim.Config{})
			w.gateways(3)
			w.catch(c, 0)
		})
	}
}

// The leader hears nothing of the gateway for 250 ms, by whichever way it comes.
func TestACarriedWriteIsNotOvertaken(t *testing.T) {
	t.Parallel()
	for _, first := range []bool{false, true} {
		w := newWorld(t, sim.Config{Witnesses: 5})
		reader := w.client(0)
		w.hold(reader, sim.Shared("cold"))
		gateway, writer := w.gateways(1), w.client(0)
		if writer.Do(0, func() { writer.Session(0).Connect(func() {}) }); !first {
			w.hold(writer, sim.Shared("cold"))
		}
		w.Run(100 * ms)
		w.delay(250*ms, sim.To(w.Leader(0)), func(p *sim.Packet) bool { return p.From == gateway || sim.Is[*wire.Offers](p) })
		write := writer.Acquire(sim.Exclusive("a"))
		w.Run(8 * ms)
		if reader.Acquire(sim.Shared("a")).AwaitGrant(200*ms) && !write.Granted {
			t.Errorf("as the session's first request (%v): %s", first, answeredAhead)
		}
	}
}

func TestALyingGatewayIsReportedAndGetsNobodyElseBlamed(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{Seed: seed, Shards: 2})
			w.work(w.client(0), sim.Shared(w.record("hot", 0)), 5*ms) // directly
			gateway := w.gateways(1)
			w.contend(20 * ms)
			w.work(w.client(0), sim.Exclusive(w.record("hot", 1)), 20*ms)
			w.Run(200 * ms)
			leader := w.Leader(0)
			w.orders[gateway] = liar.Orders{Cheat: liar.GatewayLies}
			w.Run(4 * time.Second)
			held := w.held(w.Witnesses[0])
			if i := slices.IndexFunc(held, func(v *evidence.Verdict) bool { return v.Accused != gateway.Member.Credential.Key }); i >= 0 {
				t.Error(held[i].Summary)
			}
			if len(held) == 0 || w.Leader(0) != leader {
				t.Errorf("there are %d reports, and %s leads", len(held), w.Leader(0))
			}
		})
	}
}

func TestWorkersGetFromTheWitnessesWhatTheLeaderKeepsFromTheirGateway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	w.gateways(2)
	c := w.client(2 * time.Second)
	holder := w.hold(c, sim.Exclusive("a"))
	w.Drop(sim.From(w.Coordinators...), sim.Is[*wire.Bulk])
	w.Drop(sim.Is[*wire.Respite])
	w.hold(c, sim.Exclusive("b"))
	if w.Run(5 * time.Second); !holder.Valid() {
		t.Error("the holder has lost its lock")
	}
}

// stranded returns a holder whose gateway passes on only its pleas, and a direct client that waits for its lock.
func stranded(t *testing.T) (w *world, c *sim.Client, holder, heir *sim.Call) {
	w = newWorld(t, sim.Config{})
	direct := w.client(0)
	w.gateways(1)
	c = w.client(2 * time.Second)
	holder, heir = w.hold(c, sim.Exclusive("a")), direct.Acquire(sim.Exclusive("a"))
	w.Drop(sim.From(c.Node), func(p *sim.Packet) bool { return p.To != w.Gateways[0] || sim.Is[*wire.Frame](p) })
	w.orders[w.Gateways[0]] = liar.Orders{Cheat: liar.GatewayLies}
	return w, c, holder, heir
}

func TestAGatewayCannotInventARespite(t *testing.T) {
	t.Parallel()
	w, c, holder, heir := stranded(t)
	w.Drop(sim.To(w.Witnesses...), sim.Is[*wire.Plea])
	forged := w.sent(sim.To(c.Node), sim.Is[*wire.Respite])
	if w.need("the heir's grant", heir.AwaitGrant(5*time.Second)); holder.Valid() || *forged == 0 {
		t.Errorf("after %d false respites, the holder trusts its lock: %v", *forged, holder.Valid())
	}
}

func TestAGatewayCannotKeepADeadHoldersLockByRepeatingItsPleas(t *testing.T) {
	t.Parallel()
	w, c, holder, heir := stranded(t)
	if w.Run(3 * time.Second); !holder.Valid() {
		t.Fatal("respites do not pass through the gateway")
	}
	c.Kill()
	repeats := w.sent(sim.Is[*wire.Plea])
	w.need("the heir's grant, in spite of repeats", heir.AwaitGrant(4*time.Second) && *repeats > 0)
}

func TestACarriedCallThatFindsNoRoomFailsAndLeavesNothing(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := fewSessions(t, 4)
	other, saved, denied := w.client(0), 0, 0
	w.gateways(2)
	for i, call := range w.crowd(w.client(time.Minute), 60, func(c *sim.Client, _ int) *sim.Call { return c.Apply(sim.Add("sum", 1, 0)) }) {
		switch {
		case errors.Is(call.Err, session.ErrUnavailable) && strings.Contains(call.Err.Error(), "sessions"):
			denied++
		case !call.Ended || call.Err != nil:
			t.Fatalf("call %d has ended: %v, with %v", i, call.Ended, call.Err)
		default:
			saved++
		}
	}
	if sum := w.hold(other, sim.Shared("sum")).Value(0); sum != fmt.Sprint(saved) || denied == 0 {
		t.Errorf("%d calls have added %s, and %d were denied", saved, sum, denied)
	}
	w.clears()
}

// An Apply that cited a batch of the future could run after its Once id has lapsed.
func TestAGatewayCannotMakeAWorkerCiteALaterBatch(t *testing.T) {
	t.Parallel()
	for _, borrowed := range []bool{false, true} {
		w := newWorld(t, sim.Config{Shards: 2})
		gateway, abroad := w.gateways(1), new(wire.Welcome)
		w.work(w.client(0), sim.Shared(w.record("busy", 1)), ms)
		w.Run(300 * ms)
		forged := map[*wire.Welcome]bool{}
		w.Drop(sim.Is[*wire.Welcome], func(p *sim.Packet) bool {
			m, _ := p.Message.(*wire.Welcome)
			if p.Shard == 1 {
				abroad = m
			}
			if p.Shard == 1 || forged[m] || len(m.Certificate.Signers) == 0 {
				return false
			}
			lie := *m
			if lie.Header.Index += 1000; borrowed {
				lie.Header, lie.Certificate = abroad.Header, abroad.Certificate
			}
			forged[&lie] = true
			w.After(0, func() { gateway.Send(0, p.To, &lie) })
			return true
		})
		c := w.client(0)
		w.hold(c, sim.Shared(w.record("busy", 1)))
		w.Tap(func(p *sim.Packet) {
			if f, ok := p.Message.(*wire.Frame); ok && p.Shard == 0 && f.Start != nil && f.Start.Cited > w.Witnesses[0].Witness(0).Ledger.Tip().Index {
				t.Fatalf("the worker cites batch %d (by another shard's certificate: %v)", f.Start.Cited, borrowed)
			}
		})
		w.hold(c, sim.Exclusive(w.record("a", 0)))
		w.need("the lie", len(forged) > 0)
	}
}

func TestAWorkerWithNoRouteToTheWitnessesStillConvictsTheLeader(t *testing.T) {
	t.Parallel()
	for _, start := range []func(*world){
		func(w *world) { w.AddGateway(); w.Run(100 * ms) },
		func(w *world) { w.gateways(2) }, // the first can be told to lie, and so makes no evidence
	} {
		w := newWorld(t, sim.Config{})
		start(w)
		w.Drop(sim.To(w.Servers()...), func(p *sim.Packet) bool { return p.From.Member.Credential.Role == cluster.Worker })
		c, _ := liar.Find("stale-value")
		w.catch(c, 0)
	}
}

// The gateway hands in each plea as late as the last one allows.
func TestAGatewayGainsNothingByKeepingPleasBack(t *testing.T) {
	t.Parallel()
	for _, onRespites := range []time.Duration{0, 3 * time.Second} {
		w, c, _, heir := stranded(t)
		delete(w.orders, w.Gateways[0])
		w.Run(onRespites)
		began, rounds := w.Now(), map[time.Duration]time.Duration{}
		w.Drop(sim.To(w.Witnesses...), func(p *sim.Packet) bool {
			m, ok := p.Message.(*wire.Plea)
			if ok {
				rounds[m.Asked] = cmp.Or(rounds[m.Asked], time.Duration(len(rounds)+1)*1500*ms)
				w.After(began+rounds[m.Asked]-w.Now(), func() { w.Deliver(p) })
			}
			return ok
		})
		w.Run(1700 * ms)
		if c.Kill(); !heir.AwaitGrant(c.Lease+500*ms) || len(rounds) < 3 {
			t.Errorf("after %v on respites, %d pleas were kept back, and the lock has passed on: %v", onRespites, len(rounds), heir.Granted)
		}
	}
}

func TestAGatewaysForgedRenewalsKeepNoDeadHoldersLock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	direct, gateway := w.client(0), w.gateways(1)
	c := w.client(2 * time.Second)
	w.hold(c, sim.Exclusive("a"))
	cheat, _ := liar.Find("gateway-renews-for-ever")
	w.orders[gateway] = liar.Orders{Cheat: cheat}
	w.hold(c, sim.Exclusive("b"))
	c.Pause() // this cheat needs its victim's link
	w.need("the heir's grant", direct.Acquire(sim.Exclusive("a")).AwaitGrant(c.Lease+500*ms))
	w.need("the lie", w.lied[gateway] != 0)
}

// The gateway hands in each true frame just before the lease of the last would end.
func TestAGatewayGainsNothingByKeepingRenewalsBack(t *testing.T) {
	t.Parallel()
	for _, most := range []int{1, 3} {
		w := newWorld(t, sim.Config{})
		direct, gateway := w.client(0), w.gateways(1)
		c := w.client(5 * time.Second)
		w.hold(c, sim.Exclusive("a"))
		heir := direct.Acquire(sim.Exclusive("a"))
		w.Run(2500 * ms)
		kept := map[uint64]bool{}
		w.Drop(sim.From(c.Node), func(p *sim.Packet) bool {
			f, ok := p.Message.(*wire.Frame)
			if ok && p.To == gateway && !kept[f.Number] {
				kept[f.Number] = true
				w.After(time.Duration(len(kept))*3500*ms, func() { w.Deliver(p) })
			}
			return ok || p.To != gateway
		})
		w.need("the renewals", w.within(c.Lease, func() bool { return len(kept) >= most }))
		if c.Pause(); !heir.AwaitGrant(c.Lease + 500*ms) {
			t.Errorf("%d frames that were kept back have prolonged the lease", most)
		}
	}
}

func TestAGatewayTakesNoLockInAWorkersName(t *testing.T) {
	t.Parallel()
	staysFree := func(cheat *liar.Cheat) bool {
		w := newWorld(t, sim.Config{})
		direct, gateway := w.client(0), w.gateways(1)
		c := w.client(2 * time.Second)
		w.hold(c, sim.Exclusive("a"))
		w.orders[gateway] = liar.Orders{Cheat: cheat}
		w.hold(c, sim.Exclusive("b"))
		c.Pause() // or its next frame might come first
		w.Run(200 * ms)
		w.need("the lie", cheat == nil || w.lied[gateway] != 0)
		return direct.Acquire(sim.Exclusive("unasked")).AwaitGrant(500 * ms)
	}
	if !staysFree(nil) {
		t.Fatal("the record is locked behind an honest gateway")
	}
	if !staysFree(liar.GatewayLocks) {
		t.Error("a record that no worker asked for is locked")
	}
}

func TestWitnessesReportAGatewayThatAltersASignedFrame(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	gateway := w.gateways(1)
	c, leader := w.client(0), w.Leader(0)
	w.hold(c, sim.Exclusive("a"))
	w.orders[gateway] = liar.Orders{Cheat: liar.GatewayAlters}
	c.Apply(sim.Add("sum", 100, 0))
	w.Run(time.Second)
	if w.blamesOnly(gateway); !slices.ContainsFunc(w.held(w.Witnesses[0]), func(v *evidence.Verdict) bool { return v.Charge == evidence.FalseBundle }) {
		t.Error("no witness has reported it")
	}
	w.need("the same leader", w.Leader(0) == leader)
}

// With no earlier plea to go by, a witness has only the batch that this one cites.
func TestAGatewayGainsNothingByKeepingAFirstPleaBack(t *testing.T) {
	t.Parallel()
	w, c, _, heir := stranded(t)
	delete(w.orders, w.Gateways[0])
	lastMoment, kept := w.Now()+c.Lease-200*ms, 0
	w.Drop(sim.To(w.Witnesses...), func(p *sim.Packet) bool {
		if sim.Is[*wire.Plea](p) {
			kept++
			w.After(lastMoment-w.Now(), func() { w.Deliver(p) })
		}
		return sim.Is[*wire.Plea](p)
	})
	w.need("a plea", w.within(time.Second, func() bool { return kept >= len(w.Witnesses) }))
	if c.Kill(); !heir.AwaitGrant(c.Lease + 500*ms) {
		t.Error("the lock has not passed on")
	}
}
