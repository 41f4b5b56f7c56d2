package coordinator

import (
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file tells the witnesses that the coordinator is up, and how quick it would be as their leader.

// lateness is how late the host woke the process at its last heartbeats. Single ones differ widely.
type lateness struct {
	last [32]time.Duration
	next int
	sum  time.Duration
}

// add returns the new mean. A long pause counts only in part, so that rare ones do not pass for a slow host.
func (l *lateness) add(late time.Duration) time.Duration {
	late = min(late, core.UsualJitter)
	l.sum += late - l.last[l.next]
	l.last[l.next], l.next = late, (l.next+1)%len(l.last)
	return l.sum / time.Duration(len(l.last))
}

// stepHeartbeat returns when the next is due.
func (c *Coordinator) stepHeartbeat() time.Duration {
	if c.offered == 0 || c.now >= c.offered+c.every(offerEvery) {
		c.offered = c.now
		c.sendHeartbeat()
	}
	return c.offered + c.every(offerEvery)
}

func (c *Coordinator) sendHeartbeat() {
	offer := wire.Offer{Boot: c.self.Boot, Tip: c.Ledger.Tip(), Elected: c.elected}
	if !wire.SlowLeadersRelieved.In(c.File.MaxRules()) {
		c.toWitnesses(&offer)
		return
	}
	var late time.Duration
	if !c.Idle() { // an idle shard is not worth the waking
		late = c.env.Overslept()
	}
	late = c.lateness.add(late)
	for n := range c.witnesses {
		w, m := &c.witnesses[n], offer
		if w.heard != 0 && w.Challenge != 0 {
			// Witnesses speak as often as this. A longer wait for the next status is the link's, and must show.
			m.Answer, m.Late = w.Challenge+uint64(min(c.now-w.heard, offerEvery)), late
		}
		c.env.Send(core.Witness(n), &m)
	}
}
