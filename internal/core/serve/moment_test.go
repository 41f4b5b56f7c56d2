package serve

import "testing"

func TestAWitnessSaysWhereItsLogStood(t *testing.T) {
	w := start()
	for _, s := range []saving{{2, 200}, {3, 300}, {4, 400}, {3, 500}} { // the last takes the place of two
		w.savings.add(s.index, s.wall)
	}
	for then, want := range map[string]uint64{"199": 1, "200": 2, "499": 2, "500": 3, "": 3} {
		if got := w.Stood([]byte(then)); got.Batch != want || got.Unknown || got.Wall != 1000 {
			t.Errorf("at %q it stood at %+v, not at batch %d", then, got, want)
		}
	}
	for i := range keptSavings {
		w.savings.add(uint64(4+i), 600)
	}
	if got := w.Stood([]byte("500")); !got.Unknown {
		t.Errorf("of a time that it has forgotten, it says %+v", got)
	}
	if w.stopped = true; !w.Stood(nil).Unknown {
		t.Error("it speaks for a log that may go on elsewhere")
	}
}
