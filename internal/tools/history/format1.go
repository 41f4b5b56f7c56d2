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
