package follow

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// Refusal is why a restore takes no cut, with the cuts on each side, any of which it would take.
type Refusal struct {
	Why   error
	Sides []CutBefore

	batches []BatchID // that the sides end before
}

func refuse(why error, shard uint16, batches ...uint64) *Refusal {
	r := &Refusal{Why: why}
	for _, batch := range batches {
		r.batches = append(r.batches, BatchID{shard, batch})
	}
	return r
}

func (r *Refusal) Error() string {
	var text strings.Builder
	text.WriteString(r.Why.Error())
	if len(r.Sides) > 0 {
		text.WriteString("\nChoose one of these cuts, oldest first, or one that `lockledger history` prints:")
	}
	for _, side := range r.Sides {
		fmt.Fprintf(&text, "\n  --cut %v   ends before batch %d of shard %d, from %s", side.CutID, side.Batch, side.Shard, side.Earliest.Format(time.RFC3339Nano))
		if side.Latest.After(side.Earliest) {
			fmt.Fprintf(&text, " to %s", side.Latest.Format(time.RFC3339Nano))
		}
	}
	return text.String()
}

// cutsBefore reads the archive again, from the backup. If whole is set, it takes the archive's end for the log's.
func (t *tracks) cutsBefore(ctx context.Context, whole bool, batches ...BatchID) ([]CutBefore, error) {
	var reels []*reel
	for _, k := range t.all {
		s, err := t.scan(k.shard, k.start)
		if err != nil {
			return nil, err
		}
		reels = append(reels, &reel{scan: s, whole: whole, last: outline{index: k.base.Index, hash: k.base.Hash}})
	}
	return cutsBefore(ctx, reels, batches)
}
