//go:build !purego

package sig

import "testing"

// A processor that has both ways would otherwise hash few full groups in pairs.
func TestPairsAreSHA256AtEveryLength(t *testing.T) {
	if !hashesPairs {
		t.Skip("this processor has no SHA instructions")
	}
	testHasher(t, func(h *Hasher) {
		sumPairs(h.messages[:h.n])
		h.n = 0
	})
	testInPlace(t, sumPairsInPlace)
}
