package follow

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A cluster that certifies nothing for this long has no more log to give.
const walkPatience = 3 * time.Second

// ErrEnough ends a Walk early, and without an error.
var ErrEnough = errors.New("the rest of the log is not needed")

// Scope says where the log is read: in an archive, from the witnesses if there is a Member, or in both.
type Scope struct {
	File    *cluster.File
	Member  *cluster.Member
	Archive Archive
	// Begin, if set, is shown the state before each unbroken run.
	Begin func(*ledger.Ledger)
}

// Walk calls replay for each run of the archive, and then for the witnesses' log, which continues the
// last run if they still reach back to it. Replay is to stop at batch until. Walk reports whether that was the present.
func (s Scope) Walk(ctx context.Context, shard uint16, replay func(l *ledger.Ledger, source Source, until uint64) error) (current bool, err error) {
	var last *ledger.Ledger
	run := func(l *ledger.Ledger, source Source, until uint64) error {
		if l != last && s.Begin != nil {
			s.Begin(l)
		}
		last = l
		return replay(l, source, until)
	}
	if s.Archive != nil {
		err = s.Archive.Runs(shard, func(l *ledger.Ledger, source Source) error {
			if err := run(l, source, math.MaxUint64); !errors.Is(err, io.EOF) {
				return err
			}
			return nil
		})
	}
	if err == nil && s.Member != nil {
		current, err = s.live(ctx, shard, last, run)
	}
	if errors.Is(err, ErrEnough) || errors.Is(err, ErrStalled) {
		return false, nil
	}
	return current, err
}

func (s Scope) live(ctx context.Context, shard uint16, l *ledger.Ledger, replay func(*ledger.Ledger, Source, uint64) error) (bool, error) {
	witnesses := Connect(s.Member, shard)
	defer witnesses.Close()
	horizon, sure, err := witnesses.Horizon(ctx)
	if err != nil {
		return false, err
	}
	from := func(l *ledger.Ledger) error { return replay(l, witnesses.timedAfter(l.Tip()), horizon) }
	if err = ErrGone; l != nil {
		err = from(l)
	}
	if errors.Is(err, ErrGone) {
		if l, err = witnesses.Earliest(ctx); err == nil {
			err = from(l)
		}
	}
	return err == nil && sure, err
}

// timedAfter is the log that a walk reads.
func (w *Witnesses) timedAfter(tip wire.Position) *Log {
	log := w.After(tip)
	log.Patience, log.Timed = walkPatience, true
	return log
}

// Run is consecutive batches that were replayed.
type Run struct {
	First uint64    `json:"first_batch"`
	Last  uint64    `json:"last_batch"`
	From  time.Time `json:"from"`
	To    time.Time `json:"to"`
}

// Walked says how much of a shard's log was read, and whether that was sound.
type Walked struct {
	Runs []Run
	// Current is as for Walk.
	Current bool
	// Forged is the first Step.Forged.
	Forged *Fault
}

// Steps is a Walk that calls each after every batch.
func (s Scope) Steps(ctx context.Context, shard uint16, each func(*Step) error) (w Walked, err error) {
	w.Current, err = s.Walk(ctx, shard, func(l *ledger.Ledger, source Source, until uint64) error {
		r := NewReplay(ctx, s.File, shard, l, source)
		defer r.Close()
		for l.Tip().Index < until {
			step, err := r.Step()
			if err == nil {
				w.add(step)
				err = each(step)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return w, err
}

func (w *Walked) add(step *Step) {
	if n := len(w.Runs); n == 0 || w.Runs[n-1].Last+1 != step.Header.Index {
		w.Runs = append(w.Runs, Run{First: step.Header.Index, From: step.Latest})
	}
	run := &w.Runs[len(w.Runs)-1]
	run.Last, run.To, w.Forged = step.Header.Index, step.Earliest, cmp.Or(w.Forged, step.Forged)
}
