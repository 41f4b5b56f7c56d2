package history

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/lockledger/lockledger/internal/format1"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// format1 takes the record's entries from the part of the archive that is from before an upgrade.
func (t *tracer) format1(ctx context.Context) (err error) {
	unmet := slices.DeleteFunc(slices.Clone(t.Format1Proof), func(s format1.Shown) bool { return !bytes.Equal(s.Name, t.name) })
	if len(unmet) == 0 && len(t.Format1Proof) > 0 {
		return fmt.Errorf("the proof says nothing about %q", t.name)
	}
	if from, ok := t.Archive.(follow.Upgraded); ok {
		err = from.Format1(ctx, t.Shard, func(l *format1.Ledger) {
			t.Spans = append(t.Spans, Span{From: l.Tip().Index + 1, To: l.Tip().Index, Version: l.Version(t.name)})
		}, func(b *format1.Replayed) error {
			t.reach(b.Index, time.Unix(0, b.Time).UTC())
			t.Forged = cmp.Or(t.Forged, follow.Format1Fault(t.File, b.Forged))
			for _, e := range b.Entries {
				if bytes.Equal(e.Name, t.name) {
					t.listed.add(format1Entry(b, &e))
					unmet = slices.DeleteFunc(unmet, func(s format1.Shown) bool { return s.Link == e.Link })
				}
			}
			return nil
		})
	}
	t.Fault = follow.Format1Fault(t.File, err)
	if err == nil && len(unmet) > 0 {
		return fmt.Errorf("the archive's log of format 1 does not have the proof's entry for ticket %d, from batch %d", unmet[0].Ticket, unmet[0].Header.Index)
	}
	return err
}

// format1 takes a key's writes from that part.
func (s *search) format1(ctx context.Context, scope follow.Scope, shard uint16, key string) error {
	from, ok := scope.Archive.(follow.Upgraded)
	if !ok {
		return nil
	}
	var running *format1.Ledger
	var saved map[format1.SessionID]bool // whose keys rest on the run's first state
	begun := false
	err := from.Format1(ctx, shard, func(l *format1.Ledger) {
		running, saved, begun = l, map[format1.SessionID]bool{}, false
		for id := range l.Sessions {
			saved[id] = true
		}
		s.unproved += len(saved)
	}, func(b *format1.Replayed) error {
		at := time.Unix(0, b.Time).UTC()
		if !begun {
			begun, s.replayed = true, append(s.replayed, Replayed{shard, follow.Run{First: b.Index, From: at}})
		}
		run := &s.replayed[len(s.replayed)-1]
		run.Last, run.To, s.forged = b.Index, at, cmp.Or(s.forged, follow.Format1Fault(scope.File, b.Forged))
		for i := range b.Entries {
			if e := &b.Entries[i]; e.Kind == format1.Written {
				entry := format1Entry(b, e)
				if entry.Author = (follow.Author{Key: running.Key(e.Session), Unproved: saved[e.Session]}); entry.Is(key) {
					s.add(newWrite(shard, e.Name, entry))
				}
			}
		}
		return nil
	})
	if fault := follow.Format1Fault(scope.File, err); fault != nil {
		return fault
	}
	return err
}

func format1Entry(b *format1.Replayed, e *format1.Entry) Entry {
	entry := Entry{
		Batch: b.Index, Epoch: wire.Epoch(b.Epoch), Time: time.Unix(0, b.Time).UTC(), Kind: e.Kind.String(), Mode: e.Mode.String(),
		Ticket: e.Ticket, Session: e.Session.String(), Op: e.Op, Version: e.After.Version, Holders: e.After.Holders,
	}
	if e.Kind == format1.Written && utf8.Valid(e.Value) {
		entry.Value = new(string(e.Value))
	} else if e.Kind == format1.Written {
		entry.ValueBase64 = e.Value
	}
	return entry
}
