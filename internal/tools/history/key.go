package history

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// Writes is what one key wrote.
type Writes struct {
	// Replayed has each unbroken part of each shard's log that was searched.
	Replayed []Replayed `json:"replayed"`
	// Writes are the last of Total, oldest first. A job's Once id is among them.
	Writes []Write `json:"writes"`
	Total  int     `json:"total"`
	// Stalled has the shards whose last batches the witnesses could not give.
	Stalled []uint16 `json:"stalled,omitempty"`
	// Forged is the first batch with a false signature on a frame, whose writes may not be that key's.
	Forged *follow.Fault `json:"forged,omitempty"`
}

// Replayed is a shard's batches between two times.
type Replayed struct {
	Shard uint16 `json:"shard"`
	follow.Run
}

// Write is an entry with its record, or with the Once id that it spent.
type Write struct {
	Shard  uint16 `json:"shard"`
	Record string `json:"record,omitempty"`
	Job    string `json:"job,omitempty"`
	Entry
}

// ByKey returns the last writes of the authors that key stands for, or all if last is zero.
func ByKey(ctx context.Context, scope follow.Scope, key string, period Period, last int) (*Writes, error) {
	shards := make([]Writes, len(scope.File.Shards))
	group, walking := errgroup.WithContext(ctx)
	for shard := range uint16(len(shards)) {
		group.Go(func() error { return shards[shard].read(walking, scope, shard, key, period, last) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	all := &Writes{Replayed: []Replayed{}, Writes: []Write{}}
	for _, w := range shards {
		all.Replayed, all.Writes, all.Total = append(all.Replayed, w.Replayed...), append(all.Writes, w.Writes...), all.Total+w.Total
		all.Stalled, all.Forged = append(all.Stalled, w.Stalled...), cmp.Or(all.Forged, w.Forged)
	}
	var entries []*Entry
	for i := range all.Writes {
		entries = append(entries, &all.Writes[i].Entry)
	}
	if err := dateByDecisions(ctx, scope, entries); err != nil {
		return nil, err
	}
	slices.SortStableFunc(all.Writes, func(a, b Write) int { return a.Time.Compare(b.Time) })
	all.Writes = newest(all.Writes, last)
	return all, nil
}

func (w *Writes) read(ctx context.Context, scope follow.Scope, shard uint16, key string, period Period, last int) error {
	var open pins
	over := false
	scope.Begin = func(l *ledger.Ledger) { open = openPins(l) }
	walked, err := scope.Steps(ctx, shard, func(step *follow.Step) error {
		if over = period.over(step); over {
			return follow.ErrEnough
		}
		if step.Latest.Before(period.From) && shard == 0 { // which has no pins to note
			return nil
		}
		steps := stepsBy(step, key)
		if period.has(step.When) {
			w.add(step, steps, open)
			w.Writes = newest(w.Writes, last)
		}
		open.note(step, steps)
		return nil
	})
	for _, run := range walked.Runs {
		w.Replayed = append(w.Replayed, Replayed{shard, run})
	}
	if w.Forged = walked.Forged; scope.Member != nil && !walked.Current && !over {
		w.Stalled = []uint16{shard}
	}
	return err
}

func newest(writes []Write, n int) []Write {
	if n == 0 {
		return writes
	}
	return writes[max(0, len(writes)-n):]
}

// stepsBy returns the batch's steps of the authors that key stands for.
func stepsBy(step *follow.Step, key string) []ledger.Step {
	sessions := map[wire.SessionID]bool{}
	for i := range step.Result.Parts {
		if id := step.Result.Parts[i].Session; follow.AuthorOf(step.Ledger, id).Is(key) {
			sessions[id] = true
		}
	}
	if len(sessions) == 0 {
		return nil
	}
	return slices.DeleteFunc(step.Ledger.Steps(nil), func(e ledger.Step) bool { return !sessions[e.Session] })
}

func (w *Writes) add(step *follow.Step, steps []ledger.Step, open pins) {
	for i := range steps {
		if e := &steps[i]; e.Kind.Writes() {
			write := Write{Shard: step.Header.Shard, Record: string(e.Name), Entry: open.entry(step, e)}
			if wire.IsOnce(e.Name) {
				write.Record, write.Job = "", string(e.Name[1:])
			}
			w.Writes, w.Total = append(w.Writes, write), w.Total+1
		}
	}
}
