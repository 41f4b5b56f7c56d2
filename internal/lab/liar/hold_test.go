package liar_test

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// delay makes the matching packets take this much longer, and keeps their order.
func (w *world) delay(d time.Duration, all ...sim.Match) {
	w.Drop(append(all, func(p *sim.Packet) bool {
		w.After(d, func() { w.Deliver(p) })
		return true
	})...)
}

// sent counts the matching packets from now on.
func (w *world) sent(all ...sim.Match) *int {
	n := new(int)
	w.Drop(append(all, func(*sim.Packet) bool { *n++; return false })...)
	return n
}

// pickOn has the leader cheat a busy client, and then starts others to overtake it.
func (w *world) pickOn(cheat string, delay time.Duration) *sim.Client {
	c, _ := liar.Find(cheat)
	leader, victim := w.Leader(0), w.busy(1)[0]
	w.orders[leader] = liar.Orders{Cheat: c, Delay: delay}
	w.need("the lie", w.Until(time.Second, func() bool { return w.lied[leader] != 0 }))
	w.busy(2)
	return victim
}

// probe reads a record every 5 ms, whether or not it gets answers, and holds each answer to promise P8.
// It returns the time that each read took.
func (w *world) probe(name string) *[]time.Duration {
	offeredBy, stamped := map[sig.Hash]uint{}, map[sig.Hash]bool{}
	owed := map[sig.Hash]time.Duration{} // since f+1 had offered it
	w.Tap(func(p *sim.Packet) {
		switch m := p.Message.(type) {
		case *wire.Offers:
			for i := range m.Frames {
				f, id := &m.Frames[i], m.Frames[i].Digest()
				offeredBy[id] |= 1 << p.From.Index
				if owed[id] == 0 && !stamped[id] && 2*bits.OnesCount(offeredBy[id]) > len(w.Witnesses) &&
					evidence.FirstClaim(f, lock.Exclusive) != nil && w.honest[f.Session.Short()] {
					owed[id] = w.Now()
				}
			}
		case *wire.Batch:
			if body, err := verify.Body(m); err == nil {
				for i := range body.Frames {
					stamped[body.Frames[i].Digest()] = true
					delete(owed, body.Frames[i].Digest())
				}
			}
		}
	})
	took, readers := new([]time.Duration), []*sim.Client{w.client(0), w.client(0), w.client(0)}
	var again func()
	again = func() {
		made, call := w.Now(), readers[w.rng.IntN(len(readers))].Acquire(sim.Shared(name))
		call.Changed = func() {
			if !call.Valid() {
				return
			}
			for _, since := range owed {
				// A witness's clock may be 1% slow.
				if made-since > w.File.Tolerance*101/100 {
					w.Failf("a read was answered that was made %v after the offers of a write that is still unstamped", made-since)
				}
			}
			*took = append(*took, w.Now()-made)
			call.Release()
		}
		w.After(5*ms, again)
	}
	again()
	return took
}

func mean(times []time.Duration) (sum time.Duration) {
	for _, t := range times {
		sum += t
	}
	return sum / time.Duration(max(1, len(times)))
}

// recorded reports whether some witness has a delay record on a charge.
func (w *world) recorded(accused *sim.Node, charge evidence.Charge) bool {
	return w.charged(w.Witnesses[0], accused, charge) != nil
}

func TestHoldingWritesStallsEveryReplyAndIsRecorded(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, cheat := range []string{"hold-writes", "late-writes", "late-most-writes", "late-client"} {
		for _, delay := range []time.Duration{25 * ms, 45 * ms, 500 * ms} {
			for _, busy := range []bool{false, true} {
				t.Run(fmt.Sprint(cheat, " ", delay, " busy ", busy), func(t *testing.T) {
					t.Parallel()
					w := newWorld(t, sim.Config{Witnesses: 5})
					if w.work(w.client(0), sim.Exclusive("busy0"), 20*ms); busy {
						w.busy(2)
					}
					took := w.probe("busy0")
					w.Run(200 * ms)
					honest, leader := mean(*took), w.Leader(0)
					c, _ := liar.Find(cheat)
					w.orders[leader], *took = liar.Orders{Cheat: c, Delay: delay}, nil
					w.need("the lie", w.Until(time.Second, func() bool { return w.lied[leader] != 0 }))
					w.need("a record", w.within(2*time.Second, func() bool { return w.recorded(leader, evidence.HeldWrite) }))
					w.orders[leader] = liar.Orders{}
					if w.Run(delay + 20*ms); mean(*took) <= honest {
						t.Errorf("reads took %v, and with an honest leader %v", mean(*took), honest)
					}
					w.clears(leader)
				})
			}
		}
	}
}

func TestAFeignedSlowLinkGainsNothing(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{})
	leader, victim := w.Leader(0), w.pickOn("feign-slow-link", 200*ms)
	for i, end := 0, w.Now()+time.Second; w.Now() < end; i++ {
		if !victim.Acquire(sim.Exclusive(fmt.Sprint("free", i))).AwaitGrant(15 * ms) {
			t.Fatalf("write %d waited for its direct copy", i)
		}
	}
	if w.clears(); w.Leader(0) != leader {
		t.Error("the lead changed")
	}
}

// The write is stamped and undone, and the successor does not want it either.
func TestAFailoverLosesAWriteNoProtection(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5, Coordinators: 3})
	writer, leader := w.client(0), w.Leader(0)
	w.probe("a")
	w.Run(100 * ms)
	w.cheat(leader, "censor-writer")
	w.cheat(w.otherThan(leader), "reads-first")
	write := writer.Acquire(sim.Exclusive("a"))
	w.Run(50 * ms)
	leader.Kill()
	w.need("the write", write.AwaitGrant(2*time.Second))
	w.need("a record", w.within(time.Second, func() bool { return w.recorded(w.otherThan(leader), evidence.WithheldFrame) }))
}

func TestKeepingCertificatesOutOfTheLogHidesNoCensoring(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	leader, victim := w.Leader(0), w.client(0)
	w.cheat(leader, "censor-writer")
	w.delay(2*time.Second, sim.To(leader), sim.Is[*wire.Countersigned])
	write := victim.Acquire(sim.Exclusive("censored"))
	w.probe("other")
	w.need("the write", write.AwaitGrant(2*time.Second))
	w.need("the record", w.within(100*ms, func() bool { return w.recorded(leader, evidence.WithheldFrame) }))
}

// The client has corrected its clock by the witnesses' before the cheat begins.
func TestALateClientIsFoundThoughItsClockIsFast(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range [][2]int{{0, 100}, {-60, 100}, {30, 100}, {60, 100}, {90, 100}, {150, 100}, {30, 70}, {200, 230}, {260, 280}} {
		fast, delay := time.Duration(c[0])*ms, time.Duration(c[1])*ms
		t.Run(fmt.Sprint(fast, " fast, ", delay, " late"), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{})
			leader, victim := w.Leader(0), w.busy(1)[0]
			victim.StepWall(fast)
			w.Run(time.Second)
			cheat, _ := liar.Find("late-client")
			w.orders[leader] = liar.Orders{Cheat: cheat, Delay: delay}
			w.need("the lie", w.Until(time.Second, func() bool { return w.lied[leader] != 0 }))
			began := w.Now()
			// As with many records, its first late frames meet no rival.
			w.Run(delay + 150*ms)
			w.busy(2)
			w.need("a record", w.within(began+2*time.Second-w.Now(), func() bool { return w.recorded(leader, evidence.HeldWrite) }))
		})
	}
}

// twoFaced has a worker give the leader and each witness its own version of every frame.
func (w *world) twoFaced() {
	c := w.AddClient(cluster.Worker, 0)
	last := wire.Frame{Number: 1, Sent: c.Wall(), Start: w.start(c, 7, w.Certified(0).Index, time.Minute)}
	last.SignFirst(c.Member.Key, c.Member.Key)
	c.Send(0, w.Leader(0), new(last))
	opener := last.Opener()
	w.t.Cleanup(func() {
		if last.Number < 20 {
			w.t.Errorf("the log took only %d frames of the two-faced worker", last.Number)
		}
	})
	relay := func(to *sim.Node, frames ...wire.Frame) {
		c.Send(0, to, &wire.Relay{Hello: wire.Hello{Session: last.Session}, Opener: opener, Frames: frames})
	}
	versions := map[sig.Hash]wire.Frame{}
	after := func(before wire.Frame, sent int64) wire.Frame {
		f := before.Next()
		f.Sent, f.Acked = sent, before.Number
		f.Ops = codec.Append(nil, &wire.Op{Verb: wire.Try, Number: f.Number, Claims: []wire.Claim{sim.Exclusive("two-faced")}})
		f.Sign(c.Member.Key)
		versions[f.Digest()] = f
		return f
	}
	var again func()
	again = func() {
		c.Send(0, w.Leader(0), new(after(last, c.Wall()+int64(time.Hour))))
		for _, n := range w.Witnesses {
			sent := c.Wall() + w.rng.Int64N(2e9) - 1e9
			first := after(last, sent)
			second := after(first, sent)
			third := after(second, sent)
			// The leader cannot take the next two together, since their times fall.
			relay(n, first, second)
			relay(n, after(second, sent-1))
			relay(n, third, after(third, sent-1))
		}
		// It goes on from whichever version the log has taken.
		w.After(29*ms, func() {
			for _, n := range w.Witnesses {
				if l := n.Witness(0).Ledger; !l.Busy() && l.Stamp(last.Session).Frame > last.Number {
					last = versions[l.Stamp(last.Session).Digest]
				}
			}
		})
		w.After(30*ms, again)
	}
	again()
}

// In each of these a client's direct link is slow, and something else is wrong too.
func TestBadDaysCostAnHonestLeaderNothing(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, trouble := range map[string]func(w *world, slow *sim.Client){
		"nothing else": func(*world, *sim.Client) {},
		"overload":     func(w *world, _ *sim.Client) { w.Leader(0).Slow = 400 * ms },
		"slow witnesses": func(w *world, _ *sim.Client) {
			for _, n := range w.Witnesses {
				n.Slow = 100 * ms
			}
		},
		"a far leader":  func(w *world, _ *sim.Client) { w.delay(120*ms, sim.From(w.Witnesses...), sim.To(w.Coordinators...)) },
		"a far witness": func(w *world, _ *sim.Client) { w.delay(500*ms, sim.From(w.Witnesses[0]), sim.To(w.Coordinators...)) },
		"a far client":  func(w *world, slow *sim.Client) { w.delay(120*ms, sim.From(slow.Node), sim.To(w.Witnesses...)) },
		"wrong clocks": func(w *world, _ *sim.Client) {
			for i := range 20 {
				w.After(time.Duration(i)*100*ms, func() { w.Clients[i%3].StepWall(time.Duration(i%2*2-1) * 70 * ms << (i % 10)) })
			}
			w.Witnesses[1].StepWall(-time.Second)
		},
		"lost offers": func(w *world, _ *sim.Client) {
			for i := range 20 {
				w.After(time.Duration(i)*100*ms, func() { w.After(10*ms, w.Drop(sim.To(w.Leader(0)), sim.Is[*wire.Offers]).Remove) })
			}
		},
		"large writes": func(_ *world, slow *sim.Client) {
			for i := range 40 {
				call := slow.Acquire(sim.Exclusive(fmt.Sprint("large", i)))
				call.Changed = func() {
					if call.Valid() {
						call.Commit(strings.Repeat("x", wire.MaxValue))
					}
				}
			}
		},
		"a two-faced worker": func(w *world, _ *sim.Client) { w.twoFaced() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{})
			slow, epoch := w.busy(3)[0], w.Certified(0).Epoch
			w.delay(200*ms, sim.From(slow.Node), sim.To(w.Coordinators...))
			w.Run(300 * ms)
			trouble(w, slow)
			w.Run(2 * time.Second)
			if w.convictsNobody(); w.Certified(0).Epoch != epoch {
				t.Error("the epoch changed")
			}
			w.clears()
			w.need("service", w.serves())
		})
	}
}

// Large frames with early send times must not crowd out one that holds batches.
func TestOneWorkersLargeRelaysCostAnHonestLeaderNothing(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{})
	w.delay(80*ms, sim.From(w.Witnesses...), sim.To(w.Coordinators...))
	for i := range 150 {
		w.After(time.Duration(i)*20*ms, func() { w.client(0).Acquire(sim.Shared("cold")) })
	}
	w.Run(time.Second)
	c, epoch, last := w.AddClient(cluster.Worker, 0), w.Certified(0).Epoch, wire.ShortID(0)
	cited := w.Certified(0).Index
	send := func(sent int64, size int, to ...*sim.Node) {
		last++
		f, link := wire.Frame{Number: 1, Sent: sent, Start: w.start(c, last, cited, time.Minute), Ops: make([]byte, size)}, c.Another()
		f.SignFirst(c.Member.Key, c.Member.Key)
		for _, n := range to {
			link.Send(0, n, &wire.Relay{Hello: wire.Hello{Session: f.Session}, Opener: f.Opener(), Frames: []wire.Frame{f}})
		}
	}
	for range 12 {
		for _, n := range w.Witnesses {
			send(1, 600<<10, n)
		}
	}
	send(c.Wall(), 0, w.Witnesses...)
	w.Run(2 * time.Second)
	if w.clears(); w.Certified(0).Epoch != epoch {
		t.Error("the epoch changed")
	}
	for short := range last {
		if len(w.Idle(w.Witnesses[0].Witness(0).Replica).Sessions(short+1)) == 0 {
			t.Errorf("frame %d was not stamped", short+1)
		}
	}
}

func TestAFastClockAndASlowLeaderCostNoEpoch(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{})
	epoch := w.Certified(0).Epoch
	w.delay(250*ms, sim.From(w.Coordinators...), sim.To(w.Witnesses...))
	w.busy(3)[0].StepWall(230 * ms)
	w.Run(20 * time.Second)
	if w.clears(); w.commits == 0 || w.Certified(0).Epoch != epoch {
		t.Errorf("%d commits, and %d more epochs", w.commits, w.Certified(0).Epoch-epoch)
	}
}

func TestALeaderThatIsCutOffFromTheClientsIsReplaced(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, busy := range []bool{false, true} {
		w := newWorld(t, sim.Config{Witnesses: 5})
		for i := range 5 {
			w.work(w.client(0), sim.Exclusive(fmt.Sprint("own", i)), 20*ms)
		}
		if busy {
			w.busy(6)
		}
		w.Run(100 * ms)
		leader := w.Leader(0)
		for _, c := range w.Clients {
			w.Drop(sim.From(c.Node), sim.To(leader))
			w.Drop(sim.From(leader), sim.To(c.Node))
		}
		w.need("another leader", w.Until(2*time.Second, func() bool { return w.Leader(0) == w.otherThan(leader) }))
		w.need("service", w.serves())
		w.clears()
	}
}

func TestOneClientThatIsCutOffIsServedAndCostsNoEpoch(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{})
	w.contend(20 * ms)
	c, epoch := w.Clients[0].Another(), w.Certified(0).Epoch
	w.Drop(sim.From(c.Node), sim.To(w.Coordinators...))
	for end, limit := w.Now()+3*time.Second, time.Second; w.Now() < end; {
		if end-w.Now() < 2*time.Second {
			limit = 15 * ms
		}
		call := c.Acquire(sim.Shared("a"))
		w.need("a grant", call.AwaitGrant(limit))
		call.Release()
		w.Run(10 * ms)
	}
	if w.clears(); w.Certified(0).Epoch != epoch {
		t.Error("the epoch changed")
	}
}

// pester has a key act as a pest, under the name of a victim's session too.
func (w *world) pester(c *sim.Client, victim wire.Opener) {
	pest := &liar.Pest{Member: c.Member, Cited: w.Certified(0).Index, Record: "pestered", Victim: victim}
	var again func()
	again = func() {
		toLeader, toWitnesses := pest.Act(c.Wall())
		for _, m := range toLeader {
			for _, n := range w.Coordinators {
				c.Send(0, n, m)
			}
		}
		for _, m := range toWitnesses {
			for _, n := range w.Witnesses {
				c.Send(0, n, m)
			}
		}
		w.After(liar.PestEvery, again)
	}
	again()
}

func (w *world) clientOf(member *cluster.Member) *sim.Client {
	c := w.AddClient(cluster.Reader, 0)
	c.Member = member
	return c.Another()
}

// pests calls test with a key of each kind.
func pests(t *testing.T, test func(t *testing.T, w *world, pest *sim.Client)) {
	for _, kind := range []string{"reader", "worker", "revoked"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{Witnesses: 5})
			keys := w.Keys()
			member := map[string]*cluster.Member{"reader": keys.Reader, "worker": keys.Worker, "revoked": keys.Revoked}[kind]
			w.Run(50 * ms) // for the revocation
			test(t, w, w.clientOf(member))
		})
	}
}

func slowest(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[len(times)*99/100]
}

func TestJunkFloodsAndBackdatingCostOthersLittleAndTheLeaderNothing(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	pests(t, func(t *testing.T, w *world, pest *sim.Client) {
		w.contend(50 * ms)
		took, epoch := w.probe("pestered"), w.Certified(0).Epoch
		w.Run(time.Second)
		before := slowest(*took)
		*took = nil
		w.pester(pest, wire.Opener{})
		w.Run(2500 * ms)
		if w.clears(); w.Certified(0).Epoch != epoch || len(*took) < 480 || slowest(*took) > 2*before {
			t.Errorf("%d more epochs, %d reads, and a p99 of %v against %v before", w.Certified(0).Epoch-epoch, len(*took), slowest(*took), before)
		}
	})
}

func TestNoKeyCanHelpALeaderToCensor(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	pests(t, func(_ *testing.T, w *world, pest *sim.Client) {
		var victim wire.Opener
		writer, leader := w.client(0), w.Leader(0)
		w.Tap(func(p *sim.Packet) {
			if f, ok := p.Message.(*wire.Frame); ok && p.From == writer.Node && f.Number == 1 {
				victim = f.Opener()
			}
		})
		w.need("a read", writer.Acquire(sim.Shared("other")).AwaitGrant(time.Second))
		w.pester(pest, victim)
		w.probe("a")
		w.Run(300 * ms)
		w.cheat(leader, "censor-writer")
		w.need("the write", writer.Acquire(sim.Exclusive("a")).AwaitGrant(1500*ms))
		v := w.charged(w.Witnesses[0], leader, evidence.WithheldFrame)
		w.need("a record of it", v != nil && v.Worker == writer.Member.Credential.Key)
	})
}

// stampedWithin reports whether a client's write to a free record gets its ticket in time, answered or not.
func (w *world) stampedWithin(limit time.Duration, c *sim.Client, name string) bool {
	c.Acquire(sim.Exclusive(name))
	w.Run(limit)
	_, ok := w.Idle(w.Witnesses[0].Witness(0).Replica).Record([]byte(name))
	return ok
}

func TestHintsAndATrickleOfAnswersKeepNoWriteInItsClient(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	writer := w.client(0)
	w.cheat(w.Leader(0), "trickle")
	for i := range 20 {
		// It may wait for its turn among the frames of one slow round, and no more.
		w.need("a write's stamp", w.stampedWithin(60*ms, writer, fmt.Sprint("write", i)))
		w.Run(100 * ms)
	}
	w.need("the lie", w.lied[w.Leader(0)] != 0)
}

func TestAFalseBatchToCiteDelaysNoFirstWrite(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	w.cheat(w.Leader(0), "cite-ahead")
	w.need("the write", w.client(0).Acquire(sim.Exclusive("a")).AwaitGrant(15*ms))
	w.need("the lie", w.lied[w.Leader(0)] != 0)
}

func TestAReceiptShowsHowFarItWasOvertakenOrThatItIsUnknown(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		readersClock, staleBy time.Duration
		known                 bool
	}{
		"plainly":                {known: true},
		"with a stale log time":  {staleBy: 2 * time.Second, known: true},
		"by a clock that's fast": {readersClock: 500 * ms},
		"by one that's far out":  {readersClock: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, sim.Config{})
			writer, reader := w.client(0), w.client(0)
			first := writer.Acquire(sim.Exclusive("free"))
			w.need("a write that nothing overtakes", first.AwaitGrant(time.Second) && first.Request.Records[0].Overtaken == 0)
			late := w.Hold(sim.Is[*wire.Countersigned])
			if w.Run(c.staleBy); c.staleBy == 0 {
				late.Release()
			}
			reader.StepWall(c.readersClock)
			held := w.Hold(sim.From(writer.Node))
			write := writer.Acquire(sim.Exclusive("a"))
			w.Run(40 * ms)
			read := reader.Acquire(sim.Shared("a"))
			w.Run(400 * ms)
			late.Release()
			w.need("the read", read.AwaitGrant(time.Second))
			read.Release()
			held.Release()
			w.need("the write", write.AwaitGrant(time.Second))
			if got := write.Request.Records[0].Overtaken; c.known && (got < 39*ms || got > 45*ms) || !c.known && got >= 0 {
				t.Errorf("overtaken by %v", got)
			}
		})
	}
}

func TestHeldBatchesShowInTheWitnessesStatus(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{Coordinators: 1}) // or the cheat is replaced first
	w.busy(1)
	w.Run(500 * ms)
	holding := func() bool {
		return slices.ContainsFunc(w.Witnesses, func(n *sim.Node) bool {
			return w.Idle(n.Witness(0).Replica) != nil && n.Witness(0).Status().HoldsOften()
		})
	}
	w.need("no sign of it with an honest leader", !holding())
	w.cheat(w.Leader(0), "late-busy-writes")
	w.need("a sign of it", w.within(2*time.Second, holding))
}

// Nothing else goes on in the shard, so no request gets ahead.
func TestLateWritesOfTheOnlyClientAreFound(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{25 * ms, 45 * ms, 100 * ms, 500 * ms} {
		w := newWorld(t, sim.Config{})
		leader := w.Leader(0)
		w.busy(1)
		c, _ := liar.Find("late-busy-writes")
		w.orders[leader] = liar.Orders{Cheat: c, Delay: delay}
		w.need(fmt.Sprint("a record of ", delay), w.within(2*time.Second, func() bool { return w.recorded(leader, evidence.HeldWrite) }))
	}
}

func TestARevokedKeyGetsItsRefusalsAndThenCostsTheLeaderNothing(t *testing.T) {
	t.Parallel()
	refuseARevokedKey(t, wire.EarlierMaxRecords, 50)
	refuseARevokedKey(t, wire.MaxRecords, 1)
}

func refuseARevokedKey(t *testing.T, records, atOnce int) {
	w := newWorld(t, sim.Config{})
	c := w.clientOf(w.Keys().Revoked)
	w.Run(50 * ms)
	claims := claims(sim.Shared, 0, records)
	logged := 0
	w.Tap(func(p *sim.Packet) {
		if b, ok := p.Message.(*wire.Batch); ok && p.To == w.Witnesses[0] {
			logged += len(b.Body)
		}
	})
	for range 30 {
		var calls []*sim.Call
		for range atOnce {
			calls = append(calls, c.Acquire(claims...))
		}
		for _, call := range calls {
			if call.AwaitEnd(time.Second); !errors.Is(call.Err, session.ErrDenied) {
				t.Fatalf("after %d bytes of log: %v", logged, call.Err)
			}
		}
	}
	if logged > 3<<19 {
		t.Errorf("it has put %d bytes into the log", logged)
	}
}

func TestUnansweredReadsKeepNoWriteInItsClient(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	writer := w.client(0)
	w.need("a read", writer.Acquire(sim.Shared("cold")).AwaitGrant(time.Second))
	w.Hold(sim.To(writer.Node), sim.Is[*wire.Delivery])
	for range 60 {
		for range 10 {
			writer.Acquire(sim.Shared("cold"))
		}
		w.Run(ms)
	}
	w.need("the write's stamp", w.stampedWithin(5*ms, writer, "a"))
}

// A node asks these of its witness at any time, and a busy ledger panics at most questions.
func TestANodeMayAskAboutItsWitnessDuringAReplay(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	w.contend(ms)
	witness := w.Witnesses[0].Witness(0)
	for range 20 {
		w.need("a replay", w.Until(time.Second, witness.Ledger.Busy))
		witness.TimeQueues()
		witness.PrepareNames()
		_, _, _ = witness.Status(), witness.LongestStall(), witness.Evidence()
		w.Run(ms)
	}
	w.need("service", w.serves())
}

// The leader logs no countersignature until it has stamped the write, so only the reads that get ahead show the cheat.
func TestLateCountersignaturesHideNoLateWrites(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	leader := w.Leader(0)
	w.busy(1)
	w.Run(100 * ms)
	late, _ := liar.Find("late-client")
	w.orders[leader] = liar.Orders{Cheat: late, Delay: 280 * ms}
	w.delay(280*ms, sim.To(leader), sim.Is[*wire.Countersigned])
	// These never wait for an answer, like readers who get theirs at once.
	for i := range 100 {
		w.After(time.Duration(i+5)*30*ms, func() { w.client(0).Acquire(sim.Shared(fmt.Sprint("busy", i%8))).Changed = func() {} })
	}
	w.need("a record", w.within(3*time.Second, func() bool { return w.recorded(leader, evidence.HeldWrite) }))
}

func TestDistanceAloneLeavesNoRecord(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	w.delay(60*ms, sim.From(w.Coordinators...))
	w.delay(60*ms, sim.To(w.Coordinators...))
	w.busy(3)
	w.Run(3 * time.Second)
	w.clears()
	w.need("commits", w.commits > 0)
}

func claims(claim func(string) wire.Claim, from, n int) (all []wire.Claim) {
	for i := range n {
		all = append(all, claim(fmt.Sprintf("r%04d", from+i)))
	}
	return all
}

// The links of the writer and of the witnesses to the leader take 120 ms, so the witnesses see just what they would of a leader
// that holds every write for as long and feigns such links.
func TestSlowLinksThatLetReadsOvertakeCostAnHonestLeaderNoEpoch(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{})
	writer, leader, epoch := w.busy(1)[0], w.Leader(0), w.Certified(0).Epoch
	w.delay(120*ms, sim.From(append(slices.Clone(w.Witnesses), writer.Node)...), sim.To(w.Coordinators...))
	for i := range 300 {
		w.After(time.Duration(i)*10*ms, func() {
			read := w.client(0).Acquire(sim.Shared(fmt.Sprint("busy", i%8)))
			read.Changed = func() {
				if read.Valid() {
					read.Release()
				}
			}
		})
	}
	w.Run(3 * time.Second)
	w.need("a record of the overtaking", w.recorded(leader, evidence.HeldWrite))
	if w.convictsNobody(); w.Certified(0).Epoch != epoch {
		t.Error("the epoch changed")
	}
}
