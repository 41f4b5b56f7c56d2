package witness

import (
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestCopiesAheadOfTheirBatchTakeBoundedRoom(t *testing.T) {
	var a ahead
	f := &wire.Frame{Ops: make([]byte, wire.MaxOps)}
	const sent = 100
	for i := range sent {
		a.add(f, wire.Fingerprint{byte(i)})
	}
	if want := maxAheadBytes / f.Size(); len(a.copies) != want || a.find(wire.Fingerprint{sent - 1}) == nil {
		t.Errorf("it keeps %d frames, want the newest %d", len(a.copies), want)
	}
}
