package exhibit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// When says when a batch reached the witnesses, and when a majority had countersigned it.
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

// WhenHandled dates a batch by what different witnesses of a shard say of it, unless they are too few.
// Of any majority one clock is right, and that is all that is known: times that agree may be those of a wrong clock and a late witness.
func WhenHandled(all []wire.Handled, shard *cluster.Shard) (_ When, ok bool) {
	var seen, signed []int64
	var earliest int64 = math.MaxInt64 // at which any of them signed
	for _, h := range all {
		if h.Seen == 0 {
			continue
		}
		seen, earliest = append(seen, h.Seen), min(earliest, cmp.Or(h.Signed, h.Seen))
		if h.Signed != 0 {
			signed = append(signed, h.Signed)
		}
	}
	quorum := shard.Quorum()
	if len(seen) < quorum {
		return When{}, false
	}
	slices.Sort(seen)
	slices.Sort(signed)
	first, majority := seen[0], seen[quorum-1]
	if agree(first, majority) {
		first = majority
	}
	when := WhenSeen(instant(first), instant(majority))
	if len(signed) < quorum {
		return when, true
	}
	when.NoEarlierThan = instant(earliest)
	// Only all the times are sure to hold a majority of right ones. Among fewer, a slow clock may hide that its witness signed late.
	if len(signed) == len(shard.Witnesses) {
		if latest := signed[len(signed)-1]; agree(earliest, latest) {
			when.NoEarlierThan, when.Certified = time.Time{}, instant(signed[quorum-1])
		} else {
			when.NoLaterThan = instant(latest)
		}
	}
	return when, true
}

// loggedIn narrows when a batch was certified, by when a later one was seen that logs a certificate for it.
func (w *When) loggedIn(later When) {
	by := cmp.Or(later.Seen, later.SeenNoLaterThan)
	if !w.Certified.IsZero() || !w.NoLaterThan.IsZero() && w.NoLaterThan.Before(by) {
		return
	}
	if w.NoLaterThan = by; by.Before(w.NoEarlierThan) { // even right clocks differ a little
		w.NoLaterThan = w.NoEarlierThan
	}
}

func agree(earliest, latest int64) bool { return latest-earliest <= int64(wire.ClocksAgree) }

func (w *When) seen() date { return date{w.Seen, w.SeenNoEarlierThan, w.SeenNoLaterThan} }
