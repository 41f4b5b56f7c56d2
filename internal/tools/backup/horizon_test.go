package backup

import (
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

func TestEveryRestoredShardHasTheHighestHorizon(t *testing.T) {
	b := followtest.NewBank(t)
	issued := time.Unix(0, b.Disks[0].Now).Truncate(time.Second).Add(-time.Hour)
	for shard, l := range b.Disks {
		op := lt.Add(1, wire.NoWindow, wire.OncePrefix+"{"+b.Names[shard]+"}job")
		op.Terms = []wire.Terms{{Issued: issued.Add(-time.Duration(shard) * time.Minute).UnixNano()}}
		l.Stamp(l.Worker(3).Frame(op))
		l.Checkpoint()
		l.Age(l.File.Retention + wire.OnceWindow + 10*time.Second)
	}
	path, _ := take(t, b)
	read, err := Open(path)
	check(t, err)
	file := cluster.Generate(1, 3, 1, 3).File
	for shard := range uint16(3) {
		if got := read.emptyShard(file, shard).Horizon(); read.OnceIDs != 0 || got != issued.UnixNano() {
			t.Errorf("shard %d has the horizon %v, want %v. The backup has %d ids", shard, time.Unix(0, got), issued, read.OnceIDs)
		}
	}
}
