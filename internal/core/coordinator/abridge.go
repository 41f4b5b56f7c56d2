package coordinator

import (
	"math/bits"
	"slices"

	"github.com/lockledger/lockledger/internal/base/spike"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file leaves out of each witness's copy of a batch the frames that it has: those that it has offered or been given,
// and those that their clients say they have relayed to it. A witness that lacks one asks for it, which costs a round trip.
// So if that trip is long and the link has room, the f+1 witnesses that the round waits for get every small frame.

// After a wrong guess, the word of the frame's client does not count for so many batches.
const doubtedBatches = 64

// doubt says to which witnesses relays have lately come after their batch.
type doubt struct {
	witnesses uint16 // as bits
	until     uint64 // a batch
}

func (d *doubt) at(index uint64) uint16 {
	if index >= d.until {
		return 0
	}
	return d.witnesses
}

func (d *doubt) add(n int, index uint64) {
	if d.at(index) == 0 {
		*d = doubt{until: index + doubtedBatches}
	}
	d.witnesses |= 1 << n
}

// gap is a frame in a batch, with the witnesses that are taken to have it. A large one is left out for all, or it would block a control queue.
type gap struct {
	*wire.Frame
	fingerprint wire.Fingerprint
	place       int    // among the batch's frames
	witnesses   uint16 // as bits
	large       bool
	client      *route // or nil
}

func (g *gap) leftOut(n int) bool { return g.large || g.witnesses>>n&1 == 1 }

// gapsOf lists a batch's large frames, and the small ones that some witness is not sent.
func (c *Coordinator) gapsOf(frames []wire.Frame, from taken) (gaps []gap) {
	t, index := c.term, c.Ledger.Tip().Index
	spared := c.mayGuess()
	for i := range frames {
		f := &frames[i]
		a := from[f.Digest()]
		have, large := a.kept|a.atOnce, c.large(f)
		if !large {
			if a.client != nil {
				// On a full link, needless copies would make each batch later than any wrong guess does.
				doubted := (a.client.doubt.at(index) | t.doubt.at(index)) &^ t.names.full
				have |= a.relayed &^ doubted
			}
			if a.offered && len(f.Ops) >= core.LongFrame {
				have = ^uint16(0) // it has been slow to come, and the others have it, though it may still wait for its turn there
			}
			have &= spared
		}
		if have != 0 || large {
			gaps = append(slices.Grow(gaps, len(frames)-i), gap{f, f.Fingerprint(), i, have, large, a.client})
		}
	}
	return gaps
}

// mayGuess returns the witnesses for which a wrong guess costs the round less than needless copies would, as bits.
func (c *Coordinator) mayGuess() (witnesses uint16) {
	if spike.Relay.Get() == 2 || spike.Relay.Get() == 4 {
		return 0
	}
	t := c.term
	anyway := ^t.spread.fastest | t.names.full
	for n := range c.witnesses {
		keepsRelays := c.witnesses[n].Standing == wire.Good
		if keepsRelays && (anyway>>n&1 == 1 || t.trips[n].Path() <= core.ShortTrip) {
			witnesses |= 1 << n
		}
	}
	return witnesses
}

// firstTakers lists the witnesses to send a new batch to. If f+1 have all its large frames, it goes only to those.
func (c *Coordinator) firstTakers(f *flight) (to []int) {
	have := ^uint16(0)
	for _, g := range f.gaps {
		if g.large {
			have &= g.witnesses
		}
	}
	if have != ^uint16(0) && bits.OnesCount16(have&c.takers()) < c.shard.Quorum() {
		have = ^uint16(0)
	}
	for n := range c.witnesses {
		if have>>n&1 == 1 && !c.outOfReach(n) {
			to = append(to, n)
		}
	}
	return to
}

// proposedTo returns the first half of a batch as the nth witness is sent it.
func (f *flight) proposedTo(n int) wire.Message {
	var gaps []wire.Gap
	body, at, bundles := f.proposed.Body, 0, false
	for i, g := range f.gaps {
		if g.leftOut(n) {
			gaps = append(slices.Grow(gaps, len(f.gaps)-i), wire.Gap{Before: body[at:f.bounds[g.place]], Frame: g.fingerprint})
			at, bundles = f.bounds[g.place+1], bundles || g.IsBundle()
		}
	}
	if len(gaps) == 0 {
		return f.proposed
	}
	return &wire.Abridged{Proposal: f.proposed.Proposal, Gaps: gaps, Rest: body[at:], Patient: bundles, Whole: f.proposed}
}

// receiveLacks mends a wrong guess. If the batch has been certified without the witness, that gets it from its peers.
func (c *Coordinator) receiveLacks(n int, m *wire.Lacks) {
	t := c.term
	if t == nil {
		return
	}
	f, tip := t.sent(m.Index), c.Ledger.Tip().Index
	if f == nil {
		t.doubt.add(n, tip) // whose frames they were is forgotten
		return
	}
	lacked := make(map[wire.Fingerprint]bool, len(m.Frames))
	for _, p := range m.Frames {
		lacked[p] = true
	}
	copies := new(wire.Copies)
	for i := range f.gaps {
		if g := &f.gaps[i]; lacked[g.fingerprint] && g.leftOut(n) {
			g.witnesses &^= 1 << n
			copies.Frames = append(copies.Frames, *g.Frame)
			if g.client != nil {
				g.client.doubt.add(n, tip)
			}
		}
	}
	if len(copies.Frames) > 0 {
		c.env.Send(core.Witness(n), copies)
	}
}

// sent returns a batch that has been proposed and not yet certified, or nil.
func (t *term) sent(index uint64) *flight {
	if i := slices.IndexFunc(t.flight, func(f *flight) bool { return f.position.Index == index }); i >= 0 {
		return t.flight[i]
	}
	if t.running != nil && t.running.proposed.Proposal.Index == index {
		return t.running
	}
	return nil
}
