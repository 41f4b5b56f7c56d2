package sim_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// A witness that restarts opens an epoch. Whatever that costs one idle client, it costs each of thousands at once.
func TestAWitnessThatRestartsCostsAnIdleClientOnlyOneMessageFromEachNode(t *testing.T) {
	t.Parallel()
	w := start(t, sim.Config{Witnesses: 5})
	c, leader, messages := w.AddClient(cluster.Worker, 0), w.Leader(0), 0
	w.Tap(func(p *sim.Packet) {
		if p.From == c.Node && p.To == leader || p.From == leader && p.To == c.Node {
			messages++
		}
	})
	cost := func(before func()) int {
		messages = 0
		before()
		put(t, c, "a", "b")
		w.Run(6 * time.Second)
		return messages
	}
	cost(func() {})
	usual, epoch := cost(func() {}), w.Certified(0).Epoch
	got := cost(func() {
		w.Witnesses[0].Kill()
		w.Witnesses[0].Start()
		w.Run(time.Second)
	})
	if w.Certified(0).Epoch == epoch || got > usual+1 {
		t.Errorf("%d messages to and from the leader in place of %d, over %d more epochs", got, usual, w.Certified(0).Epoch-epoch)
	}
}
