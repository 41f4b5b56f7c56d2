package hugepage_test

import (
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/hugepage"
)

func TestASpareIsBlankAndIsTakenOnce(t *testing.T) {
	const long = 5 << 20
	var spare hugepage.Spare[byte]
	var taken [][]byte
	for i, step := range []struct{ prepared, wanted int }{{long, long}, {0, long}, {long, long + 1}, {long, 10}, {10, 10}, {long, long}} {
		spare.Prepare(step.prepared)
		s := spare.Take(step.wanted)
		if len(s) != step.wanted || slices.Max(s) != 0 {
			t.Fatalf("step %d gives %d bytes, of which the highest is %d", i, len(s), slices.Max(s))
		}
		for j := range s { // while its memory may still be coming
			s[j] = byte(i + 1)
		}
		taken = append(taken, s)
	}
	for i, s := range taken {
		if want := byte(i + 1); slices.Min(s) != want || slices.Max(s) != want {
			t.Errorf("the slice of step %d has lost what was written", i)
		}
	}
}
