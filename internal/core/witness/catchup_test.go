package witness

import "testing"

func TestAsksAheadOnlyForWhatItLacksAndCanSave(t *testing.T) {
	w := owner{&Witness{round: round{pending: map[uint64]*pending{8: {came: firstNow}, 9: {}}}}}
	if !w.Wants(7) || w.Wants(8) || !w.Wants(9) { // the header of 9 may be lost
		t.Error("it does not go by the leader's batches")
	}
	if w.disk.bytes = maxUnsaved; w.Wants(7) {
		t.Error("it outruns its disk")
	}
}
