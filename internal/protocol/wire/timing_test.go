package wire_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestATimingPlacesRequestsAndSurvivesItsEncoding(t *testing.T) {
	const ms = time.Millisecond
	f, sent := wire.Frame{Number: 9, Acked: 20}, wire.Timing{
		Clock: time.Second, LastOp: 100, Expired: 2,
		Waits:    []wire.Wait{{Ops: 5, Took: 9 * ms}, {Ops: 2, Took: 40 * ms, Opens: true}, {Ops: 1, Took: ms, Opens: true}},
		Arrivals: []wire.Arrival{{At: 990 * ms, Frame: 7, Frames: 2, Part: 19, Parts: 3}},
		Laps:     []wire.Lap{{At: 700 * ms, Doubt: wire.Doubt{Away: 90 * ms, Blind: 5 * ms}}},
		Passed:   []wire.Pass{{Batch: 1 << 40, At: 980 * ms}},
		Stays:    []wire.Stay{{Session: 1 << 63, From: 10 * ms, To: 970 * ms, Part: 4}},
	}
	var read wire.Timing
	if f.Timing = sent.Append(nil, &f); !read.Read(&f) || !reflect.DeepEqual(read, sent) {
		t.Fatalf("%x reads as %+v", f.Timing, read)
	}
	for op, want := range map[uint64]time.Duration{97: 0, 98: 40 * ms, 99: 40 * ms, 100: ms, 101: 0} {
		if kept, here := read.Kept(op); kept != want || here != (want != 0) {
			t.Errorf("request %d: %v, %v", op, kept, here)
		}
	}
	if f.Timing = f.Timing[:len(f.Timing)-1]; read.Read(&f) {
		t.Error("it reads though cut short")
	}
}

func TestTheFullestTimingFitsAFrame(t *testing.T) {
	const long = 10 * 365 * 24 * time.Hour
	full := wire.Timing{
		Clock: long, LastOp: 1 << 62, Expired: 1 << 32,
		Waits:    slices.Repeat([]wire.Wait{{Ops: 1 << 16, Took: long}}, wire.MaxWaits),
		Arrivals: make([]wire.Arrival, wire.MaxArrivals),
		Laps:     slices.Repeat([]wire.Lap{{Doubt: wire.Doubt{Away: long, Blind: long}}}, wire.MaxLaps),
	}
	bundle := full
	bundle.Waits, bundle.Passed = nil, slices.Repeat([]wire.Pass{{Batch: 1 << 62}}, wire.MaxPassed)
	for _, timing := range []wire.Timing{full, bundle} {
		if n := len(timing.Append(nil, &wire.Frame{Number: 1 << 20, Acked: 1 << 20})); n > wire.MaxTiming {
			t.Errorf("it takes %d bytes", n)
		}
	}
}

func TestRoundsAndCallsFitAFrameAndSurviveTheirEncoding(t *testing.T) {
	sent, ops := wire.Timing{LastOp: 9000, Laps: []wire.Lap{{}}}, uint64(0)
	role := func(n uint64) wire.Round { return wire.Round(max(n, 3000) % 3) }
	for ; !sent.Rounds.Full(); ops++ {
		sent.Rounds.Add(role(ops))
	}
	for n := range uint64(1000) {
		sent.Calls = append(sent.Calls, wire.Call{Op: 1 + n, Kind: wire.CallKind(n % 4), Took: time.Duration(n) * time.Millisecond, Doubt: time.Duration(n) * time.Microsecond, Rounds: n % 5})
	}
	var read wire.Timing
	var f wire.Frame
	if f.Timing = sent.Fit(nil, &f); len(f.Timing) > wire.MaxTiming || !read.Read(&f) || len(read.Calls) < 100 || !slices.Equal(read.Calls, sent.Calls) {
		t.Fatalf("%d bytes have %d calls", len(f.Timing), len(read.Calls))
	}
	for n := range ops {
		if read.Rounds.Of(n) != role(n) {
			t.Fatalf("operation %d is %d", n, read.Rounds.Of(n))
		}
	}
}
