package members

import (
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/custody"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has a removed witness give its evidence to the new set, which may have no member that holds it.
// Each piece proves itself, so taking it needs no trust in the sender.

// loadBequest reads the evidence, if the node is a witness that the present file does not list.
func (c *Core) loadBequest() {
	if !c.isWitness() || c.file.Set() == 0 || c.lists(c.file, c.key) {
		return
	}
	cfg := custody.Config{File: c.file, Shard: c.cfg.Shard, Store: c.cfg.Store}
	var keeper *custody.Keeper
	var err error
	c.env.Go(func() { keeper, err = custody.Load(cfg, heirs{c.env, cfg.File}, func(*evidence.Verdict) {}) }, func() {
		if err != nil {
			c.env.Fail(err)
			return
		}
		keeper.Attach(c.env)
		c.bequest = keeper
	})
}

// heirs is the new set as the keeper sees it. Each counts as up, so it is offered every piece until it has taken that.
type heirs struct {
	env  core.Env
	file *cluster.File
}

func (h heirs) Now() time.Duration        { return h.env.Now() }
func (h heirs) Epoch() wire.Epoch         { return cluster.FirstEpoch(h.file.Set()) }
func (h heirs) Peer(int) (wire.Run, bool) { return 1, true }

// passEvidence takes a step of a piece's way from one witness to another. One outside the file may give, but not take.
func (c *Core) passEvidence(from core.Peer, m wire.Message) {
	step, isStep := m.(*wire.Custody)
	_, fetches := m.(*wire.FetchPortion)
	switch takes := fetches || isStep && step.Step != wire.Offered; {
	case from.Role != cluster.Witness || c.crossing.leaving || takes && !c.lists(c.file, c.roster.Witnesses[from.N].Key):
	case c.witness != nil:
		c.running.Receive(from, m)
	case c.bequest != nil:
		c.bequest.Receive(from, m)
	}
}
