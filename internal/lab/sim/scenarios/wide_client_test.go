package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A session has one turn for all its calls and renewals, so its work on a request must not grow with the square of the records.

const wideRecords = 1000

func wideClaims(claim func(string) wire.Claim) (claims []wire.Claim) {
	for i := range wideRecords {
		claims = append(claims, claim(fmt.Sprintf("wide/%04d", i)))
	}
	return claims
}

// counting is a watcher that counts how often the session turns to it. It commits early whenever it may.
type counting struct {
	session.Leg
	request      session.Request
	early        session.Early
	commit       func()
	looks, waits int
	offers       int
}

func (c *counting) Early() *session.Early    { c.looks++; return &c.early }
func (c *counting) Offered([]session.Record) { c.offers++; c.commit() }
func (c *counting) Waits()                   { c.waits++ }
func (*counting) Numbered()                  {}
func (*counting) Granted()                   {}
func (*counting) Stale()                     {}
func (*counting) Lost()                      {}
func (*counting) Ended(error)                {}

func submitCounting(c *sim.Client, r session.Request) *counting {
	w := &counting{request: r}
	w.request.Watcher = w
	w.commit = func() { c.Do(0, func() { c.Session(0).CommitEarly(&w.request, nil) }) }
	c.Do(0, func() { c.Session(0).Submit(&w.request) })
	return w
}

func TestAWideLegIsToldOnceThatItWaits(t *testing.T) {
	w := newWorld(t, sim.Config{})
	if !w.AddClient(cluster.Worker, 0).Acquire(wideClaims(sim.Exclusive)...).AwaitGrant(time.Second) {
		t.Fatal("no grant")
	}
	leg := submitCounting(w.AddClient(cluster.Worker, 0), session.Request{Op: session.Op{Verb: wire.Acquire, Claims: wideClaims(sim.Shared)}, Rounds: new(session.Rounds)})
	if w.Run(100 * time.Millisecond); leg.waits != 1 {
		t.Errorf("it is told %d times", leg.waits)
	}
}

func TestWideEarlyCommitsTakeAFewStepsForEachRecord(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c, claims := w.AddClient(cluster.Worker, 0), wideClaims(sim.Exclusive)
	early := func(claims ...wire.Claim) *counting {
		return submitCounting(c, session.Request{Op: session.Op{Verb: wire.Acquire, Early: true, Claims: claims}})
	}
	holder := hold(t, w.AddClient(cluster.Worker, 0), string(claims[wideRecords-1].Name))
	c.Get("other").AwaitEnd(time.Second)
	first, second := early(claims...), early(claims...)
	early(sim.Exclusive("other"))
	w.Run(10 * time.Millisecond)
	holder.Release()
	w.Run(100 * time.Millisecond)
	for _, r := range []*counting{first, second} {
		if r.offers != 1 || r.looks > 30*wideRecords {
			t.Errorf("%d offers, in %d steps", r.offers, r.looks)
		}
	}
}

func TestWideRequestsLeaveTheirClientAFewAtATime(t *testing.T) {
	w := newWorld(t, sim.Config{})
	c, sent := w.AddClient(cluster.Worker, 0), 0
	c.Get("first").AwaitEnd(time.Second)
	w.Tap(func(p *sim.Packet) {
		if f, ok := p.Message.(*wire.Frame); ok && p.From == c.Node {
			var op wire.Op
			_ = op.ReadEach(f.Ops, func() bool { sent += len(op.Claims); return true })
		}
	})
	replies := w.Hold(sim.To(c.Node))
	var last *sim.Call
	for range 40 {
		last = c.Acquire(wideClaims(sim.Shared)...)
	}
	if w.Run(100 * time.Millisecond); sent != wire.MaxRecords/wideRecords*wideRecords {
		t.Errorf("%d records are unanswered", sent)
	}
	if replies.Release(); !last.AwaitGrant(time.Second) {
		t.Error("the last is not granted:", last.Err)
	}
}

func TestALongRequestThatWaitsForRoomIsSeldomLoggedAgain(t *testing.T) {
	w := newWorld(t, sim.Config{})
	w.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: 100, Tickets: 100, Bytes: 1 << 26, Unread: 1 << 26, Silence: time.Hour}
	}
	holder := w.AddClient(cluster.Worker, 0)
	held := holder.Acquire(wideClaims(sim.Exclusive)...)
	held.AwaitGrant(time.Second)
	var claims []wire.Claim
	for i := range 2500 {
		claims = append(claims, sim.Shared(fmt.Sprintf("%250d", i)))
	}
	c, copies := holder.Another(), 0
	w.Tap(func(p *sim.Packet) {
		if f, ok := p.Message.(*wire.Frame); ok && p.From == c.Node && len(f.Ops) > 1<<19 {
			copies++
		}
	})
	long := c.Acquire(claims...)
	w.Run(2 * time.Second)
	copies = 0
	if w.Run(10 * time.Second); copies == 0 || copies > 3 {
		t.Errorf("it is sent %d times in 10 s", copies)
	}
	if held.Release(); !long.AwaitGrant(11 * time.Second) {
		t.Error("no grant:", long.Err)
	}
}
