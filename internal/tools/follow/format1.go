package follow

import (
	"context"
	"errors"

	"github.com/lockledger/lockledger/internal/format1"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Upgraded is an Archive that may start with runs of format 1.
type Upgraded interface {
	// Format1 replays those. It calls begin with the state before each run, and each after every batch.
	Format1(ctx context.Context, shard uint16, begin func(*format1.Ledger), each func(*format1.Replayed) error) error
}

// Format1Fault returns the Fault for one of format 1 in err, or nil.
func Format1Fault(file *cluster.File, err error) *Fault {
	old, _ := errors.AsType[*format1.Fault](err)
	if old == nil {
		return nil
	}
	return &Fault{
		Shard: old.Shard, Epoch: wire.Epoch(old.Epoch), Batch: old.Index,
		Coordinator: file.NameOf(old.Leader), Problem: old.Problem.Error(), State: old.State,
	}
}
