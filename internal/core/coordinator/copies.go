package coordinator

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file gives large frames to the witnesses. Copies take the links' bulk queues, so batches pass them.
// A link has one copy at a time, and a witness that is thin or lost is therefore given no more.
//
// That serves only f+1 witnesses. The others must fetch the batch from their peers, and the next large frame
// may have to wait until they have. So while copies prove quick, every witness gets its copy at once.

const (
	// Witnesses are given no more than this ahead of the batches, unless they have offered it.
	maxSpread = 8 << 20
	// The leader remembers so many of the frames that a witness says it keeps.
	maxKept = 32
	// After a quick copy, so many bytes of frames may go to every witness. That bounds the waste on a link that has just turned thin.
	ampleBytes = 1 << 20
)

// link is the way to a witness.
type link struct {
	leaving *arrival      // the last copy, until it has left
	last    sig.Hash      // its frame
	since   time.Duration // when it was sent
	kept    []sig.Hash    // oldest first
}

// copying is the state of one frame's copies.
type copying struct {
	began, took time.Duration // the latter is of the first copy that left, or zero
	atOnce      uint16        // the witnesses that were all sent it together, as bits
}

// receiveKept notes that a witness has a large frame. The leader may have yet to get it, or may have sent its batch to others already.
func (c *Coordinator) receiveKept(n int, m *wire.Kept) {
	t := c.term
	if t == nil {
		return
	}
	l := &t.spread.links[n]
	if m.Digest == l.last && c.quick(n, l.since) && !c.env.Backlogged(core.Witness(n)) {
		t.ample = ampleBytes
	}
	l.kept, t.spread.at = append(l.kept[max(len(l.kept)+1-maxKept, 0):], m.Digest), 0
	for _, f := range t.flight {
		if i := slices.IndexFunc(f.gaps, func(g gap) bool { return g.Digest() == m.Digest }); i >= 0 && f.gaps[i].witnesses>>n&1 == 0 {
			f.gaps[i].witnesses |= 1 << n
			c.sendAgain(n, f)
		}
	}
}

// quick reports whether a copy that was sent then has yet taken no longer than a round trip to its witness usually may.
func (c *Coordinator) quick(n int, sent time.Duration) bool {
	return c.env.Now()-sent <= c.term.trips[n].Path()+core.UsualJitter
}

// lookAtLinks notes which witnesses have which frames. A copy counts once it has left, since its batch will follow on the same link.
func (c *Coordinator) lookAtLinks() {
	for n := range c.witnesses {
		l := &c.term.spread.links[n]
		for _, digest := range l.kept {
			if a := c.intake.byDigest[digest]; a != nil {
				a.kept |= 1 << n
			}
		}
		a := l.leaving
		if a == nil || a.kept>>n&1 == 0 && (c.now-l.since < core.BacklogEvery || c.env.Backlogged(core.Witness(n))) {
			continue
		}
		if a.kept, l.leaving = a.kept|1<<n, nil; a.took == 0 {
			a.took = c.now - l.since
		}
	}
}

// give starts the copies that a frame needs to reach f+1 of some witnesses. The signers of the last certificate come first.
// A copy that takes twice as long as the frame's first is not waited for.
func (c *Coordinator) give(a *arrival, up uint16) {
	s, in := &c.term.spread, &c.intake
	if a.began == 0 && !a.offered && in.spread >= maxSpread {
		return
	}
	lack, need := up&^a.kept, c.shard.Quorum()-bits.OnesCount16(a.kept&up)
	if a.began == 0 && a.Size() <= c.term.ample {
		c.giveAll(a, lack)
		return
	}
	for n, l := range s.links {
		leaves := l.leaving == a && (a.took == 0 || c.now-l.since <= 2*a.took+core.UsualJitter)
		if lack>>n&1 == 1 && (leaves || a.atOnce>>n&1 == 1 && c.quick(n, a.began)) {
			need--
		}
	}
	for _, among := range []uint16{lack & s.fastest, lack} {
		for n := range s.links {
			if need > 0 && among>>n&1 == 1 && s.links[n].leaving == nil {
				c.sendCopy(n, a)
				need--
			}
		}
	}
}

func (c *Coordinator) giveAll(a *arrival, witnesses uint16) {
	a.atOnce, c.term.ample = witnesses, c.term.ample-a.Size()
	for n := range c.witnesses {
		if witnesses>>n&1 == 1 {
			c.sendCopy(n, a)
		}
	}
}

func (c *Coordinator) sendCopy(n int, a *arrival) {
	if a.began == 0 {
		a.began, c.intake.spread = c.now, c.intake.spread+a.Size()
	}
	if l := &c.term.spread.links[n]; l.leaving == nil {
		l.leaving, l.last, l.since = a, a.Digest(), c.now
	}
	c.env.Send(core.Witness(n), &wire.Copies{Frames: []wire.Frame{*a.Frame}})
}

// copiesLeave reports whether any link has a copy on its way out.
func (s *spread) copiesLeave() bool {
	return slices.ContainsFunc(s.links, func(l link) bool { return l.leaving != nil })
}
