package scenarios

import (
	"strconv"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Four writers wait for each of 60 records, and each of 16 clients also reads a free one.
func TestManyQueuesHurryNoBatch(t *testing.T) {
	lengthy.Test(t)
	const span, records = 250 * time.Millisecond, 60
	w := newWorld(t, sim.Config{Work: time.Millisecond, CheckpointAfter: 1 << 30})
	var hold func(*sim.Client, wire.Claim)
	hold = func(c *sim.Client, claim wire.Claim) {
		call, granted := c.Acquire(claim), false
		call.Changed = func() {
			if call.Granted && !granted {
				granted = true
				call.Release()
				hold(c, claim)
			}
		}
	}
	clients := make([]*sim.Client, 16)
	for n := range clients {
		clients[n] = w.AddClient(cluster.Worker, 0)
		hold(clients[n], sim.Shared("free/"+strconv.Itoa(n)))
	}
	for n := range 4 * records {
		hold(clients[n%len(clients)], sim.Exclusive(strconv.Itoa(n/4)))
	}
	w.Run(span)
	tip := func() uint64 { return w.Leader(0).Coordinator(0).Ledger.Tip().Index }
	before := tip()
	w.Run(span)
	if batches := (tip() - before) * uint64(time.Second/span); batches > 900 {
		t.Errorf("the leader cuts %d batches a second, which would wait for each other at the witnesses' disks", batches)
	}
}
