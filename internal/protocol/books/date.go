package books

import (
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has the one rule by which restores, exports and statements put a write before or after a moment.

// Apart is the most by which distance separates the times of witnesses whose clocks are right.
const Apart = 500 * time.Millisecond

// Date is the time by which a write counts as before a moment, or from it on.
//
// It is the start of the range: a witness had the write by then, and no majority had it sooner. So with right clocks
// it lies between the call and its acknowledgement. A range that distance cannot explain may begin with a slow clock, and goes by its end.
func (w When) Date() int64 {
	if w.Latest-w.Earliest <= int64(Apart) {
		return w.Earliest
	}
	return w.Latest
}

// Settled replaces a range that is too narrow to be worth showing by its Date.
func (w When) Settled() When {
	if w.Latest-w.Earliest <= int64(wire.ClocksAgree) {
		w.Latest = w.Date()
	}
	return w
}

// Place returns a range that the period Has exactly if it has the Date. It cuts off the part of any other that lies inside.
func (p Period) Place(w When) When {
	if date := w.Date(); date < p.From {
		w.Latest = min(w.Latest, p.From-1)
	} else if p.EndsBy(date) {
		w.Earliest = max(w.Earliest, p.To)
	}
	return w
}
