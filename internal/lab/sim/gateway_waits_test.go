package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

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
	var all []wire.Claim
	for n := range 8 {
		call := bulky.Acquire(largestRequest(n)...)
		call.AwaitGrant(time.Second)
		if call.Commit(largestValues()...); !call.AwaitEnd(time.Second) {
			t.Fatalf("no commit: %v", call.Err)
		}
		for _, c := range largestRequest(n) {
			all = append(all, sim.Shared(string(c.Name)))
		}
	}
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
	knownbug.Shows(t, "large-reply-delays-gateway", waitBesideLargeReply(t, 1) > limit, "a small read waits behind another worker's large reply")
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
