package coordinator

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps large frames out of the rounds. On a thin link, a copy from each witness and one back to each would
// silence the leader for seconds. So it fetches one copy, and gives it to witnesses that lack it while the batches go on.
// Once f+1 have it, its batch names it. The other witnesses get that batch from their peers.

type spread struct {
	at      time.Duration // the next look
	named   []named       // by witness
	links   []link        // likewise
	fastest uint16        // the signers of the last certificate
}

type named struct {
	frames []wire.FrameName
	asked  time.Duration
}

// signer is whose frames wait behind a large one. It has the key, since anybody can name a session.
type signer struct {
	session wire.SessionID
	key     sig.PublicKey
}

func (a *arrival) signer() signer { return signer{a.Session, a.Next().Key} }

func (c *Coordinator) large(f *wire.Frame) bool { return f.Large(len(c.witnesses)) }

// remember keeps the last large frames beyond the term. If one needs longer on the link than a leader is given, no term would ever get it.
func (c *Coordinator) remember(f *wire.Frame) {
	if c.large(f) && (c.lastLarge[0] == nil || c.lastLarge[0].Statement() != f.Statement()) {
		c.lastLarge = [2]*wire.Frame{f, c.lastLarge[0]}
	}
}

// recall takes a remembered frame as a witness's offer. It does so once, since the copy may be false.
func (c *Coordinator) recall(n int, digest sig.Hash) {
	for i, f := range c.lastLarge {
		if f != nil && f.Digest() == digest && c.intake.byDigest[digest] == nil {
			c.lastLarge[i], c.intake.unsorted = nil, append(c.intake.unsorted, &arrival{Frame: f, from: core.Witness(n)})
			c.sift()
		}
	}
}

// gate keeps a new arrival from the batches if it is large, or follows one that is kept.
func (c *Coordinator) gate(a *arrival) bool {
	in := &c.intake
	if c.large(a.Frame) {
		c.term.spread.at = 0
	} else if len(in.gated) == 0 || in.gates[a.signer()] == 0 {
		return false
	}
	a.gated, in.gated = true, append(in.gated, a)
	in.gates[a.signer()]++
	return true
}

// ungate passes on those that may go. It asks about each in order.
func (in *intake) ungate(goes func(*arrival) bool) {
	in.gated = slices.DeleteFunc(in.gated, func(a *arrival) bool {
		if !goes(a) {
			return false
		}
		if in.gates[a.signer()]--; in.gates[a.signer()] == 0 {
			delete(in.gates, a.signer())
		}
		if a.gated = false; a.offered {
			in.offered = append(in.offered, a)
		} else {
			in.ready = append(in.ready, a)
		}
		return true
	})
}

func (c *Coordinator) receiveNamed(n int, m *wire.Named) {
	if c.term == nil {
		c.outpace(core.Witness(n), m.Frames)
		return
	}
	s := &c.term.spread
	s.named[n].frames, s.at = m.Frames, 0
	c.env.Send(core.Witness(n), &wire.FetchFrame{})
}

// stepSpread returns when it next has something to do.
func (c *Coordinator) stepSpread() time.Duration {
	s, in := &c.term.spread, &c.intake
	if c.now < s.at {
		return s.at
	}
	c.fetch()
	if s.at = c.now + time.Hour; len(in.gated) > 0 || slices.ContainsFunc(s.named, func(n named) bool { return len(n.frames) > 0 }) {
		s.at = c.now + followEvery
	}
	c.lookAtLinks()
	up := c.takers()
	var offered, others []*arrival
	behind := map[signer]bool{}
	in.ungate(func(a *arrival) bool {
		if c.large(a.Frame) && bits.OnesCount16(a.kept&up) < c.shard.Quorum() && c.mayStamp(a.Frame) {
			if a.offered {
				offered = append(offered, a)
			} else {
				others = append(others, a)
			}
		} else if a.offered || !behind[a.signer()] {
			return true
		}
		behind[a.signer()] = true
		return false
	})
	for _, a := range append(offered, others...) {
		c.give(a, up)
	}
	if s.copiesLeave() {
		s.at = c.now + core.BacklogEvery
	}
	return s.at
}

// takers returns the witnesses to give large frames to, as bits. Batches may be held meanwhile,
// so one whose disk has hung is passed over if f+1 have not.
func (c *Coordinator) takers() uint16 {
	var up, lively uint16
	for n := range c.witnesses {
		if w := &c.witnesses[n]; c.up(w) && w.Standing == wire.Good {
			if up |= 1 << n; !c.stuck(n) {
				lively |= 1 << n
			}
		}
	}
	if bits.OnesCount16(lively) >= c.shard.Quorum() {
		return lively
	}
	return up
}

func (c *Coordinator) mayStamp(f *wire.Frame) bool {
	fit := c.Ledger.Fit(f)
	return fit != ledger.Stamped && fit != ledger.Never
}

// fetch takes the frames that witnesses have named for offers, and asks one witness for each that has not come.
func (c *Coordinator) fetch() {
	all := c.term.spread.named
	for n := range all {
		all[n].frames = slices.DeleteFunc(all[n].frames, func(f wire.FrameName) bool {
			c.recall(n, f.Digest)
			if a := c.intake.byDigest[f.Digest]; a != nil {
				a.kept |= 1 << n
				c.offer(a)
				return true
			}
			return !c.up(&c.witnesses[n]) && !c.coming(n) || c.Ledger.Stamp(f.Session).Frame >= f.Number
		})
	}
	for n := range all {
		if len(all[n].frames) > 0 && c.bestToAsk(n) {
			all[n].asked = c.now
			for _, f := range all[n].frames {
				c.env.Send(core.Witness(n), &wire.FetchFrame{Digest: f.Digest})
			}
		}
	}
}

// bestToAsk reports whether a witness's first frame is on its way from nobody, and no other that has it was asked longer ago.
func (c *Coordinator) bestToAsk(n int) bool {
	all := c.term.spread.named
	for other := range all {
		if slices.Contains(all[other].frames, all[n].frames[0]) && (c.coming(other) || all[other].asked < all[n].asked) {
			return false
		}
	}
	return true
}

// coming reports whether a witness may be sending what it was asked for.
func (c *Coordinator) coming(n int) bool {
	asked := c.term.spread.named[n].asked
	return asked != 0 && (c.now-asked < resendEvery || c.Arriving(core.Witness(n)))
}
