package sim_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/core/span"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file tests transfers whose home takes its locks last.

func TestRandomRunsWithPosts(t *testing.T) {
	for _, n := range []uint64{0, 1, sim.FeedSeeds + 2} {
		t.Run(fmt.Sprint(sim.AcrossSeeds+sim.PostSeeds+n), func(t *testing.T) {
			t.Parallel()
			if result, err := sim.Run(sim.AcrossSeeds+sim.PostSeeds+n, nil, false); err != nil || result.Counts["post: committed"] == 0 {
				t.Fatalf("%d posts have committed: %v", result.Counts["post: committed"], err)
			}
		})
	}
}

// addOne is in the order of the names.
func addOne(names ...string) (changes []sim.Change) {
	for _, name := range slices.Sorted(slices.Values(names)) {
		changes = append(changes, sim.Add(name, 1, math.MinInt64))
	}
	return changes
}

func idIn(w *sim.World, shard uint16, text string) sim.Change {
	for n := 0; ; n++ {
		if id := sim.Once(fmt.Sprint(text, n)); w.File.ShardOf([]byte(id.Name)) == shard {
			return id
		}
	}
}

func TestAFeeAccountPassesAnyNumberOfTransfersInTwoRounds(t *testing.T) {
	const transfers = 200
	for home := range uint16(3) {
		w := start(t, sim.Config{Shards: 3, Latency: 5 * time.Millisecond})
		c, fee := regular(t, w, 0), onEachShard(w, "fee")[home]
		took := func(n int) time.Duration {
			began := w.Now()
			var calls []*sim.Call
			for i := range n {
				calls = append(calls, c.Post(home, addOne(append(onEachShard(w, fmt.Sprint(n, "/", i, "/")), fee)...)...))
			}
			for _, call := range calls {
				if !call.AwaitEnd(time.Minute) || call.Request.Job.Verdict != job.Done {
					t.Fatalf("with the fee account in shard %d: %v", home, call.Err)
				}
			}
			return w.Now() - began
		}
		if one, all := took(1), took(transfers); all > 3*one {
			t.Errorf("with the fee account in shard %d, one transfer takes %v and %d take %v", home, one, transfers, all)
		}
		expect(t, c, fee, fmt.Sprint(transfers+1))
	}
}

func TestAWorkerDiesAtEveryMomentOfAPost(t *testing.T) {
	for home := range uint16(3) {
		seen := map[string]bool{}
		for after := time.Duration(0); !seen["1"] || after < 16*time.Millisecond; after += time.Millisecond {
			w := start(t, sim.Config{Shards: 3})
			c, names := regular(t, w, wire.MinLease), onEachShard(w, "")
			call := c.Post(home, addOne(names...)...)
			w.Run(after)
			c.Kill()
			got := whole(t, w.AddClient(cluster.Worker, 0), names)
			if seen[got] = true; got != "1" && (got != "" || call.Ended) {
				t.Fatalf("with its home in shard %d, killed after %v: the records have %q", home, after, got)
			}
		}
		if !seen[""] {
			t.Errorf("with its home in shard %d, no worker died before its post", home)
		}
	}
}

// The reader holds the home's record and waits for the pin, whose post waits for the reader.
func TestAPostGivesWayToARequestThatWaitsForItsPin(t *testing.T) {
	for _, postFirst := range []bool{true, false} {
		w := start(t, sim.Config{Shards: 2})
		c, other, names := regular(t, w, 0), regular(t, w, 0), onEachShard(w, "")
		call := c.Post(0, addOne(names...)...)
		call.Changed = nil
		if !call.AwaitGrant(time.Second) {
			t.Fatal(call.Err)
		}
		late := w.Hold(sim.From(other.Node), func(p *sim.Packet) bool { return postFirst && p.Shard == 1 })
		reader := other.Get(names...)
		w.Run(50 * time.Millisecond)
		call.Post()
		w.Run(50 * time.Millisecond)
		if late.Release(); !reader.AwaitGrant(time.Second) || reader.Value(0)+reader.Value(1) != "" {
			t.Fatalf("the reader is granted: %v, with %v", reader.Granted, reader.Err)
		}
		if reader.Release(); call.AwaitEnd(time.Second) || !errors.Is(call.Err, span.ErrGaveWay) {
			t.Fatalf("the post has ended with %v", call.Err)
		}
		if got := whole(t, other, names); got != "" {
			t.Errorf("the records have %q", got)
		}
	}
}

func TestAPostKeepsItsPlaceUnlessALentPinIsWanted(t *testing.T) {
	w := start(t, sim.Config{Shards: 3})
	c, other, names := regular(t, w, 0), regular(t, w, 0), onEachShard(w, "")
	holder := hold(t, other, names[1:2])
	call := c.Post(1, addOne(names...)...)
	w.Run(50 * time.Millisecond)
	behindPin, behindPost := other.Acquire(sim.Shared(names[0])), other.Acquire(sim.Shared(names[1]))
	w.Run(10 * time.Second)
	if holder.Release(); !call.AwaitEnd(time.Second) {
		t.Fatalf("the post has ended with %v", call.Err)
	}
	for _, later := range []*sim.Call{behindPin, behindPost} {
		if !later.AwaitGrant(time.Second) || later.Value(0) != "1" {
			t.Fatalf("a later request is granted: %v, with %v", later.Granted, later.Err)
		}
	}
}

func TestAPostSavesARefusalWhereverItsIDAndItsPayerAre(t *testing.T) {
	w := start(t, sim.Config{Shards: 3})
	c, names := regular(t, w, 0), onEachShard(w, "")
	for n := range uint16(9) {
		id, payer := idIn(w, n/3, fmt.Sprint(n, "/")), names[n%3]
		changes := append([]sim.Change{id}, addOne(names...)...)
		at := slices.IndexFunc(changes, func(k sim.Change) bool { return k.Name == payer })
		changes[at] = sim.Add(payer, -1, 0)
		call := c.Post(1, changes...)
		if j := call.Request.Job; !call.AwaitEnd(time.Second) || j.Verdict != job.BelowFloor || j.Claim != at {
			t.Fatalf("with its id in shard %d and its payer in %d: verdict %d for claim %d, and %v", n/3, n%3, j.Verdict, j.Claim, call.Err)
		}
		got := whole(t, c, names)
		look := c.Submit(n/3, wire.Op{Verb: wire.Look, Claims: call.Request.Op.Claims[:1], Job: call.Request.IDs.Job})
		if look.AwaitEnd(time.Second) || !errors.Is(look.Err, session.ErrCondition) || got != "" {
			t.Fatalf("with its id in shard %d and its payer in %d: the records have %q, and the id says %v", n/3, n%3, got, look.Err)
		}
	}
}

func TestAPostLeavesToAnOrdinaryTransferWhatItCannotFinish(t *testing.T) {
	w := start(t, sim.Config{Shards: 2})
	c, names := regular(t, w, 0), onEachShard(w, "")
	ids := []sim.Change{idIn(w, 0, "a"), idIn(w, 1, "b")}
	for payer := range names {
		changes := addOne(names...)
		changes[payer].Floor = 2
		call := c.Post(0, append(slices.Clone(ids), changes...)...)
		if call.AwaitEnd(time.Second); !errors.Is(call.Err, span.ErrCannotPost) {
			t.Fatalf("a refusal with ids in both shards: %v", call.Err)
		}
	}
	if call := c.Post(0, append(ids, addOne(names...)...)...); !call.AwaitEnd(time.Second) || call.Request.Job.Verdict != job.Done {
		t.Fatalf("the ids are not unused: verdict %d, and %v", call.Request.Job.Verdict, call.Err)
	}
	put(t, c, names[1], strings.Repeat("no number", 2))
	if call := c.Post(0, addOne(names...)...); call.AwaitEnd(time.Second) || !errors.Is(call.Err, span.ErrCannotPost) {
		t.Fatalf("a pin that has no number: %v", call.Err)
	}
	expect(t, c, names[0], "1")
}
