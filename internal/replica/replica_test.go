package replica_test

import (
	"errors"
	"testing"

	"github.com/lockledger/lockledger/internal/cluster"
	"github.com/lockledger/lockledger/internal/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/ledger"
	"github.com/lockledger/lockledger/internal/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/replica"
	"github.com/lockledger/lockledger/internal/store"
	"github.com/lockledger/lockledger/internal/wire"
)

// load writes three batches, of which one has a false root, and loads them.
func load(t *testing.T, falsified uint64) (*replica.Replica, error) {
	t.Helper()
	log := ledgertest.New(t, cluster.Generate(1, 3, 1, 1))
	for len(log.Batches) < 3 {
		log.Stamp()
	}
	disk, err := store.Open(t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { disk.Close() })
	for _, b := range log.Batches {
		logged := wire.Logged{Batch: wire.Batch{Header: b.Header, Body: codec.Append(nil, &b.Body)}}
		if b.Header.Index == falsified {
			logged.Header.Root[0]++
		}
		if err := disk.Write([]core.Change{{Batch: codec.Append(nil, &logged), Index: b.Header.Index}}); err != nil {
			t.Fatal(err)
		}
	}
	return replica.Load(replica.Config{Member: log.Witness(0), Store: disk})
}

func TestLoadTakesBackALastBatchThatFailsItsReplay(t *testing.T) {
	r, err := load(t, 3)
	if err != nil {
		t.Fatal(err)
	}
	if _, last := r.Store.Bounds(); last != 2 || r.Ledger.Tip().Index != 2 {
		t.Fatalf("the log ends at %d, and the ledger at %d", last, r.Ledger.Tip().Index)
	}
}

func TestLoadRefusesAnEarlierBatchThatFailsItsReplay(t *testing.T) {
	if _, err := load(t, 2); !errors.Is(err, ledger.ErrRoot) {
		t.Fatalf("got %v", err)
	}
}
