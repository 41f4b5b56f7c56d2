package members

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file decides when a node is ready for the order (rule 2), and when a witness wants its set to stop (rule 3).

// chase measures in time how far the node is behind. A count of batches would mean little in an idle shard.
type chase struct {
	tip     wire.Position // the highest that the witnesses had told of at heard
	heard   time.Duration
	reached time.Duration // heard, for the last such tip that the node has reached
}

func (c *Core) followTips() {
	k, own := &c.chase, c.replica.Ledger.Tip()
	var highest wire.Position
	shard, kept := &c.file.Shards[c.cfg.Shard], 0
	for _, w := range shard.Witnesses {
		p := c.hears(w.Key)
		if p != nil && p.Tip.Rank(highest) > 0 {
			highest = p.Tip
		}
		if p != nil && p.Kept || w.Key == c.key && c.kept() {
			kept++
		}
	}
	switch {
	case kept < shard.Quorum(): // learners and emptied disks cannot tell where the log ends
		*k = chase{}
	case own.Rank(k.tip) >= 0 || own.Rank(highest) >= 0:
		*k = chase{tip: highest, heard: c.env.Now(), reached: k.heard}
	}
}

func (c *Core) kept() bool { return c.seated() && c.witness != nil && !c.witness.Emptied() }

// hearsMajority counts the node itself, if it is one of the file's witnesses.
func (c *Core) hearsMajority(f *cluster.File) bool {
	shard, heard := &f.Shards[c.cfg.Shard], 0
	for _, w := range shard.Witnesses {
		if w.Key == c.key || c.hears(w.Key) != nil {
			heard++
		}
	}
	return heard >= shard.Quorum()
}

// ready reports whether the node could work in the order's set at once.
func (c *Core) ready() bool {
	f, r := c.Ordered(), c.replica
	return f != nil && f.CheckRules() == nil && c.hasSeatIn(f) && !c.crossing.leaving && !r.Loading() && !r.Refilling() &&
		c.chase.reached != 0 && c.env.Now()-c.chase.reached < caughtUpWithin && c.hearsMajority(f) && c.hearsCoordinator(f)
}

func (c *Core) hearsCoordinator(f *cluster.File) bool {
	return slices.ContainsFunc(f.Coordinators, func(n cluster.Node) bool { return n.Key == c.key || c.hears(n.Key) != nil })
}

func (c *Core) readiness() wire.Readiness {
	m := wire.Readiness{Set: c.file.Set(), Order: c.orderID(), Tip: c.replica.Ledger.Tip(), Seated: c.seated(), Established: c.Established(), Kept: c.kept()}
	m.Shard, m.Decided, m.Saves = c.cfg.Shard, c.order().decided(), c.diskKeepsUp()
	m.Prepared, m.Stuck = c.reported()
	m.Ask, m.Lagging, m.LagsIn = c.question.number, c.lag.shards, c.lag.set
	if m.Boot = c.bootOf(c.key); m.Boot != 0 && c.learner != nil && c.isWitness() && c.cfg.Store.Vote() == nil && c.isNewcomer() {
		// A newcomer has lost no disk (rule 2). Its vote says so, should it restart before it has crossed.
		c.learner.SaveVote(witness.VoteAt(0, false))
		m.Boot = 0
	}
	return m
}

// isNewcomer reports whether no file that the shard has reached lists the node.
func (c *Core) isNewcomer() bool {
	for f := range c.file.Line {
		if c.lists(f, c.key) {
			return false
		}
	}
	return true
}

// bootOf returns the boot nonce of a node that is ready for the order, or else zero.
func (c *Core) bootOf(key sig.PublicKey) wire.Run {
	if key == c.key && c.ready() {
		if c.boot == 0 {
			c.boot = wire.Run(c.env.Rand() | 1)
			c.keepBoot()
		}
		return c.boot
	}
	if p := c.hears(key); p != nil && p.Order == c.orderID() {
		return p.Boot
	}
	return 0
}

// diskKeepsUp reports whether the node has saved the order, and its disk has not hung since (rule 23).
func (c *Core) diskKeepsUp() bool { return c.order() != nil && c.env.keepsUp(c.order().taken) }

// watchDisk has a coordinator save a waiting order again and again, since nothing else would show that its disk has hung.
func (c *Core) watchDisk() {
	if c.env.nextLap(); !c.isWitness() && c.order() != nil && c.record.saved() && c.env.Now()-c.record.savedAt > hungAfter && !c.crossing.leaving {
		c.saveRecord()
	}
}

// able reports whether the order's set can count on a node. One with a slow disk is not counted on, but the stop still lists its nonce.
func (c *Core) able(key sig.PublicKey) bool {
	if key == c.key {
		return c.bootOf(key) != 0 && c.diskKeepsUp()
	}
	return c.bootOf(key) != 0 && c.peers[key].Saves
}

// lacks says why the order's set could not take over this shard at once, if so.
func (c *Core) lacks() string {
	f := c.Ordered()
	if err := f.CheckRules(); err != nil { // the node has gone back to an earlier release since it took the order
		return err.Error()
	}
	next := &f.Shards[c.cfg.Shard]
	unready := ""
	for _, n := range slices.Concat(next.Witnesses, f.Coordinators) {
		switch {
		case c.order().decided(): // there is no way back, so a majority will do (rule 25)
		case c.lists(c.file, n.Key):
		case c.hears(n.Key) == nil:
			return n.Name + " does not answer"
		case !c.able(n.Key):
			unready = cmp.Or(unready, n.Name+" is catching up, or cannot be reached at "+n.Address)
		}
	}
	if !c.hearsCoordinator(f) { // which keeps every witness from being ready
		return "none of the order's coordinators answers"
	}
	if unready != "" {
		return unready
	}
	if untried := c.Untried(); len(untried) > 0 {
		return untried[0].Name + " runs, but has not been reached at " + untried[0].Address
	}
	able := 0
	for _, w := range next.Witnesses {
		if c.able(w.Key) && !moves(f, w) {
			able++
		}
	}
	switch {
	case able < next.Quorum():
		return fmt.Sprintf("%d of the order's witnesses must be ready, with working disks, at the addresses that it gives them, and %d are", next.Quorum(), able)
	case !slices.ContainsFunc(f.Coordinators, func(n cluster.Node) bool { return c.able(n.Key) && !c.replica.Ledger.Revoked(n.Key) }):
		return "none of the order's coordinators is ready, with a working disk"
	}
	return ""
}

// waits says why the witness does not want its set to stop for the order, if so.
func (c *Core) waits() string {
	if why := cmp.Or(c.lacks(), c.awaitedShard()); why != "" || c.record.saved() {
		return why
	}
	// A stop has only the order's digest, so the witnesses that name it must not forget its text.
	return "the order is being saved"
}

// askForStop tells the witness what its view changes should name.
func (c *Core) askForStop() {
	o := c.order()
	if c.witness == nil || o == nil || c.cfg.Shard != 0 && !o.decided() {
		return
	}
	var named *wire.Naming
	if c.waits() == "" {
		named = &wire.Naming{File: o.id.Digest}
		for _, w := range o.file.Shards[c.cfg.Shard].Witnesses {
			named.Boots = append(named.Boots, c.bootOf(w.Key))
		}
	}
	c.witness.WantStop(o.file, named)
}

// callSpare has a coordinator keep up while an order keeps it and removes another.
// The stop waits for one of the order's coordinators to catch up, and all of those may be the shard's spares.
func (c *Core) callSpare() {
	if c.coordinator == nil {
		return
	}
	f := c.Ordered()
	leaves := func(n cluster.Node) bool { return !c.lists(f, n.Key) }
	c.coordinator.MustFollow(c.lists(f, c.key) && slices.ContainsFunc(c.file.Coordinators, leaves))
}
