package dashboard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/history"
)

const ticketsShown = 12

type replay struct {
	*history.History
	lanes []lane // ascending by ticket
	// paged is shared by a record's replays. It holds the one in which a viewer has paged.
	paged *atomic.Pointer[replay]
}

// lane is one ticket's entries. Those outside the replay are nil.
type lane struct {
	Ticket              uint64
	Mode, Session       string
	Receipt, Grant, End *step
	// Granted and Ungranted are both false if the replay cannot tell.
	Granted, Ungranted bool
}

// Outcome says how a ticket was closed. The log has one kind of step for leaving, whether or not the lock was held.
func (l lane) Outcome() string {
	switch kind, barred := l.End.Kind, l.End.Why == "evicted" || l.End.Why == "revoked"; {
	case l.End.Deleted:
		return fmt.Sprint("deleted as version ", l.End.Version)
	case kind == lock.Written.String() || kind == lock.Applied.String():
		return fmt.Sprint("wrote version ", l.End.Version)
	case kind == lock.Read.String() && l.Mode == lock.Exclusive.String():
		return "wrote nothing"
	case barred && l.Ungranted:
		return l.End.Why + " while waiting"
	case barred:
		return l.End.Why
	case l.Granted:
		return kind
	case !l.Ungranted:
		return "ended"
	case kind == lock.Released.String():
		return "gave up"
	default:
		return kind + " while waiting"
	}
}

type step struct {
	*history.Entry
	order int
}

func (s *step) latest() time.Time { return cmp.Or(s.Latest, s.Time) }

func newReplay(h *history.History) *replay {
	lanes := map[uint64]lane{}
	for i := range h.Entries {
		e := &h.Entries[i]
		l, s := lanes[e.Ticket], &step{e, i}
		l.Ticket, l.Mode, l.Session = e.Ticket, e.Mode, e.Session
		switch e.Kind {
		case lock.Queued.String():
			l.Receipt = s
		case lock.Taken.String():
			l.Receipt, l.Grant = s, s
		case lock.Granted.String():
			l.Grant = s
		case lock.Read.String(), lock.Applied.String():
			l.Receipt, l.Grant, l.End = s, s, s
		default:
			l.End = s
		}
		// Of a ticket that is older than the replay, only the count of holders tells.
		l.Granted = l.Grant != nil || e.Kind == lock.Written.String() || i > 0 && e.Holders < h.Entries[i-1].Holders
		l.Ungranted = !l.Granted && (l.Receipt != nil || i > 0)
		lanes[e.Ticket] = l
	}
	return &replay{h, slices.SortedFunc(maps.Values(lanes), func(a, b lane) int { return cmp.Compare(a.Ticket, b.Ticket) }), new(atomic.Pointer[replay])}
}

// find returns the first lane whose ticket is no lower.
func (r *replay) find(ticket uint64) int {
	i, _ := slices.BinarySearchFunc(r.lanes, ticket, func(l lane, ticket uint64) int { return cmp.Compare(l.Ticket, ticket) })
	return i
}

func (r *replay) has(ticket uint64) bool {
	at := r.find(ticket)
	return at < len(r.lanes) && r.lanes[at].Ticket == ticket
}

// page is window, but keeps what a viewer is reading once a hot record's newer entries have pushed it out.
func (r *replay) page(ticket uint64, held []*evidence.Verdict) *window {
	paged := r.paged.Load()
	kept := paged != nil && paged.has(ticket)
	if kept && !r.has(ticket) {
		w := paged.window(ticket, held)
		w.Live = false
		return w
	}
	if r.has(ticket) && (!kept || paged.lanes[paged.find(ticket)].End == nil) {
		r.paged.Store(r)
	}
	return r.window(ticket, held)
}

// window is the part of a replay that a page shows.
type window struct {
	*history.History
	Rows           []row
	Earlier, Later uint64 // tickets to page to, or zero
	Marked, Live   bool
	Missing        uint64 // the ticket asked for, if the replay lacks it
}

// Shortened reports whether the witnesses have dropped the start of the log.
func (w *window) Shortened() bool { return len(w.Spans) > 0 && w.Spans[0].From > 1 }

type row struct {
	lane
	Wait, Hold   *extent
	Waited, Held time.Duration // negative if unknown
	// These are set if a step's time is in doubt. Waited and Held are then the least that they can be.
	WaitedUpTo, HeldUpTo time.Duration
	Mark                 string
}

// window shows the tickets around one, or the newest.
func (r *replay) window(ticket uint64, held []*evidence.Verdict) *window {
	w, first := &window{History: r.History, Live: r.Current}, len(r.lanes)
	if ticket != 0 {
		first = r.find(ticket) - ticketsShown/3
		if !r.has(ticket) {
			w.Missing = ticket
		}
	}
	first = max(0, min(first, len(r.lanes)-ticketsShown))
	end := min(len(r.lanes), first+ticketsShown)
	if first > 0 {
		w.Earlier = r.lanes[max(0, first-ticketsShown+ticketsShown/3)].Ticket
	}
	if end < len(r.lanes) {
		w.Later = r.lanes[min(len(r.lanes)-1, end+ticketsShown/3)].Ticket
	}
	w.Rows = layOut(r.lanes[first:end])
	for _, v := range held {
		if j := jumpIn(v); j != nil && v.Record == w.Name {
			w.mark(j, v.Epoch)
		}
	}
	return w
}

// layOut spaces the steps evenly. On a scale of time, the many that share a
// batch would fall on one spot, and their order is what the timeline is for.
func layOut(lanes []lane) (rows []row) {
	var orders []int
	for _, l := range lanes {
		for _, s := range []*step{l.Receipt, l.Grant, l.End} {
			if s != nil {
				orders = append(orders, s.order)
			}
		}
	}
	slices.Sort(orders)
	orders = slices.Compact(orders)
	x := func(s *step, otherwise float64) float64 {
		if s == nil {
			return otherwise
		}
		return 100 * float64(1+slices.Index(orders, s.order)) / float64(1+len(orders))
	}
	between := func(from, to *step) (_ *extent, least, most time.Duration) {
		bar := &extent{x(from, 0), x(to, 100) - x(from, 0)}
		if from == nil || to == nil {
			return bar, -1, 0
		}
		if !from.Latest.IsZero() || !to.Latest.IsZero() {
			most = max(0, to.latest().Sub(from.Time))
		}
		return bar, max(0, to.Time.Sub(from.latest())), most
	}
	for _, l := range lanes {
		r := row{lane: l, Waited: -1, Held: -1}
		if l.Receipt != l.Grant || l.Ungranted {
			r.Wait, r.Waited, r.WaitedUpTo = between(l.Receipt, cmp.Or(l.Grant, l.End))
		}
		if l.Granted {
			r.Hold, r.Held, r.HeldUpTo = between(l.Grant, l.End)
		}
		rows = append(rows, r)
	}
	return rows
}

// mark finds a proof's tickets. One that the cheat drew in a batch that was
// never certified has since gone to another request, which is not marked.
func (w *window) mark(j *jump, epoch wire.Epoch) {
	for i := range w.Rows {
		r := &w.Rows[i]
		if cmp.Or(r.Receipt, r.Grant, r.End).Epoch > epoch {
			continue
		}
		switch r.Ticket {
		case j.Earlier.Ticket:
			r.Mark, w.Marked = j.Mark, true
		case j.Later.Ticket:
			r.Mark, w.Marked = "favoured", true
		}
	}
}
