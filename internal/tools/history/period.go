package history

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// Period bounds the times of the entries that are kept. Zero leaves an end open.
type Period struct{ From, To time.Time }

// has keeps all that may be in the period.
func (p Period) has(when follow.When) bool {
	return !when.Latest.Before(p.From) && (p.To.IsZero() || when.Earliest.Before(p.To))
}

// Precedes reports whether the period may begin before a log whose first batch is from a time, if that is known.
func (p Period) Precedes(first time.Time) bool { return first.IsZero() || !first.Before(p.From) }

// listing keeps the last entries of a period, and counts them all.
type listing[T any] struct {
	Period
	cited uint64 // see citedBy
	last  int    // zero keeps all
	entry func(*T) *Entry
	items []T
	// Neither count has the borderline items, which only their decisions can place.
	kept, total int
	trimmed     int // what kept was after the last trim
}

// over reports whether no later step can be dated in the period, as the write of an open pin may be.
func (l *listing[T]) over(step *follow.Step, open pins) bool {
	if l.To.IsZero() || !step.Past(l.To.Add(wire.ClocksAgree)) || step.Header.Index < l.cited {
		return false
	}
	for ref, pin := range open {
		if _, still := step.Ledger.Home(ref); still && l.decidable(pin) {
			return false
		}
	}
	return true
}

// decidable reports whether a pin may have been decided before the period's end.
func (l *listing[T]) decidable(p *pin) bool { return p.batch <= l.cited || p.earliest().Before(l.To) }

func (l *listing[T]) add(item T) {
	e := l.entry(&item)
	when := e.when()
	if e.pin != nil {
		when.Earliest = e.pin.earliest()
		e.borderline = when.Earliest.Before(l.From) && !l.From.IsZero() || !l.has(e.when())
		if l.decidable(e.pin) {
			when.Earliest = time.Time{}
		}
	}
	if !l.has(when) {
		return
	}
	if l.items = append(l.items, item); !e.borderline {
		l.kept, l.total = l.kept+1, l.total+1
		if l.kept > 2*l.trimmed {
			l.trim()
		}
	}
}

// trim drops the items that are no later than any of the last ones, by the log or by whatever a decision will say.
func (l *listing[T]) trim() {
	if l.last == 0 || l.kept <= l.last {
		return
	}
	var floor time.Time
	older := len(l.items)
	for n := 0; n < l.last; {
		older--
		if e := l.entry(&l.items[older]); !e.borderline {
			if n++; n == 1 || e.earliest().Before(floor) {
				floor = e.earliest()
			}
		}
	}
	rest := slices.DeleteFunc(l.items[:older], func(item T) bool {
		e := l.entry(&item)
		return !e.borderline && !e.Time.After(floor)
	})
	l.kept -= older - len(rest)
	l.items, l.trimmed = append(rest, l.items[older:]...), l.kept
}

// undated returns the entries for dateByDecisions.
func (l *listing[T]) undated() (entries []*Entry) {
	l.trim()
	for i := range l.items {
		entries = append(entries, l.entry(&l.items[i]))
	}
	return entries
}

// dated returns at least the last items whose final times may be in the period, and how many there are in all.
func (l *listing[T]) dated() ([]T, int) {
	dropped := l.total - l.kept
	l.items = slices.DeleteFunc(l.items, func(item T) bool { return !l.has(l.entry(&item).when()) })
	return l.items, dropped + len(l.items)
}

func newest[T any](items []T, n int) []T {
	if n == 0 {
		return items
	}
	return items[max(0, len(items)-n):]
}
