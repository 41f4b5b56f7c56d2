package scenarios

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// These tests let a certificate expire while the log's time of day stands still.

// outages last 5 s, and call during just before they end.
var outages = map[string]func(w *sim.World, during func()){
	"most witnesses pause": func(w *sim.World, during func()) {
		away(w, w.Witnesses[1:], (*sim.Node).Pause, during, (*sim.Node).Resume)
	},
	"the leader dies": func(w *sim.World, during func()) {
		away(w, w.Coordinators, (*sim.Node).Kill, during, (*sim.Node).Start)
	},
	"all restart": func(w *sim.World, during func()) {
		away(w, w.Servers(), (*sim.Node).Crash, during, (*sim.Node).Start)
	},
	"all pause": func(w *sim.World, during func()) {
		away(w, w.Servers(), (*sim.Node).Pause, during, (*sim.Node).Resume)
	},
	"all are suspended": func(w *sim.World, during func()) {
		w.Suspend(5 * time.Second)
		during()
	},
}

func away(w *sim.World, nodes []*sim.Node, leave func(*sim.Node), during func(), come func(*sim.Node)) {
	onEach(nodes, leave)
	w.Run(5 * time.Second)
	during()
	w.Run(100 * time.Millisecond)
	onEach(nodes, come)
}

// misleadLeader shifts the witnesses' times as the coordinators hear them, which makes them date their batches as a liar would.
func misleadLeader(w *sim.World, by time.Duration) *sim.Rule {
	return w.Drop(sim.To(w.Coordinators...), func(p *sim.Packet) bool {
		s, ok := p.Message.(*wire.Status)
		if !ok || time.Duration(s.Wall-p.From.Wall()).Abs() > by.Abs()/2 {
			return false
		}
		shifted := *s
		shifted.Wall += int64(by)
		p.From.Send(p.Shard, p.To, &shifted)
		return true
	})
}

func nobodyIsAccused(t *testing.T, w *sim.World) {
	t.Helper()
	w.Run(3 * time.Second)
	for _, n := range w.Witnesses {
		if n.Up() && len(n.Witness(0).Evidence()) > 0 {
			t.Errorf("%s has evidence: %+v", n, n.Witness(0).Evidence())
		}
	}
}

// expiring returns a worker with a long lease, whose certificate lasts for d.
func expiring(w *sim.World, d time.Duration) *sim.Client {
	return w.AddLimited(cluster.Worker, ownFor(w, cluster.Worker, d), time.Minute)
}

func TestAKeyThatExpiresDuringAnOutageIsRefusedAfterIt(t *testing.T) {
	lengthy.Test(t)
	for name, outage := range outages {
		for _, gateways := range []int{0, 1} {
			for _, wrong := range []time.Duration{0, -2 * time.Hour, 2 * time.Hour} {
				t.Run(fmt.Sprintf("%s, %d gateways, a witness's clock off by %v", name, gateways, wrong), func(t *testing.T) {
					w := newWorld(t, sim.Config{})
					for range gateways {
						w.AddGateway()
					}
					w.Run(time.Second)
					c, lasting := expiring(w, 2*time.Second), expiring(w, time.Hour)
					held, kept := heldBy(t, c, ownRecord), heldBy(t, lasting, sim.OwnPrefix+"kept")
					var late *sim.Call
					outage(w, func() {
						w.Witnesses[1].StepWall(wrong)
						c.StepWall(-time.Hour)
						held.Commit("late")
						late = c.Get(sim.OwnPrefix + "2")
						kept.Commit("1")
					})
					refusedWith(t, late, cluster.ErrExpired)
					if held.AwaitEnd(soon); held.Err == nil {
						t.Errorf("the late commit gives %v", held.Err)
					}
					if !kept.AwaitEnd(10*time.Second) || kept.Err != nil {
						t.Errorf("the other key's commit gives %v", kept.Err)
					}
					nobodyIsAccused(t, w)
				})
			}
		}
	}
}

// The leader cuts the batch in good time, and the witnesses get it after the expiry.
func TestALeaderIsNotAccusedOfABatchThatAnOutageHasMadeLate(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c, other := expiring(w, 2*time.Second), w.AddClient(cluster.Worker, time.Minute)
	held, kept := heldBy(t, c, ownRecord), heldBy(t, other, "a")
	onEach(w.Witnesses, (*sim.Node).Pause)
	held.Commit("late")
	w.Run(5 * time.Second)
	onEach(w.Witnesses, (*sim.Node).Resume)
	if kept.Commit("1"); !kept.AwaitEnd(time.Second) {
		t.Errorf("the shard does not go on: %v", kept.Err)
	}
	if held.AwaitEnd(soon); held.Err == nil {
		t.Error("the late commit is not refused")
	}
	nobodyIsAccused(t, w)
}

func TestALeaderCannotKeepAnExpiryBack(t *testing.T) {
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			c := expiring(w, 2*time.Second)
			stillCommits(t, heldBy(t, c, ownRecord))
			lie := misleadLeader(w, -time.Hour)
			w.Witnesses[1].StepWall(-2 * time.Hour)
			var late *sim.Call
			outage(w, func() {
				c.StepWall(-time.Hour)
				late = c.Acquire(sim.Exclusive(ownRecord))
			})
			if w.Run(5 * time.Second); late.Granted {
				t.Fatal("the key is served after its expiry")
			}
			lie.Remove()
			refusedWith(t, late, cluster.ErrExpired)
		})
	}
}

func TestALeaderAndAFastClockCannotBringAnExpiryForward(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c := expiring(w, time.Hour)
	held := heldBy(t, c, ownRecord)
	lie := misleadLeader(w, 2*time.Hour)
	w.Witnesses[1].StepWall(2 * time.Hour)
	w.Run(5 * time.Second)
	lie.Remove()
	stillCommits(t, held)
}

func TestAWrongClockThatTheMajorityNeedsStopsNoExpiringKey(t *testing.T) {
	for _, wrong := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		t.Run(wrong.String(), func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			c := expiring(w, time.Hour)
			stillCommits(t, heldBy(t, c, ownRecord))
			epoch := w.Certified(0).Epoch
			w.Witnesses[2].Kill()
			w.Witnesses[1].StepWall(wrong)
			for range 10 {
				w.Run(500 * time.Millisecond)
				stillCommits(t, heldBy(t, c, ownRecord))
			}
			if w.Certified(0).Epoch != epoch {
				t.Error("the leader was replaced")
			}
		})
	}
}

// The two fast clocks are most of those that can be heard, but not most of the shard's.
func TestAMinorityOfFastClocksEndsNoCertificate(t *testing.T) {
	w := newWorld(t, sim.Config{Witnesses: 5})
	held := heldBy(t, expiring(w, time.Hour), ownRecord)
	onEach(w.Witnesses[:2], func(n *sim.Node) { n.StepWall(2 * time.Hour) })
	onEach(w.Witnesses[3:], (*sim.Node).Pause)
	w.Run(5 * time.Second)
	stillCommits(t, held)
}

// With f witnesses down, the clocks that can be heard have no majority. The absent ones' last readings tell which is wrong.
func TestASlowClockBesideAbsentWitnessesKeepsNoExpiryBack(t *testing.T) {
	for _, witnesses := range []int{3, 5} {
		for _, outage := range []string{"the leader dies", "all are suspended"} {
			t.Run(fmt.Sprintf("%d witnesses, %s", witnesses, outage), func(t *testing.T) {
				w := newWorld(t, sim.Config{Witnesses: witnesses})
				c, other := expiring(w, 8*time.Second), expiring(w, time.Hour)
				held, kept := heldBy(t, c, ownRecord), heldBy(t, other, sim.OwnPrefix+"kept")
				w.Run(time.Second)
				onEach(w.Witnesses[witnesses/2+1:], (*sim.Node).Kill)
				w.Witnesses[1].StepWall(-2 * time.Hour)
				w.Run(4 * time.Second)
				outages[outage](w, func() {
					c.StepWall(-time.Hour)
					held.Commit("late")
				})
				if held.AwaitEnd(10 * time.Second); !errors.Is(held.Err, cluster.ErrExpired) {
					t.Errorf("the late commit gives %v", held.Err)
				}
				stillCommits(t, kept)
				nobodyIsAccused(t, w)
			})
		}
	}
}

func TestALeaderAndAFastClockBesideAnAbsentWitnessBringNoExpiryForward(t *testing.T) {
	w := newWorld(t, sim.Config{})
	held := heldBy(t, expiring(w, time.Hour), ownRecord)
	w.Run(time.Second)
	w.Witnesses[2].Kill()
	w.Run(5 * time.Second)
	lie := misleadLeader(w, 2*time.Hour)
	w.Witnesses[1].StepWall(2 * time.Hour)
	busy := w.AddClient(cluster.Worker, time.Minute)
	for range 10 {
		busy.Get("a")
		w.Run(500 * time.Millisecond)
	}
	lie.Remove()
	stillCommits(t, held)
}

// The witnesses hear three clocks. The leader hears only two, of which one is slow.
func TestALeaderThatHearsFewerClocksGoesOnAfterAnExpiry(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c, other := expiring(w, 6*time.Second), w.AddClient(cluster.Worker, time.Minute)
	held, kept := heldBy(t, c, ownRecord), heldBy(t, other, "a")
	w.Drop(sim.From(w.Witnesses[0]), sim.To(w.Coordinators...))
	w.Witnesses[1].StepWall(-2 * time.Hour)
	c.StepWall(-time.Hour)
	w.Run(4 * time.Second)
	w.Suspend(10 * time.Second)
	held.Commit("late")
	w.Run(time.Second)
	stillCommits(t, kept)
	if held.AwaitEnd(soon); held.Err == nil {
		t.Error("the late commit is not refused")
	}
}

func TestASilentWaiterIsGrantedNothingAfterItsExpiry(t *testing.T) {
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			held := heldBy(t, w.AddClient(cluster.Worker, time.Minute), ownRecord)
			c := expiring(w, 2*time.Second)
			late := c.Get(ownRecord)
			w.Run(500 * time.Millisecond)
			silence := w.Hold(sim.From(c.Node))
			outage(w, func() { held.Commit("new") })
			if !held.AwaitEnd(10 * time.Second) {
				t.Fatal(held.Err)
			}
			silence.Release()
			refusedWith(t, late, cluster.ErrExpired)
		})
	}
}

// refusals counts the questions that witnesses have refused a client for its expiry.
func refusals(w *sim.World, c *sim.Client) *int {
	n := new(int)
	w.Tap(func(p *sim.Packet) {
		if r, ok := p.Message.(*wire.Response); ok && p.To == c.Node && r.Problem == access.Refusal(cluster.ErrExpired).Problem {
			*n++
		}
	})
	return n
}

func TestASlowWitnessAnswersNoExpiredKeyDuringAnOutage(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c, slow := expiring(w, 2*time.Second), w.Witnesses[1]
	heldBy(t, c, ownRecord)
	refused := refusals(w, c)
	slow.StepWall(-time.Hour)
	outages["the leader dies"](w, func() {
		c.Send(0, slow, &wire.Query{Topic: "locks"})
		c.Send(0, slow, &wire.FetchChanges{Prefix: []byte(sim.OwnPrefix)})
	})
	if *refused != 2 {
		t.Errorf("it has refused %d of 2 questions", *refused)
	}
}

func TestAFeedReaderThatWaitsThroughAPauseIsRefusedAfterIt(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c := expiring(w, 2*time.Second)
	heldBy(t, c, ownRecord)
	refused, question := refusals(w, c), &wire.FetchChanges{Kind: wire.FirstPage, Prefix: []byte(sim.OwnPrefix)}
	question.After.Batch = w.Certified(0).Index + 3
	c.Send(0, w.Witnesses[0], question)
	w.Run(20 * time.Millisecond)
	w.Suspend(5 * time.Second)
	if w.Run(time.Second); *refused != 1 {
		t.Error("it is not refused")
	}
}

// With the whole ids of a transfer's sessions, a key could guess at that transfer's writes.
func TestAListOfLocksHasNoWholeSessionID(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c, other := expiring(w, time.Hour), w.AddClient(cluster.Worker, 0)
	heldBy(t, other, ownRecord)
	heldBy(t, c, sim.OwnPrefix+"2")
	id, shown := other.Session(0).Current(), ""
	w.Tap(func(p *sim.Packet) {
		if r, ok := p.Message.(*wire.Response); ok && p.To == c.Node {
			shown += string(r.JSON)
		}
	})
	c.Send(0, w.Witnesses[0], &wire.Query{Topic: "locks"})
	c.Send(0, w.Witnesses[0], &wire.Query{Topic: "sessions", Argument: []byte(id.String())})
	if w.Run(time.Second); !strings.Contains(shown, id.String()) || strings.Contains(shown, fmt.Sprintf("%x", id[:9])) {
		t.Errorf("session %x is listed as %s", id[:], shown)
	}
}

// The machine's readings of other clocks stand still with its own, so the absent witness's seems to agree with the slow one.
func TestAMachineThatStoodStillBesideAnAbsentWitnessStopsNoShard(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c, other := expiring(w, 20*time.Second), w.AddClient(cluster.Worker, time.Minute)
	held, kept := heldBy(t, c, ownRecord), heldBy(t, other, "a")
	w.Run(time.Second)
	w.Witnesses[2].Kill()
	w.Run(4 * time.Second)
	still := w.Witnesses[1]
	still.Pause()
	still.SetRate(0.001)
	w.Run(30 * time.Second)
	still.SetRate(1)
	still.Resume()
	held.Commit("late")
	w.Run(3 * time.Second)
	stillCommits(t, kept)
	if held.AwaitEnd(soon); held.Err == nil {
		t.Error("the late commit is not refused")
	}
}
