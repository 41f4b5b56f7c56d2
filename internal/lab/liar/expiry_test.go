package liar_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
)

// hoarders returns workers that each hold so many records.
func (w *world) hoarders(n, each int) (all []*sim.Client, open func() int) {
	for i := range n {
		c := w.client(time.Second)
		for from := i * each; from < (i+1)*each; from += 250 {
			w.need("a grant", c.Acquire(claims(sim.Shared, 1_000_000+from, 250)...).AwaitGrant(time.Second))
		}
		all = append(all, c)
	}
	var sessions []func() int
	for _, c := range all {
		id := c.Session(0).Current()
		sessions = append(sessions, func() int { return w.Idle(w.Witnesses[0].Witness(0).Replica).Open(id) })
	}
	return all, func() (tickets int) {
		for _, open := range sessions {
			tickets += open()
		}
		return tickets
	}
}

func TestAnExpiryThatTakesManyBatchesIsNotHeldAgainstTheLeader(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 3})
	dead, open := w.hoarders(2, 75_000)
	epoch := w.Certified(0).Epoch
	for _, c := range dead {
		c.Kill()
	}
	w.need("the end of every ticket", w.within(6*time.Second, func() bool { return open() == 0 }))
	w.Run(time.Second)
	if w.clears(); w.Certified(0).Epoch != epoch {
		t.Errorf("epoch %d has become %d", epoch, w.Certified(0).Epoch)
	}
}

func TestAWorkerThatReturnsHalfExpiredReleasesTheRest(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const tickets = 40_000
	w := newWorld(t, sim.Config{Witnesses: 3})
	workers, open := w.hoarders(1, tickets)
	apart := w.Isolate(workers[0].Node)
	w.need("an expiry", w.within(3*time.Second, func() bool { return open() < tickets }))
	if apart.Remove(); open() == 0 {
		t.Fatal("one batch has ended all the tickets")
	}
	w.need("another grant", workers[0].Acquire(sim.Shared("a")).AwaitGrant(3*time.Second))
	w.need("the end of all the others", w.within(3*time.Second, func() bool { return open() == 1 }))
}
