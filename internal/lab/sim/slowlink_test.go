package sim_test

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

// slowLink has a client that holds a lock, and records that take 2 MiB.
type slowLink struct {
	*sim.World
	client  *sim.Client
	holder  *sim.Call
	all     []wire.Claim
	written int
}

const slowBytes = 2 << 20

func newSlowLink(t *testing.T) *slowLink {
	t.Helper()
	w := &slowLink{World: start(t, sim.Config{Witnesses: 5, CheckpointAfter: 1 << 30})}
	w.client = w.AddClient(cluster.Worker, 0)
	for i := range slowBytes / len(longValue) {
		put(t, w.client, fmt.Sprint(i), longValue)
		w.all = append(w.all, sim.Shared(fmt.Sprint(i)))
	}
	if w.holder = w.client.Acquire(sim.Exclusive("held")); !w.holder.AwaitGrant(time.Second) {
		t.Fatal("a free record was not granted")
	}
	return w
}

// copies counts how many times slowBytes the matching messages carry from now on.
func (w *slowLink) copies(match func(*sim.Packet) bool) func() int {
	bytes := 0
	w.Drop(match, func(p *sim.Packet) bool {
		bytes += len(wire.Append(nil, p.Message))
		return false
	})
	return func() int { return bytes / slowBytes }
}

func TestALargeReplyIsSentOnce(t *testing.T) {
	t.Parallel()
	for name, cutOff := range map[string]bool{"by the leader": false, "by the witnesses": true} {
		t.Run(name, func(t *testing.T) {
			w := newSlowLink(t)
			if cutOff {
				w.Drop(sim.From(w.Leader(0)), sim.To(w.client.Node))
			}
			w.client.Bandwidth = slowBytes / 2
			copies := w.copies(sim.To(w.client.Node))
			if !w.client.Acquire(w.all...).AwaitGrant(3 * time.Second) {
				t.Error("a reply that needs 2 s has not come in 3")
			}
			if w.Run(6 * time.Second); copies() != 1 || !w.holder.Valid() {
				t.Errorf("it is sent %d times; the lock is kept: %v", copies(), w.holder.Valid())
			}
		})
	}
}

func TestALargeFrameIsSentOnceOnEachLink(t *testing.T) {
	t.Parallel()
	w := newSlowLink(t)
	var calls []*sim.Call
	for _, claim := range w.all {
		calls = append(calls, w.client.Acquire(sim.Exclusive(string(claim.Name))))
	}
	w.Run(time.Second)
	for _, n := range w.Servers() {
		n.Bandwidth = slowBytes / 2
	}
	copies := w.copies(sim.From(w.client.Node))
	for _, call := range calls {
		call.Commit(longValue)
	}
	w.Run(10 * time.Second)
	for _, call := range calls {
		if !call.Ended || call.Err != nil {
			t.Fatalf("a commit has ended: %v, with %v", call.Ended, call.Err)
		}
	}
	if links := 1 + len(w.Witnesses); copies() > links || !w.holder.Valid() {
		t.Errorf("they are sent %d times on %d links; the lock is kept: %v", copies(), links, w.holder.Valid())
	}
}

// trickle has the leader's bytes never stop coming, and never bring a reply.
func (w *slowLink) trickle() {
	leader := w.Leader(0)
	w.Drop(sim.From(leader), sim.To(w.client.Node), func(p *sim.Packet) bool { return !sim.Is[*wire.Response](p) })
	w.client.Bandwidth = 1
	leader.Send(0, w.client.Node, &wire.Response{JSON: make([]byte, 100)})
	w.client.Bandwidth = 0
}

// A leader may hold a read for a second after it is overdue.
func TestALeaderThatSendsSlowlyHoldsNoLargeReply(t *testing.T) {
	t.Parallel()
	w := newSlowLink(t)
	w.trickle()
	held := !w.client.Acquire(w.all[:2]...).AwaitGrant(1300 * time.Millisecond)
	knownbug.Shows(t, "slow-sender-holds-large-replies", held, "a leader that sends slowly holds a reply of 128 KiB for over 1.3 s")
}

func TestALeaderThatSendsSlowlyHoldsNoSmallReplyAndCostsNoLock(t *testing.T) {
	t.Parallel()
	w := newSlowLink(t)
	w.trickle()
	if !w.client.Acquire(sim.Shared("small")).AwaitGrant(400 * time.Millisecond) {
		t.Error("a small reply is held")
	}
	large := w.client.Acquire(w.all...)
	if w.Run(10 * time.Second); !large.Granted || !w.holder.Valid() {
		t.Errorf("the large reply has come: %v; the lock is kept: %v", large.Granted, w.holder.Valid())
	}
}

// Any two witnesses may be the client's nearest, and cut off with it.
func TestALargeReplyComesFromAWitnessThatHasIt(t *testing.T) {
	t.Parallel()
	for first := range 5 {
		w := newSlowLink(t)
		site := []*sim.Node{w.Witnesses[first], w.Witnesses[(first+1)%5]}
		w.Drop(sim.From(w.Leader(0)), sim.To(w.client.Node))
		w.Drop(sim.From(site...), sim.Is[*wire.Delivery])
		if !w.client.Acquire(sim.Shared("small")).AwaitGrant(time.Second) {
			t.Fatal("a small reply does not come")
		}
		for range 10 {
			if !w.client.Acquire(w.all[0]).AwaitGrant(400 * time.Millisecond) {
				t.Fatalf("without %v, a large reply is late", site)
			}
		}
	}
}

// write makes one frame of a MiB.
func (w *slowLink) write(t *testing.T) *sim.Call {
	t.Helper()
	var claims []wire.Claim
	for range wire.MaxRequest / len(longValue) {
		w.written++
		claims = append(claims, sim.Exclusive(fmt.Sprint("written", w.written)))
	}
	call := w.client.Acquire(claims...)
	if !call.AwaitGrant(time.Second) {
		t.Fatal("free records were not granted")
	}
	call.Commit(slices.Repeat([]string{longValue}, len(claims))...)
	return call
}

// On one uplink, each further copy would take as long again, with every renewal and plea behind it.
func TestALargeFrameLeavesForOneWitnessAtATime(t *testing.T) {
	t.Parallel()
	w := newSlowLink(t)
	for _, n := range w.Servers() {
		n.Bandwidth = 4 * wire.MaxRequest
	}
	var last time.Duration
	w.Drop(sim.From(w.client.Node), sim.To(w.Witnesses...), func(p *sim.Packet) bool {
		if wire.Size(p.Message) > wire.MaxRequest/2 {
			if last != 0 && w.Now()-last < 240*time.Millisecond {
				t.Errorf("a copy that needs 250 ms has left %v after another", w.Now()-last)
			}
			last = w.Now()
		}
		return false
	})
	w.Drop(sim.From(w.client.Node), sim.To(w.Coordinators...))
	if call := w.write(t); !call.AwaitEnd(10*time.Second) || call.Err != nil || !w.holder.Valid() {
		t.Errorf("the commit has ended: %v, with %v; the lock is kept: %v", call.Ended, call.Err, w.holder.Valid())
	}
}

func TestAHungWitnessKeepsALargeFrameFromNoOther(t *testing.T) {
	t.Parallel()
	for hung := range 5 {
		w := newSlowLink(t)
		w.Witnesses[hung].Pause()
		w.Witnesses[hung].Bandwidth = 1000
		w.Drop(sim.From(w.client.Node), sim.To(w.Coordinators...), func(p *sim.Packet) bool { return wire.Size(p.Message) > len(longValue) })
		if call := w.write(t); !call.AwaitEnd(400*time.Millisecond) || call.Err != nil {
			t.Errorf("without witness %d, the commit has ended: %v, with %v", hung, call.Ended, call.Err)
		}
	}
}

// All their replies together need a tenth of the lease, or half of it.
func TestClientsThatShareAThinLinkGetEachReplyOnce(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, size := range []int{12_000, 60_000} {
		w, line := start(t, sim.Config{Witnesses: 5, CheckpointAfter: 1 << 30}), &sim.Line{Bandwidth: 1_000_000}
		var holders []*sim.Call
		for i := range 40 {
			c := w.AddClient(cluster.Worker, 0)
			put(t, c, fmt.Sprint(i), longValue[:size])
			holders = append(holders, c.Acquire(sim.Exclusive(fmt.Sprint("held", i))))
		}
		w.Run(time.Second)
		read := 0
		for i, c := range w.Clients {
			var again func()
			again = func() {
				call := c.Acquire(sim.Shared(fmt.Sprint(i)))
				call.Changed = func() {
					if call.Valid() {
						read += size
						call.Release()
						again()
					}
				}
			}
			c.Line = line
			again()
		}
		const seconds = 8
		w.Run(seconds * time.Second)
		lost := len(slices.DeleteFunc(holders, (*sim.Call).Valid))
		if useful := 100 * read / (seconds * line.Bandwidth); lost > 0 || useful < 50 {
			t.Errorf("with replies of %d bytes, %d locks are lost, and %d%% of the link is useful", size, lost, useful)
		}
	}
}

// Its deliveries come last, and must not make it the one that is asked for a large reply.
func TestASlowWitnessDelaysNoLargeReply(t *testing.T) {
	t.Parallel()
	w := newSlowLink(t)
	w.Drop(sim.From(w.Coordinators...), sim.To(w.client.Node))
	w.Drop(sim.From(w.Witnesses[0]), sim.To(w.client.Node), func(p *sim.Packet) bool {
		w.After(600*time.Millisecond, func() { w.Deliver(p) })
		return true
	})
	for i := range 5 {
		w.Run(1800 * time.Millisecond)
		call := w.client.Acquire(w.all[:2]...)
		if !call.AwaitGrant(200*time.Millisecond) && i > 1 { // the first ones wait until the client has given up on the leader
			t.Fatalf("reply %d is late", i)
		}
		call.Release()
	}
}
