package witness

import "testing"

// A disk that hangs, or an offer that stays open, keeps every owed batch from its countersignature.
func TestOnlyTheLatestAwaitedBatchesAreKept(t *testing.T) {
	const weight = 1 << 20
	var r round
	for range 100 {
		r.owed = append(r.owed, &pending{awaited: weight})
		r.boundAwaited()
	}
	for i, b := range r.owed {
		if kept := b.awaited > 0; kept != (i >= len(r.owed)-maxAwaitedBytes/weight) {
			t.Errorf("batch %d is kept: %v", i, kept)
		}
	}
}
