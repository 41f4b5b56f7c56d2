package shell

import (
	"encoding/binary"
	"runtime"
	"sync"
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestACrowdsLinksNeedNoGoroutinesAndLeaveNothingBehind(t *testing.T) {
	const clients = 200
	n := newNetwork(t)
	w, worker := n.serve(n.Witness(0)), n.Client(cluster.Worker, 0)
	before := runtime.NumGoroutine()
	var conns []*Conn
	for range clients {
		conns = append(conns, n.dial(worker, core.Witness(0)))
	}
	// Every poller gets a link that stops in the middle of a message.
	for _, c := range conns[:maxPollers] {
		if err := c.socket.writeThrough(c.tls, binary.BigEndian.AppendUint32(nil, 100)); err != nil {
			t.Fatal(err)
		}
	}
	var askers sync.WaitGroup
	for _, c := range conns[maxPollers:] {
		askers.Go(func() {
			for _, size := range []int{1, 4 * clientLot, 1} {
				if err := c.Send(&wire.Query{Argument: make([]byte, size)}); err != nil {
					t.Error(err)
				} else if m, err := receive(t, c); err != nil || wire.Size(m) != wire.Size(&wire.Response{})+size {
					t.Errorf("the answer to %d bytes is a %T, %v", size, m, err)
				}
			}
		})
	}
	askers.Wait()
	eventually(t, "the links are polled again", func() bool { return runtime.NumGoroutine() < before+clients/4 })
	for _, c := range conns {
		c.Close()
		next(t, w.down)
	}
	for _, p := range w.loop.crowd.pollers {
		p.mu.Lock()
		if len(p.links) > 0 {
			t.Errorf("a poller still has %d links", len(p.links))
		}
		p.mu.Unlock()
	}
}

// TLS keeps its input buffer for good, at twice the size of the longest record that it has read.
func TestALinkThatHasCarriedMuchIsNoLargerOnceItIsIdle(t *testing.T) {
	const clients = 100
	n := newNetwork(t)
	w, worker := n.serve(n.Witness(0)), n.Client(cluster.Worker, 0)
	var conns []*Conn
	for range clients {
		conns = append(conns, n.dial(worker, core.Witness(0)))
	}
	heapAfter := func(size int) int {
		for _, c := range conns {
			if err := c.Send(&wire.Response{JSON: make([]byte, size)}); err != nil {
				t.Fatal(err)
			}
			next(t, w.got)
		}
		runtime.GC()
		runtime.GC() // which empties the pools
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before := heapAfter(1)
	if grown := (heapAfter(200<<10) - before) / clients; grown > perLink/2 {
		t.Errorf("each link has grown by %d bytes", grown)
	}
}
