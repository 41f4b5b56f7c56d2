package dashboard

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/tools/inspect"
)

// A shorter wait cannot be told from none, since the queues are read about once a second.
const longWait = sampleEvery

// queues is what the witnesses list, with the waits timed.
type queues struct {
	Locked    int
	Longest   []queue // the most waiters first
	LongWaits []queue // the one that has waited or stood still longest first
	MoreWaits []queue // likewise, those that LongWaits has no room for
	Crowded   bool    // there may be waiters on records that the witnesses have left out
}

type queue struct {
	listing.Lock
	Record string
}

func (q queue) delay() time.Duration { return max(q.Waited, q.Stalled) }

// HeldFor is at least how long the oldest holder has been there. The log's count leaves out outages, and a witness's all before its start.
func (q queue) HeldFor() time.Duration { return max(q.Tickets[0].Elapsed, q.Stalled) }

// Uncounted reports whether there may be more waiters than the witness has counted.
func (q queue) Uncounted() bool { return q.Length() == listing.MaxCounted }

// waitTimer times the waits in queues that move, where a witness times only a waiter that stays first. The log's own count leaves out outages, but tickets are
// drawn in order: one that is no higher than a ticket seen earlier was drawn before then.
type waitTimer struct {
	monitor *monitor
	drawn   map[string][]sighting // by record, ascending
	stalls  map[string]sighting   // by record: its oldest holder, and a time by which somebody had waited for it
}

type sighting struct {
	ticket uint64
	at     time.Time
}

func (t *waitTimer) fetch(ctx context.Context) (*queues, error) {
	asked := time.Now()
	locks, err := inspect.Locks(ctx, t.monitor.member.Newest())
	if outage := t.monitor.outage(); outage != nil || locks == nil {
		return nil, cmp.Or(outage, err)
	}
	return t.time(locks, asked, time.Now()), ofSomeShards(true, err)
}

// time is given a listing that was made between asked and answered.
func (t *waitTimer) time(locks *listing.Locks, asked, answered time.Time) *queues {
	all, drawn, stalls := &queues{Locked: locks.Locked}, map[string][]sighting{}, map[string]sighting{}
	for _, l := range locks.Records {
		q := queue{Lock: l, Record: string(l.Name)}
		if t.monitor.isProbe(q.Record) {
			all.Locked--
			continue
		}
		if i := slices.IndexFunc(l.Tickets, func(t listing.Ticket) bool { return !t.Held }); i >= 0 {
			first := l.Tickets[i].Number
			seen := slices.DeleteFunc(t.drawn[q.Record], func(s sighting) bool { return s.ticket < first })
			if last := first + uint64(l.Waiters) - 1; len(seen) == 0 || seen[len(seen)-1].ticket < last {
				seen = append(seen, sighting{last, answered})
			}
			// The log's clock is a round behind when a ticket is drawn, so its whole seconds can be one too many.
			drawn[q.Record], q.Waited = seen, max(asked.Sub(seen[0].at), l.Waited, l.Tickets[i].Elapsed-time.Second)
		}
		if stall, ok := t.stallOf(&l, answered); ok {
			if stalls[q.Record] = stall; l.Waiters > 0 {
				q.Stalled = max(asked.Sub(stall.at).Truncate(time.Second), l.Stalled)
			}
		}
		if q.delay() >= longWait {
			all.LongWaits = append(all.LongWaits, q)
		}
	}
	for _, l := range locks.Longest {
		if !t.monitor.isProbe(string(l.Name)) {
			all.Longest = append(all.Longest, queue{l, string(l.Name)})
		}
	}
	t.drawn, t.stalls = drawn, stalls
	all.Crowded = locks.Locked > len(locks.Records) && locks.Records[len(locks.Records)-1].Length() > 1
	slices.SortStableFunc(all.LongWaits, func(a, b queue) int { return cmp.Compare(b.delay(), a.delay()) })
	all.Longest = all.Longest[:min(len(all.Longest), listed)]
	all.LongWaits, all.MoreWaits = chooseWaits(all.LongWaits)
	return all
}

// chooseWaits picks the waits that get a row, and keeps their order. The holders' sessions take turns, so that one wide job cannot fill the table.
func chooseWaits(waits []queue) (chosen, rest []queue) {
	turn, turns, order := make([]int, len(waits)), map[string]int{}, make([]int, len(waits))
	for i, q := range waits {
		if order[i] = i; len(q.Tickets) > 0 {
			turn[i] = turns[q.Tickets[0].Session]
			turns[q.Tickets[0].Session]++
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return turn[a] - turn[b] })
	for i, q := range waits {
		if slices.Contains(order[:min(len(order), listed)], i) {
			chosen = append(chosen, q)
		} else {
			rest = append(rest, q)
		}
	}
	return chosen, rest
}

// stallOf returns the earliest start that any listing has given for a record's present stall, if it has one.
// Witnesses time stalls by their own looks, and any of them may answer, so their figures differ by seconds.
func (t *waitTimer) stallOf(l *listing.Lock, answered time.Time) (sighting, bool) {
	if len(l.Tickets) == 0 {
		return sighting{}, false
	}
	listed := sighting{l.Tickets[0].Number, answered.Add(-l.Stalled)}
	if before, ok := t.stalls[string(l.Name)]; ok && before.ticket == listed.ticket && !before.at.After(listed.at) {
		return before, true
	}
	return listed, l.Waiters > 0
}

// recordQueue is a page of one record's queue.
type recordQueue struct {
	queue
	Front []listing.Ticket
	Next  uint64 // the last ticket in Front, if more follow
}

// newRecordQueue returns nil if there is no such record.
func newRecordQueue(locks *listing.Locks) *recordQueue {
	if len(locks.Records) == 0 {
		return nil
	}
	l := locks.Records[0]
	q := &recordQueue{queue: queue{Lock: l}, Front: l.Tickets}
	if len(l.Tickets) > listed {
		q.Front, q.Next = l.Tickets[:listed], l.Tickets[listed-1].Number
	}
	return q
}

// places is where one session stands in the queues.
type places struct {
	Rows             []place
	Records, Listing int  // that it has tickets on, and that Rows covers
	Several          bool // it has more than one ticket on some record
	CutShort         bool // on some record it has more than Rows shows
}

type place struct {
	listing.Ticket
	Queue queue
}

func placesOf(session string, locks *listing.Locks) *places {
	p := &places{Records: locks.Locked, Listing: len(locks.Records)}
	for _, l := range locks.Records {
		before := len(p.Rows)
		for _, t := range l.Tickets {
			if strings.HasPrefix(t.Session, session) {
				p.Rows = append(p.Rows, place{t, queue{Lock: l, Record: string(l.Name)}})
			}
		}
		p.Several, p.CutShort = p.Several || len(p.Rows) > before+1, p.CutShort || l.More
	}
	return p
}

// found is a page of a search.
type found struct {
	Rows     []place
	CutShort bool   // some record has more tickets that fit
	Later    int    // records
	Next     string // the last one in Rows
}

func newFound(locks *listing.Locks) *found {
	f := &found{Later: locks.Locked - len(locks.Records)}
	for _, l := range locks.Records {
		f.Next, f.CutShort = string(l.Name), f.CutShort || l.More
		for _, t := range l.Tickets {
			f.Rows = append(f.Rows, place{t, queue{Lock: l, Record: f.Next}})
		}
	}
	return f
}
