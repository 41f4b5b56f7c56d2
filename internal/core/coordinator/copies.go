package coordinator

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file copies large frames to the witnesses, in pieces. Batches pass between those, and each shows how fast its link is now.
// So the copies go to the witnesses that will have them soonest, and none waits for one that is thin or lost.

const (
	// A link's turns double from the first size to the second, while they take less than turnTime.
	leastTurn, mostTurn = 16 << 10, 1 << 20
	turnTime            = 10 * time.Millisecond
	// A turn ends after this long, since other messages may keep its link full.
	longestTurn = time.Second
	// A copy that needs no longer than this is finished even if f+1 others will do, since one of those may yet be lost.
	quickCopy = 100 * time.Millisecond
	// A link that has rested for so many times its last turn may have changed.
	staleAfter = 8
	// Witnesses are given no more than this ahead of the batches, unless they have offered it.
	maxSpread = 8 << 20
)

// link is what the turns have shown of the way to a witness.
type link struct {
	busy     bool // the last turn has yet to leave
	size     int  // of that turn
	at, took time.Duration
	perMiB   time.Duration
	room     int // what is left of the turn that is being made
}

// look counts only time in which the link was seen to be full, so the leader's own pause makes none seem thin.
func (l *link) look(now time.Duration, backlogged bool) {
	if l.busy = backlogged && now-l.at < longestTurn; backlogged {
		l.took = min(now-l.at, longestTurn)
	}
	if pace := l.took * (1 << 20) / time.Duration(max(l.size, leastTurn)); pace > l.perMiB || !backlogged {
		l.perMiB = pace
	}
}

func (l *link) stale(now time.Duration) bool {
	return now-l.at > max(quietAfter, staleAfter*l.took)
}

func (l *link) nextTurn(now time.Duration) int {
	switch {
	case l.busy:
		return 0
	case l.stale(now):
		return leastTurn
	}
	return max(leastTurn, min(2*l.size, mostTurn, int(turnTime<<20/max(l.perMiB, 1))))
}

// needs is how long a witness's copy of a frame will still take.
func (s *spread) needs(a *arrival, n int) time.Duration {
	l, left := &s.links[n], len(a.Ops)-a.sent[n]
	if l.busy {
		left += l.size
	}
	return l.perMiB * time.Duration(left) >> 20
}

func (s *spread) quick(a *arrival, n int) bool { return a.sent[n] > 0 && s.needs(a, n) <= quickCopy }

// lookAtLinks notes the turns that have left, and the copies that those have completed.
func (c *Coordinator) lookAtLinks() {
	for n := range c.witnesses {
		l := &c.term.spread.links[n]
		if !l.busy || c.now-l.at < core.BacklogEvery {
			continue
		}
		if l.look(c.now, c.env.Backlogged(core.Witness(n))); l.busy {
			continue
		}
		for _, a := range c.intake.gated {
			if a.sent != nil && a.sent[n] == len(a.Ops) {
				a.kept |= 1 << n
			}
		}
	}
}

// give has each free link take a turn with the frames that too few witnesses have.
func (c *Coordinator) give(frames []*arrival, up uint16) {
	s, in := &c.term.spread, &c.intake
	for n := range s.links {
		s.links[n].room = s.links[n].nextTurn(c.now)
	}
	for _, a := range frames {
		if a.sent == nil {
			if !a.offered && in.spread >= maxSpread {
				continue
			}
			a.sent, in.spread = make([]int, len(s.links)), in.spread+a.Size()
		}
		lack, need := s.soonest(a, up&^a.kept), c.shard.Quorum()-bits.OnesCount16(a.kept&up)
		for i, n := range lack {
			if l := &s.links[n]; i < need || s.quick(a, n) || l.stale(c.now) && s.needs(a, lack[need-1]) > quickCopy {
				l.room -= c.sendPiece(a, n, l.room)
			}
		}
	}
}

// soonest orders some witnesses by when they could have a frame.
func (s *spread) soonest(a *arrival, among uint16) (order []int) {
	for n := range s.links {
		if among>>n&1 == 1 {
			order = append(order, n)
		}
	}
	slices.SortStableFunc(order, func(m, n int) int {
		return cmp.Or(cmp.Compare(s.needs(a, m), s.needs(a, n)), cmp.Compare(a.sent[n], a.sent[m]), cmp.Compare(s.fastest>>n&1, s.fastest>>m&1))
	})
	return order
}

// finishCopies is given a frame that f+1 have. Its batch follows the last pieces on their links.
// A copy must be half done, since buffers can make a thin link seem quick at first.
func (c *Coordinator) finishCopies(a *arrival, up uint16) {
	for n := range a.sent {
		if (up&^a.kept)>>n&1 == 1 && 2*a.sent[n] >= len(a.Ops) && c.term.spread.quick(a, n) {
			c.sendPiece(a, n, len(a.Ops))
			a.kept |= 1 << n
		}
	}
}

func (c *Coordinator) sendPiece(a *arrival, n, most int) (size int) {
	at, l := a.sent[n], &c.term.spread.links[n]
	if size = min(most, len(a.Ops)-at); size == 0 {
		return 0
	}
	c.env.Send(core.Witness(n), &wire.Piece{Frame: a.Digest(), At: uint32(at), Of: uint32(len(a.Ops)), Bytes: a.Ops[at : at+size]})
	if !l.busy {
		l.busy, l.size, l.at, l.took = true, 0, c.now, 0
	}
	a.sent[n], l.size = at+size, l.size+size
	return size
}
