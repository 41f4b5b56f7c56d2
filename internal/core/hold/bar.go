package hold

import (
	"iter"
	"math"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A held batch keeps its place in the log, and a later epoch inherits it. So holding only delays the requests that overtake a write.
// This file bounds how far they can: the witness echoes no proposal that has one which was sent over the write's patience later.

// overdue yields the open offers that had waited their patience by a time, in however many epochs.
// It leaves out large frames, which a new leader cannot take until it has had a batch certified.
func (r *Rule) overdue(by time.Duration) iter.Seq[*relay] {
	return func(yield func(*relay) bool) {
		for _, o := range r.open {
			waited := by - max(o.first, r.excused)
			if waited <= Patience || o.open && !r.large(o) && waited > o.patience() && !yield(o) {
				return
			}
		}
	}
}

// Overdue reports whether Bars must see a proposal that came at this time.
func (r *Rule) Overdue(came time.Duration) bool {
	for range r.overdue(came) {
		return true
	}
	return false
}

type place struct {
	session wire.SessionID
	number  uint64
}

// Bars reports whether a proposal must not be echoed. It is given all the frames that the log would gain by it, bundled ones too.
func (r *Rule) Bars(came time.Duration, frames []wire.Frame) bool {
	r.noteCame(came)
	latest, brought := latestSends(frames, math.MaxInt64), map[place]bool{}
	for i := range frames {
		brought[place{frames[i].Session, frames[i].Number}] = true
	}
	for o := range r.overdue(came) {
		lacking := o.session.stamped + 1 // the rules skip a frame that follows a gap
		for brought[place{o.Session, lacking}] {
			lacking++
		}
		if o.Number < lacking || o.checked && !o.holds {
			continue
		}
		limit, passed := max(o.Sent, r.witness.Wall()-int64(r.witness.Now()-o.first))+int64(o.patience()), false
		if o.rivals(latest, func(_ []byte, sent int64) { passed = passed || sent > limit }); passed {
			return true
		}
	}
	return false
}
