package follow

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file takes a cut at a moment. Clocks say where each shard ends at the least, and only cites' digests take it further.

const (
	// A ledger keeps a cite for wire.ForgetAfter, and a batch ages it by a second at most. So none comes and goes between two looks.
	lookEvery = uint64(wire.ForgetAfter/time.Second) / 2
	// No shard is this many batches ahead of its archive: it makes about a thousand a second.
	absurd = 1 << 32
)

// Logs gives a shard's log after any batch.
type Logs func(shard uint16, after uint64) (Source, error)

// Rooted is a Source whose log is kept without a gap from after the batch Base, which may be earlier than was asked for.
type Rooted interface{ Base() uint64 }

// CutAt replays each shard on from a backup, up to the last batch that witnesses saw before a moment.
// It goes further only where a transfer would otherwise be half there, and says so.
func CutAt(ctx context.Context, file *cluster.File, ledgers []*ledger.Ledger, vouchers []Vouchers, logs Logs, moment time.Time) (*Cut, error) {
	t := &tracks{file: file, logs: logs, liars: map[wire.SessionID]bool{}}
	for shard, l := range ledgers {
		source, err := logs(uint16(shard), l.Tip().Index)
		if err != nil {
			return nil, err
		}
		k := &track{Replay: NewReplay(ctx, file, uint16(shard), l, source), shard: uint16(shard), cites: map[ledger.Need]uint64{}}
		defer k.Close()
		t.all = append(t.all, k)
	}
	if err := t.each(func(k *track) error { return t.locate(ctx, k, moment) }); err != nil {
		return nil, err
	}
	for _, k := range t.all {
		if k.ambiguous != nil && !slices.ContainsFunc(t.all, func(k *track) bool { return k.exact }) {
			return nil, fmt.Errorf("shard %d: %w", k.shard, k.ambiguous)
		}
	}
	for moved := true; moved; {
		err := t.each(t.advance)
		if err == nil {
			moved, err = t.followCites(ctx)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := t.ruleOut(ctx, vouchers); err != nil {
		return nil, err
	}
	c := &Cut{Ledgers: ledgers, Vouchers: vouchers, Time: moment.UTC()}
	for _, k := range t.all {
		if c.Batches = append(c.Batches, k.goal); k.goal > k.before {
			c.Later = append(c.Later, fmt.Sprintf("shard %d has batches %d to %d, up to %s by its witnesses' clocks", k.shard, k.before+1, k.goal, k.when.Latest.Format(time.RFC3339Nano)))
		}
		if k.guess != "" {
			c.Guesses = append(c.Guesses, fmt.Sprintf("in shard %d %s", k.shard, k.guess))
		}
	}
	ledger.Complete(ledgers)
	return c, nil
}

type tracks struct {
	file *cluster.File
	logs Logs
	all  []*track
	// liars have cited a digest that is not the batch's.
	liars map[wire.SessionID]bool
}

// track is one shard's way from the backup to the cut.
type track struct {
	*Replay
	shard uint16
	place
	// The last batch of the cut so far, and the last of the archive.
	goal, end uint64
	when      When // of the ledger's tip
	digests   digests
	// cites has what the ledger has needed from after the moment, with a batch that is no earlier than the one which cited it.
	cites map[ledger.Need]uint64
}

func (t *tracks) each(f func(*track) error) error {
	var group errgroup.Group
	for _, k := range t.all {
		group.Go(func() error {
			if err := f(k); err != nil {
				return fmt.Errorf("shard %d: %w", k.shard, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (t *tracks) locate(ctx context.Context, k *track, moment time.Time) error {
	s, err := newScan(t.file, t.logs, k.shard, k.start, k.Ledger.LastCertified())
	if err == nil {
		k.place, err = s.lastBefore(ctx, t.logs, moment)
	}
	k.goal, k.end, k.digests = k.before, s.at, digests{tracks: t, shard: k.shard, after: k.before}
	return err
}

func (t *tracks) advance(k *track) error {
	for {
		at := k.Ledger.Tip().Index
		if at == k.goal || (at-k.start)%lookEvery == 0 {
			for need := range k.Ledger.Cited {
				if _, known := k.cites[need]; !known && need.Index > t.all[need.Shard].goal {
					k.cites[need] = at
				}
			}
		}
		if at == k.goal {
			return nil
		}
		step, err := k.Step()
		if err != nil {
			return err
		}
		k.when = step.When
	}
}

// followCites raises the goals to each batch that is cited by its true digest, which nobody can know before
// the batch exists. It leaves the cites that lie beyond the archive. The order of cites has no effect, so all sites end alike.
func (t *tracks) followCites(ctx context.Context) (moved bool, _ error) {
	for _, k := range t.all {
		for need := range k.cites {
			to := t.all[need.Shard]
			if need.Index > to.end {
				continue
			}
			delete(k.cites, need)
			if digest, err := to.digests.of(ctx, need.Index); err != nil {
				return false, err
			} else if digest != need.Hash {
				t.liars[need.Session] = true
			} else if need.Index > to.goal {
				to.goal, moved = need.Index, true
			}
		}
	}
	return moved, nil
}

// ruleOut fails unless each cite of a batch beyond the archive is false.
func (t *tracks) ruleOut(ctx context.Context, vouchers []Vouchers) error {
	for _, k := range t.all {
		latest := map[uint16]ledger.Need{}
		for need, at := range k.cites {
			if t.liars[need.Session] || need.Index-t.all[need.Shard].end > absurd {
				continue
			}
			if at == k.start && vouchers != nil {
				if _, sure := vouchers[need.Shard].horizon(t.file); sure {
					continue // the backup has found it false
				}
			}
			if other, ok := latest[need.Shard]; !ok || at > k.cites[other] {
				latest[need.Shard] = need
			}
		}
		for shard, need := range latest {
			if follows, err := t.follows(ctx, t.all[shard], k, k.cites[need]); err != nil {
				return err
			} else if !follows {
				return fmt.Errorf("a transfer might be half there: by batch %d of shard %d, session %v depends on batch %d of shard %d, whose archive ends at batch %d; "+
					"give an archive that reaches further, or an earlier moment", k.cites[need], k.shard, need.Session, need.Index, shard, t.all[shard].end)
			}
		}
	}
	return nil
}

// follows reports whether a shard's archive ends after a batch of another, as a true cite of that or a later one shows.
func (t *tracks) follows(ctx context.Context, k, other *track, batch uint64) (found bool, _ error) {
	theirs := digests{tracks: t, shard: other.shard, after: max(batch, other.start+1) - 1}
	s, err := newScan(t.file, t.logs, k.shard, k.start, 0)
	for err == nil && !found && s.at < k.end {
		var cites []wire.Citation
		cites, err = s.cites(ctx, other.shard)
		for _, cite := range cites {
			if err == nil && !found && theirs.after < cite.Index && cite.Index <= other.end {
				var digest sig.Hash
				digest, err = theirs.of(ctx, cite.Index)
				found = err == nil && digest == cite.Hash
			}
		}
	}
	return found, err
}

// cites returns what the next batch's frames cite of a shard.
func (s *scan) cites(ctx context.Context, shard uint16) (cites []wire.Citation, _ error) {
	b, _, err := s.next(ctx)
	if err != nil {
		return nil, err
	}
	var op wire.Op
	for i := range b.Parsed.Frames {
		_ = op.ReadEach(b.Parsed.Frames[i].Ops, func() bool { // nonsense was never run
			if op.Verb == wire.Cite && op.Shard == shard {
				cites = append(cites, wire.Citation{Index: op.Number, Hash: op.Hash})
			}
			return true
		})
	}
	return cites, nil
}

// digests has those of a shard's batches after one, as far as they have been asked for.
type digests struct {
	*tracks
	shard uint16
	after uint64
	scan  *scan
	known []sig.Hash
}

func (d *digests) of(ctx context.Context, batch uint64) (none sig.Hash, err error) {
	if d.scan == nil {
		if d.scan, err = newScan(d.file, d.logs, d.shard, d.after, 0); err != nil {
			return none, err
		}
	}
	for d.scan.at < batch {
		b, _, err := d.scan.next(ctx)
		if err != nil {
			return none, err
		}
		d.known = append(d.known, b.Position.Hash)
	}
	return d.known[batch-d.after-1], nil
}
