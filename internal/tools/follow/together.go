package follow

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"
)

// This file checks that the shards of a given cut end together. A cursor of the change feed may stand far further on in one shard than in another.

// loss is the first batch of a shard, after a cut, in which or after which a write may be lost.
type loss struct {
	batch uint64
	// acknowledged is the earliest that a worker can have been told of that write.
	acknowledged time.Time
}

// together refuses a cut that keeps a write and drops an earlier one. The times only raise the
// suspicion. The order in which a history puts the batches decides, so that its cuts always pass.
func (t *tracks) together(ctx context.Context) error {
	setBack := slices.ContainsFunc(t.all, func(k *track) bool { return k.setBack })
	for _, k := range slices.SortedStableFunc(slices.Values(t.all), func(a, b *track) int { return a.loss.acknowledged.Compare(b.loss.acknowledged) }) {
		later := slices.DeleteFunc(slices.Clone(t.all), func(other *track) bool {
			kept := other.edge.Kept
			return other == k || kept == nil || !setBack && !k.loss.acknowledged.Before(kept.Earliest)
		})
		if len(later) == 0 {
			continue
		}
		before, err := t.cutsBefore(ctx, true, BatchID{k.shard, k.loss.batch})
		if err != nil {
			return err
		}
		later = slices.DeleteFunc(later, func(other *track) bool {
			return len(before) > 0 && other.edge.Kept.Batch <= before[0].Shards[other.shard].Batch
		})
		if len(later) > 0 {
			return outOfStep(k, later)
		}
	}
	return nil
}

// outOfStep offers the cut before a shard's loss, and those after the later writes that others keep.
func outOfStep(k *track, later []*track) *Refusal {
	other, kept := later[0], later[0].edge.Kept
	lacks := fmt.Sprintf("the archive of shard %d can be read only up to %s, so earlier writes may be missing", k.shard, k.loss.acknowledged.Format(time.RFC3339Nano))
	if dropped := k.edge.Dropped; dropped != nil {
		lacks = fmt.Sprintf("drops an earlier one of shard %d, from %s", k.shard, dropped.Latest.Format(time.RFC3339Nano))
	}
	r := refuse(fmt.Errorf("that cut is not of one moment: it keeps a write of shard %d from %s, but %s", other.shard, kept.Earliest.Format(time.RFC3339Nano), lacks), k.shard, k.loss.batch)
	for _, other := range later {
		r.batches = append(r.batches, BatchID{other.shard, other.edge.Kept.Batch + 1})
	}
	return r
}

// pass notes a batch that has been replayed, on either side of the cut.
func (k *track) pass(step *Step) {
	k.setBack = k.setBack || step.Latest.Before(k.last.Earliest.Add(-time.Duration(apart)))
	k.last, k.loss = step.When, loss{step.Header.Index, step.Latest}
}

// acknowledged is when a majority had countersigned the batch or a later one or, if too few say, when they saw it.
func (s *Step) acknowledged() time.Time {
	signed, set := clocks{}, &s.File.Shards[s.Header.Shard]
	end := s.Offset + int(s.Stretch.nextSet(s.Header.Index)-s.Header.Index)
	for offset := s.Offset; offset < end && len(signed) < len(set.Witnesses); offset++ {
		for n, h := range s.Stretch.Dates(offset) {
			if h.Signed != 0 {
				signed[n] = cmp.Or(signed[n], h.Signed)
			}
		}
	}
	if len(signed) < set.Quorum() {
		return s.Latest
	}
	middle, _ := signed.middle(set.Quorum())
	return time.Unix(0, max(middle.earliest, s.Latest.UnixNano())).UTC()
}
