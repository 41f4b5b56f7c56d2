package hold

import (
	"iter"
	"math"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/core/clearance"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A held batch keeps its place in the log, and a later epoch inherits it. So holding only delays the requests that overtake a write.
// This file bounds how far they can: the witness echoes no proposal that has one which was sent over Patience later.

// overdue yields the open offers that had waited for Patience by a time, in however many epochs.
// It leaves out large frames, which bar only once they are listed (line.go).
func (r *Rule) overdue(by time.Duration) iter.Seq[*relay] {
	return func(yield func(*relay) bool) {
		for _, o := range r.open {
			if by-max(o.first, r.excused) <= Patience || o.open && !r.large(o) && !yield(o) {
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
	return r.line.horizon != 0
}

// limit is the last send time of a request that may pass a write, given that write's own and when its second began.
func (r *Rule) limit(sent int64, began time.Duration) int64 {
	return max(min(sent, math.MaxInt64-int64(Patience)), r.witness.Wall()-int64(r.witness.Now()-began)) + int64(Patience)
}

type place struct {
	session wire.SessionID
	number  uint64
}

// Bars reports whether a proposal must not be echoed. It is given all the frames that the log would gain by it, bundled ones too.
func (r *Rule) Bars(came time.Duration, frames []wire.Frame) bool {
	r.noteCame(came)
	brought := map[place]bool{}
	for i := range frames {
		brought[place{frames[i].Session, frames[i].Number}] = true
	}
	lacks := func(o *relay) bool {
		lacking := o.session.stamped + 1 // the rules skip a frame that follows a gap
		for brought[place{o.Session, lacking}] {
			lacking++
		}
		return o.Number >= lacking && (o.holds || !o.checked)
	}
	// A leader that lacks a write keeps back only what it has asked about, and under earlier rules it may not ask about peeks.
	peeks := wire.PeeksInReceipts.In(r.file.MaxRules())
	latest := sync.OnceValue(func() map[string]int64 { return clearance.LatestSends(frames, math.MaxInt64) })
	asked := latest
	if !peeks {
		asked = sync.OnceValue(func() map[string]int64 { return clearance.LatestClaims(frames) })
	}
	for o := range r.overdue(came) {
		if !lacks(o) {
			continue
		}
		limit, passed, sends := r.limit(o.Sent, o.first), false, asked
		if r.leaderHas(o) {
			sends = latest
		}
		if r.rivals(o, sends(), func(_ []byte, sent int64) { passed = passed || sent > limit }); passed {
			return true
		}
	}
	barred := false
	for i := range frames {
		if f := &frames[i]; r.line.horizon != 0 && f.Sent > r.line.horizon {
			clearance.Records(f, peeks, func(name []byte) {
				for _, e := range r.line.byRecord[string(name)] {
					if barred || f.Sent <= e.limit {
						break
					}
					barred = e.relay != nil && came-e.lined > Patience && lacks(e.relay)
				}
			})
		}
	}
	return barred
}
