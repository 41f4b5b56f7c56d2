package shell

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// full has room for 4 MiB of large messages.
func full() (used, limit int64) { return 128 << 20, 128 << 20 }

func (b *bulk) queued() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.waiting)
}

func TestLargeMessagesTakeOnlyTheMemoryThatIsLeft(t *testing.T) {
	for name, c := range map[string]struct {
		usedMiB, limitMiB int64
		keys, want        int
	}{
		"ample":     {200, 4000, 1, 300},
		"some":      {300, 500, 1, 100},
		"none":      {128, 128, 1, 4},
		"many keys": {128, 128, 300, 12},
	} {
		synctest.Test(t, func(t *testing.T) {
			var b bulk
			var readers sync.WaitGroup
			memory := func() (used, limit int64) { return c.usedMiB << 20, c.limitMiB << 20 }
			began := time.Now()
			for i := range 300 {
				readers.Go(func() {
					done := b.await(t.Context(), memory, sig.PublicKey{byte(i % c.keys), byte(i % c.keys >> 8)}, 1<<20)
					time.Sleep(time.Millisecond)
					done()
				})
			}
			if synctest.Wait(); 300-b.queued() != c.want {
				t.Errorf("%s: %d are read at once, want %d", name, 300-b.queued(), c.want)
			}
			readers.Wait()
			if took := time.Since(began); took != time.Duration(300/c.want)*time.Millisecond || b.bytes != 0 || len(b.byKey) != 0 {
				t.Errorf("%s: after %v, %d bytes of %d keys still count", name, took, b.bytes, len(b.byKey))
			}
		})
	}
}

func TestSendersThatHaveStoppedStarveNobody(t *testing.T) {
	for name, c := range map[string]struct {
		stopped int
		key     byte
		ended   bool
		want    time.Duration
	}{
		"one":                {1, 0, false, bulkLapse},
		"many":               {1000, 0, false, bulkWait},
		"of another key":     {1000, 1, false, 0},
		"the link has ended": {1000, 0, true, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var b bulk
			for range c.stopped {
				go b.await(t.Context(), full, sig.PublicKey{}, wire.MaxClientMessage)
			}
			synctest.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			if c.ended {
				cancel()
			}
			began := time.Now()
			b.await(ctx, full, sig.PublicKey{c.key}, wire.MaxClientMessage)()
			if took := time.Since(began); took != c.want {
				t.Errorf("%s: it waits for %v, want %v", name, took, c.want)
			}
			time.Sleep(bulkWait + 2*bulkLapse)
			if synctest.Wait(); b.bytes != 0 || b.queued() != 0 {
				t.Errorf("%s: %d bytes still count, and %d wait", name, b.bytes, b.queued())
			}
		})
	}
}

func TestAFullWitnessLeavesLargeMessagesInTheirSockets(t *testing.T) {
	n := newNetwork(t)
	w := n.start(n.Witness(0))
	w.shell.Memory = full
	self, _ := n.File.Node(n.Witness(0).Key.Public())
	if err := w.shell.serve(n.ports[self.Name]); err != nil {
		t.Fatal(err)
	}
	var links []*Conn
	for range 16 {
		links = append(links, n.dial(n.Client(cluster.Worker, 0), core.Witness(0)))
	}
	release := hold(t, w)
	var senders sync.WaitGroup
	defer senders.Wait()
	defer release()
	for _, c := range links {
		senders.Go(func() {
			if err := c.Send(&wire.Frame{Number: 2, Ops: make([]byte, 1<<20)}, &wire.Hello{}); err != nil {
				t.Error(err)
			}
		})
	}
	eventually(t, "a large message waits", func() bool { return w.shell.bulk.queued() > 0 })
	release()
	seen := map[core.Peer]bool{}
	for range 2 * len(links) {
		got := next(t, w.got)
		if _, large := got.m.(*wire.Frame); large == seen[got.from] {
			t.Fatalf("a %T is out of order", got.m)
		}
		seen[got.from] = true
	}
}
