package scenarios

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file is the leader's part on a stage.

// batch is one that the scenario has signed. A worker's frame in it writes a
// record of its own, so rivals differ, and a reader can tell which has won.
type batch struct {
	wire.Batch
	wire.Position
	body   wire.Body
	parent *batch
	record string
}

// ledgerAt replays the chain that ends with b.
func (s *stage) ledgerAt(b *batch) *ledger.Ledger {
	if b == nil {
		return ledger.New(s.File, 0)
	}
	l := s.ledgerAt(b.parent)
	_, err := l.Replay(&b.Header, &b.body)
	s.need(err == nil, "replay: %v", err)
	return l
}

func (s *stage) cut(parent *batch, record string, body wire.Body) *batch {
	l := s.ledgerAt(parent)
	b := &batch{body: body, parent: parent, record: record}
	h := wire.Header{Rules: wire.Rules, FileVersion: s.File.Version, Epoch: l.Tip().Epoch, Index: l.Tip().Index + 1, Prev: l.Tip().Hash}
	if len(body.ViewChanges) > 0 {
		h.Epoch, h.Leader = body.ViewChanges[0].Epoch, body.ViewChanges[0].Leader.Key
	} else {
		h.Leader = parent.Header.Leader
	}
	if record != "" {
		worker := (&lt.Log{Fixture: s.Fixture, Ledger: l, Now: s.a.Wall()}).Worker(wire.ShortID(len(s.batches)))
		b.body.Frames = []wire.Frame{worker.Frame(lt.Acquire(1, lock.Exclusive, record), lt.Commit(1, "written"))}
	}
	_, err := l.Extend(&b.body, func(r *ledger.Result) (wire.Position, error) {
		b.Body = codec.Append(nil, &b.body)
		h.Body, h.Root = b.body.Hash(), r.Tree.Root()
		return h.Position(s.File.ID), nil
	})
	s.need(err == nil, "cut: %v", err)
	b.Header, b.Position = h, l.Tip()
	b.Header.Signature = s.leaderOf(b).Member.Key.Sign(b.Hash)
	s.batches = append(s.batches, b)
	return b
}

func (s *stage) leaderOf(b *batch) *sim.Node {
	return s.Coordinators[s.File.Coordinator(b.Header.Leader)]
}

// next signs a child of the base, in epoch 1.
func (s *stage) next(record string) *batch { return s.cut(s.base, record, wire.Body{}) }

// open signs a new-view batch on the highest tip of these witnesses' view changes.
func (s *stage) open(record string, e wire.Epoch, nodes ...*sim.Node) *batch {
	s.t.Helper()
	viewChanges := s.viewChanges(e, nodes...)
	highest := verify.Highest(viewChanges).Tip
	var parent *batch
	if i := slices.IndexFunc(s.batches, func(b *batch) bool { return b.Position == highest }); i >= 0 {
		parent = s.batches[i]
	}
	return s.cut(parent, record, wire.Body{ViewChanges: viewChanges})
}

// give sends a batch to witnesses, whose echoes are lost.
func (s *stage) give(b *batch, nodes ...*sim.Node) {
	for _, n := range nodes {
		s.leaderOf(b).Send(0, n, &b.Batch)
	}
	s.Run(10 * time.Millisecond)
}

// echo gives a batch to two witnesses, of which only the second hears the other's echo.
func (s *stage) echo(b *batch, from, to *sim.Node) {
	s.lets = func(p *sim.Packet) bool { return p.From == from && p.To == to && sim.Is[*wire.Echo](p) }
	s.give(b, from, to)
	s.lets = nil
}

// plant leaves a batch on one witness's disk, with the help of another's echo.
func (s *stage) plant(b *batch, helper, n *sim.Node) {
	s.t.Helper()
	s.echo(b, helper, n)
	s.need(stored(b, n) && !stored(b, helper), "only %s stores %s", n, b.record)
}

// push does all that a leader can to have these witnesses certify a batch.
func (s *stage) push(b *batch, nodes ...*sim.Node) bool {
	for try := 0; try < 2 && !s.certified(b); try++ {
		s.lets = func(p *sim.Packet) bool { return among(nodes...)(p) && sim.Is[*wire.Echo](p) }
		if s.give(b, nodes...); !s.certified(b) {
			s.talk(nodes...)
		}
	}
	s.lets = nil
	return s.certified(b)
}

// certify is a push that has to work.
func (s *stage) certify(b *batch, nodes ...*sim.Node) {
	s.t.Helper()
	s.need(s.push(b, nodes...), "%v certify batch %d of epoch %d", nodes, b.Index, b.Epoch)
}

// certificate collects the countersignatures of a batch from one epoch.
func (s *stage) certificate(b *batch, e wire.Epoch) wire.Certificate {
	c := wire.Certificate{Epoch: e}
	for _, n := range s.all {
		for _, m := range sent[*wire.Countersigned](s, n) {
			if m.Index == b.Index && m.Epoch == e && verify.Witness(s.File, 0, m.Witness, m.Digest(s.File.ID, e, b.Hash), m.Signature) {
				c.Add(m.Countersignature)
			}
		}
	}
	return c
}

func (s *stage) certified(b *batch) bool {
	for e := range wire.Epoch(5) {
		if 2*len(s.certificate(b, e).Signers) > len(s.all) {
			return true
		}
	}
	return s.IsCertified(0, b.Position)
}

func (s *stage) echoed(b *batch, n *sim.Node) bool {
	return slices.ContainsFunc(sent[*wire.Echo](s, n), func(m *wire.Echo) bool { return m.Fits(&b.Header) && m.Body == b.body.Hash() })
}

func stored(b *batch, n *sim.Node) bool { return n.Witness(0).Ledger.Has(b.Position) }
