package exhibit

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// When says when a majority of witnesses had seen a batch, and when one had countersigned it.
// Each is one time, or else whichever bounds are known.
type When struct {
	Certified     time.Time `json:"certified,omitzero"`
	NoEarlierThan time.Time `json:"no_earlier_than,omitzero"`
	NoLaterThan   time.Time `json:"no_later_than,omitzero"`

	Seen              time.Time `json:"seen,omitzero"`
	SeenNoEarlierThan time.Time `json:"seen_no_earlier_than,omitzero"`
	SeenNoLaterThan   time.Time `json:"seen_no_later_than,omitzero"`
}

// WhenSeen is for a batch whose countersignatures have no times. A witness saves a batch before it signs, which can take any time.
func WhenSeen(earliest, latest time.Time) When {
	if earliest.Equal(latest) {
		return When{NoEarlierThan: earliest, Seen: earliest}
	}
	return When{NoEarlierThan: earliest, SeenNoEarlierThan: earliest, SeenNoLaterThan: latest}
}

// WhenHandled dates a batch by what different witnesses say of it, unless they are too few.
func WhenHandled(all []wire.Handled, quorum int) (_ When, ok bool) {
	var seen, signed, took []int64
	for _, h := range all {
		if h.Seen != 0 {
			seen = append(seen, h.Seen)
		}
		if h.Seen != 0 && h.Signed != 0 {
			signed, took = append(signed, h.Signed), append(took, max(0, h.Signed-h.Seen))
		}
	}
	if len(seen) < quorum {
		return When{}, false
	}
	least, most := majority(seen, quorum)
	// A first time long before the majority's is a slow clock's. Or it is right, and the rest are fast or were held up.
	first := slices.Min(seen)
	agreed := most-first <= apart
	when := WhenSeen(instant(first), instant(most))
	if agreed && most-least <= int64(wire.ClocksAgree) {
		when = WhenSeen(instant(most), instant(most))
	}
	if len(signed) < quorum {
		return when, true
	}
	// Each witness measures how long it took on its own clock, so no error of a clock moves that.
	needed, _ := majority(took, quorum)
	switch least, most = majority(signed, quorum); {
	case !agreed || most-(first+needed) > apart:
		when.NoEarlierThan = instant(first + needed)
		// Any other time may be a slow clock's, whose witness was the last that the majority waited for.
		if last := slices.Max(signed); last-least <= apart {
			when.NoLaterThan = instant(last)
		}
	case most-least > int64(wire.ClocksAgree):
		when.NoEarlierThan, when.NoLaterThan = instant(least), instant(most)
	default:
		when.NoEarlierThan, when.Certified = time.Time{}, instant(most)
	}
	return when, true
}

// majority bounds the value that completes a majority, counting from the lowest, whatever the missing witnesses would say.
func majority(values []int64, quorum int) (least, most int64) {
	slices.Sort(values)
	return values[len(values)-quorum], values[quorum-1]
}

func (w *When) seen() date { return date{w.Seen, w.SeenNoEarlierThan, w.SeenNoLaterThan} }
