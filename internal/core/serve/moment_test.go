package serve

import (
	"testing"
	"time"
)

func TestAWitnessSaysWhereItsLogStood(t *testing.T) {
	w := start()
	w.now = 1000
	for _, s := range []saving{{2, 200, 200}, {3, 300, 300}, {4, 400, 400}, {3, 500, 500}} { // the last takes the place of two
		w.savings.add(s)
	}
	for then, want := range map[string]uint64{"199": 1, "200": 2, "499": 2, "500": 3, "": 3} {
		if got := w.Stood([]byte(then)); got.Batch != want || got.Unknown || got.Wall != 1000 {
			t.Errorf("at %q it stood at %+v, not at batch %d", then, got, want)
		}
	}
	for i := range keptSavings {
		w.savings.add(saving{uint64(4 + i), 600, 600})
	}
	if got := w.Stood([]byte("500")); !got.Unknown || !got.Forgotten {
		t.Errorf("of a time that it has forgotten, it says %+v", got)
	}
	if w.stopped = true; !w.Stood(nil).Unknown {
		t.Error("it speaks for a log that may go on elsewhere")
	}
}

func TestAClockThatWasSetBackMovesNoSaving(t *testing.T) {
	w := start()
	w.now = 1000
	w.savings.add(saving{2, int64(time.Hour) + 200, 200})
	w.savings.add(saving{3, int64(time.Hour) + 300, 300})
	if got := w.Stood([]byte("250")); got.Batch != 2 {
		t.Errorf("it stood at %+v, not at batch 2", got)
	}
}
