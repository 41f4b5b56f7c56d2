package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// laggingLog has clients that acknowledge at once, late, after every loan has been recalled, or ahead of their parts.
func laggingLog(t *testing.T, seed uint64) *lt.Log {
	g := newThrong(t, 6*seed)
	acked := make([]uint64, len(g.clients))
	g.acks = func(client int) uint64 {
		if lag := []uint64{0, 1, 3, 90}[client%4]; g.rand.IntN(3) > 0 {
			acked[client] = max(g.Ledger.Tip().Index, lag) - lag
		}
		return acked[client]
	}
	for range 120 {
		body := g.body()
		if g.rand.IntN(3) > 0 {
			body.Settles = nil
		}
		g.Append(body)
	}
	return g.Log
}

// A result may be delivered at any later time, and a delivery sent at any time after that.
func TestLentMemoryNeverShowsInAnotherPart(t *testing.T) {
	for seed := range *seeds / 3 {
		log := laggingLog(t, seed)
		l := ledger.New(log.File, 1)
		l.LendToParts()
		var results []*ledger.Result
		var got, want []*wire.Delivery
		var snapshot *ledger.Snapshot
		var sessions []byte
		gone := 0
		for n, b := range log.Batches {
			result, err := l.Replay(&b.Header, &b.Body)
			if err == nil && b.Body.Settles == nil && n%4 == 0 {
				l.Undo()
				result, err = l.Replay(&b.Header, &b.Body)
			}
			if results = append(results, result); err != nil {
				t.Fatal(err)
			}
			old := max(n-[]int{0, 2, 9, 80}[n%4], 0)
			for i := n % 5; i < len(results[old].Parts); i += 5 {
				if p := &results[old].Parts[i]; !p.Gone() {
					prepare := []func(int, uint64, *wire.Header, wire.Certificate) *wire.Delivery{results[old].Prepare, results[old].PrepareOnce}[i%2]
					wire.Left(results[old].PrepareOnce(i, 0, &b.Header, wire.Certificate{}))
					got = append(got, prepare(i, 0, &b.Header, wire.Certificate{}))
					want = append(want, log.Batches[old].Result.Deliver(i, p.Seq-uint64(len(got[len(got)-1].Ropes)), &b.Header, wire.Certificate{}))
				} else if gone++; log.Batches[old].Header.Index >= l.Fixed() {
					t.Fatalf("seed %d: a part is gone, and no later batch has settled", seed)
				}
			}
			switch n % 30 {
			case 10:
				sessions, snapshot = sessionsAfter(t, log, n), l.Snapshot()
			case 25:
				chunks, err := drain(snapshot, func() {})
				snapshot.Abandon()
				if loaded, failed := load(log.File, 1, chunks); err != nil || failed != nil || !bytes.Equal(loaded.SessionBytes(), sessions) {
					t.Fatalf("seed %d: a slow snapshot has other parts (%v, %v)", seed, err, failed)
				}
			}
		}
		for i := range got {
			if got[i].Fill(); !slices.EqualFunc(got[i].Parts, want[i].Parts, bytes.Equal) {
				t.Fatalf("seed %d: delivery %d has other bytes", seed, i)
			}
		}
		if gone == 0 || !bytes.Equal(l.SessionBytes(), log.Ledger.SessionBytes()) {
			t.Errorf("seed %d: %d parts were gone, or the unacknowledged ones differ", seed, gone)
		}
	}
}

func sessionsAfter(t *testing.T, log *lt.Log, n int) []byte {
	l := ledger.New(log.File, 1)
	for _, b := range log.Batches[:n+1] {
		if _, err := l.Replay(&b.Header, &b.Body); err != nil {
			t.Fatal(err)
		}
	}
	return l.SessionBytes()
}
