package follow

import (
	"context"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps the batches after a cut that halve no transfer, though they cite what is missing. A worker also cites for a job that was
// refused or only reads another shard, and may cite falsely. So it replays those batches, and goes by what each transfer did.

// relies has the step in the other shard without which a leg's step halves its transfer. A cut can finish a
// transfer whose pin is held and whose home remembers it.
var relies = map[feed.Kind]feed.Kind{feed.Commit: feed.Pinned, feed.Unpinned: feed.Commit, feed.Forgotten: feed.Unpinned}

type legStep struct {
	leg  feed.Digest
	kind feed.Kind
}

// half is a step that a cut can keep only together with another.
type half struct {
	legStep
	batch uint64
	prev  feed.Mark
	// lacks is the last batch beyond the archive that the log has cited by then, if any.
	lacks *BatchID
	// belied is set if the archive of each shard that is cited so goes on well past this step, by their clocks.
	belied bool
}

// tail is the Recorder of one shard's log after a cut. Of the log before that, it keeps the steps of the transfers that are still under way.
type tail struct {
	after  uint64 // the cut's last batch
	step   *Step
	batch  feed.Batch
	last   feed.Mark // that has been recorded
	steps  map[legStep]uint64
	halves []half
	// free has the steps that rely on no other: all of a refused job, and those at a home that was only read.
	// The pin's write still needs that home's decision, since it rests on what was read there.
	free map[legStep]bool
	// lacks is as in a half, and lackedUntil the earliest end of an archive that has been cited beyond it.
	lacks       *BatchID
	lackedUntil time.Time
}

// Begin implements ledger.Recorder.
func (r *tail) Begin(open *feed.Batch) {
	r.last = open.Mark
	for _, step := range open.Steps {
		r.steps[legStep{step.Legs[0].ID, step.Kind}] = open.Batch
	}
}

// Add implements ledger.Recorder.
func (r *tail) Add(d *feed.Draft) {
	for _, step := range d.Fill(&r.batch).Steps {
		if len(step.Legs) == 0 {
			continue
		}
		writes, refused := r.judge(step.Writes)
		for _, leg := range step.Legs {
			s := legStep{leg.ID, step.Kind}
			r.steps[s] = d.Batch
			switch {
			case d.Batch <= r.after && (step.Kind == feed.Unpinned || step.Kind == feed.Forgotten):
				r.forget(leg.ID)
			case refused || step.Kind == feed.Commit && !writes && len(step.Legs) == 1:
				for kind := range relies {
					r.free[legStep{leg.ID, kind}] = refused || kind != feed.Unpinned
				}
			case d.Batch > r.after && step.Kind != feed.Pinned && (step.Kind != feed.Unpinned || writes):
				r.halves = append(r.halves, half{s, d.Batch, r.last, r.lacks, r.lackedUntil.Sub(r.step.Latest) > time.Duration(longStep)})
			}
		}
	}
	r.last = d.Mark
}

func (r *tail) forget(leg feed.Digest) {
	for kind, other := range relies {
		delete(r.free, legStep{leg, kind})
		delete(r.steps, legStep{leg, kind})
		delete(r.steps, legStep{leg, other})
	}
}

// judge reports whether there are writes, and whether they only say that a job was refused, which writes no record in any shard.
func (r *tail) judge(writes feed.Writes) (some, refused bool) {
	for w := range writes.All {
		if !wire.IsOnce(w.Name) {
			return true, false
		} else if memo, _ := r.step.Ledger.Memo(w.Name); memo.Ending() != wire.JobRefused {
			return true, false
		}
	}
	return len(writes) > 0, len(writes) > 0
}

// readTail replays a shard, and records what follows its end in a cut.
func (t *tracks) readTail(ctx context.Context, l *ledger.Ledger, shard uint16, ends []End) (*tail, error) {
	source, err := t.logs(shard, l.Tip().Index)
	if err != nil {
		return nil, err
	}
	replay := NewReplay(ctx, t.file, shard, l, source)
	defer replay.Close()
	r := &tail{after: ends[shard].keep.Batch, steps: map[legStep]uint64{}, free: map[legStep]bool{}}
	for l.RecordChanges(r); l.Tip().Index < ends[shard].Last; l.RecordTip() {
		if r.step, err = replay.Step(); err != nil {
			return nil, err
		}
		if l.Tip().Index <= r.after {
			continue
		}
		for _, c := range (scanned{Batch: r.step.Batch}).cites(t.file) {
			if end := &ends[c.shard]; beyond(end.Last, c.Index) {
				if r.lacks == nil || end.time.Before(r.lackedUntil) {
					r.lackedUntil = end.time
				}
				r.lacks = &BatchID{c.shard, c.Index}
			}
		}
	}
	return r, context.Cause(ctx)
}

// tails has those of all shards.
type tails []*tail

func (t *tracks) readTails(ctx context.Context, ends []End) (tails, error) {
	ledgers, err := t.load()
	if err != nil {
		return nil, err
	}
	all := make(tails, len(ends))
	return all, t.each(func(k *track) (err error) {
		all[k.shard], err = t.readTail(ctx, ledgers[k.shard], k.shard, ends)
		return err
	})
}

func (all tails) find(s legStep) (_ BatchID, found bool) {
	for shard, r := range all {
		if batch, found := r.steps[s]; found {
			return BatchID{uint16(shard), batch}, true
		}
	}
	return BatchID{}, false
}

// needs returns the batch with the step that a half relies on, or nil if it needs none. With byClocks, it believes no cite that the times belie.
func (all tails) needs(h half, byClocks bool) *BatchID {
	if slices.ContainsFunc(all, func(r *tail) bool { return r.free[h.legStep] }) {
		return nil
	} else if at, found := all.find(legStep{h.leg, relies[h.kind]}); found {
		return &at
	}
	if _, held := all.find(legStep{h.leg, feed.Pinned}); h.kind == feed.Forgotten && !held || byClocks && h.belied {
		return nil // the pin ended before the tails begin, or the commit is a half already
	}
	return h.lacks // a worker that cites nothing spoils only its own transfer
}

// extend returns the greatest cut that has each transfer whole, given the one after which the tails begin.
func (all tails) extend(least []End, byClocks bool) []End {
	ends := slices.Clone(least)
	for shard := range ends {
		ends[shard].keep, ends[shard].Needs = ends[shard].most, nil
	}
	for moved := true; moved; {
		moved = false
		for shard, r := range all {
			for _, h := range r.halves {
				if h.batch > ends[shard].keep.Batch {
					break
				} else if at := all.needs(h, byClocks); at != nil && at.Batch > ends[at.Shard].keep.Batch {
					ends[shard].keep, ends[shard].Needs, moved = h.prev, at, true
				}
			}
		}
	}
	return ends
}
