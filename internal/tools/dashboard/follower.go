package dashboard

import (
	"context"
	"io"
	"slices"
	"sync/atomic"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/history"
)

const entriesKept = 50_000

// follower keeps a record's history up to date. It holds on to the shard's
// state, so that only its first replay is long.
type follower struct {
	member *cluster.Member
	name   string
	ledger *ledger.Ledger // nil if it must start again
	latest *replay
	paged  atomic.Pointer[replay]
}

// advance replays what is new.
func (f *follower) advance(ctx context.Context) (*replay, error) {
	if f.latest != nil && f.latest.Fault != nil {
		return f.latest, nil // nothing past it is true history
	}
	if f.ledger == nil {
		witnesses := follow.Connect(f.member, f.member.File.ShardOf([]byte(f.name)))
		l, err := witnesses.Earliest(ctx)
		witnesses.Close()
		if err != nil {
			return nil, err
		}
		f.ledger, f.latest = l, nil
	}
	tip := f.ledger.Tip()
	h, err := history.Read(ctx, history.Query{Member: f.member, Archive: f, Name: f.name, Last: entriesKept, OwnTimes: true})
	if err != nil {
		if f.ledger.Tip() != tip { // the entries of those batches are lost
			f.ledger = nil
		}
		return nil, err
	}
	if len(h.Spans) > 1 {
		f.ledger = nil
		return nil, follow.ErrGone
	}
	for i := range h.Entries {
		h.Entries[i].Value, h.Entries[i].ValueBase64 = nil, nil // the page shows none
	}
	if before := f.latest; before != nil {
		h.Spans[0].From, h.Spans[0].Version = before.Spans[0].From, before.Spans[0].Version
		h.Entries, h.Total = slices.Concat(before.Entries, h.Entries), before.Total+h.Total
		h.Entries = h.Entries[max(0, len(h.Entries)-entriesKept):]
	}
	f.latest = newReplay(h)
	f.latest.paged = &f.paged
	return f.latest, nil
}

// Runs makes the follower an archive that ends at its state. A history goes on from there. It has nothing of other shards.
func (f *follower) Runs(shard uint16, run func(*ledger.Ledger, follow.Source) error) error {
	if shard != f.member.File.ShardOf([]byte(f.name)) {
		return nil
	}
	return run(f.ledger, noBatches{})
}

type noBatches struct{}

func (noBatches) Next(context.Context) (*follow.Stretch, error) { return nil, io.EOF }
