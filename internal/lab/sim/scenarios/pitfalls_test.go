package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// These are faults that other lock services have had. Every coordinator here
// is honest, so none may be convicted.

const lease = 2 * time.Second

type lockService struct {
	*sim.World
	t *testing.T
}

func newService(t *testing.T) lockService {
	s := lockService{newWorld(t, sim.Config{}), t}
	if !s.Settle(soon) {
		t.Fatal("the cluster does not come up")
	}
	t.Cleanup(func() {
		for _, n := range s.Witnesses {
			if n.Up() {
				for _, v := range n.Witness(0).Evidence() {
					if v.Kind == evidence.KindProof {
						t.Errorf("%s convicts an honest coordinator: %s", n, v.Summary)
					}
				}
			}
		}
	})
	return s
}

func (s lockService) worker() *sim.Client { return s.AddClient(cluster.Worker, lease) }

func recordOf(l *ledger.Ledger, name string) (version uint64, tickets []ledger.Ticket) {
	if r, ok := l.Record([]byte(name)); ok {
		return r.After.Version, slices.Collect(r.Tickets)
	}
	return 0, nil
}

func (s lockService) expectRecord(name string, version uint64, tickets int) {
	s.t.Helper()
	if v, open := recordOf(s.Idle(s.Witnesses[0].Witness(0).Replica), name); v != version || len(open) != tickets {
		s.t.Fatalf("%s has %d writes and the tickets %+v, want %d writes and %d tickets", name, v, open, version, tickets)
	}
}

// queue has a worker ask for a record, and waits for its certified receipt.
func (s lockService) queue(c *sim.Client, name string) *sim.Call {
	s.t.Helper()
	call := c.Acquire(sim.Exclusive(name))
	if !s.Until(soon, func() bool { return len(call.Request.Records) > 0 && call.Request.Records[0].Ticket != 0 }) {
		s.t.Fatalf("%s gets no place in the queue: %v", c, call.Err)
	}
	return call
}

// inTurn has each call commit, and checks that none is granted before its turn.
func (s lockService) inTurn(calls ...*sim.Call) {
	s.t.Helper()
	for i, call := range calls {
		if !call.AwaitGrant(lease) || !call.Valid() || i > 0 && call.Value(0) != fmt.Sprint(i-1) {
			s.t.Fatalf("call %d is not granted in its turn: %v", i, call.Err)
		}
		if slices.ContainsFunc(calls[i+1:], func(later *sim.Call) bool { return later.Granted }) {
			s.t.Fatalf("a later call is granted beside call %d", i)
		}
		commit(s.t, call, fmt.Sprint(i))
	}
}

func TestResendingAfterALostReplyHasNoSecondEffect(t *testing.T) {
	for _, failover := range []bool{false, true} {
		t.Run(fmt.Sprint("failover ", failover), func(t *testing.T) {
			s := newService(t)
			c := s.worker()
			var frames []*wire.Frame
			s.Tap(func(p *sim.Packet) {
				if f, ok := p.Message.(*wire.Frame); ok && p.From == c.Node {
					frames = append(frames, f)
				}
			})
			unanswered := func(ask func()) {
				lost, before := s.Drop(sim.Is[*wire.Delivery], sim.To(c.Node)), len(frames)
				ask()
				if s.Run(50 * time.Millisecond); failover {
					s.Leader(0).Restart()
				}
				s.Run(700 * time.Millisecond)
				if lost.Remove(); !slices.Contains(frames[before+1:], frames[before]) {
					t.Fatal("the client has not resent its frame")
				}
			}
			var call *sim.Call
			unanswered(func() { call = c.Acquire(sim.Exclusive("a")) })
			if call.Granted || !call.AwaitGrant(soon) {
				t.Fatalf("not granted, or too soon: %v", call.Err)
			}
			s.expectRecord("a", 0, 1)
			next := s.queue(s.worker(), "a")
			unanswered(func() { call.Commit("once") })
			if call.Ended || !call.AwaitEnd(soon) || !next.AwaitGrant(soon) {
				t.Fatalf("the commit ends with %v, and the next request with %v", call.Err, next.Err)
			}
			for _, f := range slices.Clone(frames) {
				c.Send(0, s.Leader(0), f)
			}
			s.Run(time.Second)
			s.expectRecord("a", 1, 1)
			commit(t, next, "still mine")
		})
	}
}

// The old leader wakes with f+1 silence notices that a renewal under its successor has made void.
func TestOverdueExpiryOfAStalledLeaderHasNoEffect(t *testing.T) {
	s := newService(t)
	old, quiet := s.Leader(0), s.worker()
	holder := hold(t, s.worker(), "a")
	waiter := s.queue(quiet, "a")
	notices, cut := s.Hold(sim.Is[*wire.Notice], sim.To(old)), s.Isolate(quiet.Node)
	s.Until(soon, func() bool {
		return slices.ContainsFunc(notices.Held, func(p *sim.Packet) bool { return p.From != notices.Held[0].From })
	})
	unaware := s.Drop(sim.To(old))
	old.Pause()
	cut.Remove()
	s.Run(2 * lease)
	if s.Leader(0) == old {
		t.Fatal("no failover")
	}
	notices.Release()
	old.Resume()
	s.Run(lease)
	if _, tickets := recordOf(s.Idle(old.Coordinator(0).Replica), "a"); len(tickets) != 1 {
		t.Fatalf("the old leader has not tried the expiry: %+v", tickets)
	}
	unaware.Remove()
	s.Run(lease)
	s.inTurn(holder, waiter)
}

func TestRenewalThatOnlyTheOldLeaderSawCountsForNothing(t *testing.T) {
	s := newService(t)
	c := s.worker()
	holder := hold(t, c, "a")
	waiter := s.queue(s.worker(), "a")
	cut, receipts := s.Isolate(s.Leader(0), c.Node), 0
	s.Tap(func(p *sim.Packet) {
		if sim.Is[*wire.Delivery](p) && p.To == c.Node {
			receipts++
		}
	})
	if !waiter.AwaitGrant(soon) || holder.Valid() || !holder.Lost || receipts == 0 {
		t.Fatalf("waiter granted: %v; holder valid: %v, told: %v, after %d receipts", waiter.Granted, holder.Valid(), holder.Lost, receipts)
	}
	cut.Remove()
	if holder.Commit("late"); holder.AwaitEnd(soon) {
		t.Error("the late commit is acknowledged")
	}
	s.inTurn(waiter)
	s.Run(time.Second)
	s.expectRecord("a", 1, 0)
}

func TestWallClockJumpsDisturbNoLock(t *testing.T) {
	lengthy.Test(t)
	for _, whose := range []string{"holder", "waiter", "newcomer", "coordinator", "witness", "all witnesses"} {
		for _, jump := range []time.Duration{time.Hour, -time.Hour} {
			t.Run(fmt.Sprint(whose, " ", jump), func(t *testing.T) {
				s := newService(t)
				first, second, third := s.worker(), s.worker(), s.worker()
				clocks := map[string][]*sim.Node{
					"holder": {first.Node}, "waiter": {second.Node}, "newcomer": {third.Node},
					"coordinator": {s.Leader(0)}, "witness": s.Witnesses[:1], "all witnesses": s.Witnesses,
				}[whose]
				// The second round sets the clock right again, which is a jump too.
				for _, jump := range []time.Duration{jump, -jump} {
					calls := []*sim.Call{hold(t, first, "a"), s.queue(second, "a")}
					for _, n := range clocks {
						n.StepWall(jump)
					}
					calls = append(calls, s.queue(third, "a"), s.queue(second, "a"))
					s.Run(lease + lease/2)
					s.inTurn(calls...)

					dead := s.worker()
					hold(t, dead, "b")
					dead.Kill()
					next := s.queue(first, "b")
					if next.AwaitGrant(lease - lease/10) {
						t.Fatal("a lease ends early")
					}
					s.inTurn(next)
				}
			})
		}
	}
}

func TestClientActsOnNoDeliveryOfPiecesThatDoNotBelongTogether(t *testing.T) {
	s := newService(t)
	c, other := s.worker(), s.worker()
	last := map[*sim.Node]*wire.Delivery{}
	s.Tap(func(p *sim.Packet) {
		if d, ok := p.Message.(*wire.Delivery); ok && p.From == s.Leader(0) && len(d.Certificate.Signers) > 0 {
			last[p.To] = d
		}
	})
	earlier := hold(t, c, "a")
	old := *last[c.Node]
	commit(t, earlier, "1")
	theirs := hold(t, other, "a")
	foreign := *last[other.Node]
	commit(t, theirs, "2")

	// The truth is kept back, also where the client would ask the witnesses for it.
	var lie *wire.Delivery
	truth := s.Drop(sim.Is[*wire.Delivery], sim.To(c.Node), func(p *sim.Packet) bool { return p.Message != lie })
	call := c.Acquire(sim.Exclusive("a"))
	s.Run(10 * time.Millisecond)
	genuine := *last[c.Node]
	signatures, certificate, parts := genuine, genuine, old
	signatures.Header, signatures.Certificate = foreign.Header, foreign.Certificate
	certificate.Certificate = foreign.Certificate
	parts.Parts = genuine.Parts
	for i, d := range []wire.Delivery{old, foreign, signatures, certificate, parts} {
		lie = &d
		if s.Leader(0).Send(0, c.Node, lie); call.AwaitGrant(2*time.Millisecond) || call.Ended {
			t.Fatalf("the client acts on false delivery %d: %v", i, call.Err)
		}
	}
	truth.Remove()
	if !call.AwaitGrant(soon) || call.Value(0) != "2" {
		t.Fatalf("the true grant does not follow: %v", call.Err)
	}
}

func TestFullDisksLoseNoPlaceAndNoAcknowledgedWrite(t *testing.T) {
	s := newService(t)
	// This witness will meet the full disk in its log, and the others perhaps in a checkpoint.
	usual := s.CheckpointAfter
	s.CheckpointAfter = 1 << 30
	s.Witnesses[2].Restart()
	s.CheckpointAfter = usual // or the coordinator, which restarts too, may never write
	s.Settle(soon)
	c := s.AddClient(cluster.Worker, time.Minute)
	calls := []*sim.Call{hold(t, c, "a"), s.queue(s.worker(), "a"), s.queue(s.worker(), "a")}
	var fillers []*sim.Call
	for n := range 100 {
		fillers = append(fillers, hold(t, c, fmt.Sprint("filler/", n)))
	}
	written := 0
	value := func(n int) string { return fmt.Sprint(n, strings.Repeat(".", 8<<10)) }
	write := func() (acknowledged bool) {
		if written == len(fillers) {
			t.Fatal("a node goes on with a full disk")
		}
		fillers[written].Commit(value(written))
		written++
		return fillers[written-1].AwaitEnd(lease)
	}
	signed := map[*sim.Node]uint64{}
	s.Tap(func(p *sim.Packet) {
		if m, ok := p.Message.(*wire.Countersigned); ok {
			signed[p.From] = max(signed[p.From], m.Index)
		}
	})
	// A coordinator writes only while it does not lead.
	full := []*sim.Node{s.Leader(0), s.Witnesses[1], s.Witnesses[2]}
	full[0].Crash()
	write()
	full[0].Start()
	for _, n := range full {
		for n.Disk(0).SetCapacity(1); n.Up(); {
			write()
		}
	}
	receipts := s.Hold(sim.Is[*wire.Delivery], sim.To(c.Node))
	calls = append(calls, c.Acquire(sim.Exclusive("a")))
	s.Run(lease)
	if len(receipts.Held) == 0 {
		t.Fatal("no receipt goes out")
	}
	if receipts.Release(); write() {
		t.Fatal("a commit is acknowledged with one sound disk")
	}
	for _, n := range full {
		n.Crash()
		n.Disk(0).SetCapacity(1 << 30)
		if n.Start(); n.Witness(0) != nil && n.Witness(0).Ledger.Tip().Index < signed[n] {
			t.Errorf("%s countersigned batch %d, which it had not saved", n, signed[n])
		}
	}
	for n, call := range fillers[:written] {
		if !call.AwaitEnd(soon) {
			t.Fatalf("commit %d ends with %v", n, call.Err)
		}
	}
	s.inTurn(calls...)
	for n := range written {
		expectValue(t, c, fmt.Sprint("filler/", n), value(n))
	}
}
