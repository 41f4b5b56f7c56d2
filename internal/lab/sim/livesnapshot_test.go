package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// large is a shard 0 whose state takes a dozen chunks, and whose spares are far behind.
type large struct {
	*sim.World
	t      *testing.T
	client *sim.Client
	names  []string
	order  []*sim.Node
	round  int
	// Since the followers failed: the live snapshots begun (one in shares counts once), and the bytes of log and checkpoints sent to coordinators.
	liveSnapshots, fromDisk int
}

func startLarge(t *testing.T) *large {
	t.Helper()
	return startLargeWith(t, store.Options{})
}

func startLargeWith(t *testing.T, disks store.Options) *large {
	t.Helper()
	t.Parallel()
	l := &large{World: start(t, sim.Config{Shards: 2, Coordinators: 5, CheckpointAfter: 1 << 20, Store: disks}), t: t}
	awaitHome(t, l.World)
	for _, n := range l.File.Succession(0) {
		l.order = append(l.order, l.Coordinators[n])
	}
	var tag string
	l.client, tag = outrunSpares(t, l.World)
	for i := range 200 {
		l.names = append(l.names, fmt.Sprintf("{%s}/%d", tag, i))
	}
	l.write(l.names)
	return l
}

func (l *large) value() string { return strings.Repeat(fmt.Sprint(l.round), 60_000) }

func (l *large) write(names []string) {
	l.round++
	for _, name := range names {
		put(l.t, l.client, name, l.value())
	}
	l.Run(time.Second) // for the checkpoints
}

func isLiveSnapshot(p *sim.Packet) bool {
	chunk, ok := p.Message.(*wire.Chunk)
	return ok && chunk.Checkpoint == wire.LiveSnapshot && len(chunk.Bytes) > 0
}

func (l *large) failFollowers() {
	l.Logged = func(_ *sim.Node, line string) {
		if strings.Contains(line, "lending") && strings.Contains(line, "share=1,") {
			l.liveSnapshots++
		}
	}
	l.Tap(func(p *sim.Packet) {
		if m, ok := p.Message.(*wire.Fetched); ok && p.Shard == 0 {
			l.fromDisk += len(slices.Concat(m.Batches...))
		} else if m, ok := p.Message.(*wire.Chunk); ok && !isLiveSnapshot(p) {
			l.fromDisk += len(m.Bytes)
		}
	})
	l.order[0].Kill()
	l.order[1].Kill()
}

// awaitLead checks that n serves the last values within the limit, from as many live snapshots as are given.
func (l *large) awaitLead(n *sim.Node, limit time.Duration, liveSnapshots int) {
	l.t.Helper()
	if !l.Until(limit, func() bool { return l.Leader(0) == n }) || l.liveSnapshots != liveSnapshots {
		l.t.Fatalf("%v leads after %d live snapshots, want %v after %d", l.Leader(0), l.liveSnapshots, n, liveSnapshots)
	}
	for _, name := range l.names {
		expect(l.t, l.client, name, l.value())
	}
}

func (l *large) replaysLittle() {
	l.t.Helper()
	if l.fromDisk > 3<<20 {
		l.t.Errorf("%d bytes came from the witnesses' disks", l.fromDisk)
	}
}

func TestSpareFetchesALiveSnapshot(t *testing.T) {
	lengthy.Test(t)
	l := startLarge(t)
	l.failFollowers()
	l.awaitLead(l.order[2], 200*time.Millisecond, 1)
	l.replaysLittle()
}

func TestNoLinkCarriesTheWholeLiveSnapshot(t *testing.T) {
	lengthy.Test(t)
	l := startLarge(t)
	sent, all := map[*sim.Node]int{}, 0
	l.Tap(func(p *sim.Packet) {
		if isLiveSnapshot(p) {
			size := len(p.Message.(*wire.Chunk).Bytes)
			sent[p.From], all = sent[p.From]+size, all+size
		}
	})
	l.failFollowers()
	l.awaitLead(l.order[2], 200*time.Millisecond, 1)
	state := len(l.names) * len(l.value())
	for w, size := range sent {
		if size > state*2/3 || all > state*11/10 {
			t.Errorf("%v sent %d of %d bytes, for a state of %d", w, size, all, state)
		}
	}
}

func TestSharesOfDifferentBatchesAreNotJoined(t *testing.T) {
	lengthy.Test(t)
	l := startLarge(t)
	second := l.Hold(isLiveSnapshot, func(p *sim.Packet) bool { return p.Message.(*wire.Chunk).Share.N == 1 })
	l.failFollowers()
	if !l.Until(time.Second, func() bool { return len(second.Held) > 0 }) {
		t.Fatal("no second share is sent")
	}
	second.Remove()
	other := *second.Held[0].Message.(*wire.Chunk)
	other.At.Index--
	second.Held[0].From.Send(0, l.order[2], &other)
	l.awaitLead(l.order[2], 200*time.Millisecond, 2)
}

func TestStandbyFetchesALiveSnapshotOnlyIfItIsFarBehind(t *testing.T) {
	lengthy.Test(t)
	for missed, liveSnapshots := range map[int]int{20: 0, 75: 1} {
		t.Run(fmt.Sprint(missed, " writes"), func(t *testing.T) {
			l := startLargeWith(t, store.Options{RetainBytes: 64 << 20}) // so that the log is there to choose
			// It stops just after a checkpoint, so that it lacks only the missed writes.
			disk := l.order[1].Coordinator(0).Store
			before, _ := disk.Checkpoint()
			for i, saved := 0, before; saved == before; i++ {
				put(t, l.client, l.names[i], l.value())
				l.Until(time.Second, func() bool { return !l.order[1].Coordinator(0).Saving() })
				saved, _ = disk.Checkpoint()
			}
			l.order[1].Stop()
			for _, n := range l.order[2:] {
				n.Kill()
			}
			for _, name := range l.names[:missed] {
				put(t, l.client, name, l.value())
			}
			l.Run(time.Second)
			l.failFollowers()
			// Its first answers come once it has been chosen.
			log := l.Hold(sim.To(l.order[1]), sim.Is[*wire.Fetched])
			l.order[1].Start()
			l.Run(100 * time.Millisecond)
			log.Release()
			l.awaitLead(l.order[1], time.Second, liveSnapshots)
			l.replaysLittle()
		})
	}
}

func TestLiveSnapshotOutlastsLostAndLateChunks(t *testing.T) {
	lengthy.Test(t)
	l := startLarge(t)
	for _, n := range l.order[3:] {
		n.Kill() // or one would be ready first
	}
	l.failFollowers()
	sent := map[int64]int{}
	late := l.Hold(isLiveSnapshot, func(p *sim.Packet) bool {
		offset := p.Message.(*wire.Chunk).Offset
		sent[offset]++
		return offset%3 == 0 && sent[offset] == 1
	})
	l.After(400*time.Millisecond, func() {
		for _, p := range late.Held {
			l.Deliver(p)
		}
	})
	l.awaitLead(l.order[2], 5*time.Second, 1)
}

func TestLiveSnapshotIsFetchedAgainFromAnotherWitness(t *testing.T) {
	lengthy.Test(t)
	for name, fail := range map[string]func(*sim.Node){"killed": (*sim.Node).Kill, "hung": (*sim.Node).Pause, "restarted": (*sim.Node).Restart} {
		t.Run(name, func(t *testing.T) {
			l := startLarge(t)
			l.failFollowers()
			rest := l.Hold(isLiveSnapshot, func(p *sim.Packet) bool { return p.Message.(*wire.Chunk).Offset != 0 })
			if !l.Until(time.Second, func() bool { return len(rest.Held) > 0 }) {
				t.Fatal("nothing is sent")
			}
			rest.Remove()
			fail(rest.Held[0].From)
			l.awaitLead(l.order[2], 1500*time.Millisecond, 2)
		})
	}
}

func TestOnlyTheAwaitedLeaderGetsALiveSnapshotAndOnlyOnce(t *testing.T) {
	lengthy.Test(t)
	l := startLarge(t)
	senders := l.Witnesses
	askFor := func(n *sim.Node, share wire.Share) {
		for _, w := range senders {
			n.Send(0, w, &wire.FetchChunk{Checkpoint: wire.LiveSnapshot, Share: share})
		}
		l.Run(20 * time.Millisecond)
	}
	ask := func(n *sim.Node) {
		askFor(n, wire.Share{})
		askFor(n, wire.Share{Of: 7})
	}
	live := l.Hold(isLiveSnapshot)
	if ask(l.order[0]); len(live.Held) > 0 {
		t.Fatal("the leader of an open epoch gets a live snapshot")
	}
	live.Remove()

	l.Drop(sim.From(l.order[2]), sim.IsBatch)
	requests := l.Hold(sim.From(l.order[2]), sim.Is[*wire.FetchChunk])
	l.failFollowers()
	l.Run(20 * time.Millisecond)
	if ask(l.order[3]); l.liveSnapshots != 0 {
		t.Fatal("a spare that has not been chosen gets a live snapshot")
	}
	var next int64
	l.Tap(func(p *sim.Packet) {
		if isLiveSnapshot(p) {
			senders, next = []*sim.Node{p.From}, p.Message.(*wire.Chunk).Next
		}
	})
	requests.Release()
	l.Run(200 * time.Millisecond)
	if askFor(l.order[2], wire.Share{Of: 7}); l.liveSnapshots != 1 {
		t.Fatalf("the leader gets %d shares", l.liveSnapshots)
	}
	askFor(l.order[2], wire.Share{})
	// With its first chunks gone, the sender would have to begin again.
	for next != 0 {
		l.order[2].Send(0, senders[0], &wire.FetchChunk{Checkpoint: wire.LiveSnapshot, Offset: next})
		next = 0
		l.Run(2 * time.Millisecond)
	}
	if ask(l.order[2]); l.liveSnapshots != 2 {
		t.Fatalf("the leader gets %d live snapshots, want a share and the whole", l.liveSnapshots)
	}
}

// The sender's last batches reach no other witness, and it is cut off before the receiver can open.
func TestLiveSnapshotHoldsNoUncertifiedBatch(t *testing.T) {
	lengthy.Test(t)
	l := startLarge(t)
	sender, receiver := l.Witnesses[2], l.order[2]
	// One other echoes the write, but cannot store it, and then forgets it.
	deaf := []*sim.Rule{
		l.Drop(sim.To(l.Witnesses[0]), sim.IsBatch), l.Drop(sim.To(l.Witnesses[:2]...), sim.Is[*wire.Echo]),
		l.Drop(sim.From(sender), sim.To(l.Witnesses...), sim.Is[*wire.Status]),
	}
	// A checkpoint would arrive while the receiver waits for more senders.
	l.Drop(sim.To(receiver), sim.Is[*wire.Chunk], func(p *sim.Packet) bool { return !isLiveSnapshot(p) })
	l.order[1].Kill() // early, or a witness could still choose it, and an epoch would pass the receiver by
	l.client.Acquire(sim.Exclusive(l.names[0] + "/void"))
	l.Run(10 * time.Millisecond)
	l.Hold(sim.From(l.Witnesses[1]), sim.Is[*wire.ViewChange], func(p *sim.Packet) bool {
		return p.Message.(*wire.ViewChange).Tip.Epoch+2 >= p.Message.(*wire.ViewChange).Epoch && l.liveSnapshots == 0
	})
	newViews := l.Hold(sim.From(receiver), sim.IsBatch, func(p *sim.Packet) bool { return p.Shard == 0 })
	l.failFollowers()
	if !l.Until(2*time.Second, func() bool { return len(newViews.Held) > 0 }) {
		t.Fatal("the spare does not open")
	}
	void := sender.Witness(0).Ledger.Tip()
	if l.liveSnapshots != 1 || l.Witnesses[0].Witness(0).Ledger.Has(void) || l.Witnesses[1].Witness(0).Ledger.Has(void) {
		t.Fatalf("the stage is not set: %d live snapshots, and the sender is at %v", l.liveSnapshots, void)
	}
	if fixed := receiver.Coordinator(0).Ledger.Fixed(); fixed > l.Certified(0).Index {
		t.Fatalf("the receiver cannot undo batch %d, which is not certified", fixed)
	}
	sender.Crash()
	newViews.Remove()
	for _, rule := range deaf {
		rule.Remove()
	}
	expect(t, l.client, l.names[1], l.value())
}

// Another spare has more of the log, but would have to copy the shard all the same.
func TestSlowLiveSnapshotKeepsItsEpochAndItsWaiters(t *testing.T) {
	lengthy.Test(t)
	l := startLarge(t)
	stale := l.order[3]
	l.Drop(sim.From(stale), sim.Is[*wire.Fetch])
	l.Drop(sim.From(stale), sim.Is[*wire.Offer], func(p *sim.Packet) bool { return p.Shard == 0 && p.Message.(*wire.Offer).Tip.Index == 0 })
	var offer func()
	offer = func() {
		for _, w := range l.Witnesses {
			stale.Send(0, w, &wire.Offer{Boot: 1, Tip: wire.Position{Epoch: 1, Index: 1}})
		}
		l.After(20*time.Millisecond, offer)
	}
	offer()

	holder := l.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive(l.names[0]))
	patient := l.AddClient(cluster.Worker, 20*time.Second).Acquire(sim.Exclusive(l.names[1]))
	var waiters []*sim.Call
	for range 3 {
		l.Run(50 * time.Millisecond)
		waiters = append(waiters, l.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive(l.names[0])))
	}
	l.Run(50 * time.Millisecond)
	epoch := l.Certified(0).Epoch
	l.failFollowers()
	// Two chunks a second.
	var due time.Duration
	l.Drop(isLiveSnapshot, func(*sim.Packet) bool {
		early := l.Now() < due
		if !early {
			due = l.Now() + 400*time.Millisecond
		}
		return early
	})
	during := l.AddClient(cluster.Worker, 0).Acquire(sim.Shared(l.names[2]))
	if !during.AwaitGrant(10*time.Second) || l.Leader(0) != l.order[2] || l.Certified(0).Epoch > epoch+2 || l.liveSnapshots != 1 {
		t.Fatalf("%v: %v leads epoch %d after %d live snapshots", during.Err, l.Leader(0), l.Certified(0).Epoch, l.liveSnapshots)
	}
	if !holder.Valid() || !patient.Valid() {
		t.Fatalf("a lease shorter than the outage holds: %v; a longer one: %v", holder.Valid(), patient.Valid())
	}
	holder.Release()
	for i, waiter := range waiters {
		if !waiter.AwaitGrant(2*time.Second) || slices.ContainsFunc(waiters[i+1:], func(c *sim.Call) bool { return c.Granted }) {
			t.Fatalf("waiter %d is not granted in its turn: %v", i, waiter.Err)
		}
		waiter.Release()
	}
}

func TestLeaderThatSitsOnItsLiveSnapshotsKeepsNoneFromTheNext(t *testing.T) {
	lengthy.Test(t)
	l := startLarge(t)
	cheat := l.order[2]
	l.Drop(sim.To(cheat), sim.Is[*wire.Chunk])
	// Every witness learns of the standby's death first, so all choose the cheat.
	l.order[1].Kill()
	l.Run(l.Latency)
	l.failFollowers()
	l.Run(20 * time.Millisecond)
	for _, w := range l.Witnesses {
		cheat.Send(0, w, &wire.FetchChunk{Checkpoint: wire.LiveSnapshot})
	}
	l.Run(20 * time.Millisecond)
	cheat.Kill()
	l.awaitLead(l.order[3], time.Second, len(l.Witnesses)+2) // the whole from each witness, and the shares of both leaders
}

// An offer made while the leader fetches a live snapshot is seconds old when the epoch opens. The leader has had it for no time.
func TestLeaderThatOpensLateIsNotBlamedForEarlierOffers(t *testing.T) {
	lengthy.Test(t)
	l := startLarge(t)
	early, late, next := l.AddClient(cluster.Worker, 0), l.AddClient(cluster.Worker, 0), l.order[2]
	put(t, early, l.names[0], "x")
	put(t, late, l.names[1], "x")
	liveSnapshot := l.Hold(isLiveSnapshot)
	l.failFollowers()
	first := early.Acquire(sim.Shared(l.names[0]))
	l.Run(2 * time.Second)
	late.Acquire(sim.Shared(l.names[1]))
	l.Run(10 * time.Millisecond)
	epoch := l.Witnesses[0].Witness(0).Status().Epoch
	// The early client's frames reach the new leader 30 ms after the other's.
	slow := l.Hold(sim.To(next), func(p *sim.Packet) bool {
		a, ok := p.Message.(*wire.Offers)
		return p.From == early.Node || ok && (len(a.Frames) == 0 || a.Frames[0].Session == early.Session(0).Current())
	})
	liveSnapshot.Release()
	if !l.Until(2*time.Second, func() bool { return l.Leader(0) == next }) {
		t.Fatal("the spare does not lead")
	}
	l.Run(30 * time.Millisecond)
	slow.Release()
	if !first.AwaitGrant(2 * time.Second) {
		t.Fatal(first.Err)
	}
	if l.Run(100 * time.Millisecond); l.Witnesses[0].Witness(0).Status().Epoch != epoch {
		t.Errorf("epoch %d ended as it opened", epoch)
	}
}
