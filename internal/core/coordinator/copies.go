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

const (
	// Witnesses are given no more than this ahead of the batches, unless they have offered it.
	maxSpread = 8 << 20
	// The leader remembers so many of the frames that a witness says it keeps.
	maxKept = 32
)

// link is the way to a witness.
type link struct {
	leaving *arrival      // the last copy, until it has left
	since   time.Duration // when that was sent
	kept    []sig.Hash    // oldest first
}

// copying is the state of one frame's copies.
type copying struct {
	began, took time.Duration // the latter is of the first copy that left, or zero
}

// receiveKept notes that a witness has a large frame. The leader may have yet to get it, or may have sent its batch to others already.
func (c *Coordinator) receiveKept(n int, m *wire.Kept) {
	t := c.term
	if t == nil {
		return
	}
	l := &t.spread.links[n]
	l.kept, t.spread.at = append(l.kept[max(len(l.kept)+1-maxKept, 0):], m.Digest), 0
	for _, f := range t.flight {
		if i := slices.IndexFunc(f.gaps, func(g gap) bool { return g.Digest() == m.Digest }); i >= 0 && f.gaps[i].witnesses>>n&1 == 0 {
			f.gaps[i].witnesses |= 1 << n
			c.sendAgain(n, f)
		}
	}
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
	for n, l := range s.links {
		if l.leaving == a && lack>>n&1 == 1 && (a.took == 0 || c.now-l.since <= 2*a.took+core.UsualJitter) {
			need--
		}
	}
	for _, among := range []uint16{lack & s.fastest, lack} {
		for n := range s.links {
			if l := &s.links[n]; need > 0 && among>>n&1 == 1 && l.leaving == nil {
				if a.began == 0 {
					a.began, in.spread = c.now, in.spread+a.Size()
				}
				l.leaving, l.since, need = a, c.now, need-1
				c.env.Send(core.Witness(n), &wire.Copies{Frames: []wire.Frame{*a.Frame}})
			}
		}
	}
}

// copiesLeave reports whether any link has a copy on its way out.
func (s *spread) copiesLeave() bool {
	return slices.ContainsFunc(s.links, func(l link) bool { return l.leaving != nil })
}
