package witness

import (
	"testing"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestPiecesMayRepeatButNotSkip(t *testing.T) {
	const whole = "abcdef"
	var a ahead
	for _, step := range []struct{ from, to, has int }{{0, 2, 2}, {0, 1, 2}, {4, 6, 2}, {1, 4, 4}, {4, 6, 6}, {4, 6, 6}} {
		a.add(&wire.Piece{At: uint32(step.from), Of: uint32(len(whole)), Bytes: []byte(whole[step.from:step.to])})
		if got := string(a.find(sig.Hash{}).ops); got != whole[:step.has] {
			t.Fatalf("after %v it has %q", step, got)
		}
	}
}

func TestALeadersPiecesTakeBoundedRoom(t *testing.T) {
	for _, size := range []int{1, wire.MaxOps} {
		var a ahead
		for i := range 2 * maxAheadBytes / leastAhead {
			a.add(&wire.Piece{Frame: sig.Hash{byte(i), byte(i >> 8)}, Of: uint32(size), Bytes: []byte{1}})
		}
		if want := maxAheadBytes / max(size, leastAhead); len(a.frames) != want {
			t.Errorf("it keeps %d frames of %d bytes, want %d", len(a.frames), size, want)
		}
	}
}
