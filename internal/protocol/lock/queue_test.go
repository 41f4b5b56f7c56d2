package lock_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/lockledger/lockledger/internal/lab/seeded"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

type place = lock.Place[struct{}]

type ticket struct {
	*place
	held bool
}

// naive is the rules as a list that is searched at every step.
type naive struct {
	open          []ticket
	next, granted uint64
	latestSend    int64
}

func (n naive) compatible(i int) bool {
	return !slices.ContainsFunc(n.open[:i], func(t ticket) bool { return t.Mode == lock.Exclusive || n.open[i].Mode == lock.Exclusive })
}

func (n naive) due() int {
	for i, t := range n.open {
		if !t.held && n.compatible(i) {
			return i
		}
	}
	return -1
}

func (n naive) summary() lock.Summary {
	s := lock.Summary{Next: n.next, Granted: n.granted, LatestSend: n.latestSend}
	for _, t := range slices.Backward(n.open) {
		if s.Oldest = t.Ticket; t.Mode == lock.Exclusive {
			s.OldestExclusive = t.Ticket
		}
		if t.held {
			s.Holders++
		}
	}
	return s
}

type past struct {
	naive
	kind  lock.Kind
	place *place
}

// machine runs a Queue beside the naive list.
type machine struct {
	naive
	queue   lock.Queue[struct{}]
	summary lock.Summary
	history []past
}

// step makes one change to both, which Follows must accept.
func (m *machine) step(t *rapid.T, p *place, change func() lock.Kind) {
	was, before := m.naive, m.summary
	m.open = slices.Clone(m.open)
	kind := change()
	m.history = append(m.history, past{was, kind, p})
	if err := lock.Follows(before, lock.Step{Kind: kind, Mode: p.Mode, Ticket: p.Ticket}, &m.summary); err != nil {
		t.Fatalf("honest step %v of ticket %d from %+v: %v", kind, p.Ticket, before, err)
	}
}

func (m *machine) join(t *rapid.T) {
	if m.due() >= 0 {
		t.Skip("waiters are granted first")
	}
	p := &place{Mode: rapid.SampledFrom([]lock.Mode{lock.Shared, lock.Shared, lock.Exclusive}).Draw(t, "mode")}
	sent := rapid.Int64Range(0, 99).Draw(t, "sent")
	m.step(t, p, func() lock.Kind {
		kind := m.queue.Join(&m.summary, p, sent)
		m.open, m.latestSend = append(m.open, ticket{place: p}), max(m.latestSend, sent)
		want := lock.Queued
		if last := len(m.open) - 1; m.compatible(last) {
			want, m.open[last].held, m.granted = lock.Taken, true, m.next
		}
		if kind != want || p.Ticket != m.next {
			t.Fatalf("ticket %d is %v, want %d %v", p.Ticket, kind, m.next, want)
		}
		m.next++
		return kind
	})
}

func (m *machine) leave(t *rapid.T) {
	if len(m.open) == 0 {
		t.Skip("no ticket")
	}
	i := rapid.IntRange(0, len(m.open)-1).Draw(t, "which")
	p := m.open[i].place
	m.step(t, p, func() lock.Kind {
		m.queue.Leave(&m.summary, p)
		m.open = slices.Delete(m.open, i, i+1)
		return rapid.SampledFrom([]lock.Kind{lock.Released, lock.Expired}).Draw(t, "how")
	})
}

func (m *machine) grant(t *rapid.T) {
	i := m.due()
	if i < 0 {
		t.Skip("nobody is due")
	}
	m.step(t, m.open[i].place, func() lock.Kind {
		m.queue.Grant(&m.summary)
		m.open[i].held, m.granted = true, m.open[i].Ticket
		return lock.Granted
	})
}

func (m *machine) undo(t *rapid.T) {
	for range rapid.IntRange(0, min(len(m.history), 4)).Draw(t, "steps") {
		last := m.history[len(m.history)-1]
		m.naive, m.summary, m.history = last.naive, last.summary(), m.history[:len(m.history)-1]
		m.queue.Undo(&m.summary, last.kind, last.place)
	}
}

func (m *machine) check(t *rapid.T) {
	if want := m.naive.summary(); m.summary != want {
		t.Fatalf("summary %+v, want %+v", m.summary, want)
	}
	var due *place
	if i := m.due(); i >= 0 {
		due = m.open[i].place
	}
	var restored lock.Queue[struct{}]
	for _, o := range m.open {
		restored.Restore(&m.summary, &place{Ticket: o.Ticket, Mode: o.Mode})
	}
	if got, again := m.queue.Due(&m.summary), restored.Due(&m.summary); got != due || (again == nil) != (due == nil) || due != nil && again.Ticket != due.Ticket {
		t.Fatalf("due: %+v, after restoring %+v, want %+v", got, again, due)
	}
	if !slices.EqualFunc(slices.Collect(m.queue.Places), m.open, func(p *place, o ticket) bool { return p == o.place }) || m.queue.Empty() != (len(m.open) == 0) {
		t.Fatal("the open tickets differ")
	}
	// No grant that the list forbids may pass, under either mode.
	for i, o := range m.open {
		for _, mode := range []lock.Mode{lock.Shared, lock.Exclusive} {
			after := m.summary
			after.Granted, after.Holders = o.Ticket, after.Holders+1
			if (o.held || !m.compatible(i) || mode != o.Mode) && lock.Follows(m.summary, lock.Step{Kind: lock.Granted, Mode: mode, Ticket: o.Ticket}, &after) == nil {
				t.Fatalf("%v ticket %d may be granted as %v after %+v", o.Mode, o.Ticket, mode, m.summary)
			}
		}
	}
}

func TestQueueAgreesWithNaiveList(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		m := &machine{naive: naive{next: 1}, summary: lock.Summary{Next: 1}}
		actions := map[string]func(*rapid.T){"join": m.join, "join again": m.join, "leave": m.leave, "grant": m.grant, "": m.check}
		if rapid.Bool().Draw(t, "with undo") {
			actions["undo"] = m.undo
		}
		for range 4 {
			t.Repeat(actions)
		}
	})
}
