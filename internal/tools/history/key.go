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
	// UnprovedKeys counts the sessions, of any key, whose keys rest on a checkpoint alone.
	UnprovedKeys int `json:"unproved_keys,omitempty"`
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

// ByKey returns the last writes of the authors that key stands for, or all if last is zero, each with its cut.
func ByKey(ctx context.Context, scope follow.Scope, key string, period Period, last int) (*Writes, error) {
	shards := make([]search, len(scope.File.Shards))
	cited := citedBy(ctx, scope, period.To, func(uint16) bool { return len(shards) > 1 })
	group, walking := errgroup.WithContext(ctx)
	for shard := range uint16(len(shards)) {
		shards[shard].listing = listing[Write]{Period: period, cited: cited[shard], last: last, entry: func(w *Write) *Entry { return &w.Entry }}
		group.Go(func() error { return shards[shard].read(walking, scope, shard, key) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var entries []*Entry
	for i := range shards {
		entries = append(entries, shards[i].undated()...)
	}
	if err := dateByDecisions(ctx, scope, entries); err != nil {
		return nil, err
	}
	all := &Writes{Replayed: []Replayed{}, Writes: []Write{}}
	for _, s := range shards {
		writes, total := s.dated()
		all.Replayed, all.Writes, all.Total = append(all.Replayed, s.replayed...), append(all.Writes, writes...), all.Total+total
		all.UnprovedKeys += s.unproved
		all.Stalled, all.Forged = append(all.Stalled, s.stalled...), cmp.Or(all.Forged, s.forged)
	}
	slices.SortStableFunc(all.Writes, func(a, b Write) int { return a.Time.Compare(b.Time) })
	all.Writes = newest(all.Writes, last)
	return all, findCuts(ctx, scope, all.Writes, func(w *Write) *Entry { return &w.Entry })
}

// search is one shard's share of ByKey.
type search struct {
	listing[Write]
	replayed []Replayed
	unproved int
	stalled  []uint16
	forged   *follow.Fault
}

func (s *search) read(ctx context.Context, scope follow.Scope, shard uint16, key string) error {
	if err := s.format1(ctx, scope, shard, key); err != nil {
		return err
	}
	var open pins
	over := false
	scope.Begin = func(l *ledger.Ledger) { open, s.unproved = openPins(l), s.unproved+l.UnprovedKeys() }
	walked, err := scope.Steps(ctx, shard, func(step *follow.Step) error {
		if step.Latest.Before(s.From) && len(scope.File.Shards) == 1 { // so there are no pins to note
			return nil
		}
		steps := stepsBy(step, key)
		s.take(step, steps, open)
		open.note(step, steps)
		if over = s.over(step, open); over {
			return follow.ErrEnough
		}
		return nil
	})
	for _, run := range walked.Runs {
		s.replayed = append(s.replayed, Replayed{shard, run})
	}
	if s.forged = cmp.Or(s.forged, walked.Forged); scope.Member != nil && !walked.Current && !over {
		s.stalled = []uint16{shard}
	}
	return err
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

func (s *search) take(step *follow.Step, steps []ledger.Step, open pins) {
	for i := range steps {
		if e := &steps[i]; e.Kind.Writes() {
			s.add(newWrite(step.Header.Shard, e.Name, open.entry(step, e)))
		}
	}
}

func newWrite(shard uint16, name []byte, e Entry) Write {
	if wire.IsOnce(name) {
		return Write{Shard: shard, Job: string(name[1:]), Entry: e}
	}
	return Write{Shard: shard, Record: string(name), Entry: e}
}
