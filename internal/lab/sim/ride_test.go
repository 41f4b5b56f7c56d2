package sim_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// crowdOfReaders has 100 clients read about every 2 ms each for a quarter of a second, and a writer ask for a record that one of them has just
// been granted. It returns the frames for each read, the longest wait of a write, and whether any reader was hurried.
func crowdOfReaders(t *testing.T, rules uint16) (framesPerRead float64, waited time.Duration, hurried bool) {
	t.Helper()
	w, random := start(t, sim.Config{Rules: rules, Latency: 2 * time.Millisecond, Work: 2 * time.Millisecond}), rand.New(rand.NewPCG(1, 2))
	writer := w.AddClient(cluster.Worker, time.Minute)
	put(t, writer, "first", "")
	var frames, reads, open int
	w.Tap(func(p *sim.Packet) {
		if hurried = hurried || sim.Is[*wire.Hurry](p); sim.Is[*wire.Frame](p) {
			frames++
		}
	})
	lock := func(c *sim.Client, claim wire.Claim, granted func()) {
		call := c.Acquire(claim)
		open++
		call.Changed = func() {
			if call.Ended {
				open--
			} else if call.Valid() {
				granted()
				call.Release()
			}
		}
	}
	for range 100 {
		c := w.AddClient(cluster.Worker, time.Minute)
		for range 125 {
			name, written := fmt.Sprint("r", reads), reads%200 == 0
			reads++
			w.After(time.Duration(random.Int64N(int64(250*time.Millisecond))), func() {
				lock(c, sim.Shared(name), func() {
					if asked := w.Now(); written {
						w.After(0, func() { lock(writer, sim.Exclusive(name), func() { waited = max(waited, w.Now()-asked) }) })
					}
				})
			})
		}
	}
	if w.Run(250 * time.Millisecond); !w.Until(time.Second, func() bool { return open == 0 }) {
		t.Fatalf("%d calls have no end", open)
	}
	for _, n := range w.Witnesses {
		if kept := n.Witness(0).Evidence(); len(kept) > 0 {
			t.Errorf("%s has evidence against an honest leader: %s", n, kept[0].Summary)
		}
	}
	return float64(frames) / float64(reads), waited, hurried
}

// Without riding a read takes 0.56 frames. Unless the readers are hurried, the slowest write waits for 55 ms.
func TestACrowdsReadsShareFramesAndKeepNoWriteWaiting(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	if frames, waited, _ := crowdOfReaders(t, wire.Rules); frames > 0.45 || waited > 30*time.Millisecond {
		t.Errorf("a read takes %.2f frames, and a write has waited for %v", frames, waited)
	}
}

func TestNoReaderIsHurriedUnderEarlierRules(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	if _, _, hurried := crowdOfReaders(t, uint16(wire.HurriedReaders)-1); hurried {
		t.Error("the leader has sent a message that the last release cannot read")
	}
}
