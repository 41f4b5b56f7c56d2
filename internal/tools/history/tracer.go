package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// tracer picks one record's entries out of a replay.
type tracer struct {
	Query
	*History
	name   []byte
	ledger *ledger.Ledger
	last   wire.Entry
	pins   pins
	listed listing[Entry]
	ended  bool // the period has
	// unmet has the proof's entries for the record that the replay has not met yet.
	unmet []wire.Shown
}

func (t *tracer) expect() error {
	if t.Proof == nil {
		return nil
	}
	for _, s := range t.Proof.Entries {
		if bytes.Equal(s.Name, t.name) {
			t.unmet = append(t.unmet, s)
		}
	}
	if len(t.unmet) == 0 {
		return fmt.Errorf("the proof says nothing about %q", t.name)
	}
	return nil
}

func (t *tracer) replay(ctx context.Context, l *ledger.Ledger, source follow.Source, until uint64) error {
	if l != t.ledger {
		record, _ := l.Record(t.name)
		t.ledger, t.last, t.pins = l, record.Entry, openPins(l)
		t.Spans = append(t.Spans, Span{From: l.Tip().Index + 1, To: l.Tip().Index, Version: record.After.Version, UnprovedKeys: l.UnprovedKeys()})
	}
	r := follow.NewReplay(ctx, t.File, t.Shard, l, source)
	defer r.Close()
	for l.Tip().Index < until {
		step, err := r.Step()
		if fault, ok := errors.AsType[*follow.Fault](err); ok && t.Fault == nil {
			t.Fault = fault
		}
		if step == nil {
			return err
		}
		t.Forged = cmp.Or(t.Forged, step.Forged)
		t.reach(step.Header.Index, step.Latest)
		if err := t.take(step); err != nil {
			return err
		}
		// Past a fault, only a proof has anything more to show.
		if t.Fault != nil && len(t.unmet) == 0 {
			return t.Fault
		}
		if step.EndsStretch() && len(t.unmet) == 0 && t.listed.over(step, t.pins) {
			t.ended = true
			return follow.ErrEnough
		}
	}
	return nil
}

func (t *tracer) reach(batch uint64, latest time.Time) {
	if t.Spans[len(t.Spans)-1].To = batch; batch == t.Spans[0].From {
		t.Began = latest
	}
}

// take checks the batch's entries for the record one by one, as a holder would.
func (t *tracer) take(step *follow.Step) error {
	steps := t.ledger.Steps(t.name)
	for _, e := range steps {
		if err := t.follows(&e.Entry); err != nil {
			return fmt.Errorf("batch %d, ticket %d: %w", step.Header.Index, e.Ticket, err)
		}
		entry := t.pins.entry(step, &e)
		entry.Why, entry.Disputed, t.last = why(t.ledger, &t.last, &e), t.Fault != nil, e.Entry
		t.listed.add(entry)
		t.unmet = slices.DeleteFunc(t.unmet, func(s wire.Shown) bool { return s.Entry == e.Entry && s.Stamp.Session == e.Session })
	}
	t.pins.note(step, steps)
	i := slices.IndexFunc(t.unmet, func(s wire.Shown) bool { return s.Header.Index == step.Header.Index })
	if i < 0 {
		return nil
	}
	if t.Fault == nil {
		return fmt.Errorf("the replay does not give the proof's entry for ticket %d in batch %d", t.unmet[i].Ticket, step.Header.Index)
	}
	t.refute(&t.unmet[i])
	t.unmet = nil
	return nil
}

func (t *tracer) follows(e *wire.Entry) error {
	before := t.last
	if e.Prev != before.Hash() {
		before = wire.FirstEntry(t.name, e.Ticket) // the record was new, or had lapsed
		switch {
		case e.Kind == lock.Applied:
			before.After.Floor = e.After.Version - 1
		case wire.IsOnce(t.name) && e.After.Version > 0:
			before.After.Write(e.After.Content) // a spent id starts with its memo
		default:
			before.After.Floor = e.After.Floor
		}
	}
	if e.Prev != before.Hash() {
		return errors.New("it does not follow the record's entry before it")
	}
	return lock.Follows(before.After, e.Step, &e.After)
}

// refute says how a signed entry differs from the record's true history.
func (t *tracer) refute(s *wire.Shown) {
	signed, honest := &s.After, &t.last.After
	what := fmt.Sprintf("the worker was shown %v ticket %d as %v in batch %d", s.Mode, s.Ticket, s.Kind, s.Header.Index)
	switch {
	case s.Kind.Grants() && !honest.Holds(s.Ticket):
		t.Fault.Blame(t.name, "%s, but by the true history it had to wait: ticket %d was still open", what, honest.Oldest)
	case signed.Version != honest.Version || t.last.Kind != 0 && signed.Content != honest.Content:
		t.Fault.Blame(t.name, "%s with version %d, but the true history has version %d and another value", what, signed.Version, honest.Version)
	default:
		t.Fault.Blame(t.name, "%s, after an entry that is not in the true history", what)
	}
}
