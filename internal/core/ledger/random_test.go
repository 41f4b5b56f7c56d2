package ledger_test

import (
	"errors"
	"flag"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

var seeds = flag.Uint64("seeds", 6, "random logs for each test")

func TestAgreesWithNaiveReference(t *testing.T) {
	lengthy.Test(t)
	eachWorld(t, *seeds, func(w *world) {
		for range 200 {
			w.step()
		}
		for _, l := range followers(w.File, 0) {
			w.replay(l)
		}
	}, "queued", "taken", "granted", "released", "written", "expired", "read", "applied", "done", "busy", "not open", "denied", "nonsense", "spent", "refused", "reused", "skipped", "forgotten", "lapsed",
		"floor", "pass 1", "pass 2", "pass 3")
}

func TestUndoneBatchesLeaveNoTrace(t *testing.T) {
	lengthy.Test(t)
	eachWorld(t, *seeds, func(w *world) {
		for range 250 {
			if w.step(); w.oneIn(5) {
				w.undo(1 + w.rand.IntN(12))
			}
		}
		w.replay(ledger.New(w.File, 0))
	}, "undone", "expired", "forgotten", "lapsed", "floor")
}

// Only large frames fill a group, and close requests that the group itself opens.
func TestLargeBatchesAgreeWithNaiveReference(t *testing.T) {
	lengthy.Test(t)
	eachWorld(t, *seeds/2, func(w *world) {
		for range 30 {
			w.step()
		}
		w.maxOps = 400
		for range 8 {
			if w.step(); w.oneIn(3) {
				w.undo(1)
			}
		}
		for _, l := range followers(w.File, 0) {
			w.replay(l)
		}
	}, "undone", "granted", "written")
}

func TestRefusedBatchLeavesNoTrace(t *testing.T) {
	lengthy.Test(t)
	eachWorld(t, *seeds, func(w *world) {
		witness := ledger.New(w.File, 0)
		w.replay(witness)
		for range 100 {
			w.step()
			b := w.Batches[len(w.Batches)-1]
			header, body := b.Header, b.Body
			if len(body.Grants) > 0 && w.oneIn(2) {
				body.Grants = body.Grants[1:]
			} else {
				header.Root[0]++
			}
			_, err := witness.Replay(&header, &body)
			if _, ok := errors.AsType[*ledger.Mismatch](err); !ok {
				w.t.Fatalf("batch %d with a false result: %v", header.Index, err)
			}
			w.compareState(witness)
			w.replay(witness)
		}
	})
}

// The three passes of old rules take operations out of order, which no record's tickets may show.
func TestEachRecordDrawsItsTicketsInTheOrderOfTheFrames(t *testing.T) {
	type request struct {
		session wire.SessionID
		op      uint64
	}
	eachWorld(t, *seeds, func(w *world) {
		for range 100 {
			w.step()
			place, n := map[request]int{}, 0
			for _, f := range w.Batches[len(w.Batches)-1].Result.Frames {
				var op wire.Op
				_ = op.ReadEach(f.Ops, func() bool { // a frame counts up to its first nonsense
					n++
					if r := (request{f.Session, op.Number}); len(op.Claims) > 0 && op.Verb != wire.Look && place[r] == 0 {
						place[r] = n
					}
					return true
				})
			}
			last := map[string]int{}
			for _, s := range w.Ledger.Steps(nil) {
				if !s.Kind.Draws() {
					continue
				}
				at := place[request{s.Session, s.Op}]
				if at <= last[string(s.Name)] {
					w.t.Fatalf("%q gave ticket %d to the batch's operation %d, after one to operation %d", s.Name, s.Ticket, at, last[string(s.Name)])
				}
				w.seen["shared"] += min(last[string(s.Name)], 1)
				last[string(s.Name)] = at
			}
		}
	}, "shared", "pass 1", "pass 2")
}

// A client relies on the order of its own operations.
func TestAFramesOperationsOnOneRecordKeepTheirEffect(t *testing.T) {
	try := func(op uint64) wire.Op {
		o := ledgertest.Acquire(op, lock.Exclusive, "a")
		o.Verb = wire.Try
		return o
	}
	for name, c := range map[string]struct {
		ops  []wire.Op
		want string
	}{
		"commit, then read":       {[]wire.Op{ledgertest.Commit(2, "new"), ledgertest.Get(3, "a")}, "written read=new"},
		"read, then commit":       {[]wire.Op{ledgertest.Get(3, "a"), ledgertest.Commit(2, "new")}, "queued written granted=new released"},
		"release, then try":       {[]wire.Op{ledgertest.Release(2), try(3)}, "taken=old"},
		"take, release, and take": {[]wire.Op{ledgertest.Release(2), try(3), ledgertest.Release(3), try(4), try(5)}, "taken=old taken=old busy"},
		"commit, then release":    {[]wire.Op{ledgertest.Commit(2, "new"), ledgertest.Release(2)}, "written not open"},
	} {
		l := ledgertest.New(t, cluster.Generate(1, 3, 1, 1))
		client := l.Worker(1)
		l.Stamp(client.Frame(try(1), ledgertest.Commit(1, "old"), try(2)))
		var got []string
		for _, it := range l.Stamp(client.Frame(c.ops...)).Part(1).Items() {
			got = append(got, strings.TrimSuffix(describe(it)+"="+string(it.Value), "="))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: %q, want %q", name, got, c.want)
		}
	}
}
