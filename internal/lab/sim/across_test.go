package sim_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// For more: go test -run RandomRuns -first 1000000000 -seeds 1000
func TestRandomRunsAcrossShards(t *testing.T) {
	lengthy.Test(t)
	for n := range uint64(6) {
		t.Run(fmt.Sprint(sim.AcrossSeeds+n), func(t *testing.T) {
			t.Parallel()
			if _, err := sim.Run(sim.AcrossSeeds+n, nil, false); err != nil {
				t.Error(err)
			}
		})
	}
}

// onEachShard returns names that ascend with their shards.
func onEachShard(w *sim.World, prefix string) (names []string) {
	for n := 0; len(names) < w.Shards; n++ {
		if name := fmt.Sprint(prefix, len(names), "-", n); int(w.File.ShardOf([]byte(name))) == len(names) {
			names = append(names, name)
		}
	}
	return names
}

func exclusive(names []string) (claims []wire.Claim) {
	for _, name := range names {
		claims = append(claims, sim.Exclusive(name))
	}
	return claims
}

func hold(t *testing.T, c *sim.Client, names []string) *sim.Call {
	t.Helper()
	call := c.Acquire(exclusive(names)...)
	if !call.AwaitGrant(10 * time.Second) {
		t.Fatalf("no grant of %v: %v", names, call.Err)
	}
	return call
}

// whole returns the value that all the records must share.
func whole(t *testing.T, c *sim.Client, names []string) string {
	t.Helper()
	call := hold(t, c, names)
	for i := range names {
		if call.Value(i) != call.Value(0) {
			t.Fatalf("half a transfer: %s is %q, and %s is %q", names[0], call.Value(0), names[i], call.Value(i))
		}
	}
	call.Release()
	return call.Value(0)
}

func TestWorkerDiesAtEveryMomentOfATransfer(t *testing.T) {
	t.Parallel()
	w := start(t, sim.Config{Shards: 3})
	var transfers [][]string
	acknowledged := map[int]bool{}
	for i := range 60 {
		c, names := w.AddClient(cluster.Worker, time.Second), onEachShard(w, fmt.Sprint(i, "/"))
		call := c.Acquire(exclusive(names)...)
		call.Changed = func() { call.Commit("x", "x", "x") }
		w.Run(time.Duration(i) * 400 * time.Microsecond)
		c.Kill()
		transfers, acknowledged[i] = append(transfers, names), call.Ended && call.Err == nil
	}
	c, seen := w.AddClient(cluster.Worker, 0), map[string]int{}
	for i, names := range transfers {
		seen[fmt.Sprint(whole(t, c, names), acknowledged[i])]++
	}
	if seen["true"] > 0 || seen["false"] == 0 || seen["xfalse"] == 0 || seen["xtrue"] == 0 {
		t.Fatalf("want transfers undone, finished by the witnesses and acknowledged, and none lost: %v", seen)
	}
}

func TestALateCommitIsRefusedThoughItsPinWasTheFirstOfASession(t *testing.T) {
	w := start(t, sim.Config{Shards: 2})
	c, names := w.AddClient(cluster.Worker, time.Second), onEachShard(w, "")
	w.Drop(sim.From(c.Node), func(p *sim.Packet) bool {
		f, ok := p.Message.(*wire.Frame)
		return p.Shard == 1 && (ok && f.Number > 1 && len(f.Ops) == 0 || sim.Is[*wire.Relay](p))
	})
	call := hold(t, c, names)
	atHome := func(p *sim.Packet) bool { return p.Shard == 0 }
	late, notices := w.Hold(sim.From(c.Node), atHome), w.Hold(sim.Is[*wire.Notice], atHome)
	w.Drop(sim.From(c.Node), func(p *sim.Packet) bool { return p.Shard == 1 })
	call.Commit("x", "x")
	other := w.AddClient(cluster.Worker, 0)
	hold(t, other, names[1:]).Release()
	late.Release()
	w.Run(50 * time.Millisecond)
	c.Kill()
	notices.Release()
	whole(t, other, names)
}

// The leader sends a false delivery just as the session can begin, and then stamps none of its later frames.
func TestAFalseDeliveryToANewSessionHalvesNoTransfer(t *testing.T) {
	w := start(t, sim.Config{Shards: 2})
	c, names := w.AddClient(cluster.Worker, time.Second), onEachShard(w, "")
	w.Run(time.Second)
	atHome, atPin := func(p *sim.Packet) bool { return p.Shard == 0 }, func(p *sim.Packet) bool { return p.Shard == 1 }
	var leads []*sim.Packet
	unheard := w.Drop(sim.To(c.Node), atPin, sim.Is[*wire.Lead], func(p *sim.Packet) bool {
		leads = append(leads, p)
		return true
	})
	call := c.Acquire(exclusive(names)...)
	w.Run(20 * time.Millisecond)
	unheard.Release()
	w.Drop(sim.From(c.Node), atPin, func(p *sim.Packet) bool {
		f, ok := p.Message.(*wire.Frame)
		return ok && f.Number > 1 && len(f.Ops) == 0 || sim.Is[*wire.Relay](p)
	})
	c.Do(1, func() {
		for _, p := range leads {
			c.Session(1).Receive(core.Witness(slices.Index(w.Witnesses, p.From)), p.Message)
		}
		c.Session(1).Receive(core.Coordinator(slices.Index(w.Coordinators, w.Leader(1))), &wire.Delivery{})
	})
	if !call.AwaitGrant(time.Second) {
		t.Fatalf("no grant: %v", call.Err)
	}
	late, notices := w.Hold(sim.From(c.Node), atHome), w.Hold(sim.Is[*wire.Notice], atHome)
	w.Drop(sim.From(c.Node), atPin)
	call.Commit("x", "x")
	other := w.AddClient(cluster.Worker, 0)
	hold(t, other, names[1:]).Release()
	late.Release()
	w.Run(50 * time.Millisecond)
	c.Kill()
	notices.Release()
	whole(t, other, names)
}

func TestLocksAreFreeOnEveryShardOnceACallEnds(t *testing.T) {
	w := start(t, sim.Config{Shards: 3})
	a, b, names := w.AddClient(cluster.Worker, 0), w.AddClient(cluster.Worker, 0), onEachShard(w, "")
	carried := w.Hold(sim.Is[*wire.Carried])
	call := hold(t, a, names)
	if call.Commit("x", "x", "x"); !call.AwaitEnd(time.Second) {
		t.Fatal(call.Err)
	}
	last := b.Try(sim.Exclusive(names[2]))
	if !last.AwaitGrant(time.Second) || last.Value(0) != "x" {
		t.Fatalf("after the commit: %v", last.Err)
	}
	if try := a.Try(exclusive(names)...); try.AwaitGrant(time.Second) || !errors.Is(try.Err, session.ErrBusy) {
		t.Fatalf("a Try of a locked record gives %v", try.Err)
	}
	cancelled := a.Acquire(exclusive(names)...)
	w.Run(50 * time.Millisecond)
	if cancelled.Release(); !cancelled.AwaitEnd(time.Second) || !b.Try(exclusive(names[:2])...).AwaitGrant(time.Second) {
		t.Fatal("a busy or cancelled request keeps its first locks")
	}
	if w.Run(7 * time.Second); len(carried.Held) > 0 {
		t.Fatal("witnesses had to finish a live worker's transfer")
	}
}

// dieAfterDeciding leaves a transfer committed at home, and its pins unwritten.
func dieAfterDeciding(t *testing.T, w *sim.World, names []string) {
	c := w.AddClient(cluster.Worker, time.Second)
	call := hold(t, c, names)
	w.Drop(sim.To(c.Node))
	call.Commit("x", "x")
	w.Run(20 * time.Millisecond)
	c.Kill()
}

func TestLeaderThatWithholdsAnOutcomeIsReplaced(t *testing.T) {
	for shard := range uint16(2) {
		w := start(t, sim.Config{Shards: 2})
		names, cheat := onEachShard(w, ""), w.Leader(shard)
		w.Drop(sim.Is[*wire.Carried], sim.To(cheat), func(p *sim.Packet) bool { return p.Shard == shard })
		dieAfterDeciding(t, w, names)
		began := w.Now()
		replaced := w.Until(4*time.Second, func() bool { return w.Leader(shard) != cheat })
		if whole(t, w.AddClient(cluster.Worker, 0), names) != "x" || !replaced || w.Now()-began > 4*time.Second {
			t.Fatalf("after %v, %v leads shard %d", w.Now()-began, w.Leader(shard), shard)
		}
	}
}

func TestPinWaitsForItsHomeAndDisturbsNothingElse(t *testing.T) {
	w := start(t, sim.Config{Shards: 2})
	names, c := onEachShard(w, ""), w.AddClient(cluster.Worker, 0)
	dieAfterDeciding(t, w, names)
	down, epoch := w.Drop(func(p *sim.Packet) bool { return p.Shard == 0 }), w.Certified(1).Epoch
	waiter := c.Acquire(sim.Shared(names[1]))
	w.Run(5 * time.Second)
	if put(t, c, onEachShard(w, "other")[1], "y"); waiter.Granted || w.Certified(1).Epoch != epoch {
		t.Fatalf("granted: %v; epoch %d, was %d", waiter.Granted, w.Certified(1).Epoch, epoch)
	}
	if down.Remove(); !waiter.AwaitGrant(10*time.Second) || waiter.Value(0) != "x" {
		t.Fatalf("the outcome does not arrive: %v", waiter.Err)
	}
}

func TestHungCoordinatorStallsOnlyItsShardsAndGetsThemBack(t *testing.T) {
	t.Parallel()
	w := start(t, sim.Config{Shards: 4})
	spread := func() bool {
		return w.Leader(0) == w.Leader(2) && w.Leader(1) == w.Leader(3) && w.Leader(0) != w.Leader(1)
	}
	c, names := w.AddClient(cluster.Worker, 0), onEachShard(w, "")
	if whole(t, c, names); !w.Until(15*time.Second, spread) {
		t.Fatal("leadership is not spread")
	}
	hung := w.Leader(0)
	hung.Pause()
	stalled, free := c.Acquire(exclusive(names[:1])...), c.Acquire(sim.Exclusive(names[1]), sim.Exclusive(names[3]))
	free.Changed = func() { free.Commit("x", "x") }
	if !free.AwaitEnd(20*time.Millisecond) || stalled.Granted {
		t.Fatalf("the other coordinator's shards: %v, ended %v; its own granted: %v", free.Err, free.Ended, stalled.Granted)
	}
	if !stalled.AwaitGrant(2 * time.Second) {
		t.Fatal("no other coordinator takes over")
	}
	if hung.Restart(); !w.Until(15*time.Second, func() bool { return spread() && w.Leader(0) == hung }) {
		t.Fatal("leadership does not spread again")
	}
}

// BenchmarkCrossing reports simulated time, so its figures are the same on any machine.
func BenchmarkCrossing(b *testing.B) {
	for _, c := range []struct {
		name       string
		hot, other int // shards
	}{{"one shard", 0, 0}, {"hot at home", 0, 1}, {"hot pinned", 1, 0}} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(1000/transfersPerSecond(b, 1, c.hot, c.other), "ms/transfer")
				b.ReportMetric(transfersPerSecond(b, 8, c.hot, c.other), "hand-offs/s")
			}
		})
	}
}

// transfersPerSecond has each worker post between one hot record and its own.
func transfersPerSecond(b *testing.B, workers, hot, other int) float64 {
	const seconds = 2
	w, done := sim.New(sim.Config{Witnesses: 5, Shards: 2}), 0
	w.Run(5 * time.Second)
	for i := range workers {
		c, names := w.AddClient(cluster.Worker, 0), []string{onEachShard(w, "hot")[hot], onEachShard(w, fmt.Sprint(i, "/"))[other]}
		var post func()
		post = func() {
			call := c.Acquire(exclusive(names)...)
			call.Changed = func() {
				if !call.Ended {
					call.Commit("x", "x")
				} else if call.Err == nil {
					done++
					w.After(0, post)
				}
			}
		}
		post()
	}
	if w.Run(seconds * time.Second); w.Err() != nil {
		b.Fatal(w.Err())
	}
	return float64(done) / seconds
}

func TestOutageCostsAWaiterOnALaterShardNothing(t *testing.T) {
	w := start(t, sim.Config{Shards: 3})
	names, behind := onEachShard(w, ""), w.AddClient(cluster.Worker, 0)
	holder := hold(t, w.AddClient(cluster.Worker, time.Minute), names[2:])
	waiter := w.AddClient(cluster.Worker, time.Second).Acquire(exclusive(names)...)
	w.Run(100 * time.Millisecond)
	later := behind.Acquire(exclusive(names[:1])...)
	outage := w.Isolate(w.Witnesses[1:]...)
	cut := w.Drop(sim.From(w.Witnesses...), sim.To(w.Witnesses...))
	w.Run(3 * time.Second)
	outage.Remove()
	cut.Remove()
	if holder.Release(); !waiter.AwaitGrant(5*time.Second) || !waiter.Valid() || later.Granted {
		t.Fatalf("the waiter has lost its place: %v", waiter.Err)
	}
	if waiter.Commit("x", "x", "x"); !waiter.AwaitEnd(time.Second) {
		t.Fatal(waiter.Err)
	}
}

// Were it asked for again, its home would queue behind a transfer that waits for its pin.
func TestTransferWhoseSessionsAreForgottenDeadlocksWithNobody(t *testing.T) {
	w := start(t, sim.Config{Shards: 2, Hasty: true})
	names, away := onEachShard(w, ""), w.AddClient(cluster.Worker, time.Second)
	holder := hold(t, w.AddClient(cluster.Worker, 0), names[1:])
	first := away.Acquire(exclusive(names)...)
	w.Run(100 * time.Millisecond)
	cut := w.Isolate(away.Node)
	w.Run(2 * time.Second)
	holder.Release()
	w.Run(time.Second)
	w.Suspend(2 * wire.ForgetAfter)
	w.Run(2 * time.Second)

	c := w.AddClient(cluster.Worker, 0)
	holder = hold(t, c, names[:1])
	other := c.Acquire(exclusive(names)...)
	w.Run(100 * time.Millisecond)
	cut.Remove()
	w.Run(3 * time.Second)
	if holder.Release(); !other.AwaitGrant(time.Minute) {
		t.Fatal("each transfer waits for the other")
	}
	if !errors.Is(first.Err, session.ErrLost) {
		t.Errorf("the transfer that had lost its home ends with %v", first.Err)
	}
}

// A dropped session keeps its locks for its lease, and so must the grant's other shards.
func TestDroppedSessionFreesNoOtherShardsLockUnderItsHolder(t *testing.T) {
	for dropped := range uint16(2) {
		w := start(t, sim.Config{Shards: 2})
		const plenty = 1 << 28
		w.File.Limits = func(uint16, uint64) cluster.Limits {
			return cluster.Limits{Sessions: plenty, Tickets: plenty, Bytes: plenty, Unread: 8 << 10, Silence: time.Hour}
		}
		a, b, names := w.AddClient(cluster.Worker, 0), w.AddClient(cluster.Worker, 0), onEachShard(w, "")
		large, kept := onEachShard(w, "large")[dropped], sim.Exclusive(names[1-dropped])
		call := hold(t, a, names)
		var many []wire.Claim // whose entries alone pass the limit
		for n := 1000; len(many) < 64; n++ {
			if claim := sim.Shared(fmt.Sprint(large, n)); w.File.ShardOf(claim.Name) == dropped {
				many = append(many, claim)
			}
		}
		a.Acquire(many...)
		if !w.Until(2*time.Second, func() bool { return call.Lost }) {
			t.Fatal("the session was not dropped")
		}
		next := b.Acquire(kept)
		if next.AwaitGrant(time.Second) {
			t.Fatalf("shard %d dropped the session, and the other's lock passed on within the lease", dropped)
		}
		if call.Release(); !next.AwaitGrant(10*time.Second) || !errors.Is(call.Err, session.ErrLost) {
			t.Fatalf("the release gave %v, and the next holder %v", call.Err, next.Granted)
		}
	}
}

// fill makes one shard full.
func fill(t *testing.T, w *sim.World, shard uint16) {
	t.Helper()
	call := hold(t, w.AddClient(cluster.Worker, 0), onEachShard(w, "ballast")[shard:][:1])
	call.Commit(strings.Repeat("x", 30_000))
	for _, n := range w.Witnesses {
		n.Capacity = 15_000
	}
	if !w.Until(10*time.Second, func() bool { return w.Witnesses[0].Witness(shard).Ledger.Full() }) {
		t.Fatal("the shard is not full")
	}
}

func TestAJobKnowsAtItsGrantThatOneOfItsShardsIsFull(t *testing.T) {
	for full := range uint16(2) {
		w := start(t, sim.Config{Shards: 2})
		c := w.AddClient(cluster.Worker, time.Minute)
		early := hold(t, c, onEachShard(w, "early"))
		fill(t, w, full)
		if late := hold(t, c, onEachShard(w, "late")); early.LacksRoom() || !late.LacksRoom() {
			t.Errorf("with shard %d full, the earlier is warned: %v, and the later: %v", full, early.LacksRoom(), late.LacksRoom())
		}
	}
}

func TestALongValueIsRefusedOnlyBeforeItsTransferIsDecided(t *testing.T) {
	w := start(t, sim.Config{Shards: 2})
	a, b := w.AddClient(cluster.Worker, time.Minute), w.AddClient(cluster.Worker, time.Minute)
	decided, undecided, long := onEachShard(w, "decided"), onEachShard(w, "undecided"), strings.Repeat("x", 1000)
	first, second := hold(t, a, decided), hold(t, b, undecided)
	home := w.Drop(func(p *sim.Packet) bool { return p.From == a.Node && p.Shard == 0 })
	first.Commit(long, long)
	w.Run(100 * time.Millisecond)
	fill(t, w, 1)
	home.Remove()
	if !first.AwaitEnd(20*time.Second) || first.Err != nil || whole(t, b, decided) != long {
		t.Errorf("the transfer that had its room ends with %v", first.Err)
	}
	second.Commit(long, long)
	if second.AwaitEnd(20 * time.Second); !errors.Is(second.Err, session.ErrFull) || whole(t, a, undecided) != "" {
		t.Errorf("the other ends with %v", second.Err)
	}
}

// The key has room for one reservation at a time in each shard.
func TestTransfersTakeTurnsToReserve(t *testing.T) {
	w := start(t, sim.Config{Shards: 3})
	const plenty = 1 << 28
	w.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: plenty, Tickets: plenty, Bytes: 200_000, Unread: plenty, Silence: time.Hour}
	}
	c, long := w.AddClient(cluster.Worker, 0), strings.Repeat("x", 60_000)
	var calls []*sim.Call
	for i := range 10 {
		calls = append(calls, hold(t, c, onEachShard(w, fmt.Sprint(i, "/"))))
	}
	for _, call := range calls {
		call.Commit(long, long, long)
	}
	for i, call := range calls {
		if !call.AwaitEnd(20*time.Second) || call.Err != nil || whole(t, c, onEachShard(w, fmt.Sprint(i, "/"))) != long {
			t.Fatalf("transfer %d ends with %v", i, call.Err)
		}
	}
}

func TestAPinThatIsReleasedAfterARefusalCitesIt(t *testing.T) {
	w := start(t, sim.Config{Shards: 2})
	call := hold(t, w.AddClient(cluster.Worker, time.Minute), onEachShard(w, ""))
	fill(t, w, 0)
	before := w.Certified(0).Index
	call.Commit(strings.Repeat("x", wire.FreeGrowth+1), "x")
	if w.Run(time.Second); !errors.Is(call.Err, session.ErrFull) {
		t.Fatalf("the commit ends with %v", call.Err)
	}
	if needs := slices.Collect(w.Witnesses[0].Witness(1).Ledger.Cited); len(needs) != 1 || needs[0].Index <= before {
		t.Errorf("the refusal came after batch %d, and the pin's shard depends on %v", before, needs)
	}
}

// A transfer that waits for a reservation has not been decided, so it need keep nobody from its home's records.
func TestATransferThatCannotReserveFreesItsHome(t *testing.T) {
	for lease, want := range map[time.Duration]error{time.Second: session.ErrLost, time.Minute: context.Canceled} {
		w := start(t, sim.Config{Shards: 2})
		c, names, long := w.AddClient(cluster.Worker, lease), onEachShard(w, ""), strings.Repeat("x", 1000)
		call := hold(t, c, names)
		outage := w.Drop(func(p *sim.Packet) bool { return (p.From == c.Node || p.To == c.Node) && p.Shard == 1 })
		call.Commit(long, long)
		if w.Run(2 * time.Second); errors.Is(want, context.Canceled) {
			call.Withdraw(want)
		}
		other := w.AddClient(cluster.Worker, 0)
		next := other.Acquire(sim.Exclusive(names[0]))
		if !next.AwaitGrant(time.Second) || !errors.Is(call.Err, want) {
			t.Fatalf("the home is granted to another: %v, and the commit ends with %v, want %v", next.Granted, call.Err, want)
		}
		next.Release()
		if outage.Remove(); whole(t, other, names) != "" {
			t.Error("a transfer that failed was saved")
		}
	}
}

func TestATransferCannotBeWithdrawnOnceItsHomeIsAsked(t *testing.T) {
	w := start(t, sim.Config{Shards: 2})
	c, names, long := w.AddClient(cluster.Worker, time.Minute), onEachShard(w, ""), strings.Repeat("x", 1000)
	call := hold(t, c, names)
	answers := w.Hold(sim.To(c.Node), func(p *sim.Packet) bool { return p.Shard == 0 })
	call.Commit(long, long)
	w.Run(200 * time.Millisecond)
	call.Withdraw(context.Canceled)
	w.Run(200 * time.Millisecond)
	if answers.Release(); !call.AwaitEnd(5*time.Second) || whole(t, c, names) != long {
		t.Errorf("the commit ends with %v", call.Err)
	}
}

// postponed starts a commit that its home has no room for.
func postponed(t *testing.T) (*sim.World, *sim.Client, *sim.Call, []string, string) {
	w := start(t, sim.Config{Shards: 2})
	for _, n := range w.Witnesses {
		n.Allowance = 6 << 20
	}
	w.Run(2 * time.Second)
	large := func(c *sim.Client, who string) (*sim.Call, []string) {
		names := onEachShard(w, who)
		for i := range 15 {
			names = append(names, fmt.Sprintf("{%s}%02d", names[1], i))
		}
		return hold(t, c, names), names
	}
	values := slices.Repeat([]string{strings.Repeat("x", 60<<10)}, 17)
	c, dead := w.AddClient(cluster.Worker, time.Minute), w.AddClient(cluster.Worker, time.Minute)
	for _, who := range []string{"a", "c"} { // so that they need no reservation
		call, _ := large(c, who)
		call.Commit(values...)
		call.AwaitEnd(time.Second)
	}
	w.Run(time.Second)
	w.Drop(sim.Is[*wire.Carried])
	a, _ := large(dead, "a")
	w.Drop(sim.To(dead.Node))
	a.Commit(values...)
	w.Run(100 * time.Millisecond)
	call, names := large(c, "c")
	call.Commit(slices.Repeat([]string{strings.Repeat("y", 60<<10)}, 17)...)
	return w, c, call, names, values[0]
}

// The caller gives up before the home's refusal, or after it.
func TestACommitThatWaitsForRoomHoldsNothingOnceItsCallerGivesUp(t *testing.T) {
	lengthy.Test(t)
	for _, after := range []time.Duration{0, 5 * time.Second} {
		w, c, call, names, before := postponed(t)
		if w.Run(after); call.Ended {
			t.Fatalf("the commit has not waited: %v", call.Err)
		}
		call.Withdraw(context.Canceled)
		w.Run(100 * time.Millisecond)
		if try := c.Try(exclusive(names)...); !try.AwaitGrant(100*time.Millisecond) || try.Value(0) != before || try.Value(1) != before {
			t.Errorf("given up after %v, its records are locked or written: %v", after, try.Err)
		}
	}
}

// Close waits for 2 s, and the pauses of such a commit grow to 1 s.
func TestCloseFreesTheLocksOfACommitThatWaitsForRoom(t *testing.T) {
	lengthy.Test(t)
	for _, after := range []time.Duration{0, 2600 * time.Millisecond} {
		w, c, call, names, before := postponed(t)
		w.Run(after)
		w.Drop(sim.From(c.Node), func(p *sim.Packet) bool { return p.Shard == 1 })
		for shard := range uint16(2) {
			c.Do(shard, func() { c.Session(shard).Close(func() {}) })
		}
		w.Run(2 * time.Second)
		c.Stop()
		if try := w.AddClient(cluster.Worker, 0).Try(sim.Exclusive(names[0])); !try.AwaitGrant(time.Second) || try.Value(0) != before || call.Err == nil {
			t.Errorf("closed after %v, the commit ends with %v, and its home is locked or written: %v", after, call.Err, try.Err)
		}
	}
}

// The worker loses its pin once the home has been asked to commit.
func TestAPinStaysBusyAfterItsCommitUntilItIsWritten(t *testing.T) {
	w := start(t, sim.Config{Shards: 2})
	c, names := w.AddClient(cluster.Worker, time.Second), onEachShard(w, "")
	call := hold(t, c, names)
	outage := w.Drop(sim.From(c.Node), func(p *sim.Packet) bool { return p.Shard == 1 })
	parcels := w.Drop(sim.Is[*wire.Carried])
	call.Commit("x", "x")
	w.Run(2 * time.Second)
	if outage.Remove(); !call.AwaitEnd(5 * time.Second) {
		t.Fatalf("the commit has ended: %v, with %v", call.Ended, call.Err)
	}
	if try := c.Try(sim.Exclusive(names[1])); try.AwaitGrant(time.Second) || !errors.Is(try.Err, session.ErrBusy) {
		t.Fatalf("a record that lacks its write is granted: %v (%v)", try.Granted, try.Err)
	}
	if parcels.Remove(); whole(t, c, names) != "x" {
		t.Error("the transfer is lost")
	}
}
