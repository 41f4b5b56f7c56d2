package scenarios

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const ownRecord = sim.OwnPrefix + "1"

func ownFor(w *sim.World, role cluster.Role, d time.Duration, more ...string) cluster.Rights {
	return sim.OwnRights(role, w.Witnesses[0].Wall()+int64(d), more...)
}

func heldBy(t *testing.T, c *sim.Client, name string) *sim.Call {
	t.Helper()
	call := c.Acquire(sim.Exclusive(name))
	if !call.AwaitGrant(10 * time.Second) {
		t.Fatalf("%s is not granted %s: %v", c, name, call.Err)
	}
	return call
}

func stillCommits(t *testing.T, call *sim.Call) {
	t.Helper()
	if call.Commit("1"); !call.AwaitEnd(10*time.Second) || call.Lost {
		t.Fatalf("lost: %v; the commit gives %v", call.Lost, call.Err)
	}
}

func refusedWith(t *testing.T, call *sim.Call, want error) {
	t.Helper()
	if call.AwaitEnd(10 * time.Second); !errors.Is(call.Err, want) || !errors.Is(call.Err, session.ErrDenied) {
		t.Fatalf("got %v, not %v", call.Err, want)
	}
}

// The World fails if any secret reaches a spy. While the leader is not heard, the witnesses deliver too.
func TestAlteredClientsLearnNothingOutsideTheirPrefixes(t *testing.T) {
	lengthy.Test(t)
	w := newWorld(t, sim.Config{Shards: 2})
	direct := w.AddClient(cluster.Worker, 0)
	gateway := w.AddGateway()
	spies := w.AddSpies()
	for _, c := range []*sim.Client{direct, w.AddClient(cluster.Worker, 0)} {
		var write func()
		n := 0
		write = func() { n++; c.WriteSecrets(n%8, write) }
		write()
	}
	w.Run(4 * time.Second)
	w.Drop(sim.From(w.Coordinators...), sim.To(direct.Node, gateway))
	w.Run(4 * time.Second)
	if spies.OwnNames < 50 || spies.Refusals < 50 {
		t.Errorf("%d answers had their own names, and %d were refusals", spies.OwnNames, spies.Refusals)
	}
}

func TestARenewalThroughAFailoverKeepsTheLock(t *testing.T) {
	for _, gateways := range []int{0, 1} {
		t.Run(fmt.Sprint(gateways, " gateways"), func(t *testing.T) {
			w := newWorld(t, sim.Config{Coordinators: 2})
			for range gateways {
				w.AddGateway().Renew(ownFor(w, cluster.Gateway, 4*time.Second, "new/"))
			}
			w.Run(time.Second)
			c := w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, 3*time.Second), 0)
			call := heldBy(t, c, ownRecord)
			refusedWith(t, c.Acquire(sim.Shared("new/1")), session.ErrForbidden)
			first := c.Session(0).Current()
			w.Leader(0).Kill()
			c.Renew(ownFor(w, cluster.Worker, time.Hour, "new/"))
			for _, g := range w.Gateways {
				g.Renew(ownFor(w, cluster.Gateway, time.Hour, "new/"))
			}
			stillCommits(t, heldBy(t, c, "new/1"))
			w.Run(10 * time.Second)
			if stillCommits(t, call); c.Session(0).Current() != first || c.Session(0).Carrier() != gateways-1 {
				t.Errorf("it has another session, or the carrier %d", c.Session(0).Carrier())
			}
		})
	}
}

func TestAnExpiredKeyLosesItsLockAndIsServedAgainOnceRenewed(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c := w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, time.Second), 2*time.Second)
	c.StepWall(-time.Hour) // which must not help it
	call := heldBy(t, c, ownRecord)
	next := heldBy(t, w.AddClient(cluster.Worker, 0), ownRecord)
	if call.Valid() {
		t.Fatal("both hold the lock")
	}
	stillCommits(t, next)
	refusedWith(t, c.Get(ownRecord), cluster.ErrExpired)
	refusedWith(t, c.Another().Get(ownRecord), cluster.ErrExpired)
	c.Renew(ownFor(w, cluster.Worker, time.Hour))
	stillCommits(t, heldBy(t, c, ownRecord))
}

func TestAWorkerSendsNothingToAGatewayThatMayNotReadIt(t *testing.T) {
	w := newWorld(t, sim.Config{})
	g := w.AddGateway()
	g.Renew(ownFor(w, cluster.Gateway, time.Hour))
	w.Run(time.Second)
	c := w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, time.Hour), 0)
	call := heldBy(t, c, ownRecord)
	if c.Session(0).Carrier() != 0 {
		t.Fatal("it does not use a gateway that covers it")
	}
	c.Renew(ownFor(w, cluster.Worker, time.Hour, "new/"))
	w.Tap(func(p *sim.Packet) {
		if p.To == g && sim.Is[*wire.Frame](p) {
			t.Errorf("%s has sent it a frame", p.From)
		}
	})
	stillCommits(t, heldBy(t, c, "new/1"))
	stillCommits(t, heldBy(t, w.AddClient(cluster.Worker, 0), "new/2"))
	stillCommits(t, call)
}

func TestAnExpiredGatewayCostsNoLockAndServesAgainOnceRenewed(t *testing.T) {
	w := newWorld(t, sim.Config{})
	g := w.AddGateway()
	g.Renew(ownFor(w, cluster.Gateway, 2*time.Second))
	w.Run(time.Second)
	c := w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, time.Hour), 0)
	call := heldBy(t, c, ownRecord)
	if w.Run(10 * time.Second); c.Session(0).Carrier() != -1 || g.Gateway(0).Status().Problem != "its credential has expired" {
		t.Fatalf("the gateway says %q, and the carrier is %d", g.Gateway(0).Status().Problem, c.Session(0).Carrier())
	}
	if g.Renew(ownFor(w, cluster.Gateway, time.Hour)); !w.Until(time.Minute, func() bool { return c.Session(0).Carrier() == 0 }) {
		t.Fatalf("the gateway says %q", g.Gateway(0).Status().Problem)
	}
	stillCommits(t, call)
}

func TestARenewalFromTheNewOwnerOutlastsTheOldKey(t *testing.T) {
	w := newWorld(t, sim.Config{})
	rights := ownFor(w, cluster.Worker, time.Hour)
	renewed, left := w.AddLimited(cluster.Worker, rights, 0), w.AddLimited(cluster.Worker, rights, 0)
	call := heldBy(t, renewed, ownRecord)
	heldBy(t, left, sim.OwnPrefix+"2")
	changeTo(t, w, w.ChangeOwner())
	renewed.Renew(rights)
	w.Run(time.Second)
	changeTo(t, w, w.Change(func(f *cluster.File) { f.Issuers = nil }))
	w.Run(time.Second)
	stillCommits(t, call)
	refusedWith(t, left.Get(ownRecord), cluster.ErrRetired)
	left.Renew(rights)
	stillCommits(t, heldBy(t, left, ownRecord))
}

func TestAWorkerThatStillHoldsAWiderLockSendsNothingToANarrowGateway(t *testing.T) {
	w := newWorld(t, sim.Config{})
	g := w.AddGateway()
	g.Renew(ownFor(w, cluster.Gateway, time.Hour))
	w.Run(time.Second)
	c := w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, time.Hour, "old/"), 0)
	kept, outside := heldBy(t, c, ownRecord), heldBy(t, c, "old/1")
	c.Renew(ownFor(w, cluster.Worker, time.Hour))
	frames, promised := 0, c.Session(0).TrustedUntil()
	w.Tap(func(p *sim.Packet) {
		if p.To == g && sim.Is[*wire.Frame](p) && c.Now() < promised {
			frames++
		}
	})
	if w.Run(30 * time.Second); frames > 0 {
		t.Errorf("the gateway has had %d frames, and the lock is lost: %v", frames, outside.Lost)
	}
	if !w.Until(time.Minute, func() bool { return c.Session(0).Carrier() == 0 }) {
		t.Error("it never uses the gateway")
	}
	stillCommits(t, kept)
}

func TestAConfinedKeyGetsNoReceiptsByNamingAnothersSession(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c, spy := updater(t, w), w.AddLimited(cluster.Worker, sim.OwnRights(cluster.Worker, 0), 0)
	spy.Send(0, w.Leader(0), &wire.Hello{Session: c.Session(0).Current()})
	spy.Send(0, w.Leader(0), &wire.MACs{Receipts: true, List: make([]sig.MAC, len(w.Witnesses))})
	w.Run(10 * time.Millisecond)
	shown := w.Hold(sim.To(spy.Node), func(p *sim.Packet) bool { return sim.Is[*wire.Receipt](p) || sim.Is[*wire.Delivery](p) })
	if u := c.Update(countUp, sim.Exclusive("a")); !u.AwaitEnd(soon) || !u.Offered || len(shown.Held) > 0 {
		t.Fatalf("the other key got %d replies, and the call ended with %v (offered: %v)", len(shown.Held), u.Err, u.Offered)
	}
}

func TestAConfinedGatewayPassesReceipts(t *testing.T) {
	w := newWorld(t, sim.Config{})
	w.AddGateway().Renew(ownFor(w, cluster.Gateway, time.Hour))
	w.Run(time.Second)
	c := w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, time.Hour), 0)
	stillCommits(t, heldBy(t, c, ownRecord))
	if u := c.Update(countUp, sim.Exclusive(ownRecord)); !u.AwaitEnd(soon) || !u.Offered || c.Session(0).Carrier() != 0 {
		t.Fatalf("the call ended with %v (offered: %v), and the carrier is %d", u.Err, u.Offered, c.Session(0).Carrier())
	}
}

func TestAClockThatIsAheadEndsNoCertificate(t *testing.T) {
	for _, gateways := range []int{0, 1} {
		begin := func(t *testing.T) *sim.Client {
			w := newWorld(t, sim.Config{})
			for range gateways {
				w.AddGateway()
			}
			w.Run(time.Second)
			return w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, time.Hour), 0)
		}
		t.Run(fmt.Sprint("from the start, ", gateways, " gateways"), func(t *testing.T) {
			c := begin(t)
			c.StepWall(2 * time.Hour)
			stillCommits(t, heldBy(t, c, ownRecord))
		})
		t.Run(fmt.Sprint("a slow one is put right, ", gateways, " gateways"), func(t *testing.T) {
			c := begin(t)
			c.StepWall(-2 * time.Hour)
			call := heldBy(t, c, ownRecord)
			c.StepWall(2 * time.Hour)
			stillCommits(t, call)
		})
	}
}

func TestALockOutsideNarrowerPrefixesTakesNoOtherWithIt(t *testing.T) {
	lengthy.Test(t)
	for _, shards := range []int{1, 2} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			w := newWorld(t, sim.Config{Shards: shards})
			c, other := w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, 10*time.Second, "old/"), 2*time.Second), w.AddClient(cluster.Worker, 0)
			var claims []wire.Claim
			for n := range 8 {
				claims = append(claims, sim.Exclusive(fmt.Sprint("old/", n)))
			}
			heldBy(t, other, "old/busy")
			kept, outside, waits := heldBy(t, c, ownRecord), c.Acquire(claims...), c.Get("old/busy")
			outside.AwaitGrant(soon)
			heir, free := other.Acquire(claims...), heldBy(t, c, "old/free")
			c.Renew(ownFor(w, cluster.Worker, time.Hour))
			if !w.Until(time.Second, func() bool { return outside.Lost }) {
				t.Fatal("the holder is not told in time")
			}
			promised := c.Session(0).TrustedUntil()
			if !w.Until(300*time.Millisecond, func() bool { return free.Lost }) {
				t.Fatal("a shard is behind")
			}
			refusedWith(t, c.Get("old/free"), session.ErrForbidden)
			refusedWith(t, waits, session.ErrForbidden)
			if !heir.AwaitGrant(10*time.Second) || c.Now() < promised {
				t.Errorf("granted: %v, %v before the holder's lease ends", heir.Granted, promised-c.Now())
			}
			w.Run(20 * time.Second)
			stillCommits(t, kept)
		})
	}
}
