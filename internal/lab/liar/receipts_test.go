package liar_test

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// countUp adds one to a request's last record.
func countUp(records []session.Record) []wire.Write {
	last := len(records) - 1
	n, _ := strconv.Atoi(string(records[last].Value))
	return []wire.Write{{Claim: uint16(last), Value: []byte(strconv.Itoa(n + 1))}}
}

// updates has three clients count a record up by Update, over and over. It fails the test if a false value is saved.
func (w *world) updates() {
	for range 3 {
		w.keepUpdating(w.client(0), w.record("updated", 0))
	}
}

func (w *world) keepUpdating(c *sim.Client, name string) {
	u := c.Update(countUp, sim.Exclusive(name))
	u.Changed = func() {
		if !u.Ended {
			return
		}
		if count, _ := strconv.ParseUint(u.Value(0), 10, 64); u.Err == nil && count != u.Request.Records[0].Version {
			w.Failf("%s has %q after %d writes", name, u.Value(0), u.Request.Records[0].Version)
		}
		w.After(10*ms, func() { w.keepUpdating(c, name) })
	}
}

func TestAFalseReceiptCostsNoWaiterItsPlace(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	holder := w.client(0).Acquire(sim.Exclusive("a"))
	w.need("the holder's grant", holder.AwaitGrant(time.Second))
	var waiters []*sim.Update
	for range 4 {
		waiters = append(waiters, w.client(0).Update(countUp, sim.Exclusive("a")))
		w.Run(100 * ms)
	}
	w.cheat(w.Leader(0), "false-receipt")
	holder.Commit("1")
	for i, u := range waiters {
		if !u.AwaitEnd(5*time.Second) || u.Value(0) != strconv.Itoa(i+1) {
			t.Fatalf("waiter %d found %q, and ended with %v", i, u.Value(0), u.Err)
		}
	}
	w.need("a run on a false value", waiters[0].Stale)
}

func TestAReceiptThatShowsASpentIDAsFreePaysNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	c, claims := w.client(0), []wire.Claim{sim.Exclusive(wire.OncePrefix + "job"), sim.Exclusive("a")}
	w.need("the payment", c.Update(countUp, claims...).AwaitEnd(time.Second))
	for _, lies := range []bool{false, true} {
		if lies {
			w.cheat(w.Leader(0), "false-receipt")
		}
		repeat := c.Update(countUp, claims...)
		if repeat.AwaitEnd(5 * time.Second); !errors.Is(repeat.Err, session.ErrAlreadyCommitted) || repeat.Offered != lies {
			t.Fatalf("the repeat ended with %v (lied to: %v, ran: %v)", repeat.Err, lies, repeat.Offered)
		}
	}
	if read := c.Acquire(claims[1]); !read.AwaitGrant(5*time.Second) || read.Value(0) != "1" {
		t.Fatalf("the record has %q: %v", read.Value(0), read.Err)
	}
}

func TestAFalseReceiptIsProvedByWorkersThatReachOnlyTheirGateway(t *testing.T) {
	t.Parallel()
	for _, cheat := range []string{"false-receipt", "false-receipt-spoilt-header"} {
		w := newWorld(t, sim.Config{})
		w.AddGateway()
		w.Run(100 * ms)
		w.Drop(sim.To(w.Servers()...), func(p *sim.Packet) bool { return p.From.Member.Credential.Role == cluster.Worker })
		w.updates()
		w.Run(100 * ms)
		leader := w.Leader(0)
		w.cheat(leader, cheat)
		w.need("the proof of "+cheat, w.within(2*time.Second, func() bool { return w.charged(w.Witnesses[0], leader, evidence.FalseReceipt) != nil }))
		for _, made := range w.made {
			if i := slices.IndexFunc(made, func(v *evidence.Verdict) bool { return v.Charge == evidence.BadGateway }); i >= 0 {
				t.Error(made[i].Summary)
			}
		}
	}
}

// deceived is a waiter for a record that another holds.
type deceived struct {
	*world
	holder *sim.Call
	client *sim.Client
	waiter *sim.Update
	last   *wire.Delivery // that it has been sent
	padded bool           // its receipt has an empty part after the grant's
}

func newDeceived(t *testing.T) *deceived {
	w := newWorld(t, sim.Config{})
	d := &deceived{world: w, holder: w.hold(w.client(time.Minute), sim.Exclusive("a")), client: w.client(time.Minute)}
	w.Tap(func(p *sim.Packet) {
		if delivery, ok := p.Message.(*wire.Delivery); ok && p.To == d.client.Node {
			d.last = delivery
		}
	})
	d.waiter = d.client.Update(countUp, sim.Exclusive("a"))
	w.Run(100 * ms)
	return d
}

// tell has the leader sign a receipt for the waiter's grant, after an edit. The value in it is the record's true one.
func (d *deceived) tell(edit func(*wire.Header, *wire.Stamp)) {
	last, _ := wire.ParsePart(d.last.Parts[len(d.last.Parts)-1])
	r, stamp := wire.Receipt{Header: d.last.Header}, last.Stamp
	r.Header.Index, stamp.Seq, stamp.Prev = 1<<32, stamp.Seq+1, last.Hash
	edit(&r.Header, &stamp)

	var predecessor wire.Packed
	before := wire.FirstEntry([]byte("a"), 1)
	before.Pack(&predecessor)
	grant := wire.Entry{Step: lock.Step{Kind: lock.Taken, Mode: lock.Exclusive, Ticket: 1}, Op: d.waiter.Request.Op.Number, Prev: before.Hash(), After: before.After}
	grant.After.Grant(grant.Step, 0)
	var writer wire.PartWriter
	writer.Begin()
	writer.Grant(&grant, new(grant.Hash()), &predecessor, &wire.Content{Name: []byte("a")})
	part, hash := writer.End(&stamp)
	if r.Parts = [][]byte{slices.Clone(part.Bytes())}; d.padded {
		stamp.Seq, stamp.Prev = stamp.Seq+1, hash
		writer.Begin()
		part, hash = writer.End(&stamp)
		r.Parts = append(r.Parts, part.Bytes())
	}
	r.Header.Root = hash
	r.Header.Signature = d.Leader(0).Member.Key.Sign(r.Header.Digest(d.File.ID))
	d.Leader(0).Send(0, d.client.Node, &r)
}

func TestNoFunctionRunsOnAReceiptWhoseLieCouldNotBeProved(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*wire.Header, *wire.Stamp){
		"":                       func(*wire.Header, *wire.Stamp) {},
		"of a later epoch":       func(h *wire.Header, _ *wire.Stamp) { h.Epoch++ },
		"far ahead in its chain": func(_ *wire.Header, s *wire.Stamp) { s.Seq += 1000 },
		"after another part":     func(_ *wire.Header, s *wire.Stamp) { s.Prev[0] ^= 1 },
		"of another frame":       func(_ *wire.Header, s *wire.Stamp) { s.Digest[0] ^= 1 },
	} {
		d := newDeceived(t)
		leader := d.Leader(0)
		d.tell(edit)
		d.Run(100 * ms)
		if proved := d.charged(d.Witnesses[0], leader, evidence.FalseReceipt) != nil; d.waiter.Offered != (name == "") || d.waiter.Offered && !proved {
			t.Errorf("a receipt %s: the function has run: %v, and there is a proof: %v", name, d.waiter.Offered, proved)
		}
	}
}

func TestAWaiterThatIsToldFalselyOfItsGrantKeepsItsPlaceThroughAnOutage(t *testing.T) {
	t.Parallel()
	d := newDeceived(t)
	d.tell(func(*wire.Header, *wire.Stamp) {})
	outage := d.Drop(func(*sim.Packet) bool { return true })
	d.Run(session.Patience + 5*time.Second)
	outage.Remove()
	d.holder.Commit("1")
	if !d.waiter.AwaitEnd(20*time.Second) || !d.waiter.Stale || d.waiter.Value(0) != "1" {
		t.Fatalf("it found %q, and ended with %v (stale: %v)", d.waiter.Value(0), d.waiter.Err, d.waiter.Stale)
	}
}

func TestAFalseReceiptBeforeAStagedCrashLeavesAReport(t *testing.T) {
	t.Parallel()
	for _, padded := range []bool{false, true} {
		d := newDeceived(t)
		leader := d.Leader(0)
		d.padded = padded
		d.Drop(sim.To(leader))
		d.tell(func(*wire.Header, *wire.Stamp) {})
		d.Run(10 * ms)
		leader.Kill()
		d.need("a run on the receipt", d.waiter.Offered)
		if !d.within(5*time.Second, func() bool { return d.charged(d.Witnesses[0], leader, evidence.VoidReceipt) != nil }) {
			t.Errorf("there is no report (the receipt ends in an empty part: %v)", padded)
		}
	}
}
