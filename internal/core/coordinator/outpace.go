package coordinator

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has a standby fetch a large frame that the leader is slow to read. If it is much faster, the witnesses
// know that a failover would help, and give the leader none of the time that they allow a thin link.

// trial is the standby's latest such fetch.
type trial struct {
	digest sig.Hash
	from   core.Peer
	asked  time.Duration // zero once it has ended
	next   time.Duration // no other begins before this
}

func (c *Coordinator) outpace(from core.Peer, names []wire.FrameName) {
	for _, name := range names {
		if slices.ContainsFunc(c.lastLarge[:], func(f *wire.Frame) bool { return f != nil && f.Digest() == name.Digest }) {
			c.env.Send(from, &wire.Kept{Digest: name.Digest})
		} else if c.trial.asked == 0 && c.now >= c.trial.next {
			c.trial = trial{digest: name.Digest, from: from, asked: c.now}
			c.env.Send(from, &wire.FetchFrame{Digest: name.Digest})
		}
	}
}

// endTrial is given the copies that any witness sends.
func (c *Coordinator) endTrial(frames []wire.Frame) {
	t := c.trial
	if t.asked == 0 || len(frames) != 1 || frames[0].Digest() != t.digest {
		return
	}
	c.trial = trial{}
	for n := range c.witnesses {
		c.env.Send(core.Witness(n), &wire.Kept{Digest: t.digest})
	}
}

// stepTrial gives up on a copy that is lost or slow. The leader may share a thin link, so a slow one must stop, and only a hang-up does that.
func (c *Coordinator) stepTrial() {
	switch t := c.trial; {
	case t.asked == 0 || c.now-t.asked < longestTrial:
	case c.Arriving(t.from):
		if c.trial = (trial{next: c.now + trialRest}); c.term == nil {
			c.env.Hangup(t.from)
			c.Disconnected(t.from)
		}
	default:
		c.trial = trial{}
	}
}
