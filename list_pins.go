package lockledger

import (
	"context"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A transfer is saved once its home has decided. Its other shards have their writes a round later,
// or after its worker's lease. So a listing first waits for those that make or delete one of its names.

// awaitTransfers leaves the cursor of a shard with a batch that has them. Homes has each shard's first batch of the listing.
func (c *Client) awaitTransfers(ctx context.Context, k *cursor, homes []cursor) error {
	for {
		pins, err := c.pinned(ctx, k)
		if err != nil {
			return err
		}
		for home := range k.shard {
			own := slices.DeleteFunc(slices.Clone(pins), func(p wire.PinnedRecord) bool { return p.Home.Shard != home })
			for some := range slices.Chunk(own, wire.NamesPerPage) {
				if err := c.awaitWritten(ctx, &homes[home], some); err != nil {
					return err
				}
			}
		}
		// A pin that the witness had seen ended may be open again in a new epoch.
		before := k.wanted.Certified
		if k.wanted.Certified, err = c.newBatch(ctx, k.shard, k.probe); err != nil || k.wanted.Certified.Epoch == before.Epoch {
			return err
		}
	}
}

func (c *Client) pinned(ctx context.Context, k *cursor) (pins []wire.PinnedRecord, _ error) {
	for wanted := (wire.PinsWanted{NamesWanted: k.wanted}); ; {
		page, err := askPatiently[wire.Pins](ctx, c, k, wire.PinsTopic, &wanted)
		if pins, wanted.From = append(pins, page.Pins...), page.Next; err != nil || page.Next == 0 {
			return pins, err
		}
	}
}

// awaitWritten asks a home until it owes none of the pins such a write. One that it has not decided on is not waited for.
func (c *Client) awaitWritten(ctx context.Context, home *cursor, pins []wire.PinnedRecord) error {
	for pause := firstPause; ; pause = min(2*pause, listTimeout) {
		owed, err := askPatiently[wire.Pins](ctx, c, home, wire.DecidedTopic, &wire.DecidedWanted{Certified: home.wanted.Certified, Pins: pins})
		if pins = owed.Pins; err != nil || len(pins) == 0 {
			return err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return ended(ctx)
		}
	}
}
