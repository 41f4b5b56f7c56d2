package ledger_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// namesIn returns n ascending names of one shard.
func namesIn(l *lt.Log, prefix string, n int) (names []string) {
	tag := 0
	for l.File.ShardOf(fmt.Appendf(nil, "{%d}", tag)) != l.Shard {
		tag++
	}
	for i := range n {
		names = append(names, fmt.Sprintf("%s{%d}%06d", prefix, tag, i))
	}
	return names
}

// decision commits a request at its home, with so many bytes for a pin in a higher shard.
func decision(op uint64, shard uint16, bytes int) wire.Op {
	leg := wire.Leg{Pin: wire.Ref{Shard: shard, Op: op}}
	for ; bytes > 0; bytes -= wire.MaxValue {
		leg.Writes = append(leg.Writes, wire.Write{Claim: uint16(len(leg.Writes)), Value: make([]byte, min(bytes, wire.MaxValue))})
	}
	return wire.Op{Verb: wire.Decide, Number: op, Across: &wire.Across{Legs: wire.Legs{leg}}}
}

// processorTime does not count the waits of a busy machine.
func processorTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		panic(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// An operation may name a request of thousands of locks in nine bytes. Walking those each time costs hundreds of times more.
func TestRepeatedOperationsCostNoMoreForALargeRequest(t *testing.T) {
	lengthy.Test(t)
	const repeats = 40_000
	cost := func(verb wire.Verb, claims int, crowded bool) time.Duration {
		l := lt.NewShard(t, cluster.Generate(1, 3, 1, 3), 1)
		c, names := l.Open(1, l.Client(cluster.Operator, 0)), namesIn(l, "", claims)
		hold := lt.Get(1, names...)
		hold.Verb = wire.Hold
		if l.Stamp(c.Frame(hold)); crowded {
			l.Stamp(l.Worker(2).Frame(lt.Acquire(1, lock.Shared, names[claims-1])))
		}
		op := lt.Add(1, 1, names[0])
		op.Verb, op.Writes, op.Session, op.Revocation = verb, []wire.Write{{}}, c.ID, new(cluster.Revocation)
		if op.Across = decision(1, 2, 1).Across; verb == wire.Get || verb == wire.Hold {
			op.Claims[0].Mode = lock.Shared
		}
		op.Across.Pin = wire.Ref{Shard: 1, Session: c.ID, Op: 1}
		body, least := wire.Body{Frames: []wire.Frame{c.Raw(l.Now, slices.Repeat(lt.Encode(op), repeats))}}, time.Hour
		for range 3 {
			before := processorTime()
			l.Append(body)
			least = min(least, processorTime()-before)
			l.Undo()
		}
		return least
	}
	for verb := wire.Acquire; verb <= wire.Reserve; verb++ {
		for _, crowded := range []bool{false, true} {
			if small, large := cost(verb, 1, crowded), cost(verb, wire.MaxGet, crowded); large > 10*small+20*time.Millisecond {
				t.Errorf("verb %d takes %v for a request of one lock, and %v for the largest", verb, small, large)
			}
		}
	}
}

func TestNoChunkHoldsManyRememberedCommits(t *testing.T) {
	const commits = 12
	l := lt.New(t, cluster.Generate(1, 3, 1, 2))
	c := l.Worker(1)
	for i, name := range namesIn(l, "", commits) {
		l.Stamp(c.Frame(lt.Acquire(uint64(i+1), lock.Exclusive, name), decision(uint64(i+1), 1, wire.MaxRequest)))
	}
	s := l.Ledger.Snapshot()
	l.Stamp(c.Frame(wire.Op{Verb: wire.Forget, Number: 1})) // which the snapshot must not see
	var chunks [][]byte
	for last := false; !last; {
		var taken [][]byte
		taken, last, _ = s.Next()
		chunks = append(chunks, taken...)
	}
	for _, chunk := range chunks {
		if len(chunk) > 2*wire.MaxRequest {
			t.Errorf("a chunk of %d MiB", len(chunk)>>20)
		}
	}
	loaded, err := load(l.File, 0, chunks)
	if err != nil {
		t.Fatal(err)
	}
	if _, got := loaded.Unfinished(); got != commits {
		t.Errorf("%d commits are remembered", got)
	}
}
