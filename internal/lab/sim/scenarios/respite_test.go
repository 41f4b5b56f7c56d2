package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// pleading returns a holder of which only pleas arrive, in a shard that works, and its heir.
func pleading(t *testing.T, w *sim.World) (c *sim.Client, holder, heir *sim.Call) {
	t.Helper()
	c = w.AddClient(cluster.Worker, 5*time.Second)
	holder = hold(t, c, "a")
	heir = w.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive("a"))
	onlyPleas(w, c)
	return c, holder, heir
}

func onlyPleas(w *sim.World, c *sim.Client) {
	w.Drop(sim.From(c.Node), func(p *sim.Packet) bool { return !sim.Is[*wire.Plea](p) })
}

func passesOn(t *testing.T, w *sim.World, holder, heir *sim.Call) {
	t.Helper()
	var stopped time.Duration
	if !w.Until(soon, func() bool {
		if holder.Valid() {
			stopped = w.Now()
		}
		return heir.Granted
	}) {
		t.Fatal("the lock does not pass on")
	}
	if margin := w.Now() - stopped; margin < 500*time.Millisecond {
		t.Errorf("the heir starts %v after the holder stops", margin)
	}
}

func TestAHolderKeepsItsLockWhileAMajorityHearsIt(t *testing.T) {
	for _, lease := range []time.Duration{time.Second, 5 * time.Second, time.Minute} {
		t.Run(lease.String(), func(t *testing.T) {
			w := newWorld(t, sim.Config{Witnesses: 5})
			c := w.AddClient(cluster.Worker, lease)
			holder := hold(t, c, "a")
			for _, n := range append(w.Witnesses[:2:2], w.Coordinators...) {
				n.Kill()
			}
			// The command run stops its program when a tenth of the lease is left.
			ending := func() bool { return !holder.Valid() || c.Session(0).TrustedUntil()-c.Now() <= lease/10 }
			if w.Until(lease+10*time.Second, ending) {
				t.Fatal("the lock is lost, or about to be")
			}
			w.Coordinators[0].Start()
			commit(t, holder, "1")
		})
	}
}

func TestRespitesOfAMinorityKeepNoLock(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c, holder, heir := pleading(t, w)
	w.Drop(sim.From(c.Node), sim.To(w.Witnesses[1:]...))
	passesOn(t, w, holder, heir)
}

// The third witness has timed the whole silence, and tells the restarted one so.
func TestARespiteOutlivesItsWitness(t *testing.T) {
	for name, restart := range map[string]func(*sim.Node){"restart": (*sim.Node).Restart, "reboot": (*sim.Node).Reboot} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			c, holder, heir := pleading(t, w)
			w.Drop(sim.From(c.Node), sim.To(w.Witnesses[2]))
			if w.Run(12200 * time.Millisecond); !holder.Valid() {
				t.Fatal("the lock is lost")
			}
			w.Isolate(c.Node)
			restart(w.Witnesses[0])
			passesOn(t, w, holder, heir)
		})
	}
}

// A leader may keep a notice for as long as it likes.
func TestARespiteAfterANoticeCountsForNothing(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c, holder, heir := pleading(t, w)
	unheard := w.Drop(sim.From(c.Node), sim.To(w.Witnesses[2]))
	if w.Run(8 * time.Second); !holder.Valid() {
		t.Fatal("the lock is lost")
	}
	unheard.Remove()
	w.Drop(sim.From(c.Node), sim.To(w.Witnesses[1]))
	passesOn(t, w, holder, heir)
}

func TestOnlyALivingSessionsOwnPleaIsHeard(t *testing.T) {
	for _, name := range []string{"forged", "evicted"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			c, holder, heir := pleading(t, w)
			if name == "evicted" {
				w.AddClient(cluster.Operator, 0).Submit(0, wire.Op{Verb: wire.Evict, Session: c.Session(0).Current()})
			} else {
				var forge func()
				forge = func() {
					for _, n := range w.Witnesses {
						c.Send(0, n, &wire.Plea{Respite: wire.Respite{Session: c.Session(0).Current(), Asked: c.Now()}})
					}
					w.After(time.Second, forge)
				}
				w.Drop(func(p *sim.Packet) bool { m, ok := p.Message.(*wire.Plea); return ok && m.MAC != [16]byte{} })
				forge()
			}
			passesOn(t, w, holder, heir)
		})
	}
}

// That witness passes its frames on, but no certificate comes back.
func TestAClientThatReachesOnlyAMinorityLosesItsLocksAndPlaces(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c, other := w.AddClient(cluster.Worker, 5*time.Second), w.AddClient(cluster.Worker, 0)
	first := hold(t, other, "awaited")
	holder := hold(t, c, "held")
	c.Acquire(sim.Exclusive("awaited"))
	w.Run(time.Second)
	cut := slices.Concat(w.Witnesses[1:], w.Coordinators)
	w.Drop(sim.From(c.Node), sim.To(cut...))
	w.Drop(sim.From(cut...), sim.To(c.Node))
	first.Release()
	passesOn(t, w, holder, other.Acquire(sim.Exclusive("held")))
	hold(t, other, "awaited")
}

// The client reaches two witnesses of three, of which one is cut off from the shard. So it gets respites, but no certificate.
func TestRespitesKeepNoLockThatWasReleased(t *testing.T) {
	lengthy.Test(t)
	for _, name := range []string{"alone", "beside another"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			c := w.AddClient(cluster.Worker, 5*time.Second)
			released := hold(t, c, "a")
			var kept *sim.Call
			if name != "alone" {
				kept = hold(t, c, "b")
			}
			heir := w.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive("a"))
			for i, n := range []*sim.Node{w.Witnesses[0], c.Node} {
				cut := slices.Concat(w.Witnesses[i+1:], w.Coordinators)
				w.Drop(sim.From(n), sim.To(cut...))
				w.Drop(sim.From(cut...), sim.To(n))
			}
			if w.Run(15 * time.Second); !released.Valid() {
				t.Fatal("the lock is lost")
			}
			if released.Release(); !heir.AwaitGrant(3 * time.Second) {
				t.Error("the lock does not pass on")
			}
			if w.Run(10 * time.Second); kept != nil && !kept.Valid() {
				t.Error("the other lock is lost")
			}
		})
	}
}

func TestALockWhoseReleaseCannotArrivePassesOnBesideAnother(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c, other := w.AddClient(cluster.Worker, 5*time.Second), w.AddClient(cluster.Worker, 0)
	kept, released := hold(t, c, "a"), hold(t, c, "b")
	heir, next := other.Acquire(sim.Exclusive("a")), other.Acquire(sim.Exclusive("b"))
	onlyPleas(w, c)
	if w.Run(10 * time.Second); !released.Valid() {
		t.Fatal("the lock is lost")
	}
	released.Release()
	if passesOn(t, w, kept, heir); !next.AwaitGrant(time.Second) {
		t.Error("the lock that was released does not pass on")
	}
}

// A commit that stays with its client has a known outcome, so it must not leave with the release.
func TestAReleaseLeavesInAnOutageWithoutTheCommits(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c := w.AddClient(cluster.Worker, 5*time.Second)
	written, released := hold(t, c, "a"), hold(t, c, "b")
	for _, n := range w.Coordinators {
		n.Kill()
	}
	w.Run(10 * time.Second)
	written.Commit("1")
	released.Release()
	w.Run(5 * time.Second)
	c.Kill()
	w.Coordinators[0].Start()
	other := w.AddClient(cluster.Worker, 0)
	if !other.Acquire(sim.Exclusive("b")).AwaitGrant(3 * time.Second) {
		t.Error("the release did not leave")
	}
	expectValue(t, other, "a", "")
}

func TestRollingRebootsDoNotStretchADeadHoldersLease(t *testing.T) {
	const lease = 20 * time.Second
	w := newWorld(t, sim.Config{})
	c := w.AddClient(cluster.Worker, lease)
	hold(t, c, "a")
	c.Kill()
	died := w.Now()
	heir := w.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive("a"))
	for n := 0; !heir.AwaitGrant(2500*time.Millisecond) && w.Now()-died < 2*lease; n++ {
		w.Witnesses[n%len(w.Witnesses)].Reboot()
	}
	knownbug.Shows(t, "reboots-keep-dead-holders-lock", !heir.Granted, "a dead holder's lock is still held after two leases")
	if !heir.AwaitGrant(wire.RespiteFor(lease) + time.Second) {
		t.Error("the lock is not freed once the reboots have ended")
	}
}

// Each witness hears the holder only just before it reboots. So the witnesses know no more than in the test above, but the holder lives.
func TestRespitesThatNoWitnessRemembersAreKept(t *testing.T) {
	const lease = 20 * time.Second
	w := newWorld(t, sim.Config{})
	c := w.AddClient(cluster.Worker, lease)
	holder := hold(t, c, "a")
	heir := w.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive("a"))
	heir.Changed = func() {
		if left := c.Session(0).TrustedUntil() - c.Now(); heir.Granted && !heir.Lost && !heir.Ended && left > 0 {
			t.Errorf("the heir starts, and the holder was told to count on %v more", left)
		}
	}
	var next *sim.Node
	answered := false
	w.Drop(sim.From(c.Node), func(p *sim.Packet) bool { return !sim.Is[*wire.Plea](p) || p.To != next })
	w.Tap(func(p *sim.Packet) { answered = answered || sim.Is[*wire.Respite](p) })
	for n := range 15 {
		w.Run(1500 * time.Millisecond)
		next, answered = w.Witnesses[n%len(w.Witnesses)], false
		w.Until(1100*time.Millisecond, func() bool { return answered })
		w.Run(5 * time.Millisecond)
		next.Reboot()
		next = nil
	}
	if !holder.Valid() || heir.Granted {
		t.Fatalf("the holder has the lock: %v; the heir: %v", holder.Valid(), heir.Granted)
	}
	passesOn(t, w, holder, heir)
}

func TestAWitnessThatHasBeenAwayGivesRespitesAgain(t *testing.T) {
	for _, c := range []struct{ from, away time.Duration }{{3 * time.Second, 500 * time.Millisecond}, {3 * time.Second, 7 * time.Second}, {0, 7 * time.Second}} {
		t.Run(fmt.Sprint(c.away, " from ", c.from), func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			holder := hold(t, w.AddClient(cluster.Worker, 5*time.Second), "a")
			for _, n := range w.Coordinators {
				n.Kill()
			}
			w.Run(c.from)
			w.Witnesses[0].Kill()
			w.Run(c.away)
			w.Witnesses[0].Start()
			if w.Run(6 * time.Second); !holder.Valid() {
				t.Fatal("the lock is lost too early")
			}
			w.Witnesses[1].Kill()
			if w.Run(8 * time.Second); !holder.Valid() {
				t.Error("the lock is lost, though two good witnesses of three answer throughout")
			}
		})
	}
}

// Over so long a time, the clocks may have drifted by more than the lease and the witness's age together.
func TestAWitnessThatMissedALongOutageGivesRespitesAgain(t *testing.T) {
	w := newWorld(t, sim.Config{})
	holder := hold(t, w.AddClient(cluster.Worker, time.Second), "a")
	for _, n := range append(w.Witnesses[:1:1], w.Coordinators...) {
		n.Kill()
	}
	w.Run(50 * (w.Now() + 2*time.Second))
	w.Witnesses[0].Start()
	if w.Run(time.Second); !holder.Valid() {
		t.Fatal("the lock is lost too early")
	}
	w.Witnesses[1].Kill()
	w.Run(2 * time.Second)
	knownbug.Shows(t, "returned-witness-gives-no-respite", !holder.Valid(), "a holder loses its lock though two good witnesses of three answer it throughout")
}

// The second witness gives a respite and then notice, which the leader keeps. It must not seem to have been merely away.
func TestANoticeOutlivesItsWitness(t *testing.T) {
	lengthy.Test(t)
	for name, restart := range map[string]func(*sim.Node){"running": func(*sim.Node) {}, "restart": (*sim.Node).Restart, "reboot": (*sim.Node).Reboot} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			c, holder, heir := pleading(t, w)
			w.Run(4 * time.Second)
			unheard := w.Drop(sim.From(c.Node), sim.To(w.Witnesses[1]))
			var kept *wire.Notice
			w.Tap(func(p *sim.Packet) {
				if m, ok := p.Message.(*wire.Notice); ok && p.From == w.Witnesses[1] && p.To == w.Leader(0) {
					kept = m
				}
			})
			if w.Run(8 * time.Second); !holder.Valid() || kept == nil {
				t.Fatalf("cannot stage: the holder has the lock: %v; the notice is %v", holder.Valid(), kept)
			}
			w.Drop(sim.Is[*wire.Silences]) // or it would give notice again at once
			restart(w.Witnesses[1])
			unheard.Remove()
			w.Run(2 * time.Second)
			w.Drop(sim.From(c.Node), sim.To(w.Witnesses[2]))
			var use func()
			use = func() {
				w.Witnesses[1].Send(0, w.Leader(0), kept)
				w.After(20*time.Millisecond, use)
			}
			use()
			passesOn(t, w, holder, heir)
		})
	}
}
