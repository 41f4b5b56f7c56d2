package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// fillLarge writes so many MiB, and returns the claims that read them.
func fillLarge(t *testing.T, c *sim.Client, mib int) (all []wire.Claim) {
	t.Helper()
	for n := range mib {
		call := c.Acquire(largestRequest(n)...)
		call.AwaitGrant(time.Second)
		if call.Commit(largestValues()...); !call.AwaitEnd(time.Second) {
			t.Fatalf("no commit: %v", call.Err)
		}
		for _, claim := range largestRequest(n) {
			all = append(all, sim.Shared(string(claim.Name)))
		}
	}
	return all
}

// waitBesideLargeReply returns the longest that a small read takes while another client reads 8 MiB.
// The links carry 250 Mbit/s, so that takes as long as 32 MiB at 1 Gbit/s.
func waitBesideLargeReply(t *testing.T, gateways int) (longest time.Duration) {
	t.Helper()
	w := start(t, sim.Config{CheckpointAfter: 1 << 30})
	for range gateways {
		w.AddGateway()
	}
	w.Run(100 * time.Millisecond)
	bulky, small := w.AddClient(cluster.Worker, 0), w.AddClient(cluster.Worker, 0)
	all := fillLarge(t, bulky, 8)
	put(t, small, "small", "1")
	each(w.Servers(), func(n *sim.Node) { n.Throttle(250_000_000 / 8) })
	for read := bulky.Acquire(all...); !read.Granted; w.Run(10 * time.Millisecond) {
		began := w.Now()
		if expect(t, small, "small", "1"); began > 30*time.Second {
			t.Fatalf("no large reply: %v", read.Err)
		}
		longest = max(longest, w.Now()-began)
	}
	t.Logf("with %d gateways a small read takes up to %v", gateways, longest)
	return longest
}

func TestALargeReplyDelaysNoOtherWorker(t *testing.T) {
	t.Parallel()
	const limit = 50 * time.Millisecond
	if waitBesideLargeReply(t, 0) > limit {
		t.Error("a small read waits on direct links too")
	}
	if waitBesideLargeReply(t, 1) > limit {
		t.Error("a small read waits behind another worker's large reply")
	}
}

// Each reply takes 2 s of the thin link, which is longer than any wait for a gateway and than the others' lease.
func TestLargeRepliesCrossAGatewayOnceAndCostNoLock(t *testing.T) {
	lengthy.Test(t)
	const bandwidth = 1 << 20
	for name, slow := range map[string]func(*carried) []*sim.Node{
		"to the gateways": func(w *carried) []*sim.Node { return w.Servers() },
		"to the readers":  func(w *carried) []*sim.Node { return w.Gateways },
	} {
		t.Run(name, func(t *testing.T) {
			w := startCarried(t, 2)
			w.Drop(fromWorker, sim.To(w.Servers()...))
			all, holders := fillLarge(t, w.worker, 2), w.holders(3, 2*time.Second)
			each(slow(w), func(n *sim.Node) { n.Throttle(bandwidth) })
			copies := 0
			w.Tap(func(p *sim.Packet) {
				if slices.Contains(w.Gateways, p.To) && p.Size() > bandwidth {
					copies++
				}
			})
			var reads []*sim.Call
			for range 3 {
				reads = append(reads, w.AddClient(cluster.Reader, 20*time.Second).Acquire(all...))
			}
			for _, read := range reads {
				if !read.AwaitGrant(7 * time.Second) {
					t.Fatalf("no reply after %d copies: %v", copies, read.Err)
				}
			}
			if w.keep(holders, time.Second); copies != len(reads) {
				t.Errorf("%d replies were sent %d times", len(reads), copies)
			}
		})
	}
}

func TestAWorkerSoonLeavesAGatewayAndASpareThatBothHang(t *testing.T) {
	w := startCarried(t, 4)
	c := w.AddClient(cluster.Worker, 0)
	held := c.Acquire(sim.Exclusive("own"))
	put(t, c, "a", "1")
	w.Run(time.Second)
	// The spare is the next gateway that the worker turns to.
	hung := []*sim.Node{w.Gateways[c.Session(0).Carrier()]}
	hung[0].Pause()
	w.Tap(func(p *sim.Packet) {
		if len(hung) == 1 && p.From == c.Node && p.To != hung[0] && slices.Contains(w.Gateways, p.To) {
			hung = append(hung, p.To)
			p.To.Pause()
		}
	})
	began := w.Now()
	if put(t, c, "a", "2"); len(hung) != 2 || !held.Valid() {
		t.Errorf("%d gateways hung, and the worker still has its lock: %v", len(hung), held.Valid())
	}
	took := w.Now() - began
	if t.Logf("the write takes %v", took); took > 3*time.Second {
		t.Error("that is far longer than the known 2 s")
	}
	knownbug.Shows(t, "two-hung-gateways-stall-worker", took > time.Second, "a write waits for over a second, though other gateways work")
}
