package sim_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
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

// A message from each node to each of 7,500 clients stopped the rounds for half a second.
func TestAWitnessThatRestartsTellsAnIdleCrowdNothingAndStallsNoReader(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := start(t, sim.Config{Witnesses: 3})
	first, idle, told := w.AddClient(cluster.Worker, 0), map[*sim.Node]bool{}, 0
	var crowd []*sim.Client
	for i := range 310 {
		c := first.Another()
		idle[c.Node], crowd = i < 300, append(crowd, c)
		c.Get("a")
	}
	readers := crowd[300:]
	w.Run(11 * time.Second) // until their last reports are certified, and they are due to greet the witnesses again
	w.Tap(func(p *sim.Packet) {
		if idle[p.To] {
			told++
		}
	})
	epoch, longest := w.Certified(0).Epoch, time.Duration(0)
	w.Witnesses[0].Restart()
	for i, c := range readers { // so that some read is on its way when the epoch opens
		var read func()
		read = func() {
			began, call := w.Now(), c.Get("a")
			call.Changed = func() { longest = max(longest, w.Now()-began); w.After(0, read) }
		}
		w.After(time.Duration(i)*100*time.Microsecond, read)
	}
	w.Run(time.Second)
	if w.Certified(0).Epoch == epoch || told > 0 || longest > 100*time.Millisecond {
		t.Errorf("over %d more epochs, idle clients got %d messages, and a read took %v", w.Certified(0).Epoch-epoch, told, longest)
	}
	// They hear of the epoch with their next write, which is not sent again for that.
	framed := crowd[0].Session(0).Framed()
	if put(t, crowd[0], "a", "b"); crowd[0].Session(0).Framed() > framed+2 {
		t.Errorf("a write took %d frames", crowd[0].Session(0).Framed()-framed)
	}
	w.Leader(0).Kill()
	if w.Run(time.Second); !crowd[1].Get("a").AwaitEnd(100 * time.Millisecond) {
		t.Error("an idle client has not been told of a new leader")
	}
}
