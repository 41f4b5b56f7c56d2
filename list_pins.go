package lockledger

import (
	"context"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A transfer is saved once its home has decided. Its other shards have their writes a round later,
// or within 2 s if its worker dies. So a listing first waits for those that make or delete one of its names.

// awaitTransfers leaves the cursor of a shard with a batch that has them. Homes has each shard's first batch of the listing.
func (c *Client) awaitTransfers(ctx context.Context, k *cursor, homes []cursor) error {
	for {
		pins, err := c.pinned(ctx, k)
		if err != nil {
			return err
		}
		for home := range uint16(len(homes)) {
			own := slices.DeleteFunc(slices.Clone(pins), func(p wire.PinnedRecord) bool { return p.Home.Shard != home })
			owed := func(pins []wire.PinnedRecord) ([]wire.PinnedRecord, error) {
				page, err := askPatiently[wire.Pins](ctx, c, &homes[home], wire.DecidedTopic, &wire.DecidedWanted{Certified: homes[home].wanted.Certified, Pins: pins})
				return page.Pins, err
			}
			for some := range slices.Chunk(own, wire.NamesPerPage) {
				if err := awaitWritten(ctx, some, owed, func() ([]wire.PinnedRecord, error) { return c.pinned(ctx, k) }); err != nil {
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

// awaitWritten waits while one of the pins is open, and its home owes it such a write. One that the home has not decided on is
// not waited for. The home's word is not enough, since it remembers a commit until its worker says that the pins have ended.
func awaitWritten(ctx context.Context, pins []wire.PinnedRecord, owed func([]wire.PinnedRecord) ([]wire.PinnedRecord, error), open func() ([]wire.PinnedRecord, error)) (err error) {
	for pause := firstPause; len(pins) > 0; pause = min(2*pause, listTimeout) {
		if pins, err = owed(pins); err != nil || len(pins) == 0 {
			return err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return ended(ctx)
		}
		still, err := open()
		if err != nil {
			return err
		}
		pins = slices.DeleteFunc(pins, func(p wire.PinnedRecord) bool { return !slices.Contains(still, p) })
	}
	return nil
}
