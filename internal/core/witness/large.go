package witness

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file puts a batch together from frames that have come before it. It is then checked like any other.

const (
	// This is twice what an honest leader sends ahead.
	maxAheadBytes = 16 << 20
	// Each frame counts for at least this much, which bounds their number.
	leastAhead = 16 << 10
)

// ahead is the frames that the epoch's leader has begun to send, oldest first, and no batch has named yet.
type ahead struct {
	frames []*pieces
	bytes  int
}

type pieces struct {
	digest sig.Hash
	ops    []byte
	size   int
}

// add ignores a piece that follows a lost one. The witness then asks for the whole batch.
func (a *ahead) add(m *wire.Piece) {
	p := a.find(m.Frame)
	if p == nil && m.At == 0 {
		p = &pieces{digest: m.Frame, size: int(m.Of)}
		for a.frames, a.bytes = append(a.frames, p), a.bytes+max(p.size, leastAhead); a.bytes > maxAheadBytes; {
			a.remove(a.frames[0].digest)
		}
	}
	if p != nil && p.size == int(m.Of) && int(m.At) <= len(p.ops) {
		p.ops = append(p.ops, m.Bytes[min(len(p.ops)-int(m.At), len(m.Bytes)):]...)
	}
}

func (a *ahead) find(digest sig.Hash) *pieces {
	if i := slices.IndexFunc(a.frames, func(p *pieces) bool { return p.digest == digest }); i >= 0 {
		return a.frames[i]
	}
	return nil
}

func (a *ahead) remove(digest sig.Hash) {
	if p := a.find(digest); p != nil {
		a.bytes -= max(p.size, leastAhead)
		a.frames = slices.DeleteFunc(a.frames, func(other *pieces) bool { return other == p })
	}
}

// receiveLarge takes the leader's messages about large frames.
func (w *Witness) receiveLarge(from int, m wire.Message) {
	if w.File.Coordinators[from].Key != w.epoch.leader.Key {
		return
	}
	switch m := m.(type) {
	case *wire.Piece:
		w.epoch.ahead.add(m)
	case *wire.FetchFrame:
		w.rule.Heard()
		w.rule.Asked(m.Digest)
		if f := w.rule.Frame(m.Digest); f != nil && f.Large(len(w.peers)) && !w.env.Backlogged(core.Coordinator(from)) {
			w.offerToLeader(&wire.Offers{Frames: []wire.Frame{*f}})
		}
	case *wire.Abridged:
		if lacks := w.restore(from, m); lacks != nil && !w.awaitRelay(from, m) {
			w.toLeader(lacks)
		}
	}
}

// restore takes a batch, unless it lacks a frame. It then returns the question to ask.
func (w *Witness) restore(from int, m *wire.Abridged) *wire.FetchFrame {
	h, ahead := &m.Proposal, &w.epoch.ahead
	// A batch of later rules would be refused, and its honest leader accused.
	if h.Epoch != w.promise() || !w.epoch.opened || h.Rules != wire.Rules || h.Shard != w.Shard || h.Leader != w.epoch.leader.Key {
		return nil
	}
	if !w.hasRoomFor(h.Index) { // or a few bytes could have megabytes copied, again and again
		w.accuser.SawProposal(h, h.Digest(w.File.ID))
		return nil
	}
	var ops [][]byte
	for _, g := range m.Gaps {
		if p := ahead.find(g.Frame); p != nil && len(p.ops) == p.size {
			ops = append(ops, p.ops)
		} else if f := w.rule.Frame(g.Frame); f != nil {
			ops = append(ops, f.Ops)
		} else {
			return &wire.FetchFrame{Digest: g.Frame}
		}
	}
	for _, g := range m.Gaps {
		ahead.remove(g.Frame)
	}
	if b, ok := m.Restore(ops); ok {
		w.receiveProposed(from, b)
	}
	return nil
}
