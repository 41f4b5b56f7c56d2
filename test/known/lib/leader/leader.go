//go:build ignore

package coordinator

// A small leader that takes the honest one's place while Cheating is set. It signs nothing false.
// A case's cheat.go says which batches it cuts, and when it sends what.

import (
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

var (
	Cheating atomic.Bool
	control  = os.Getenv("CONTROL") == "1"
)

type altered struct {
	*Coordinator
	cheat
	pool  map[sig.Hash]pooled // frames that the log lacks
	cutAt time.Duration
}

type pooled struct {
	wire.Frame
	came time.Duration
}

func Altered(c *Coordinator, env core.Env) core.Core {
	c.Start(env)
	return &altered{Coordinator: c, pool: map[sig.Hash]pooled{}}
}

func (a *altered) Receive(from core.Peer, m wire.Message) {
	var frames []wire.Frame
	switch m := m.(type) {
	case *wire.Frame:
		frames = []wire.Frame{*m}
	case *wire.Offers:
		frames = m.Frames
	}
	if len(frames) == 0 || !Cheating.Load() {
		a.Coordinator.Receive(from, m)
		a.heard(from, m)
		return
	}
	for _, f := range frames {
		if _, known := a.pool[f.Digest()]; !known {
			a.pool[f.Digest()] = pooled{f, a.env.Now()}
		}
	}
}

func (a *altered) Step() time.Duration {
	if !Cheating.Load() {
		return a.Coordinator.Step()
	}
	a.now = a.env.Now()
	if !a.Ledger.Busy() {
		if a.Replica.Step(); a.term == nil && !a.openEpoch() {
			a.follow()
		}
		if a.term != nil {
			a.lead()
		}
	}
	if a.now >= a.offered+offerEvery {
		a.offered = a.now
		a.toWitnesses(&wire.Offer{Boot: a.self.Boot, Tip: a.Ledger.Tip(), Elected: a.elected})
	}
	return a.now + time.Millisecond
}

func (a *altered) openEpoch() bool {
	viewChanges := a.viewChanges()
	if a.promised <= a.opened || viewChanges == nil {
		return false
	}
	if a.elected = a.promised; !a.Rewind(verify.Highest(viewChanges).Tip) {
		return false
	}
	n := len(a.witnesses)
	a.opened = a.promised
	a.term = &term{epoch: a.promised, limit: batchBytes, pacer: core.Pacer{Gap: batchGap}, notices: make([]*wire.Notice, n), sharing: 1}
	a.term.offers, a.term.trips = make([]uint64, n), make([]core.Pacer, n)
	a.term.spread = spread{named: make([]named, n), links: make([]link, n)}
	a.term.names.strains, a.term.parcels.in = make([]core.Strain, n), map[wire.Origin]uint64{}
	a.env.Log().Info("leading", "epoch", a.promised, "after", a.Ledger.Tip().Index)
	a.send(a.batch(&wire.Body{ViewChanges: viewChanges}))
	a.announce()
	return true
}

// frames returns those of the pool that pick accepts and the next batch can use.
func (a *altered) frames(pick func(*pooled) bool) (frames []wire.Frame) {
	maps.DeleteFunc(a.pool, func(_ sig.Hash, p pooled) bool { return a.Ledger.Fit(&p.Frame) == ledger.Stamped })
	for _, p := range a.pool {
		if pick(&p) {
			frames = append(frames, p.Frame)
		}
	}
	slices.SortFunc(frames, wire.CompareFrames)
	return a.Ledger.Admit(frames)
}

func all(*pooled) bool { return true }

func writes(p *pooled) (found bool) {
	var op wire.Op
	_ = op.ReadEach(p.Ops, func() bool {
		found = slices.ContainsFunc(op.Claims, func(c wire.Claim) bool { return c.Mode == lock.Exclusive })
		return !found
	})
	return found
}

// newest takes the newest certificate that the log lacks, or nil.
func (a *altered) newest() (s *wire.Settlement) {
	s, a.term.latest = a.term.latest, nil
	return s
}

// answer sends clients what has been certified.
func (a *altered) answer() {
	a.certify()
	a.deliver()
}

// batch applies and signs the next batch, as cut does.
func (a *altered) batch(body *wire.Body) *flight {
	t, tip := a.term, a.Ledger.Tip()
	run, err := a.Ledger.Begin(body)
	if err != nil {
		panic(err)
	}
	outline := body.Outline()
	p := wire.Proposal{
		FileVersion: a.File.Version, Rules: wire.Rules, Shard: a.Shard, Epoch: t.epoch, Index: tip.Index + 1,
		Leader: a.self.Key, Prev: tip.Hash, Body: outline.Hash(),
	}
	h := p.Header()
	p.Signature = a.Member.Key.Sign(p.Digest(a.File.ID))
	f := &flight{cut: a.now, certificate: wire.Certificate{Epoch: t.epoch}, proposed: &wire.Proposed{Proposal: p}}
	f.proposed.Body, f.bounds = body.Encode()
	run.Apply()
	h.Body, h.Root = outline.HashWith(run.Result.Grants), run.Result.Tree.Root()
	f.position = h.Position(a.File.ID)
	h.Signature = a.Member.Key.Sign(f.position.Hash)
	run.End(f.position)
	f.result, f.completion = run.Result, &wire.Completion{Header: h, Grants: run.Result.Grants}
	t.flight, t.bytes, a.cutAt = append(t.flight, f), t.bytes+len(f.proposed.Body), a.now
	return f
}

// send gives a batch to some witnesses, or to all if none is named.
func (a *altered) send(f *flight, to ...int) {
	for n := range a.witnesses {
		if len(to) == 0 || slices.Contains(to, n) {
			a.env.Send(core.Witness(n), f.proposed)
			a.env.Send(core.Witness(n), f.completion)
		}
	}
}
