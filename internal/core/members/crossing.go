package members

import (
	"fmt"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/coordinator"
	"github.com/lockledger/lockledger/internal/core/learner"
	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file replaces the running core (rules 6 and 7). After a hand-over a witness first becomes a learner,
// which ends its log at the stop. If the new file lists it, it then saves its first promise and becomes a witness again.

type crossing struct {
	// leaving is set while the running core only finishes the work that it has begun.
	leaving bool
	// last is the witness of the set before, if its log had the stop.
	last *witness.Witness
	// entered is the last set in which this process has been a witness.
	entered uint32
	// fewerIssuers is set once a file has stopped admitting the clients of some owner.
	fewerIssuers bool
}

// arrived reports whether the running learner can become a witness.
func (c *Core) arrived() bool {
	return c.learner != nil && c.isWitness() && c.replica.File == c.file && c.learner.Arrived() && c.hasSeatIn(c.file)
}

// mayCross reports whether cross has something to do, for which no other event will bring a turn.
func (c *Core) mayCross() bool {
	if c.crossing.leaving {
		return c.env.jobs == 0
	}
	return c.arrived()
}

func (c *Core) cross() {
	if c.crossing.leaving = c.crossing.leaving || c.arrived(); !c.crossing.leaving || !c.drained() {
		return
	}
	c.replica.Forget()
	if c.arrived() {
		c.takeSeat()
	} else {
		c.takeFile()
	}
}

// drained reports whether the running core has no work left, so that nothing else uses the replica or writes the log.
func (c *Core) drained() bool {
	if c.env.jobs > 0 {
		return false
	}
	switch {
	case c.witness != nil:
		c.witness.Retire()
	case c.learner != nil:
		c.learner.Retire()
	}
	return c.env.jobs == 0
}

// takeFile starts the first core under the newest file.
func (c *Core) takeFile() {
	r := c.replica
	c.crossing.fewerIssuers = c.crossing.fewerIssuers || c.file.AdmitsFewer(r.File)
	r.Member, r.File = c.member(), c.file
	r.Ledger.Learn(c.file)
	c.newRoster()
	if c.crossing.last = nil; c.hasSeatIn(c.file) && r.Ledger.Has(c.stop()) {
		c.crossing.last = c.witness
	}
	if c.witness != nil && c.witness.Current() {
		c.cfg.Vouched = false // the word has been used
	}
	last := c.coordinator
	c.witness, c.coordinator, c.learner, c.bequest = nil, nil, nil, nil
	if !c.isWitness() && c.hasSeatIn(c.file) {
		c.coordinator = coordinator.Cross(r, last)
	} else {
		c.learner = learner.New(r, c.stop(), c.sources)
	}
	c.startCore()
}

// takeSeat makes a witness of a learner that has arrived.
func (c *Core) takeSeat() {
	store, h := c.cfg.Store, c.record.handOvers.last()
	me := c.file.Shards[c.cfg.Shard].Witness(c.key)
	// Only a process that ran before the stop is sure that its key has signed nothing in this set.
	listed := listsBoot(h.ViewChanges, me, c.boot)
	_, emptied, err := witness.ReadVote(store)
	vote := witness.VoteAt(max(cluster.FirstEpoch(c.file.Set()), c.replica.Ledger.Tip().Epoch), emptied && !listed)
	crossing := witness.Crossing{Good: listed, Vouched: c.cfg.Vouched && !emptied, Leader: h.Header.Leader, Last: c.crossing.last}
	var next *witness.Witness
	c.env.Go(func() {
		if err == nil {
			err = store.Write([]core.Change{{Vote: vote}})
		}
		if err == nil {
			next, err = witness.Cross(c.replica, crossing)
		}
	}, func() {
		switch {
		case err != nil:
			c.env.Fail(fmt.Errorf("joining the new witnesses: %w", err))
		case c.replica.File == c.file: // or the next hand-over has come meanwhile
			c.witness, c.learner, c.crossing.last = next, nil, nil
			c.startCore()
		}
	})
}

// startCore starts the core that has just been made, and gives it what the links have said that it needs.
func (c *Core) startCore() {
	c.crossing.leaving, c.gossipAt = false, 0
	c.screenBy.Store(c.replica.File)
	c.shareDecision()
	switch {
	case c.witness != nil:
		if h := c.record.handOvers.last(); h != nil {
			c.witness.Seats = witness.SeatsOf(c.file, c.cfg.Shard, h)
		}
		c.running, c.crossing.entered = c.witness.Start(c.env), c.file.Set()
		c.keepBoot()
	case c.learner != nil:
		c.keepBoot()
		c.running = c.learner.Start(c.env)
		c.loadBequest()
	case c.cfg.Wrap != nil:
		c.running = c.cfg.Wrap(c.coordinator, c.env)
	default:
		c.running = c.coordinator.Start(c.env)
	}
	for _, client := range c.sortedClients() {
		c.running.Receive(client, new(c.clients[client]))
	}
	c.eachPeer(func(from core.Peer, key sig.PublicKey) {
		if p := c.peers[key]; p != nil && p.request != nil {
			c.lend(from, p.request)
			p.request = nil
		}
	})
}

// keepBoot leaves the boot nonce to the machine's next process, in case this one ends before it has crossed.
func (c *Core) keepBoot() {
	if c.witness != nil {
		c.witness.KeepSeed(c.boot)
	} else if c.isWitness() {
		if err := witness.KeepOnlySeeds(c.cfg.Store, c.boot, c.crossing.entered); err != nil {
			c.env.Fail(fmt.Errorf("marker: %w", err))
		}
	}
}
