package witness

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file puts a batch together from large frames that have come before it. It is then checked like any other.

// This is twice what an honest leader sends ahead.
const maxAheadBytes = 16 << 20

// ahead is the frames that the epoch's leader has sent, oldest first, and no batch has named yet.
type ahead struct {
	frames []*wire.Frame
	bytes  int
}

func (a *ahead) add(f *wire.Frame) {
	for a.frames, a.bytes = append(a.frames, f), a.bytes+f.Size(); a.bytes > maxAheadBytes; {
		a.remove(a.frames[0].Digest())
	}
}

func (a *ahead) find(digest sig.Hash) int {
	return slices.IndexFunc(a.frames, func(f *wire.Frame) bool { return f.Digest() == digest })
}

func (a *ahead) remove(digest sig.Hash) {
	if i := a.find(digest); i >= 0 {
		a.bytes -= a.frames[i].Size()
		a.frames = slices.Delete(a.frames, i, i+1)
	}
}

// receiveLarge takes the leader's messages about large frames.
func (w *Witness) receiveLarge(from int, m wire.Message) {
	if w.File.Coordinators[from].Key != w.epoch.leader.Key {
		return
	}
	switch m := m.(type) {
	case *wire.Frame:
		if m.Large(len(w.peers)) {
			w.epoch.ahead.add(m)
		}
	case *wire.FetchFrame:
		w.rule.Heard()
		if f := w.rule.Large(m.Digest); f != nil && !w.env.Backlogged(core.Coordinator(from)) {
			w.offerToLeader(&wire.Offers{Frames: []wire.Frame{*f}})
		}
	case *wire.Abridged:
		w.receiveAbridged(from, m)
	}
}

func (w *Witness) receiveAbridged(from int, m *wire.Abridged) {
	h, ahead := &m.Header, &w.epoch.ahead
	// A batch of later rules would be refused, and its honest leader accused.
	if h.Epoch != w.promise() || !w.epoch.opened || h.Rules != wire.Rules || h.Shard != w.Shard || h.Leader != w.epoch.leader.Key {
		return
	}
	if w.Ledger.Has(h.Position(w.File.ID)) {
		w.receiveBatch(from, &wire.Batch{Header: *h}) // it wants only the countersignature
		return
	}
	if !w.hasRoomFor(h) { // or a few bytes could have megabytes copied, again and again
		w.accuser.Saw(h, h.Position(w.File.ID))
		return
	}
	var ops [][]byte
	for _, g := range m.Gaps {
		f := w.rule.Large(g.Frame)
		if i := ahead.find(g.Frame); i >= 0 {
			f = ahead.frames[i]
		}
		if f == nil {
			w.toLeader(&wire.FetchFrame{Digest: g.Frame})
			return
		}
		ops = append(ops, f.Ops)
	}
	for _, g := range m.Gaps {
		ahead.remove(g.Frame)
	}
	if b, ok := m.Restore(ops); ok {
		w.receiveBatch(from, b)
	}
}
