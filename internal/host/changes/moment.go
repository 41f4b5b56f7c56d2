package changes

import (
	"context"
	"errors"
	"time"

	"github.com/lockledger/lockledger/internal/host/moment"
	"github.com/lockledger/lockledger/internal/protocol/feed"
)

// This file ends a reading at one moment in all shards, as an export or a restore needs.

// Moment returns where the shards' logs stood at one instant during the call.
func (w Witnesses) Moment(ctx context.Context) ([]uint64, error) {
	for since := time.Now(); ; {
		ends, err := moment.Now(ctx, w.Member)
		unknown, failed := errors.AsType[*moment.Unknown](err)
		if !failed {
			return ends, err
		}
		if err := retry(ctx, unknown.Shard, since, err); err != nil {
			return nil, err
		}
		if _, err := w.Present(ctx, unknown.Shard); err != nil { // which learns of other witnesses
			return nil, err
		}
	}
}

// Cut is [Now] for a cursor that may be restored to.
func (w Witnesses) Cut(ctx context.Context) (feed.Cursor, error) {
	return Reader{Source: w, Moment: w.Moment}.now(ctx)
}

// goals says, in Worked, how far a reader goes that does not follow.
func (r Reader) goals(ctx context.Context) (_ []Present, err error) {
	var then []uint64
	if r.Moment != nil && r.Source.Shards() > 1 {
		if then, err = r.Moment(ctx); err != nil {
			return nil, err
		}
	}
	ends, err := presents(ctx, r.Source)
	for n, batch := range then {
		ends[n].Worked = min(ends[n].Worked, batch)
	}
	return ends, err
}
