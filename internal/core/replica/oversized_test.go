package replica_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// saver is an Env and Owner that lets a checkpoint begin, and goes no further.
type saver struct {
	core.Env
	replica.Owner
}

func (saver) MaySave(int64) bool { return true }
func (saver) Go(_, _ func())     {}
func (saver) Now() time.Duration { return time.Second }

func TestACheckpointThatNoMessageHoldsIsSoonReplaced(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	log := ledgertest.New(t, cluster.Generate(1, 3, 1, 2))
	c, leg := log.Worker(1), wire.Leg{Pin: wire.Ref{Shard: 1}}
	for claim := range uint16(wire.MaxRequest / wire.MaxValue) {
		leg.Writes = append(leg.Writes, wire.Write{Claim: claim, Value: make([]byte, wire.MaxValue)})
	}
	home := "a"
	for log.File.ShardOf([]byte(home)) != 0 {
		home += "a"
	}
	var holds []wire.Op
	for op := range uint64(wire.MaxMessage / wire.MaxRequest) {
		holds = append(holds, ledgertest.Acquire(op+1, lock.Shared, home))
	}
	log.Stamp(c.Frame(holds...))
	for _, held := range holds {
		log.Stamp(c.Frame(wire.Op{Verb: wire.Decide, Number: held.Number, Across: &wire.Across{Legs: wire.Legs{leg}}}))
	}
	var chunks [][]byte
	var whole []byte
	check(log.Ledger.Save(func(chunk []byte) error {
		chunks, whole = append(chunks, chunk), append(whole, chunk...)
		return nil
	}))
	saved, next := log.Ledger.Tip().Index, log.Stamp()
	for _, chunks := range [][][]byte{chunks, {whole}} {
		disk, err := store.Open(t.TempDir(), store.Options{})
		check(err)
		t.Cleanup(func() { disk.Close() })
		w, err := disk.NewCheckpoint(saved)
		check(err)
		for _, chunk := range chunks {
			check(w.Write(chunk))
		}
		check(w.Install())
		r, err := replica.Load(replica.Config{Member: log.Witness(0), Store: disk})
		check(err)
		_, err = r.Ledger.Replay(&next.Header, &next.Body)
		check(err)
		r.Attach(saver{}, saver{})
		if r.Step(); r.Saving() != (len(chunks) == 1) {
			t.Errorf("after a checkpoint of %d chunks, it writes another: %v", len(chunks), r.Saving())
		}
	}
}
