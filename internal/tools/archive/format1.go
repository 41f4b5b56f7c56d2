package archive

import (
	"context"
	"fmt"

	"github.com/lockledger/lockledger/internal/format1"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

// Format1 implements follow.Upgraded.
func (a *Archive) Format1(ctx context.Context, shard uint16, begin func(*format1.Ledger), each func(*format1.Replayed) error) error {
	runs, err := a.view(shard)
	for i := 0; err == nil && i < len(runs) && runs[i].Format == 0; i++ {
		err = a.format1(ctx, shard, runs[i], begin, each)
	}
	return err
}

func (a *Archive) format1(ctx context.Context, shard uint16, r run, begin func(*format1.Ledger), each func(*format1.Replayed) error) error {
	replay, err := format1.NewReplay(a.file.OfSet(0), shard, func(add func([]byte) error) (err error) {
		if r.Base > 0 {
			_, err = pack.Read(a.path(shard, stateName(r.Base)), kindState, add)
		}
		return err
	})
	if err != nil {
		return err
	}
	if at := replay.Tip().Index; at != r.Base {
		return fmt.Errorf("%s is the state at batch %d", a.path(shard, stateName(r.Base)), at)
	}
	begin(replay.Ledger)
	for at := r.Base; at < r.Last; at = replay.Tip().Index {
		path := a.path(shard, logName(at+1))
		if _, err := pack.Read(path, kindLog, func(record []byte) error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return replay.Add(record, each)
		}); err != nil {
			return err
		}
		if replay.Tip().Index <= at {
			return fmt.Errorf("%s: it holds no batch", path)
		} else if replay.Tip().Index > r.Last {
			return fmt.Errorf("%s: it goes beyond batch %d, where the index ends its run", path, r.Last)
		}
	}
	return nil
}
