package serve

import (
	"strconv"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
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

// restarted returns a witness whose log is from before its start, and what it says of a time.
func restarted(t *testing.T) (*witness, func(then int64) feed.Stood) {
	w := start()
	for i := range w.log {
		w.log[i].Body = codec.Append(nil, new(wire.Body))
	}
	return w, func(then int64) feed.Stood {
		argument := strconv.AppendInt(nil, then, 10)
		stood := w.Stood(argument)
		if w.Server.failed(w.BeforeStart(argument, &stood)()) {
			t.Fatal(w.failed)
		}
		return stood
	}
}

// The reader began at 150, after the first batch. It asks about that instant by the clock as it is now, which has been set ahead.
func TestClocksThatAreSetAcrossARestartMoveNoStart(t *testing.T) {
	const began, step = 150, 500
	w, stoodAt := restarted(t)
	if got := stoodAt(began); got.Batch != 1 || got.Unsure {
		t.Errorf("with its clock left alone, it says %+v", got)
	}
	w.timed, w.setAt = 4, 900
	if got := stoodAt(began + step); !got.Unsure {
		t.Errorf("it is sure of a batch from after the reader began: %+v", got)
	}
	if got := stoodAt(950); got.Batch != 3 || got.Unsure {
		t.Errorf("of a time since the setting, it says %+v", got)
	}
}

func TestAWitnessFindsATimeBeforeItsStartInItsLog(t *testing.T) {
	w, stoodAt := restarted(t)
	expect := func(batches map[int64]uint64) {
		t.Helper()
		for then, want := range batches {
			if got := stoodAt(then); got.Batch != want || got.Unknown {
				t.Errorf("at %d it stood at %+v, not at batch %d", then, got, want)
			}
		}
	}
	expect(map[int64]uint64{99: 0, 100: 1, 299: 2, 300: 3, 999: 3})
	if w.BeforeStart([]byte("1000"), &feed.Stood{Wall: 1000}) != nil {
		t.Error("it reads its log for a time since its start")
	}

	for i := range w.log { // a newcomer has them all from peers
		var body wire.Body
		if i > 0 {
			signers := []wire.Countersignature{{Seen: 100*int64(i) + int64(wire.ClocksAgree)}}
			body.Settles = &wire.Settlement{Position: w.position(uint64(i)), Certificate: wire.Certificate{Signers: signers}}
		}
		w.log[i].Seen, w.log[i].Body = 0, codec.Append(nil, &body)
	}
	expect(map[int64]uint64{99: 0, 100: 1, 199: 1, 999: 3})
	if !stoodAt(199).Unsure {
		t.Error("it is sure of other witnesses' clocks")
	}

	if w.readErr = core.ErrGone; !stoodAt(100).Forgotten {
		t.Error("it speaks for a log that it has dropped")
	}
}
