package scenarios

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/core/span"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file tests transfers whose home takes its locks last.

// posting is three shards with a record in each, a worker with the shortest lease, and another. Their sessions have all begun.
type posting struct {
	*sim.World
	t             *testing.T
	worker, other *sim.Client
	names         []string // which ascend with their shards
}

func newPosting(t *testing.T) *posting {
	p := &posting{World: newWorld(t, sim.Config{Shards: 3}), t: t}
	p.worker, p.other, p.names = p.AddClient(cluster.Worker, wire.MinLease), p.AddClient(cluster.Worker, time.Minute), p.inEachShard("")
	for _, c := range []*sim.Client{p.worker, p.other} {
		p.whole(c, p.names)
	}
	p.Run(100 * time.Millisecond)
	return p
}

// withEachHome runs a test in a world of its own for each shard.
func withEachHome(t *testing.T, test func(p *posting, home uint16)) {
	for home := range uint16(3) {
		t.Run(fmt.Sprint("home ", home), func(t *testing.T) { test(newPosting(t), home) })
	}
}

func (p *posting) nameIn(shard uint16, prefix string) string {
	for n := 0; ; n++ {
		if name := fmt.Sprint(prefix, shard, "-", n); p.File.ShardOf([]byte(name)) == shard {
			return name
		}
	}
}

func (p *posting) inEachShard(prefix string) []string {
	return []string{p.nameIn(0, prefix), p.nameIn(1, prefix), p.nameIn(2, prefix)}
}

func (p *posting) idIn(shard uint16, prefix string) sim.Change {
	return sim.Once(p.nameIn(shard, wire.OncePrefix+prefix)[len(wire.OncePrefix):])
}

// whole returns the value that all the records must share.
func (p *posting) whole(c *sim.Client, names []string) string {
	p.t.Helper()
	read := c.Get(names...)
	if !read.AwaitGrant(soon) {
		p.t.Fatalf("%q cannot be read: %v", names, read.Err)
	}
	for i := range names {
		if read.Value(i) != read.Value(0) {
			p.t.Fatalf("half a transfer: %s is %q, and %s is %q", names[0], read.Value(0), names[i], read.Value(i))
		}
	}
	read.Release()
	return read.Value(0)
}

func (p *posting) runs(call *sim.Call, want job.Verdict) {
	p.t.Helper()
	if !call.AwaitEnd(soon) || call.Request.Job.Verdict != want {
		p.t.Fatalf("the verdict is %d and not %d, with %v", call.Request.Job.Verdict, want, call.Err)
	}
}

func (p *posting) fails(call *sim.Call, want error) {
	p.t.Helper()
	if call.AwaitEnd(soon); !errors.Is(call.Err, want) {
		p.t.Fatalf("the post has ended with %v, want %v", call.Err, want)
	}
}

func addOne(names ...string) (changes []sim.Change) {
	for _, name := range slices.Sorted(slices.Values(names)) {
		changes = append(changes, sim.Add(name, 1, math.MinInt64))
	}
	return changes
}

func TestAFeeAccountPassesAnyNumberOfTransfersInTwoRounds(t *testing.T) {
	withEachHome(t, func(p *posting, home uint16) {
		took := func(transfers int) time.Duration {
			began := p.Now()
			var calls []*sim.Call
			for i := range transfers {
				calls = append(calls, p.worker.Post(home, addOne(append(p.inEachShard(fmt.Sprint(transfers, "/", i, "/")), p.names[home])...)...))
			}
			for _, call := range calls {
				p.runs(call, job.Done)
			}
			return p.Now() - began
		}
		if one, all := took(1), took(200); all > 3*one {
			p.t.Errorf("one transfer takes %v, and 200 take %v", one, all)
		}
		if fees := hold(p.t, p.other, p.names[home]).Value(0); fees != "201" {
			p.t.Errorf("the fee account has %s", fees)
		}
	})
}

// Each worker's first parcels are lost too, so the shards must ask again.
func TestAWorkerDiesAtEveryMomentOfAPost(t *testing.T) {
	lengthy.Test(t)
	withEachHome(t, func(p *posting, home uint16) {
		seen := map[string]bool{}
		for after := time.Duration(0); !seen["acknowledged"]; after += time.Millisecond {
			c, names := p.worker.Another(), p.inEachShard(fmt.Sprint(after))
			p.whole(c, names)
			p.Run(100 * time.Millisecond)
			call := c.Post(home, addOne(names...)...)
			p.Run(after)
			c.Kill()
			p.After(2*c.Lease, p.Drop(sim.Is[*wire.Carried]).Remove)
			got := p.whole(p.other, names)
			if seen[got], seen["acknowledged"] = true, call.Ended; got != "1" && (got != "" || call.Ended) {
				p.t.Fatalf("killed after %v, it leaves %q", after, got)
			}
		}
		if !seen[""] {
			p.t.Error("no worker has died before its post")
		}
	})
}

// The reader holds the home's record and waits for a pin, whose post waits for the reader.
func TestAPostGivesWayToARequestThatWaitsForItsPin(t *testing.T) {
	for name, postFirst := range map[string]bool{"the post waits first": true, "the reader waits first": false} {
		t.Run(name, func(t *testing.T) {
			p := newPosting(t)
			call := p.worker.Post(0, addOne(p.names...)...)
			if call.Changed = nil; !call.AwaitGrant(soon) {
				t.Fatal(call.Err)
			}
			late := p.Hold(sim.From(p.other.Node), func(k *sim.Packet) bool { return postFirst && k.Shard > 0 })
			reader := p.other.Get(p.names...)
			p.Run(50 * time.Millisecond)
			call.Post()
			p.Run(50 * time.Millisecond)
			if late.Release(); !reader.AwaitGrant(time.Second) || reader.Value(0)+reader.Value(1)+reader.Value(2) != "" {
				t.Fatalf("the reader is granted: %v, with %v", reader.Granted, reader.Err)
			}
			reader.Release()
			if p.fails(call, span.ErrGaveWay); p.whole(p.other, p.names) != "" {
				t.Error("it has written all the same")
			}
		})
	}
}

func TestAPostKeepsItsPlaceUnlessALentPinIsWanted(t *testing.T) {
	p := newPosting(t)
	holder := hold(t, p.other, p.names[1])
	call := p.worker.Post(1, addOne(p.names...)...)
	p.Run(50 * time.Millisecond)
	behindPin, behindPost := p.other.Acquire(sim.Shared(p.names[0])), p.other.Acquire(sim.Shared(p.names[1]))
	p.Run(10 * time.Second)
	holder.Release()
	p.runs(call, job.Done)
	for _, later := range []*sim.Call{behindPin, behindPost} {
		if !later.AwaitGrant(soon) || later.Value(0) != "1" {
			t.Fatalf("a later request is granted: %v, with %v", later.Granted, later.Err)
		}
	}
}

func TestPostsToOneHomeKeepTheirPlacesAmongThemselves(t *testing.T) {
	p := newPosting(t)
	holder := hold(t, p.other, p.names[0])
	var calls []*sim.Call
	for range 3 {
		calls = append(calls, p.worker.Post(0, addOne(p.names...)...))
		p.Run(50 * time.Millisecond)
	}
	holder.Release()
	for n, call := range calls {
		if p.runs(call, job.Done); string(call.Request.Job.Writes[0].Value) != fmt.Sprint(n+1) {
			t.Errorf("post %d has written %s", n, call.Request.Job.Writes[0].Value)
		}
	}
}

// The first post waits for the reader, the second for the first's pin, and the reader for another record of the second's.
func TestNoDeadlockPassesThroughAPinThatWaitsBehindAPost(t *testing.T) {
	for name, shard := range map[string]uint16{"in the same shard": 2, "in a lower shard": 1} {
		t.Run(name, func(t *testing.T) {
			p := newPosting(t)
			fees, pinned, another := p.names[0], p.names[2], p.nameIn(shard, "another")
			late := p.Hold(sim.From(p.other.Node), func(k *sim.Packet) bool { return k.Shard > 0 })
			reader := p.other.Get(fees, another)
			for _, changes := range [][]sim.Change{addOne(fees, pinned), addOne(fees, pinned, another)} {
				p.Run(50 * time.Millisecond)
				p.worker.Post(0, changes...)
			}
			p.Run(50 * time.Millisecond)
			if late.Release(); !reader.AwaitGrant(time.Second) && reader.Err == nil {
				t.Fatal("the reader waits")
			}
		})
	}
}

// The worker keeps its lease at home and loses it in another shard. Its withdrawal comes too late.
func TestAPostThatHasLostAPinWhileItWaitedWritesNothing(t *testing.T) {
	p := newPosting(t)
	holder := hold(t, p.other, p.names[1])
	call := p.worker.Post(1, addOne(p.names...)...)
	p.Run(50 * time.Millisecond)
	cut := p.Hold(sim.From(p.worker.Node), func(k *sim.Packet) bool { return k.Shard == 0 || k.Shard == 1 && call.Lost })
	hold(t, p.other, p.names[0]).Release()
	holder.Release()
	p.Run(50 * time.Millisecond)
	cut.Release()
	if p.fails(call, session.ErrLost); p.whole(p.other, p.names) != "" {
		t.Error("it has written")
	}
}

func TestAPostSavesARefusalWhereverItsIDAndItsPayerAre(t *testing.T) {
	p := newPosting(t)
	for n := range uint16(9) {
		payer := int(n%3) + 1
		changes := append([]sim.Change{p.idIn(n/3, fmt.Sprint(n, "/"))}, addOne(p.names...)...)
		changes[payer].Floor = 2
		call := p.worker.Post(1, changes...)
		if p.runs(call, job.BelowFloor); call.Request.Job.Claim != payer || p.whole(p.other, p.names) != "" {
			t.Fatalf("with its id in shard %d and its payer in %d, it blames claim %d, or has written", n/3, n%3, call.Request.Job.Claim)
		}
		p.fails(p.other.Submit(n/3, wire.Op{Verb: wire.Look, Claims: call.Request.Op.Claims[:1], Job: call.Request.IDs.Job}), session.ErrCondition)
	}
}

func TestAPostLeavesToAnOrdinaryTransferWhatItCannotFinish(t *testing.T) {
	p := newPosting(t)
	ids := []sim.Change{p.idIn(0, "a"), p.idIn(1, "b")}
	for payer := range p.names {
		changes := addOne(p.names...)
		changes[payer].Floor = 2
		p.fails(p.worker.Post(0, slices.Concat(ids, changes)...), span.ErrCannotPost)
	}
	p.runs(p.worker.Post(0, slices.Concat(ids, addOne(p.names...))...), job.Done)
	commit(t, hold(t, p.other, p.names[1]), "no number")
	p.fails(p.worker.Post(0, addOne(p.names...)...), span.ErrCannotPost)
}

// BenchmarkPostsAfterAHold counts, in simulated time, the transfers of 400 workers among 20,000 payers, before and after one hold of their fee account.
func BenchmarkPostsAfterAHold(b *testing.B) {
	p := &posting{World: sim.New(sim.Config{Shards: 2, Seed: *seed})}
	c, fees, random := p.AddClient(cluster.Worker, time.Minute), p.nameIn(0, "fees"), rand.New(rand.NewPCG(*seed, 0))
	p.Settle(soon)
	var done, gaveWay int
	var transfer func(payer string, way span.Plan)
	next := func() { transfer(p.nameIn(1, fmt.Sprint(random.IntN(20_000), "/")), span.Plan{Posts: true}) }
	transfer = func(payer string, way span.Plan) {
		var call *sim.Call
		if way.Posts {
			call = c.Post(0, addOne(fees, payer)...)
		} else {
			call = c.Acquire(sim.Exclusive(fees), sim.Exclusive(payer))
		}
		call.Changed = func() {
			switch {
			case !call.Ended && way.Posts:
				call.Post()
			case !call.Ended:
				call.Commit("1", "1")
			case way.Again(call.Err):
				gaveWay++
				p.After(0, func() { transfer(payer, way) })
			default:
				done++
				p.After(0, next)
			}
		}
	}
	for range 400 {
		next()
	}
	rate := func(over time.Duration) float64 {
		before := done
		p.Run(over)
		return float64(done-before) / over.Seconds()
	}
	p.Run(200 * time.Millisecond)
	b.ReportMetric(rate(500*time.Millisecond), "before/s")
	holder := c.Acquire(sim.Exclusive(fees))
	holder.AwaitGrant(soon)
	p.Run(100 * time.Millisecond)
	holder.Release()
	p.Run(500 * time.Millisecond)
	b.ReportMetric(rate(time.Second), "after/s")
	b.ReportMetric(float64(gaveWay), "gave-way")
}
