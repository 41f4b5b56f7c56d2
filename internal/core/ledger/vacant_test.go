package ledger

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/lockledger/lockledger/internal/lab/seeded"
)

func TestVacantGivesOutEachPlaceOnceAndTheLowestFirst(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		var v vacant
		var sorted []uint32
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				n := rapid.Uint32Range(0, 300).Draw(t, "place")
				if at, found := slices.BinarySearch(sorted, n); !found {
					sorted = slices.Insert(sorted, at, n)
					v.add(n)
				}
			},
			"take": func(t *rapid.T) {
				n, ok := v.take()
				if ok != (len(sorted) > 0) || ok && n != sorted[0] {
					t.Fatalf("took %d, %v from %v", n, ok, sorted)
				}
				if ok {
					sorted = sorted[1:]
				}
			},
		})
	})
}
