package witness

import (
	"github.com/lockledger/lockledger/internal/base/spike"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file puts back the frames that the leader has left out of a proposal, which is then checked like any other.
// If one has not come, the witness asks the leader for it, and takes that copy or the client's relay, whichever is first.

// gapped is a proposal that lacks frames, with the rest of what the leader has sent for its batch.
type gapped struct {
	*wire.Abridged
	from       int
	frames     []*wire.Frame                    // for the first gaps
	copies     map[wire.Fingerprint]*wire.Frame // has a key for each frame that the leader has been asked for
	askAt      time.Duration
	macs       wire.MACs
	completion *wire.Completion
	size       int // as counted in round.bytes
}

func (r *round) gappedAt(index uint64) *gapped {
	if i := slices.IndexFunc(r.gapped, func(g *gapped) bool { return g.Proposal.Index == index }); i >= 0 {
		return r.gapped[i]
	}
	return nil
}

func (r *round) charge(g *gapped, bytes int) { g.size, r.bytes = g.size+bytes, r.bytes+bytes }

func (r *round) forget(g *gapped) {
	r.bytes -= g.size
	r.gapped = slices.DeleteFunc(r.gapped, func(other *gapped) bool { return other == g })
}

func (w *Witness) receiveAbridged(from int, m *wire.Abridged) {
	r, h := &w.round, m.Proposal.Header()
	if !w.hears(from, &h) {
		return
	}
	// Only a proposal that will be kept is restored, or a few bytes could have megabytes copied, again and again.
	if h.Epoch != w.promise() || !w.epoch.opened || h.Leader != w.epoch.leader.Key || !w.hasRoomFor(h.Index) {
		w.accuser.SawProposal(&m.Proposal, m.Proposal.Digest(w.File.ID))
		return
	}
	g := &gapped{Abridged: m, from: from, frames: make([]*wire.Frame, 0, len(m.Gaps)), macs: r.macs}
	if repeated := r.gappedAt(h.Index); repeated != nil {
		g.macs = repeated.macs
		r.forget(repeated)
	}
	if w.fill(g) {
		w.restore(g)
		return
	}
	w.accuser.SawProposal(&m.Proposal, m.Proposal.Digest(w.File.ID))
	if r.gapped = append(r.gapped, g); m.Patient {
		g.askAt = w.instant() + relayWait
	}
	r.charge(g, 2*wire.Size(m)+wire.Size(&g.macs))
}

// frame finds a frame among the clients' relays and the copies of large ones, or returns nil.
func (w *Witness) frame(p wire.Fingerprint) *wire.Frame {
	if f := w.rule.Relayed(p); f != nil {
		return f
	}
	return w.epoch.ahead.find(p)
}

// fill reports whether every gap now has its frame.
func (w *Witness) fill(g *gapped) bool {
	for _, gap := range g.Gaps[len(g.frames):] {
		f := w.frame(gap.Frame)
		if f == nil {
			if f = g.copies[gap.Frame]; f == nil {
				return false
			}
		}
		g.frames = append(g.frames, f)
	}
	return true
}

// restore goes on as if the leader had sent the batch just now.
func (w *Witness) restore(g *gapped) {
	proposed, ok := g.Restore(g.frames)
	if !ok {
		return
	}
	for _, f := range g.frames {
		w.rule.BroughtOne(f)
	}
	next := w.round.macs
	w.round.macs = g.macs
	w.receiveProposed(g.from, proposed)
	if next.For > g.Proposal.Index {
		w.round.macs = next
	}
	if g.completion != nil {
		w.receiveCompletion(g.from, g.completion)
	}
}

// stepGapped restores the proposals whose frames have come, and asks for those of the others. The leader repeats a batch if the answer is lost.
func (w *Witness) stepGapped() {
	r := &w.round
	for _, g := range slices.Clone(r.gapped) {
		switch index := g.Proposal.Index; {
		case r.pending[index] != nil || index <= w.base():
			r.forget(g)
		case w.fill(g):
			r.forget(g)
			w.restore(g)
		case g.copies == nil && w.now >= g.askAt:
			g.copies = map[wire.Fingerprint]*wire.Frame{}
			m := &wire.Lacks{Index: index}
			for _, gap := range g.Gaps[len(g.frames):] {
				if w.frame(gap.Frame) == nil {
					g.copies[gap.Frame], m.Frames = nil, append(m.Frames, gap.Frame)
				}
			}
			w.toLeader(m)
			spike.Tick(7, 100)
		}
	}
}

// fillGap gives a copy to the proposal that has asked for it, and reports whether there was one.
func (w *Witness) fillGap(f *wire.Frame, p wire.Fingerprint, size int) bool {
	r := &w.round
	for _, g := range r.gapped {
		if had, asked := g.copies[p]; asked && had == nil && r.bytes < 2*w.batchRoom() {
			g.copies[p] = f
			r.charge(g, size)
			return true
		}
	}
	return false
}
