package liar_test

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// In these tests the provider has client keys, and knows its victims' sessions.

func (w *world) hold(c *sim.Client, claims ...wire.Claim) *sim.Call {
	w.t.Helper()
	call := c.Acquire(claims...)
	w.need("a grant", call.AwaitGrant(2*time.Second))
	return call
}

func (w *world) commit(call *sim.Call, values ...string) {
	w.t.Helper()
	call.Commit(values...)
	w.need("a commit", call.AwaitEnd(2*time.Second))
}

// double is a session of the provider's, made by hand, with a victim's short id.
type double struct {
	*lt.Client
	w     *world
	link  *sim.Client
	shard uint16
}

func (w *world) double(provider, victim *sim.Client, shard uint16) *double {
	log := &lt.Log{Fixture: w.Fixture, Shard: shard, Ledger: ledger.New(w.File, shard)}
	d := &double{log.Open(victim.Session(shard).Short(), provider.Member), w, provider, shard}
	d.Cited, d.Lease = w.Certified(shard).Index, time.Second
	return d
}

func (d *double) send(ops ...wire.Op) {
	f := d.Raw(d.link.Wall(), lt.Encode(ops...))
	if f.Start != nil {
		d.link.Send(d.shard, d.w.Leader(d.shard), &wire.Hello{Session: f.Session})
	}
	d.link.Send(d.shard, d.w.Leader(d.shard), &f)
}

// standIn has the leader ignore the victim, and pass it what the double is sent. It counts those deliveries.
func (d *double) standIn(victim *sim.Client) (passed *int) {
	w, leader, passed := d.w, d.w.Leader(d.shard), new(int)
	here := func(p *sim.Packet) bool { return p.Shard == d.shard }
	w.Drop(here, sim.From(victim.Node), sim.To(leader), sim.Is[*wire.Frame])
	w.Drop(here, sim.To(d.link.Node), func(p *sim.Packet) bool {
		if m, ok := p.Message.(*wire.Delivery); ok && len(m.Certificate.Signers) > 0 {
			*passed++
			w.After(0, func() { leader.Send(d.shard, victim.Node, m) })
		}
		return true
	})
	// Nor do the witnesses hear it until the double has had its say.
	w.After(100*ms, w.Hold(here, sim.From(victim.Node), sim.To(w.Witnesses...)).Release)
	return passed
}

// forget lets the cluster forget its idle sessions.
func (w *world) forget() {
	w.Suspend(wire.ForgetAfter + 2*time.Minute)
	w.Run(2 * time.Second)
}

func eachKey(t *testing.T, test func(w *world, provider, victim *sim.Client)) {
	for name, provider := range map[string]func(w *world, victim *sim.Client) *sim.Client{
		"a reader's key":        func(w *world, _ *sim.Client) *sim.Client { return w.AddClient(cluster.Reader, 0) },
		"a copy of the profile": func(_ *world, victim *sim.Client) *sim.Client { return victim.Another() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{Hasty: true})
			victim := w.client(0)
			test(w, provider(w, victim), victim)
		})
	}
}

func TestADoublesGrantIsNotTakenForOnesOwn(t *testing.T) {
	t.Parallel()
	eachKey(t, func(w *world, provider, victim *sim.Client) {
		writer, d := w.client(0), w.double(provider, victim, 0)
		w.commit(w.hold(writer, sim.Exclusive("a")), "old")
		passed, read := d.standIn(victim), victim.Acquire(sim.Shared("a"))
		w.Run(10 * ms)
		d.send(lt.Acquire(1, lock.Shared, "a"))
		w.need("the double's grant", w.Until(time.Second, func() bool { return *passed > 0 }))
		w.Drop(sim.To(provider.Node))
		d.send(lt.Release(1))
		write := w.hold(writer, sim.Exclusive("a"))
		if read.Valid() {
			w.t.Fatal("a shared and an exclusive grant are valid together")
		}
		w.commit(write, "new")
		if w.need("the victim's own grant", read.AwaitGrant(3*time.Second)); read.Value(0) != "new" {
			w.t.Errorf("it read %q", read.Value(0))
		}
	})
}

// The double's very same Apply is saved, so its answer lacks nothing but the victim's session.
func TestADoublesApplyIsNotTakenForOnesOwn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	victim := w.client(0)
	d := w.double(victim.Another(), victim, 0)
	passed, call := d.standIn(victim), victim.Apply(sim.Add("a", 1, 0))
	w.Run(10 * ms)
	d.send(lt.Add(1, d.Cited, "a"))
	w.need("the answer", call.AwaitEnd(3*time.Second) && *passed > 0)
	read := w.client(0).Get("a")
	if w.need("the read", read.AwaitEnd(time.Second)); call.Value(0) != "1" || read.Value(0) != "2" {
		t.Errorf("the Apply found %q and left %q", call.Value(0), read.Value(0))
	}
}

func TestNoOtherKeyActsInASession(t *testing.T) {
	t.Parallel()
	eachKey(t, func(w *world, provider, victim *sim.Client) {
		var last *wire.Frame
		w.Tap(func(p *sim.Packet) {
			if f, ok := p.Message.(*wire.Frame); ok && p.From == victim.Node {
				last = f
			}
		})
		held := w.hold(victim, sim.Exclusive("a"))
		release := last.Next()
		release.Sent, release.Ops = victim.Wall(), lt.Encode(lt.Release(held.Request.Op.Number))
		release.Sign(provider.Member.Key)
		provider.Send(0, w.Leader(0), &release)
		w.Run(50 * ms)
		try := w.client(0).Try(sim.Exclusive("a"))
		if try.AwaitGrant(time.Second) || !errors.Is(try.Err, session.ErrBusy) {
			w.t.Fatalf("the record is not busy: %v", try.Err)
		}
		w.commit(held, "saved")
	})
}

func TestNoOtherKeyFollowsAFrameInItsBatch(t *testing.T) {
	t.Parallel()
	eachKey(t, func(w *world, provider, victim *sim.Client) {
		held, leader := w.hold(victim, sim.Exclusive("a")), w.Leader(0)
		w.hold(provider, sim.Shared("b")) // so that its link is up
		var followed bool
		w.Tap(func(p *sim.Packet) {
			if f, ok := p.Message.(*wire.Frame); ok && p.From == victim.Node && !followed {
				followed = true
				release := f.Next()
				release.Sent, release.Acked, release.Ops = f.Sent, f.Acked, lt.Encode(lt.Release(held.Request.Op.Number))
				release.Sign(provider.Member.Key)
				w.After(5*ms, func() { provider.Send(0, leader, &release) })
			}
		})
		// The leader finds both frames as it wakes, but may still cut a batch between them.
		for range 12 {
			followed = false
			leader.Pause()
			victim.Acquire(sim.Shared("c"))
			w.Run(30 * ms)
			leader.Resume()
			w.Run(50 * ms)
			w.need("the forged frame", followed)
		}
		try := w.client(0).Try(sim.Exclusive("a"))
		if try.AwaitGrant(time.Second) || !errors.Is(try.Err, session.ErrBusy) {
			w.t.Fatalf("the record is not busy: %v", try.Err)
		}
		w.commit(held, "saved")
	})
}

func TestARevocationThatIsAcknowledgedHasBeenMade(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	retired, target, operator := w.Keys().Revoked, w.client(0).Member.Credential.Key, w.AddClient(cluster.Operator, 0)
	w.Run(50 * ms)
	d := w.double(operator.Another(), operator, 0)
	passed := d.standIn(operator)
	call := operator.Submit(0, wire.RevokeOp(0, w.File, w.File.Revoke(w.Owner, target)))
	w.Run(10 * ms)
	d.send(wire.RevokeOp(1, w.File, w.File.Revoke(w.Owner, retired.Credential.Key)))
	w.need("the answer", call.AwaitEnd(3*time.Second) && *passed > 0)
	if w.Run(50 * ms); !w.Witnesses[0].Witness(0).Ledger.Revoked(target) {
		t.Error("the key is not revoked")
	}
}

// whole demands that a transfer shows in both its records.
func (w *world) whole(from, to string) {
	w.t.Helper()
	read := w.client(0).Acquire(sim.Shared(from), sim.Shared(to))
	if w.need("the read", read.AwaitGrant(15*time.Second)); read.Value(0) != "debited" || read.Value(1) != "credited" {
		w.t.Errorf("the records are %q and %q", read.Value(0), read.Value(1))
	}
}

func TestADoublesLockIsNotTakenForAPin(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Shards: 2})
	w.Run(3 * time.Second) // for each shard to move to its own leader
	from, to, victim := w.record("a", 0), w.record("b", 1), w.client(0)
	d := w.double(w.client(0), victim, 1)
	passed, call := d.standIn(victim), victim.Acquire(sim.Exclusive(from), sim.Exclusive(to))
	w.Run(30 * ms)
	d.send(lt.Acquire(1, lock.Exclusive, to))
	w.Run(30 * ms)
	d.send(lt.Release(1))
	w.need("the grant", call.AwaitGrant(3*time.Second) && *passed > 0)
	call.Commit("debited", "credited")
	w.need("the commit", call.AwaitEnd(5*time.Second))
	w.whole(from, to)
}

// keep runs for a while, and returns a way to have a shard's leader stamp the messages of one kind that it got meanwhile.
func (w *world) keep(shard uint16, kind sim.Match) (stamp func()) {
	var kept []*sim.Packet
	tap := w.Tap(func(p *sim.Packet) {
		if kind(p) && p.Shard == shard && p.To == w.Leader(shard) {
			kept = append(kept, p)
		}
	})
	w.Run(3 * time.Second)
	tap.Remove()
	w.need("something to keep", len(kept) > 0)
	return func() {
		for _, p := range kept {
			p.To = w.Leader(shard)
			w.Deliver(p)
		}
	}
}

func TestNoticesOfAnotherLifeExpireNobody(t *testing.T) {
	t.Parallel()
	eachKey(t, func(w *world, provider, victim *sim.Client) {
		w.double(provider, victim, 0).send(lt.Acquire(1, lock.Shared, "any"))
		stamp := w.keep(0, sim.Is[*wire.Notice])
		w.forget()
		held := w.hold(victim, sim.Exclusive("a"))
		w.Drop(sim.From(w.Coordinators...), sim.To(victim.Node))
		stamp()
		if w.client(0).Acquire(sim.Exclusive("a")).AwaitGrant(500*ms) || !held.Valid() {
			w.t.Error("the holder's lock has passed on")
		}
	})
}

// oldOutcome has the provider make an outcome for the first transfer of its victim's short id, between shards 0
// and 1. Once the provider's sessions are forgotten, the victim is granted such a transfer.
func oldOutcome(t *testing.T, provoke func(w *world, home, pin *double)) (w *world, victim *sim.Client, call *sim.Call, stamp func()) {
	t.Parallel()
	w = newWorld(t, sim.Config{Shards: 2, Hasty: true})
	w.Run(3 * time.Second)
	victim = w.client(0)
	provider := victim.Another()
	home, pin := w.double(provider, victim, 0), w.double(provider, victim, 1)
	home.send()
	pin.send()
	provoke(w, home, pin)
	stamp = w.keep(1, sim.Is[*wire.Carried])
	w.forget()
	return w, victim, w.hold(victim, sim.Exclusive(w.record("a", 0)), sim.Exclusive(w.record("b", 1))), stamp
}

func pinTo(home wire.Ref, name string) []wire.Op {
	pin := lt.Acquire(1, lock.Shared, name)
	pin.Verb, pin.Across = wire.Pin, &wire.Across{Home: home}
	return []wire.Op{pin, {Verb: wire.Abandon, Number: 1}}
}

func decideFor(pin wire.Ref, name string) []wire.Op {
	return []wire.Op{lt.Acquire(1, lock.Shared, name), {Verb: wire.Decide, Number: 1, Across: &wire.Across{Legs: wire.Legs{{Pin: pin}}}}}
}

func TestAnOldAbortedHalvesNoTransfer(t *testing.T) {
	w, victim, call, stamp := oldOutcome(t, func(w *world, home, pin *double) {
		pin.send(pinTo(wire.Ref{Session: home.ID, Op: 1}, w.record("any", 1))...)
	})
	w.Drop(sim.To(victim.Node))
	call.Commit("debited", "credited")
	w.Run(50 * ms)
	victim.Kill() // the home has committed, and the pin is left to the witnesses
	late := w.Hold(sim.Is[*wire.Carried], sim.To(w.Coordinators...), func(p *sim.Packet) bool { return p.Shard == 1 })
	w.need("an orphan", w.Until(10*time.Second, func() bool {
		orphans, _ := w.Witnesses[0].Witness(1).Ledger.Unfinished()
		return orphans > 0
	}))
	stamp()
	w.Run(20 * ms)
	late.Release()
	w.whole(w.record("a", 0), w.record("b", 1))
}

// keepsItsPin demands that a transfer holds its record in shard 1, and can commit.
func (w *world) keepsItsPin(call *sim.Call) {
	w.t.Helper()
	second := w.client(0).Acquire(sim.Exclusive(w.record("b", 1)))
	if second.AwaitGrant(100 * ms) {
		w.t.Fatal("the pin has passed on")
	}
	second.Release()
	w.commit(call, "debited", "credited")
	w.whole(w.record("a", 0), w.record("b", 1))
}

func TestAnOldCommittedEndsNoPin(t *testing.T) {
	w, _, call, stamp := oldOutcome(t, func(w *world, home, pin *double) {
		home.send(decideFor(wire.Ref{Shard: 1, Session: pin.ID, Op: 1}, w.record("any", 0))...)
	})
	stamp()
	w.keepsItsPin(call)
}

func TestNamingAnothersHomeOrPinDoesNothingToIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Shards: 2})
	w.Run(3 * time.Second)
	provider, victim := w.client(0), w.client(0)
	call := w.hold(victim, sim.Exclusive(w.record("a", 0)), sim.Exclusive(w.record("b", 1)))
	for _, name := range []string{"any", "another"} { // a home's first orphan bars only itself
		w.double(w.client(0), victim, 1).send(pinTo(wire.Ref{Session: victim.Session(0).Current(), Op: 1}, w.record(name, 1))...)
	}
	w.double(provider, victim, 0).send(decideFor(wire.Ref{Shard: 1, Session: victim.Session(1).Current(), Op: 1}, w.record("any", 0))...)
	w.keep(1, func(p *sim.Packet) bool {
		m, ok := p.Message.(*wire.Carried)
		return ok && slices.ContainsFunc(m.Parcel.Facts, func(f wire.Fact) bool { return f.Kind == wire.Committed })
	})
	w.keepsItsPin(call)
}

// Checking an order's signature holds up the whole shard, so only an operator gets one checked, and none after a false one.
func TestFalseOrdersCostAtMostOneCheck(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	keys, target := w.Keys(), w.client(0)
	w.Run(50 * ms)
	// This one is true, so a check would bring it into force.
	order := wire.RevokeOp(0, w.File, w.File.Revoke(w.Owner, target.Member.Credential.Key))
	forged := wire.Op{Verb: wire.Revoke, Revocation: &cluster.Revocation{Signature: keys.Reader.Key.Sign(sig.Hash{})}}
	for _, m := range []*cluster.Member{keys.Reader, keys.Worker, keys.Revoked, w.Client(cluster.Operator, 99)} {
		link := w.AddClient(cluster.Reader, 0)
		link.Member = m
		d := w.double(link, target, 0)
		if m.Credential.Role == cluster.Operator {
			d.send(forged, order)
		} else {
			d.send(order)
		}
		w.Run(50 * ms)
		book := w.Witnesses[0].Witness(0).Ledger
		if _, stamped := book.Holder(d.ID); !stamped || book.Revoked(target.Member.Credential.Key) {
			t.Errorf("a %v's frame: stamped %v, and its last order checked %v", m.Credential.Role, stamped, book.Revoked(target.Member.Credential.Key))
		}
	}
}

// An operator who is refused a short id needs the whole one to evict by.
func TestDoublesHideNoSessionFromAnOperator(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	provider, victim, operator := w.AddClient(cluster.Reader, 0), w.client(0), w.AddClient(cluster.Operator, 0)
	w.hold(victim, sim.Exclusive("a"))
	id := victim.Session(0).Current()
	for sent := 0; sent < listing.MaxListed; w.Run(ms) {
		d := w.double(provider, victim, 0)
		if f := d.Raw(provider.Wall(), nil); f.Session.Compare(id) < 0 {
			sent++
			provider.Send(0, w.Leader(0), &f)
		}
	}
	w.Run(50 * ms)
	var found []listing.Session
	w.Tap(func(p *sim.Packet) {
		if m, ok := p.Message.(*wire.Response); ok && json.Unmarshal(m.JSON, &found) != nil {
			t.Error(m.Problem)
		}
	})
	operator.Send(0, w.Witnesses[0], &wire.Query{Topic: "sessions", Argument: []byte(id.String())})
	if w.Run(50 * ms); len(found) < 2 || !slices.ContainsFunc(found, func(s listing.Session) bool { return s.ID == id }) {
		t.Errorf("of %d sessions, none is the victim's", len(found))
	}
}
