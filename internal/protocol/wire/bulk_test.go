package wire_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// bulkOf has the first of so many sessions' deliveries, and about one in every few of the rest.
func bulkOf(tb testing.TB, sessions, every int) (*lt.Log, *wire.Bulk) {
	l, random := lt.New(tb, cluster.Generate(1, 5, 1, 1)), rand.New(rand.NewPCG(1, 2))
	var frames []wire.Frame
	for n := range sessions {
		frames = append(frames, l.Worker(wire.ShortID(n)).Frame(lt.Acquire(1, lock.Shared, "a")))
	}
	b, m := l.Stamp(frames...), new(wire.Bulk)
	for n := range sessions {
		if n == 0 || random.IntN(every) == 0 {
			m.Deliveries = append(m.Deliveries, b.Deliver(wire.ShortID(n), 0))
		}
	}
	wire.SignDeliveries(l.File.ID, l.Coordinator(0).Key, m.Deliveries)
	return l, m
}

func TestABulkGivesEachDeliveryAsItsLeaderSignedIt(t *testing.T) {
	for _, c := range [][2]int{{1, 1}, {7, 1}, {33, 2}, {400, 4}} {
		_, sent := bulkOf(t, c[0], c[1])
		encoded, apart := wire.Append(nil, sent), 0
		m, err := wire.Decode(encoded)
		got, ok := m.(*wire.Bulk)
		if !ok || len(got.Deliveries) != len(sent.Deliveries) {
			t.Fatal(c, err)
		}
		for i, d := range sent.Deliveries {
			want := wire.Append(nil, d)
			if apart += len(want); !bytes.Equal(wire.Append(nil, got.Deliveries[i]), want) {
				t.Errorf("%v: delivery %d differs", c, i)
			}
		}
		t.Logf("%d deliveries of %d take %d bytes, and %d apart", len(sent.Deliveries), c[0], len(encoded), apart)
	}
}

func TestOneCheckCoversEveryByteOfABulk(t *testing.T) {
	l, sent := bulkOf(t, 3, 1)
	encoded := wire.Append(nil, sent)
	for i := range encoded {
		encoded[i] ^= 1
		m, _ := wire.Decode(encoded)
		if got, ok := m.(*wire.Bulk); ok && verify.Delivered(l.File, got.Deliveries[0]) {
			t.Errorf("byte %d can be changed", i)
		}
		encoded[i] ^= 1
	}
}
