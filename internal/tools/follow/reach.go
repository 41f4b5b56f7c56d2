package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file replays each shard on from a backup to a cut.

var (
	errOtherHistory = errors.New("the archive does not go on from the backup's last batch, so they are of different histories")
	errArchiveEnds  = errors.New("the archive ends, or has a gap")
)

// Logs gives a shard's log after any batch.
type Logs func(shard uint16, after uint64) (Source, error)

// Load gives each shard's ledger as a backup has it. Each call makes new ones.
type Load func() ([]*ledger.Ledger, error)

// Target says where a replay from a backup ends: at a cut, at the one that is looked up for a time, or at the archive's last.
type Target struct {
	Cut   feed.CutID
	Until time.Time
	ToEnd bool
	// Listed goes with ToEnd. It has the last batch that the archive lists for each shard, even after a gap.
	Listed []uint64
	// Inside is set for a cursor that lies inside this shard's batch after the cut, and so is refused.
	Inside *uint16
	// KeepsID, if set, reports whether the caller keeps a Once id that a batch after the cut has written.
	KeepsID func(name []byte, batch uint64) bool
	// NoWrites says that the caller does not look at the writes of the Edges. Finding them takes as long as the replay.
	NoWrites bool
	// AsStatements goes with Until. It refuses a cut that needs a batch which a statement dates from then on.
	AsStatements bool
}

// Reach replays a backup's ledgers to exactly the target. If that names no one cut, or one that halves a transfer or is not of one moment, the error is a *Refusal.
func Reach(ctx context.Context, file *cluster.File, load Load, vouchers []Vouchers, logs Logs, target Target) (*Cut, error) {
	ledgers, err := load()
	if err != nil {
		return nil, err
	}
	if n := len(target.Cut.Shards); n != 0 && n != len(ledgers) {
		return nil, fmt.Errorf("that cut is of another cluster, or was not copied whole: its shards are %d, and the backup's %d", n, len(ledgers))
	}
	t := &tracks{file: file, load: load, logs: logs, target: target, liars: map[wire.SessionID]bool{}}
	for shard, l := range ledgers {
		source, err := logs(uint16(shard), l.Tip().Index)
		if err != nil {
			return nil, err
		}
		k := &track{Replay: NewReplay(ctx, file, uint16(shard), l, source), shard: uint16(shard), base: l.Tip(), baseTime: l.LastCertified(), cites: map[ledger.Need]uint64{}}
		k.loss.acknowledged = time.Unix(0, k.baseTime).UTC()
		defer k.Close()
		t.all = append(t.all, k)
	}
	if target.Inside != nil {
		return nil, t.refuseInside(ctx, *target.Inside)
	}
	if err = t.reach(ctx); err == nil {
		err = t.keepWhole(ctx, vouchers)
	}
	if err == nil {
		err = t.lookBeyond(ctx)
	}
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		refusal.Sides, err = t.cutsBefore(ctx, false, refusal.batches...)
		return nil, errors.Join(refusal, err)
	}
	if errors.Is(err, errArchiveEnds) {
		return nil, t.offerEnd(ctx, err)
	} else if err != nil {
		return nil, err
	}
	return t.finish(ctx, ledgers, vouchers)
}

type tracks struct {
	file   *cluster.File
	load   Load
	logs   Logs
	target Target
	all    []*track
	ends   []End // set if the target is the last cut, or was
	// liars have cited a digest that is not the batch's.
	liars map[wire.SessionID]bool
}

// track is one shard's way from the backup to the cut.
type track struct {
	*Replay
	shard uint16
	// The backup's last batch, and the time of its last certificate.
	base     wire.Position
	baseTime int64
	// goal is the last batch of the cut so far. Cites may raise it up to limit, over batches whose times hold the moment.
	goal, limit uint64
	edge        Edge
	digests     digests
	loss        loss
	last        When // of the last batch that was replayed
	setBack     bool // the clocks were, up to then
	// cites has what the ledger has needed from beyond the cut, with a batch that is no earlier than the one which cited it.
	cites map[ledger.Need]uint64
}

// each returns the error of the lowest shard that has one, so that all sites say the same.
func (t *tracks) each(f func(*track) error) error {
	var group sync.WaitGroup
	errs := make([]error, len(t.all))
	for _, k := range t.all {
		group.Go(func() {
			err := f(k)
			if refusal, ok := errors.AsType[*Refusal](err); ok {
				refusal.Why = fmt.Errorf("shard %d: %w", k.shard, refusal.Why)
			} else if err != nil {
				err = fmt.Errorf("shard %d: %w", k.shard, err)
			}
			errs[k.shard] = err
		})
	}
	group.Wait()
	return cmp.Or(errs...)
}

func (t *tracks) scan(shard uint16, after uint64) (*scan, error) {
	source, err := t.logs(shard, after)
	return newScan(t.file, shard, source, after, t.all[shard].baseTime), err
}

func (t *tracks) reach(ctx context.Context) error {
	if t.target.ToEnd {
		if err := t.aimAtEnd(ctx); err != nil {
			return err
		}
	}
	err := t.each(func(k *track) (err error) {
		if t.target.Cut.IsZero() {
			err = t.lookUp(ctx, k, t.target.Until)
		} else {
			err = t.aim(ctx, k, t.target.Cut.Shards[k.shard])
		}
		k.digests = digests{tracks: t, shard: k.shard, after: k.goal}
		return err
	})
	if err != nil {
		return err
	}
	if t.target.Cut.AtEnd && t.ends == nil {
		t.isEnd(ctx, t.target.Cut.Shards) // or else it is judged like any other cut
	}
	return t.each(t.advance)
}

// keepWhole goes on to the batches that the cut cites, or refuses it. The last cut halves no transfer in the log
// that was read, whatever that cites, so only the cites of the backup count for it.
func (t *tracks) keepWhole(ctx context.Context, vouchers []Vouchers) error {
	var ofBackup []map[ledger.Need]uint64
	for _, k := range t.all {
		cites := maps.Clone(k.cites)
		maps.DeleteFunc(cites, func(_ ledger.Need, at uint64) bool { return at != k.start })
		ofBackup = append(ofBackup, cites)
	}
	if t.ends == nil {
		if err := t.meetCites(ctx, vouchers); err == nil || t.target.Cut.IsZero() || !t.isEnd(ctx, nil) {
			return err
		}
	}
	for shard, k := range t.all {
		k.cites = ofBackup[shard]
	}
	return t.meetCites(ctx, vouchers)
}

func (t *tracks) meetCites(ctx context.Context, vouchers []Vouchers) error {
	moved, err := t.followCites(ctx)
	for moved && err == nil {
		if err = t.each(t.advance); err == nil {
			moved, err = t.followCites(ctx)
		}
	}
	if err != nil {
		return err
	}
	return t.ruleOut(ctx, vouchers)
}

// aim checks that the backup or the archive has a cut's batch, before anything is replayed.
func (t *tracks) aim(ctx context.Context, k *track, mark feed.Mark) error {
	k.goal, k.limit = mark.Batch, mark.Batch
	ours := feed.MarkOf(k.start, k.base.Hash)
	if mark.Batch < k.start {
		return fmt.Errorf("that cut ends at batch %d, but the backup goes up to batch %d; give an older backup, if the cut is of this cluster", mark.Batch, k.start)
	} else if mark.Batch > k.start {
		var err error
		if ours, err = t.markOf(ctx, k.shard, mark.Batch); err != nil {
			return err
		}
	}
	if ours != mark {
		return fmt.Errorf("that cut is of another cluster or history: it has %v, where this log has %v", mark, ours)
	}
	return nil
}

func (t *tracks) markOf(ctx context.Context, shard uint16, batch uint64) (feed.Mark, error) {
	s, err := t.scan(shard, batch-1)
	var b scanned
	if err == nil {
		b, err = s.next(ctx)
	}
	if errors.Is(err, io.EOF) {
		return feed.Mark{}, beyondArchive(batch)
	} else if err != nil {
		return feed.Mark{}, err
	}
	return feed.MarkOf(batch, b.Position.Hash), nil
}

// refuseInside gives the cuts before and after a shard's batch. The feed enters a batch only once the cut has all that it cites.
func (t *tracks) refuseInside(ctx context.Context, shard uint16) error {
	before := t.target.Cut
	after := feed.CutID{Shards: slices.Clone(before.Shards)}
	err := t.each(func(k *track) error { return t.aim(ctx, k, before.Shards[k.shard]) })
	if err == nil {
		after.Shards[shard], err = t.markOf(ctx, shard, before.Shards[shard].Batch+1)
	}
	return cmp.Or(err, fmt.Errorf("that cursor is inside batch %d of shard %d, and a restore keeps only whole batches\nChoose one of these cuts:\n"+
		"  --cut %v   ends before that batch\n  --cut %v   ends with it", after.Shards[shard].Batch, shard, before, after))
}

func beyondArchive(batch uint64) error {
	return fmt.Errorf("%w, before batch %d; one that is running can be 30 s behind", errArchiveEnds, batch)
}

func (t *tracks) advance(k *track) error {
	for {
		at := k.Ledger.Tip().Index
		if at == k.goal || at == k.nextLook(at) {
			t.noteCites(k, at)
		}
		if at == k.goal {
			return nil
		}
		step, err := k.Step()
		if errors.Is(err, io.EOF) {
			return beyondArchive(k.goal)
		} else if err != nil {
			return err
		}
		if t.target.AsStatements && step.isFrom(t.target.Until) && (scanned{Batch: step.Batch}).mayWrite() {
			why := fmt.Errorf("the witnesses' times disagree or are missing near that time: batch %d is dated %s, but comes before one that is dated earlier", at+1, stamp(nanos(step.Latest)))
			return refuse(why, k.shard, at+1, k.goal+1)
		}
		k.keep(step, t.needsWrites())
	}
}

// needsWrites reports whether the writes on each side of the cut must be found. A cut that was named is of one moment only if they agree.
func (t *tracks) needsWrites() bool {
	return !t.target.NoWrites || len(t.all) > 1 && !t.target.Cut.IsZero() && t.ends == nil
}

// lookBeyond finds what the cut drops. One that was looked up for a time is of one moment already.
func (t *tracks) lookBeyond(ctx context.Context) error {
	if !t.needsWrites() {
		return nil
	}
	for _, k := range t.all { // one at a time, since each reads the others, and may need a copy of its shard
		k.edge.Unread = t.findDropped(k)
	}
	if t.target.Cut.IsZero() || t.ends != nil {
		return nil
	}
	if err := t.together(ctx); err != nil && !t.isEnd(ctx, nil) {
		return err
	}
	return nil
}

// finish completes the transfers that are under way, and says where each shard ends.
func (t *tracks) finish(ctx context.Context, ledgers []*ledger.Ledger, vouchers []Vouchers) (*Cut, error) {
	doubts, err := t.checkStates(vouchers)
	if err != nil {
		return nil, err
	}
	c := &Cut{Ledgers: ledgers, Vouchers: vouchers, Doubts: doubts, Salvaged: len(doubts) > 0}
	c.ID = c.Name()
	c.ID.AtEnd = len(t.ends) > 1
	for _, k := range t.all {
		tip := k.Ledger.Tip()
		c.Batches = append(c.Batches, tip.Index)
		c.Salvaged = c.Salvaged || vouchers != nil && tip.Index == k.start && t.unsure(vouchers[k.shard])
		if k.edge.Batch = tip.Index; t.ends != nil {
			k.edge.End = &t.ends[k.shard]
		}
		if at := cmp.Or(k.edge.Latest, time.Unix(0, k.baseTime).UTC()); at.Unix() > 0 && at.After(c.Time) {
			c.Time = at
		}
	}
	for _, k := range t.all { // the last cut is complete only up to its first end
		if at := cmp.Or(k.edge.Earliest, time.Unix(0, k.baseTime).UTC()); t.ends != nil && at.Unix() > 0 && at.Before(c.Time) {
			c.Time = at
		}
	}
	t.complete(ledgers)
	for _, k := range t.all {
		c.Edges = append(c.Edges, k.edge)
	}
	return c, context.Cause(ctx)
}
