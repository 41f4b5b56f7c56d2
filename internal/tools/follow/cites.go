package follow

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file checks that a cut in an archive has each transfer whole. It goes by the digests in cites, and by no clock.

const (
	// A ledger keeps a cite for wire.ForgetAfter, and a batch ages it by a second at most. So none comes and goes between two looks.
	lookEvery = uint64(wire.ForgetAfter/time.Second) / 2
	// No shard is this many batches ahead of a cut of another: it makes about a thousand a second.
	absurd = 1 << 32
)

// nextLook is the first batch, from one on, after which a replay looks at its ledger's cites.
func (k *track) nextLook(batch uint64) uint64 {
	return k.start + (batch-k.start+lookEvery-1)/lookEvery*lookEvery
}

// beyond reports whether a cited batch is after a shard's last, and could exist.
func beyond(last, cited uint64) bool { return cited > last && cited-last <= absurd }

// noteCites adds what a ledger, which stands at a batch, needs from beyond the cut.
func (t *tracks) noteCites(k *track, at uint64) {
	for need := range k.Ledger.Cited {
		if _, known := k.cites[need]; !known && beyond(t.all[need.Shard].goal, need.Index) {
			k.cites[need] = at
		}
	}
}

// followCites raises the goals to each batch that is cited by its true digest, which nobody can know before the batch
// exists. It refuses the cut if that passes a limit, and leaves the cites that lie beyond the archive.
func (t *tracks) followCites(ctx context.Context) (moved bool, _ error) {
	for _, k := range t.all {
		for _, need := range slices.SortedFunc(maps.Keys(k.cites), byBatch) {
			to := t.all[need.Shard]
			digest, found, err := to.digests.of(ctx, need.Index)
			if err != nil {
				return false, err
			} else if !found {
				continue
			}
			delete(k.cites, need)
			switch {
			case digest != need.Hash:
				t.liars[need.Session] = true
			case need.Index > to.limit:
				return false, t.halves(k, to, need.Index)
			case need.Index > to.goal:
				to.goal, moved = need.Index, true
			}
		}
	}
	return moved, nil
}

func byBatch(a, b ledger.Need) int {
	return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Index, b.Index))
}

// halves refuses a cut in which one shard depends on a batch that another lacks.
func (t *tracks) halves(k, to *track, batch uint64) *Refusal {
	what := "that cut"
	if t.target.Cut.IsZero() {
		what = "the shards' clocks disagree near that time, so a cut there"
	}
	why := fmt.Errorf("%s may halve a transfer: by batch %d, shard %d depends on batch %d of shard %d, which would be left out", what, k.goal, k.shard, batch, to.shard)
	return &Refusal{Why: why, batches: []BatchID{{to.shard, to.limit + 1}, {k.shard, k.limit + 1}}}
}

// ruleOut fails unless each cite of a batch beyond the archive is false.
func (t *tracks) ruleOut(ctx context.Context, vouchers []Vouchers) error {
	for _, k := range t.all {
		latest := map[uint16]ledger.Need{}
		for need, at := range k.cites {
			if t.liars[need.Session] {
				continue
			}
			if at == k.start && vouchers != nil && !t.unsure(vouchers[need.Shard]) {
				continue // the backup has found it false
			}
			if other, ok := latest[need.Shard]; !ok || at > k.cites[other] {
				latest[need.Shard] = need
			}
		}
		for shard, need := range latest {
			if cited, err := t.lastCited(ctx, t.all[shard], k, k.cites[need]); err != nil {
				return err
			} else if cited == 0 {
				return fmt.Errorf("a transfer might be half there: by batch %d of shard %d, session %v depends on batch %d of shard %d, whose archive ends at batch %d; "+
					"give an archive that reaches further, or an earlier cut", k.cites[need], k.shard, need.Session, need.Index, shard, t.all[shard].digests.scan.at)
			}
		}
	}
	return nil
}

// checkStates looks for a shard that ends so long before another's first state that this may have forgotten its cites.
// It refuses such a cut, unless the states are a salvage's, for which it returns doubts. A moment is after every state.
func (t *tracks) checkStates(vouchers []Vouchers) (doubts []string, _ error) {
	latest := slices.MaxFunc(t.all, func(a, b *track) int { return cmp.Compare(a.baseTime, b.baseTime) })
	for _, k := range t.all {
		end := max(k.baseTime, nanos(k.last.Latest))
		switch early := time.Duration(latest.baseTime - end); {
		case early <= maxStale || !t.target.Until.IsZero() || vouchers != nil && vouchers[k.shard].current(t.file):
		case slices.ContainsFunc(vouchers, t.unsure):
			doubts = append(doubts, endsEarly(k.shard, early))
		default:
			return nil, fmt.Errorf("a transfer might be half there: shard %d ends at %s, and shard %d starts only at %s; give an older copy of the archive, or an older backup",
				k.shard, stamp(end), latest.shard, stamp(latest.baseTime))
		}
	}
	return doubts, nil
}

// unsure reports whether a shard's log may have gone on beyond a backup, as in a salvage.
func (t *tracks) unsure(vouchers Vouchers) bool {
	_, sure := vouchers.horizon(t.file)
	return !sure
}

// lastCited returns the last batch of another shard, from one on, that a shard's archive truly cites, or zero.
// That archive ends after the batch was made, so up to there the other shard cannot truly cite anything beyond it.
func (t *tracks) lastCited(ctx context.Context, k, other *track, from uint64) (last uint64, failed error) {
	theirs := digests{tracks: t, shard: other.shard, after: max(from, other.start+1) - 1}
	_ = t.read(ctx, k, func(b scanned) { // log that cannot be read is an earlier end
		for _, c := range b.cites(t.file) {
			if c.shard != other.shard || c.Index <= max(theirs.after, last) {
				continue
			}
			if digest, found, err := theirs.of(ctx, c.Index); err != nil {
				failed = err
			} else if found && digest == c.Hash {
				last = c.Index
			}
		}
	})
	return last, cmp.Or(context.Cause(ctx), failed)
}

// digests has those of a shard's batches after one, as far as they have been asked for.
type digests struct {
	*tracks
	shard uint16
	after uint64
	scan  *scan
	ended bool
	known []sig.Hash
}

// of finds none beyond the archive. Log that cannot be read is an earlier end.
func (d *digests) of(ctx context.Context, batch uint64) (_ sig.Hash, found bool, _ error) {
	if d.scan == nil {
		s, err := d.tracks.scan(d.shard, d.after)
		if err != nil {
			return sig.Hash{}, false, err
		}
		d.scan = s
	}
	for d.scan.at < batch && !d.ended {
		b, err := d.scan.next(ctx)
		if d.ended = err != nil; !d.ended {
			d.known = append(d.known, b.Position.Hash)
		}
	}
	if d.scan.at < batch {
		return sig.Hash{}, false, context.Cause(ctx)
	}
	return d.known[batch-d.after-1], true, nil
}
