package scenarios

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func countUp(records []session.Record) []wire.Write {
	n, _ := strconv.Atoi(string(records[0].Value))
	return []wire.Write{{Value: []byte(strconv.Itoa(n + 1))}}
}

// updater returns a client whose session has a certified part, as it needs before it uses a receipt.
func updater(t *testing.T, w *sim.World) *sim.Client {
	t.Helper()
	c := w.AddClient(cluster.Worker, 0)
	expectValue(t, c, "unused", "")
	return c
}

// distance makes every link to or from a witness take so much longer, there and back.
func distance(w *sim.World, trip time.Duration) {
	w.Drop(func(p *sim.Packet) bool {
		far := sim.From(w.Witnesses...)(p) || sim.To(w.Witnesses...)(p)
		if far {
			w.After(trip/2, func() { w.Deliver(p) })
		}
		return far
	})
}

// handOffs has so many writers on each of so many clients count up one record, and returns how many times a second they do.
func handOffs(t *testing.T, w *sim.World, n, each int) int {
	const span = 250 * time.Millisecond
	var clients []*sim.Client
	for range n {
		clients = append(clients, updater(t, w))
	}
	found := map[string]bool{}
	var post func(*sim.Client)
	post = func(c *sim.Client) {
		u := c.Update(countUp, sim.Exclusive("hot"))
		u.Changed = func() {
			if !u.Ended {
				return
			}
			if u.Err != nil || u.Stale || found[u.Value(0)] {
				w.Failf("a writer found %q, and ended with %v (stale: %v)", u.Value(0), u.Err, u.Stale)
			}
			found[u.Value(0)] = true
			post(c)
		}
	}
	for _, c := range slices.Repeat(clients, each) {
		post(c)
	}
	w.Run(span)
	before := len(found)
	w.Run(span)
	return (len(found) - before) * int(time.Second/span)
}

func TestAHotRecordChangesHandsWithoutWaitingForFarWitnesses(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, trip := range []time.Duration{0, 2 * time.Millisecond, 10 * time.Millisecond} {
		t.Run(trip.String(), func(t *testing.T) {
			w := newWorld(t, sim.Config{Latency: 400 * time.Microsecond, CheckpointAfter: 1 << 30})
			distance(w, trip)
			rate := handOffs(t, w, 24, 1)
			if t.Log(rate, "hand-offs a second"); rate < 600 {
				t.Errorf("only %d hand-offs a second", rate)
			}
		})
	}
}

func TestAHotRecordChangesHandsEarlyThroughGateways(t *testing.T) {
	w := newWorld(t, sim.Config{Latency: 400 * time.Microsecond, CheckpointAfter: 1 << 30})
	distance(w, 10*time.Millisecond)
	w.AddGateway()
	w.AddGateway()
	w.Run(2 * time.Second)
	w.Drop(sim.To(w.Servers()...), func(p *sim.Packet) bool { return p.From.Member.Credential.Role == cluster.Worker })
	rate := handOffs(t, w, 24, 1)
	if t.Log(rate, "hand-offs a second"); rate < 250 {
		t.Errorf("only %d hand-offs a second", rate)
	}
}

func TestAClientPassesARecordAmongItsOwnCalls(t *testing.T) {
	w := newWorld(t, sim.Config{Latency: 400 * time.Microsecond, CheckpointAfter: 1 << 30})
	distance(w, 10*time.Millisecond)
	rate := handOffs(t, w, 2, 100)
	if t.Log(rate, "hand-offs a second"); rate < 5000 {
		t.Errorf("only %d hand-offs a second", rate)
	}
}

func TestAnUpdateThatWritesNothingDoesNotPassTheLargeCommitBeforeIt(t *testing.T) {
	w := newWorld(t, sim.Config{Latency: 400 * time.Microsecond})
	distance(w, 10*time.Millisecond)
	c := updater(t, w)
	commit(t, hold(t, c, "hot"), "0")
	var updates []*sim.Update
	for n := range 100 {
		updates = append(updates, c.Update(func([]session.Record) []wire.Write {
			if n%10 == 9 {
				return nil
			}
			return []wire.Write{{Value: make([]byte, 1000)}}
		}, sim.Exclusive("hot")))
	}
	for n, u := range updates {
		if !u.AwaitEnd(soon) || u.Stale {
			t.Fatalf("update %d ended with %v (stale: %v)", n, u.Err, u.Stale)
		}
	}
}

// voidReceipt has a client commit on a receipt whose batch no witness gets, and kills the leader.
// Nobody else hears from the client until the rule is removed.
func voidReceipt(t *testing.T, w *sim.World, c *sim.Client) (*sim.Update, *sim.Rule) {
	t.Helper()
	leader := w.Leader(0)
	w.Drop(sim.From(leader), sim.IsBatch)
	muted := w.Drop(sim.From(c.Node), func(p *sim.Packet) bool { return p.To != leader })
	u := c.Update(countUp, sim.Exclusive("a"))
	if w.Run(10 * time.Millisecond); !u.Guessed || u.Ended {
		t.Fatalf("no commit waits on the receipt: %v", u.Err)
	}
	leader.Kill()
	return u, muted
}

func TestAnEarlyCommitOutlivesAFailoverThatGivesTheSameValues(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c := updater(t, w)
	u, muted := voidReceipt(t, w, c)
	if muted.Remove(); !u.AwaitEnd(soon) || u.Stale {
		t.Fatalf("it ended with %v (stale: %v)", u.Err, u.Stale)
	}
	expectValue(t, c, "a", "1")
}

func TestAnEarlyCommitRunsAgainAfterAFailoverThatGivesOtherValues(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c, rival := updater(t, w), updater(t, w)
	u, muted := voidReceipt(t, w, c)
	commit(t, hold(t, rival, "a"), "10")
	if muted.Remove(); !u.AwaitEnd(soon) || !u.Stale {
		t.Fatalf("it ended with %v (stale: %v)", u.Err, u.Stale)
	}
	expectValue(t, c, "a", "11")
	w.Run(time.Second)
	pieces := w.Witnesses[0].Witness(0).Evidence()
	if len(pieces) != 1 || pieces[0].Charge != evidence.VoidReceipt {
		t.Fatalf("an honest failover has left %+v, and not one report of the receipt", pieces)
	}
}

func TestAnEarlyCommitWhoseRequestIsThenRefusedIsNoSuccess(t *testing.T) {
	w := newWorld(t, sim.Config{})
	u, muted := voidReceipt(t, w, updater(t, w))
	freeze := w.AddClient(cluster.Operator, 0).Submit(0, wire.Op{Verb: wire.Freeze, Freeze: new(w.File.Freeze(w.Owner, cluster.Frozen, 1))})
	if !freeze.AwaitEnd(soon) {
		t.Fatal(freeze.Err)
	}
	muted.Remove()
	if u.AwaitEnd(soon); !errors.Is(u.Err, session.ErrFrozen) {
		t.Fatalf("it ended with %v", u.Err)
	}
}

func TestAStaleCommitWhoseCallerHasGoneReleasesItsLock(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c, rival := updater(t, w), updater(t, w)
	u, muted := voidReceipt(t, w, c)
	commit(t, hold(t, rival, "a"), "10")
	u.GiveUp(context.Canceled)
	if u.AwaitEnd(soon); !errors.Is(u.Err, session.ErrUnknownOutcome) {
		t.Fatalf("it ended with %v", u.Err)
	}
	muted.Remove()
	expectValue(t, c, "a", "10")
}

func TestAClientThatClosesOnAStaleEarlyCommitLeavesNoLock(t *testing.T) {
	for _, stays := range []bool{false, true} {
		t.Run(strconv.FormatBool(stays), func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			c, rival := w.AddClient(cluster.Worker, 5*time.Minute), updater(t, w)
			expectValue(t, c, "unused", "")
			_, muted := voidReceipt(t, w, c)
			commit(t, hold(t, rival, "a"), "10")
			if !stays {
				w.Drop(sim.To(c.Node), sim.Is[*wire.Delivery])
			}
			drained := false
			c.Do(0, func() { c.Session(0).Close(func() { drained = true }) })
			muted.Remove()
			if w.Run(2 * time.Second); drained != stays {
				t.Errorf("it has heard its answers: %v, and has drained: %v", stays, drained)
			}
			if c.Stop(); !rival.Try(sim.Exclusive("a")).AwaitGrant(soon) {
				t.Error("its lock is still held")
			}
		})
	}
}

func TestAnUpdateThatBeginsInAnOutageSendsNoCommit(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c := updater(t, w)
	w.Drop(sim.Is[*wire.Countersigned])
	w.Drop(sim.From(w.Witnesses...), sim.To(c.Node))
	w.Run(150 * time.Millisecond)
	u := c.Update(countUp, sim.Exclusive("a"))
	w.Run(100 * time.Millisecond)
	u.GiveUp(context.Canceled)
	if u.AwaitEnd(soon); u.Offered || !errors.Is(u.Err, context.Canceled) {
		t.Fatalf("it ended with %v (offered: %v)", u.Err, u.Offered)
	}
}

func TestHeldLocksDrawNoReceipt(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c, receipts := updater(t, w), 0
	w.Tap(func(p *sim.Packet) {
		if sim.Is[*wire.Receipt](p) {
			receipts++
		}
	})
	commit(t, hold(t, c, "a"), "1")
	c.Update(countUp, sim.Exclusive("a")).AwaitEnd(soon)
	if expectValue(t, c, "a", "2"); receipts != 1 {
		t.Fatalf("%d receipts for one Update", receipts)
	}
}

func TestAGatewayGetsNoReceiptsByNamingAnothersSession(t *testing.T) {
	w := newWorld(t, sim.Config{})
	var hello wire.Hello
	carrier := w.AddGateway()
	w.Tap(func(p *sim.Packet) {
		if f, ok := p.Message.(*wire.Frame); ok && p.From == carrier {
			hello.Session = f.Session
		}
	})
	w.Run(time.Second)
	c, spy := updater(t, w), w.AddGateway()
	w.Run(100 * time.Millisecond)
	spy.Send(0, w.Leader(0), &hello)
	spy.Send(0, w.Leader(0), &wire.MACs{Receipts: true})
	w.Drop(sim.From(spy))
	w.Run(10 * time.Millisecond)
	bulks := w.Hold(sim.To(spy), sim.Is[*wire.Bulk])
	if u := c.Update(countUp, sim.Exclusive("a")); !u.AwaitEnd(soon) || !u.Offered || len(bulks.Held) > 0 {
		t.Fatalf("the other gateway got %d bulks, and the call ended with %v (offered: %v)", len(bulks.Held), u.Err, u.Offered)
	}
}
