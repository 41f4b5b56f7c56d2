package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/coordinator"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// earlier is a dishonest coordinator that puts rules 1 in its new-view batches. Those have the same result under all rules.
type earlier struct {
	core.Env
	member *cluster.Member
	opened *int
}

func (e earlier) Send(to core.Peer, m wire.Message) {
	var body wire.Body
	if c, ok := m.(*wire.Completion); ok && codec.Decode(c.Whole().Body, &body) == nil && len(body.ViewChanges) > 0 {
		old := *c.Whole()
		old.Header.Rules = 1
		old.Header.Signature = e.member.Key.Sign(old.Header.Digest(e.member.File.ID))
		m = &old
		*e.opened++
	} else if p, ok := m.(*wire.Proposed); ok && codec.Decode(p.Body, &body) == nil && len(body.ViewChanges) > 0 {
		return
	}
	e.Env.Send(to, m)
}

func TestALeaderUnderEarlierRulesIsReplacedAndNotAccused(t *testing.T) {
	w, opened, signed := newWorld(t, sim.Config{Witnesses: 3}), 0, 0
	old, other := w.Coordinators[0], w.Coordinators[1]
	old.Load = func(cfg replica.Config) (func(core.Env) core.Core, error) {
		c, err := coordinator.Load(cfg)
		return func(env core.Env) core.Core { return c.Start(earlier{env, cfg.Member, &opened}) }, err
	}
	old.Restart()
	cut := w.Drop(func(p *sim.Packet) bool {
		if sim.Is[*wire.Countersigned](p) {
			signed++
		}
		return p.From == other
	})
	if !w.Until(5*time.Second, func() bool { return opened > 0 }) {
		t.Fatal("no epoch was opened")
	}
	if !w.Until(2*time.Second, func() bool { return opened > len(w.Witnesses) && w.Witnesses[0].Witness(0).Status().Epoch > 1 }) {
		t.Error("its epoch goes on")
	}
	for _, n := range w.Witnesses {
		if stored := n.Witness(0).Ledger.Tip().Index; signed > 0 || stored > 0 { // a later certificate would cover them
			t.Errorf("%d countersignatures under earlier rules, and %s has stored %d batches", signed, n, stored)
		}
	}
	cut.Remove()
	old.Kill() // before it signs a fork, since its next batch follows the header that it really made
	commit(t, hold(t, w.AddClient(cluster.Worker, 0), "afterwards"), "served")
	for _, n := range w.Witnesses {
		if found := n.Witness(0).Evidence(); len(found) > 0 || n.Witness(0).Ledger.Rules() != wire.Rules {
			t.Errorf("%s is under rules %d, with the evidence %v", n, n.Witness(0).Ledger.Rules(), found)
		}
	}
}
