package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The renewal comes 3 s before the expiry, which is less than the lease that the holder outside it has been promised.
func TestALateRenewalWithFewerPrefixesKeepsTheLocksWithinThem(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c := w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, 3*time.Second, "old/"), 5*time.Second)
	within := heldBy(t, c, ownRecord)
	heldBy(t, c, "old/held")
	c.Renew(ownFor(w, cluster.Worker, time.Hour))
	w.Run(10 * time.Second)
	stillCommits(t, within)
}

func TestOtherPrefixesWorkWhileAnOldLockIsHeld(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c := w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, time.Hour, "old/"), 0)
	old := heldBy(t, c, "old/1")
	c.Renew(ownFor(w, cluster.Worker, time.Hour, "new/"))
	stillCommits(t, heldBy(t, c, "new/1"))
	refusedWith(t, c.Get("old/2"), session.ErrForbidden)
	if !old.Lost {
		t.Error("the old lock's holder is not told")
	}
}

// List and Ping take such a refusal for an answer from the shard.
func TestOnlyTheLogRefusesATryAfterANarrowerRenewal(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c := w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, 30*time.Second, "old/"), time.Minute)
	heldBy(t, c, "old/1")
	c.Renew(ownFor(w, cluster.Worker, time.Hour))
	w.Run(time.Second)
	onEach(w.Servers(), (*sim.Node).Pause)
	probe := c.Try(sim.Shared("probe"))
	if w.Run(time.Second); probe.Err != nil {
		t.Errorf("with every node paused it gets %v", probe.Err)
	}
	onEach(w.Servers(), (*sim.Node).Resume)
	refusedWith(t, probe, session.ErrForbidden)
}

func TestARenewalDuringAnOutageKeepsTheLock(t *testing.T) {
	for gateways := range 2 {
		t.Run(fmt.Sprint(gateways, " gateways"), func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			for range gateways {
				w.AddGateway()
			}
			c := expiring(w, 8*time.Second)
			held := heldBy(t, c, ownRecord)
			onEach(w.Coordinators, (*sim.Node).Pause)
			w.Run(4 * time.Second)
			c.Renew(ownFor(w, cluster.Worker, time.Hour))
			w.Run(8 * time.Second)
			onEach(w.Coordinators, (*sim.Node).Resume)
			w.Run(5 * time.Second)
			stillCommits(t, held)
		})
	}
}

// As above, but the holder has another call under way.
func TestARenewalDuringAnOutageKeepsABusyClientsLock(t *testing.T) {
	lengthy.Test(t)
	for _, call := range []string{"waits for another lock", "has a call in flight", "has a commit in flight"} {
		t.Run(call, func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			c, waits := expiring(w, 8*time.Second), call == "waits for another lock"
			held := heldBy(t, c, ownRecord)
			var ahead *sim.Call
			other := heldBy(t, c, "own/second")
			if waits {
				ahead = heldBy(t, expiring(w, time.Hour), "own/other")
				other = c.Acquire(sim.Exclusive("own/other"))
				w.Run(100 * time.Millisecond)
			}
			onEach(w.Coordinators, (*sim.Node).Pause)
			if call == "has a commit in flight" {
				other.Commit("1")
			} else if !waits {
				other = c.Get("own/other")
			}
			w.Run(4 * time.Second)
			c.Renew(ownFor(w, cluster.Worker, time.Hour))
			w.Run(8 * time.Second)
			onEach(w.Coordinators, (*sim.Node).Resume)
			w.Run(15 * time.Second)
			stillCommits(t, held)
			if waits {
				stillCommits(t, ahead)
			}
			if other.AwaitEnd(soon); other.Err != nil || !other.Granted && !other.Ended {
				t.Errorf("the other call gets %v", other.Err)
			}
		})
	}
}

func TestALockOutsideNarrowerPrefixesCommitsNothingAfterTheOldExpiry(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c := w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, 10*time.Second, "old/"), 2*time.Second)
	outside := heldBy(t, c, "old/1")
	c.Renew(ownFor(w, cluster.Worker, time.Hour))
	w.Run(30 * time.Second)
	outside.Commit("late")
	if next := heldBy(t, w.AddClient(cluster.Worker, 0), "old/1"); !outside.Lost || next.Value(0) != "" {
		t.Errorf("lost: %v; the record has %q", outside.Lost, next.Value(0))
	}
}

// narrowEverywhere gives every shard a later certificate of a client's key, which nobody uses.
func narrowEverywhere(w *sim.World, c *sim.Client, rights cluster.Rights) {
	operator := w.AddClient(cluster.Operator, 0)
	later := w.File.EnrolWithin(w.Owner, c.Member.Credential.Key, cluster.Worker, rights.WithSerial(cluster.Serial{Issued: 1, Chosen: 1}))
	for shard := range uint16(w.Shards) {
		operator.Submit(shard, wire.Op{Verb: wire.Narrow, Credential: &later})
	}
}

func TestANarrowerCertificateBindsTheKeysOtherClients(t *testing.T) {
	w := newWorld(t, sim.Config{Shards: 2})
	old := w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, time.Hour, "old/"), 2*time.Second)
	kept, outside := heldBy(t, old, ownRecord), heldBy(t, old, "old/held")
	narrowEverywhere(w, old, ownFor(w, cluster.Worker, time.Minute))
	if w.Run(time.Second); !outside.Lost {
		t.Error("the holder is not told")
	}
	for n := range 8 {
		refusedWith(t, old.Get(fmt.Sprint("old/", n)), session.ErrForbidden)
		refusedWith(t, old.Another().Get(fmt.Sprint("old/", n)), session.ErrForbidden)
	}
	w.Run(20 * time.Second)
	stillCommits(t, kept)
	w.Run(time.Minute)
	refusedWith(t, old.Get(ownRecord), cluster.ErrExpired)
}

func TestANarrowerCertificateThatIsNotHandedInBindsWhereItIsUsed(t *testing.T) {
	w := newWorld(t, sim.Config{})
	old := w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, time.Hour, "old/"), 0)
	heldBy(t, old.AnotherWithin(ownFor(w, cluster.Worker, time.Hour).WithSerial(cluster.Serial{Issued: 1, Chosen: 1})), ownRecord)
	refusedWith(t, old.Get("old/1"), session.ErrForbidden)
}

func TestAShardThatWasDownIsShownTheNarrowerCertificate(t *testing.T) {
	w := newWorld(t, sim.Config{})
	old := w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, time.Hour, "old/"), 0)
	onEach(w.Servers(), (*sim.Node).Pause)
	old.AnotherWithin(ownFor(w, cluster.Worker, time.Hour).WithSerial(cluster.Serial{Issued: 2, Chosen: 2}.Marked(true)))
	w.Run(3 * session.Patience)
	onEach(w.Servers(), (*sim.Node).Resume)
	w.Run(5 * time.Second)
	refusedWith(t, old.Get("old/1"), session.ErrForbidden)
}

func TestANarrowedGatewayAndWorkerStillWorkTogether(t *testing.T) {
	w := newWorld(t, sim.Config{Shards: 2})
	w.AddGateway().Renew(ownFor(w, cluster.Gateway, time.Hour).WithSerial(cluster.Serial{Issued: 1, Chosen: 1}))
	w.Run(time.Second)
	c := w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, time.Hour).WithSerial(cluster.Serial{Issued: 1, Chosen: 1}), 0)
	if stillCommits(t, heldBy(t, c, ownRecord)); c.Session(0).Carrier() != 0 {
		t.Error("the worker goes direct")
	}
}

// The gateway never takes its new certificate up, so its workers see only the wider one.
func TestANarrowedGatewayKeepsOnlyWorkersThatItStillCovers(t *testing.T) {
	w := newWorld(t, sim.Config{})
	g := w.AddGateway()
	covered, outside := w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, time.Hour), 0), w.AddClient(cluster.Worker, 0)
	later := w.File.EnrolWithin(w.Owner, g.Member.Credential.Key, cluster.Gateway, ownFor(w, cluster.Gateway, time.Hour).WithSerial(cluster.Serial{Issued: 1, Chosen: 1}))
	operator := w.AddClient(cluster.Operator, 0)
	operator.Submit(0, wire.Op{Verb: wire.Narrow, Credential: &later})
	w.Run(100 * time.Millisecond)
	operator.Kill()
	w.Run(time.Second)
	if stillCommits(t, heldBy(t, covered, ownRecord)); covered.Session(0).Carrier() != 0 {
		t.Error("a worker that it covers goes direct")
	}
	held := heldBy(t, outside, "old/held")
	w.Tap(func(p *sim.Packet) {
		if f, ok := p.Message.(*wire.Frame); ok && p.To == g && p.From == outside.Node && len(f.Ops) > 0 {
			t.Error("it is given a request outside its prefixes")
		}
	})
	for n := range 10 {
		stillCommits(t, heldBy(t, outside, fmt.Sprint("old/", n)))
		w.Run(3 * time.Second)
	}
	stillCommits(t, held)
	g.Renew(later.Rights)
	w.Run(time.Minute)
	c := covered.Another()
	if stillCommits(t, heldBy(t, c, ownRecord)); c.Session(0).Carrier() != 0 {
		t.Error("it does not serve under its new certificate")
	}
}

// The leader still answers the session's last report, with a receipt that no witness is there to take.
func TestCloseDoesNotWaitForAHungShardThatWasOnlyShownACertificate(t *testing.T) {
	w := newWorld(t, sim.Config{})
	old := w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, time.Hour, "old/"), 0)
	c := old.AnotherWithin(ownFor(w, cluster.Worker, time.Hour).WithSerial(cluster.Serial{Issued: 2, Chosen: 2}.Marked(true)))
	w.Run(time.Second)
	onEach(w.Witnesses, (*sim.Node).Pause)
	w.Run(10 * time.Second)
	drained := false
	c.Do(0, func() { c.Session(0).Close(func() { drained = true }) })
	if w.Run(100 * time.Millisecond); !drained {
		t.Error("it waits")
	}
}
