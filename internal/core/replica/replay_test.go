package replica_test

import (
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// counter is a crew that counts its batches.
type counter struct {
	ledger.Crew
	batches int
}

func (c *counter) Lanes(int) int { c.batches++; return 1 }

func TestOnlyALongBacklogGetsTheFasterCrew(t *testing.T) {
	log := ledgertest.New(t, cluster.Generate(1, 3, 1, 1))
	for len(log.Batches) < 250 {
		log.Stamp()
	}
	reply := &wire.Fetched{From: 1}
	var changes []core.Change
	for _, b := range log.Batches {
		logged := codec.Append(nil, &wire.Logged{Batch: wire.Batch{Header: b.Header, Body: codec.Append(nil, &b.Body)}})
		reply.Batches, changes = append(reply.Batches, logged), append(changes, core.Change{Batch: logged, Index: b.Header.Index})
	}
	disk, err := store.Open(t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	for _, source := range []string{"a peer", "its disk"} {
		faster, s := new(counter), new(standby)
		sprint := func(_ int, replay func(ledger.Crew)) { replay(faster) }
		if s.r, err = replica.Load(replica.Config{Member: log.Witness(0), Store: disk, Sprint: sprint}); err != nil {
			t.Fatal(err)
		}
		if source == "a peer" {
			s.r.Attach(s, s)
			s.r.Fetch(core.Witness(0), wire.Position{Epoch: 1, Index: 250})
			s.r.Receive(core.Witness(0), reply)
			if err := disk.Write(changes); err != nil {
				t.Fatal(err)
			}
		}
		if tip := s.r.Ledger.Tip().Index; tip != 250 || faster.batches != 50 {
			t.Errorf("from %s it replayed %d of 250 batches, and %d with the faster crew; want all but the last 200", source, tip, faster.batches)
		}
	}
}
