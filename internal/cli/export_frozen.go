package cli

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/changes"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file reads a confined export's records from a witness, while a freeze refuses the locks to read them under.

const frozenTimeout = 3 * time.Second

var errNotStill = errors.New("the freeze is not complete")

// readFrozen adds the records under a prefix, as they are in certified batches after start.
func readFrozen(ctx context.Context, source changes.Witnesses, start feed.CutID, prefix string, into map[string]ledger.Kept) error {
	for n, after := range start.Shards {
		shard := uint16(n)
		member := source.In(shard)
		witnesses := len(member.File.Shards[shard].Witnesses)
		var failures error
		for i := range witnesses {
			r := frozenRead{link: ask.To(member, n, core.Witness((member.File.FirstLister(shard)+i)%witnesses), frozenTimeout), tip: wire.Position{Index: after.Batch}}
			err := r.under(ctx, prefix)
			if r.link.Close(); err == nil { // the feed goes on only from a certified batch
				err = source.Read(ctx, shard, feed.MarkOf(r.tip.Index, r.tip.Hash), []byte(feed.NoRecords), func([]*feed.Batch) bool { return false })
			}
			if failures = errors.Join(failures, err); err == nil {
				for _, w := range r.found {
					into[string(w.Name)] = ledger.Kept{Name: w.Name, Value: w.New, Version: w.Version}
				}
				failures = nil
				break
			}
		}
		if failures != nil {
			return failures
		}
	}
	return nil
}

// frozenRead is what one witness has said.
type frozenRead struct {
	link  *ask.Link
	tip   wire.Position // of its last answer, which follows those of all before
	found []feed.Write
}

func (r *frozenRead) under(ctx context.Context, prefix string) error {
	if err := r.values(ctx, nil); err != nil {
		return err
	}
	for wanted := (wire.NamesWanted{Prefix: []byte(prefix), Certified: r.tip}); ; {
		var page wire.Names
		if err := r.link.Query(ctx, wire.Query{Topic: wire.NamesTopic, Argument: codec.Append(nil, &wanted)}, &page); err != nil {
			return err
		}
		for names := range slices.Chunk(page.Names, feed.MaxWanted) {
			if err := r.values(ctx, names); err != nil {
				return err
			}
			wanted.After = names[len(names)-1]
		}
		if !page.Building && len(page.Names) < wire.NamesPerPage {
			return nil
		}
	}
}

func (r *frozenRead) values(ctx context.Context, names feed.Wanted) error {
	var answer feed.Frozen
	if err := r.link.Query(ctx, wire.Query{Topic: feed.FrozenTopic, Argument: codec.Append(nil, &names)}, &answer); err != nil {
		return err
	}
	if answer.Tip.Index < max(r.tip.Index, 1) || r.tip.Epoch != 0 && answer.Tip.Epoch != r.tip.Epoch {
		return errNotStill
	}
	r.tip, r.found = answer.Tip, append(r.found, answer.Records...)
	return nil
}
