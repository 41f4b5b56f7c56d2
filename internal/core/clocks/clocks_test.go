package clocks

import "testing"

// The two fast clocks are most of those that are heard, but not most of the shard's five.
func TestAMinorityOfFastClocksMovesNoDate(t *testing.T) {
	var r Readings
	for n, wall := range []int64{9000, 9000, 1000} {
		r.Hear(n, wall, 0)
	}
	if date, _, ok := r.Middle(3, 0); !ok || date != 1000 {
		t.Errorf("the date is %d, and known: %v", date, ok)
	}
}
