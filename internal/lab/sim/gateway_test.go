package sim_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// carried is a cluster with gateways, and a worker that holds one lock and keeps writing another record.
type carried struct {
	*sim.World
	t       *testing.T
	worker  *sim.Client
	held    *sim.Call
	written int
}

func startCarried(t *testing.T, gateways int) *carried {
	return startCarriedIn(t, sim.Config{}, gateways)
}

func startCarriedIn(t *testing.T, cfg sim.Config, gateways int) *carried {
	t.Parallel()
	w := &carried{World: start(t, cfg), t: t}
	for range gateways {
		w.AddGateway()
	}
	w.Run(100 * time.Millisecond)
	w.Tap(func(p *sim.Packet) {
		if p.From == w.worker.Node && sim.Is[*wire.Custody](p) {
			t.Error("the worker has reported an honest party")
		}
	})
	w.worker = w.AddClient(cluster.Worker, 2*time.Second)
	if w.held = w.worker.Acquire(sim.Exclusive("held")); !w.held.AwaitGrant(time.Second) {
		t.Fatal("no grant")
	}
	w.write(100 * time.Millisecond)
	return w
}

func (w *carried) carrier() *sim.Node {
	if n := w.worker.Session(0).Carrier(); n >= 0 {
		return w.Gateways[n]
	}
	return nil
}

// write counts in a record for a while, and returns the longest that one write took.
func (w *carried) write(d time.Duration) (longest time.Duration) {
	w.t.Helper()
	for end := w.Now() + d; w.Now() < end; w.Run(40 * time.Millisecond) {
		began := w.Now()
		w.written++
		put(w.t, w.worker, "count", fmt.Sprint(w.written))
		longest = max(longest, w.Now()-began)
	}
	expect(w.t, w.worker, "count", fmt.Sprint(w.written))
	if !w.held.Valid() {
		w.t.Fatal("the worker has lost its lock")
	}
	return longest
}

func (w *carried) writeWithin(gap, d time.Duration) {
	w.t.Helper()
	if longest := w.write(d); longest > gap {
		w.t.Errorf("a write took %v, want at most %v", longest, gap)
	}
}

func (w *carried) forbidDirect() {
	w.Tap(func(p *sim.Packet) {
		if p.From == w.worker.Node && slices.Contains(w.Servers(), p.To) {
			w.Failf("the worker sent a %T to %s", p.Message, p.To)
		}
	})
}

func TestAWorkerMovesFromAGatewayThatFails(t *testing.T) {
	lengthy.Test(t)
	for name, c := range map[string]struct {
		fail func(*carried, *sim.Node)
		gap  time.Duration
	}{
		"killed":               {func(_ *carried, g *sim.Node) { g.Kill() }, 50 * time.Millisecond},
		"loses power":          {func(_ *carried, g *sim.Node) { g.Crash() }, 400 * time.Millisecond},
		"paused":               {func(_ *carried, g *sim.Node) { g.Pause() }, 400 * time.Millisecond},
		"cut from the cluster": {func(w *carried, g *sim.Node) { w.Drop(sim.From(g), sim.To(w.Servers()...)) }, 400 * time.Millisecond},
		"drops frames":         {func(w *carried, g *sim.Node) { w.Drop(sim.To(g), sim.Is[*wire.Frame]) }, 400 * time.Millisecond},
		"drops replies":        {func(w *carried, g *sim.Node) { w.Drop(sim.From(g), sim.Is[*wire.Delivery]) }, 400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			w := startCarried(t, 3)
			w.forbidDirect()
			for range 2 { // the second move needs a new spare
				failed := w.carrier()
				c.fail(w, failed)
				if w.writeWithin(c.gap, 5*time.Second); w.carrier() == failed {
					t.Fatal("the worker has not moved")
				}
			}
		})
	}
}

func TestAFailoverMovesNoWorkerFromItsGateway(t *testing.T) {
	for name, fail := range map[string]func(*sim.Node){"killed": (*sim.Node).Kill, "paused": (*sim.Node).Pause} {
		t.Run(name, func(t *testing.T) {
			w := startCarried(t, 3)
			w.forbidDirect()
			w.Tap(func(p *sim.Packet) {
				if sim.Is[*wire.Attach](p) {
					t.Errorf("the worker has attached itself to %s", p.To)
				}
			})
			fail(w.Leader(0))
			w.writeWithin(time.Second, 2*time.Second)
		})
	}
}

func TestAWorkerGoesDirectWhileEveryGatewayIsDown(t *testing.T) {
	for name, c := range map[string]struct{ fail, mend func(*sim.Node) }{
		"killed": {(*sim.Node).Kill, (*sim.Node).Start},
		"paused": {(*sim.Node).Pause, (*sim.Node).Resume},
	} {
		t.Run(name, func(t *testing.T) {
			w := startCarried(t, 2)
			first := w.carrier()
			for _, g := range w.Gateways {
				c.fail(g)
			}
			if w.writeWithin(time.Second, 3*time.Second); w.carrier() != nil {
				t.Fatal("the worker is not direct")
			}
			for _, g := range w.Gateways {
				c.mend(g)
			}
			if w.writeWithin(50*time.Millisecond, 5*time.Second); w.carrier() != first {
				t.Errorf("the worker is on %v, and not back on %v", w.carrier(), first)
			}
		})
	}
}

// In these runs the spare is the first to answer.
func TestAWorkerIsSoonBackOnItsGatewayWhenAllReturnTogether(t *testing.T) {
	for _, seed := range []uint64{5, 25} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := startCarriedIn(t, sim.Config{Seed: seed}, 2)
			first := w.carrier()
			for _, g := range w.Gateways {
				g.Kill()
			}
			w.write(3 * time.Second)
			for _, g := range w.Gateways {
				g.Start()
			}
			if w.writeWithin(50*time.Millisecond, 4100*time.Millisecond); w.carrier() != first {
				t.Errorf("the worker is on %v, and not back on %v", w.carrier(), first)
			}
		})
	}
}

func TestAGatewayFetchesFromTheWitnessesWhatTheLeaderKeepsBack(t *testing.T) {
	for name, c := range map[string]struct {
		kept sim.Match
		gap  time.Duration
	}{
		"the workers' parts": {sim.Is[*wire.Bulk], time.Second},
		"everything":         {func(*sim.Packet) bool { return true }, 50 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			w := startCarried(t, 2)
			w.forbidDirect()
			w.Drop(sim.From(w.Coordinators...), sim.To(w.Gateways...), c.kept)
			w.writeWithin(time.Second, 3*time.Second)
			w.writeWithin(c.gap, time.Second)
		})
	}
}

func TestRespitesComeThroughAGateway(t *testing.T) {
	w := startCarried(t, 2)
	w.forbidDirect()
	for _, n := range w.Coordinators {
		n.Kill()
	}
	w.Run(3 * w.worker.Lease)
	w.carrier().Kill()
	w.Run(3 * w.worker.Lease)
	for _, n := range w.Coordinators {
		n.Start()
	}
	w.write(time.Second)
}

func TestAGrantAtAStalledGatewayArrivesWithinASecond(t *testing.T) {
	w := startCarried(t, 2)
	waiter := w.AddClient(cluster.Worker, time.Minute)
	for expect(t, waiter, "other", ""); waiter.Session(0).Carrier() == w.worker.Session(0).Carrier(); expect(t, waiter, "other", "") {
		waiter = waiter.Another()
	}
	call := waiter.Acquire(sim.Exclusive("held"))
	w.Run(20 * time.Millisecond)
	w.Gateways[waiter.Session(0).Carrier()].Pause()
	if w.held.Release(); !call.AwaitGrant(time.Second) {
		t.Error("no grant")
	}
}

func (w *carried) revoke(n *sim.Node) {
	order := wire.RevokeOp(0, w.File, w.File.Revoke(w.Owner, n.Member.Credential.Key))
	if call := w.AddClient(cluster.Operator, 0).Submit(0, order); !call.AwaitEnd(2 * time.Second) {
		w.t.Fatalf("no revocation: %v", call.Err)
	}
}

func TestARevokedGatewayLosesItsWorkersAndCostsThemNothing(t *testing.T) {
	w := startCarried(t, 2)
	revoked := w.carrier()
	w.revoke(revoked)
	if w.writeWithin(time.Second, 5*time.Second); w.carrier() == revoked {
		t.Error("the worker has not moved")
	}
	if problem := revoked.Gateway(0).Status().Problem; !strings.Contains(problem, "revoked") {
		t.Errorf("the gateway says %q", problem)
	}
}

func TestARevokedWorkerIsToldSoThroughAGateway(t *testing.T) {
	w := startCarried(t, 1)
	w.revoke(w.worker.Node)
	for _, c := range []*sim.Client{w.worker, w.worker.Another()} {
		call := c.Acquire(sim.Exclusive("a"))
		if call.AwaitEnd(time.Second); !errors.Is(call.Err, session.ErrDenied) {
			t.Errorf("%s got %v", c, call.Err)
		}
	}
}

func TestAWorkersFloodCostsAGatewaysOtherWorkersNothing(t *testing.T) {
	for name, junk := range map[string]func(sent *wire.Frame) wire.Message{
		"frames":    func(f *wire.Frame) wire.Message { return f },
		"greetings": func(*wire.Frame) wire.Message { return new(wire.Hello) },
		"pleas":     func(f *wire.Frame) wire.Message { return &wire.Plea{Respite: wire.Respite{Session: f.Session}} },
		"nonsense":  func(*wire.Frame) wire.Message { return new(wire.Fetch) },
	} {
		t.Run(name, func(t *testing.T) {
			w := startCarried(t, 1)
			g, pest := w.Gateways[0], w.AddClient(cluster.Worker, 0)
			var last *wire.Frame
			passed := 0
			w.Tap(func(p *sim.Packet) {
				if f, ok := p.Message.(*wire.Frame); ok && p.From == pest.Node {
					last = f
				} else if p.From == g && p.To == w.Witnesses[0] {
					passed += p.Size()
				}
			})
			put(t, pest, "a", "1")
			for range 3000 {
				pest.Send(0, g, junk(last))
			}
			w.writeWithin(30*time.Millisecond, 300*time.Millisecond)
			if s := g.Gateway(0).Status(); s.Expelled != 1 || s.Queued > 1 || passed > 100<<10 {
				t.Errorf("the gateway has sent a witness %d bytes, and says %+v", passed, s)
			}
		})
	}
}

func TestAGatewayGivesNoOtherKeyAWorkersReplies(t *testing.T) {
	w := startCarried(t, 1)
	victim, spy := w.AddClient(cluster.Worker, 0), w.AddClient(cluster.Reader, 0)
	w.Tap(func(p *sim.Packet) {
		if sim.Is[*wire.Attach](p) && p.From == victim.Node {
			spy.Send(0, p.To, p.Message)
		} else if sim.Is[*wire.Delivery](p) && p.To == spy.Node {
			t.Error("the spy is sent a reply")
		}
	})
	put(t, victim, "secret", "1")
}

// Each handshake and each needless frame would make an overload worse.
func TestSlowGatewaysMakeAWorkerNeitherDialNorSendMore(t *testing.T) {
	w := startCarried(t, 4)
	w.worker = w.AddClient(cluster.Worker, 0)
	put(t, w.worker, "count", "1")
	w.forbidDirect()
	used, frames := map[*sim.Node]bool{}, 0
	w.Tap(func(p *sim.Packet) {
		if p.From != w.worker.Node {
			return
		}
		if used[p.To] = true; sim.Is[*wire.Frame](p) {
			frames++
		}
	})
	const reads = 5
	for range reads {
		slow := w.Hold(sim.From(w.Gateways...), sim.To(w.worker.Node))
		call := w.worker.Acquire(sim.Shared("count"))
		w.Run(1500 * time.Millisecond)
		slow.Release()
		call.AwaitGrant(time.Second)
		if call.Release(); !call.AwaitEnd(time.Second) {
			t.Fatal(call.Err)
		}
	}
	if len(used) > 2 || frames > 3*reads { // a grant that comes so late is renewed at once
		t.Errorf("%d reads took %d gateways and %d frames", reads, len(used), frames)
	}
}

func TestLargeCommitsTakeTurnsAtAGateway(t *testing.T) {
	w := startCarried(t, 1)
	var calls []*sim.Call
	for n := range 6 {
		calls = append(calls, w.AddClient(cluster.Worker, 0).Acquire(largestRequest(n)...))
		calls[n].AwaitGrant(time.Second)
	}
	large, answered := map[uint64]bool{}, false
	w.Tap(func(p *sim.Packet) {
		// The batch that answers the read also lets the next commit go, which may leave while that answer travels.
		answered = answered || p.To == w.worker.Node && sim.Is[*wire.Delivery](p) && bytes.Contains(codec.Append(nil, p.Message), []byte("small"))
		if f, ok := p.Message.(*wire.Frame); ok && f.IsBundle() && f.Size() > wire.MaxRequest && !answered {
			large[f.Number] = true
		}
	})
	for _, call := range calls {
		call.Commit(largestValues()...)
	}
	w.Run(2 * time.Millisecond)
	if expect(t, w.worker, "small", ""); len(large) > 2 {
		t.Errorf("a small read ended only once %d large commits had left", len(large))
	}
	for _, call := range calls {
		if !call.AwaitEnd(200 * time.Millisecond) {
			t.Fatalf("no commit: %v", call.Err)
		}
	}
	expect(t, w.worker, "large-5-3", largestValues()[3])
}

func largestValues() []string {
	return slices.Repeat([]string{strings.Repeat("x", wire.MaxValue)}, wire.MaxRequest/wire.MaxValue)
}

func largestRequest(n int) (claims []wire.Claim) {
	for i := range largestValues() {
		claims = append(claims, sim.Exclusive(fmt.Sprintf("large-%d-%d", n, i)))
	}
	return claims
}

func TestAWorkerLeavesAGatewayThatRefusesIt(t *testing.T) {
	w := startCarried(t, 2)
	liar := w.carrier()
	w.Drop(sim.To(liar), func(p *sim.Packet) bool {
		f, ok := p.Message.(*wire.Frame)
		if ok {
			w.Reply(p, &wire.Skipped{Session: f.Session, Frame: f.Number, Why: wire.Denied})
		}
		return ok
	})
	if expect(t, w.worker, "a", ""); w.carrier() == liar || !w.held.Valid() {
		t.Errorf("the worker is on %s, and has its lock: %v", w.carrier(), w.held.Valid())
	}
}

func TestAGatewayThatStartsInAnOutageServesAfterIt(t *testing.T) {
	w := start(t, sim.Config{})
	for _, n := range w.Witnesses[1:] {
		n.Kill()
	}
	g := w.AddGateway()
	w.Run(9 * time.Second)
	for _, n := range w.Witnesses {
		n.Start()
	}
	w.Settle(5 * time.Second)
	if w.Run(time.Second); g.Gateway(0).Status().Problem != "" {
		t.Error(g.Gateway(0).Status().Problem)
	}
}
