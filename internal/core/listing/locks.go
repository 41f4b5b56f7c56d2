package listing

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file lists holders and waiters, a little in each turn.

// Limits on a listing.
const (
	MaxListed  = 100    // records, and tickets of a record asked for by name
	MaxLongest = 16     // records that are listed for their length alone
	MaxCounted = 10_000 // tickets of one record
	// A listing of all locks shows this many tickets of each record.
	briefTickets = 3
	// One turn looks at about this many queues and tickets.
	scanStep = 1024
	// This many sessions are looked for at once.
	maxScans = 4
)

// Locks is a witness's list of locked records. It is gathered while the shard works, so it shows no one moment.
type Locks struct {
	Locked  int    `json:"locked"`            // records with open tickets, listed or not
	Records []Lock `json:"records"`           // the first by Compare
	Longest []Lock `json:"longest,omitempty"` // the first by CompareLength, in a listing of all locks
}

// Lock is one record's queue.
type Lock struct {
	Name    []byte `json:"name"`
	Version uint64 `json:"version"`
	Holders int    `json:"holders"`
	Waiters int    `json:"waiters"`
	// Stalled is at least how long the queue has stood still since it first had a waiter, in whole seconds.
	// It goes on while waiters give up and others come, and so includes times with none.
	Stalled time.Duration `json:"stalled_ns"`
	// Waited is at least how long its first waiter has waited, in whole seconds.
	Waited  time.Duration `json:"waited_ns"`
	Tickets []Ticket      `json:"tickets"` // the oldest, the first that waits, and those of a session that was asked for
}

// Length counts the open tickets, up to MaxCounted.
func (l *Lock) Length() int { return l.Holders + l.Waiters }

// Compare puts the queue that has stood still longer first, and then the longer one.
func (l *Lock) Compare(other *Lock) int {
	return cmp.Or(cmp.Compare(other.Stalled, l.Stalled), other.Length()-l.Length())
}

// CompareLength puts the queue with more waiters first, and then the one with more holders.
func (l *Lock) CompareLength(other *Lock) int {
	return cmp.Or(other.Waiters-l.Waiters, other.Holders-l.Holders)
}

// Ticket is a place in a queue.
type Ticket struct {
	Number  uint64        `json:"ticket,string"`
	Mode    string        `json:"mode"`
	Held    bool          `json:"held"`
	Session string        `json:"session"`
	Key     sig.PublicKey `json:"key"`
	Lease   time.Duration `json:"lease_ns"`
	Evicted bool          `json:"evicted"` // or its key revoked
}

// ListLock answers with one record's queue.
func (s *Server) ListLock(to core.Peer, name []byte) { s.respond(s.lockOf(name), to) }

func (s *Server) lockOf(name []byte) *Locks {
	r, ok := s.view.Ledger().Record(name)
	if !ok {
		return &Locks{}
	}
	l := s.describe(&r, measure(&r), MaxListed, "")
	s.timeQueue(&r, &l)
	return &Locks{Locked: min(l.Length(), 1), Records: []Lock{l}}
}

// scanLocks lists the records on which a session has a ticket, or with no session all.
func (s *Server) scanLocks(session string, found *Locks, next int) {
	for budget := scanStep; budget > 0 && next < s.view.Ledger().Queues(); next, budget = next+1, budget-1 {
		r, ok := s.view.Ledger().Queued(next)
		if !ok {
			continue
		}
		l := measure(&r)
		budget -= l.Length()
		if session != "" && !queues(session, &r, l.Length()) {
			continue
		}
		found.Locked++
		s.timeQueue(&r, &l)
		found.Records = s.rank(found.Records, MaxListed, (*Lock).Compare, &r, &l, session)
		if session == "" {
			found.Longest = s.rank(found.Longest, MaxLongest, (*Lock).CompareLength, &r, &l, session)
		}
	}
	if next < s.view.Ledger().Queues() {
		s.env.Go(func() {}, func() { s.scanLocks(session, found, next) })
		return
	}
	if session == "" {
		s.stalls.listed(found)
	}
	s.respond(found, s.scans[session]...)
	delete(s.scans, session)
}

// rank puts a record into a sorted list, if it is among the first so many.
func (s *Server) rank(list []Lock, limit int, compare func(a, b *Lock) int, r *ledger.Record, l *Lock, session string) []Lock {
	at := len(list)
	for at > 0 && compare(l, &list[at-1]) < 0 {
		at--
	}
	// A record that was freed and locked again may have moved to a later queue.
	if at == limit || slices.ContainsFunc(list, func(l Lock) bool { return slices.Equal(l.Name, r.Name) }) {
		return list
	}
	return slices.Insert(list[:min(len(list), limit-1)], at, s.describe(r, *l, briefTickets, session))
}

// ListLocks answers with the records on which a session has a ticket, or with no session all.
func (s *Server) ListLocks(to core.Peer, session string) {
	waiting, running := s.scans[session]
	if len(waiting) >= maxAskers || !running && session != "" && len(s.scans) >= maxScans {
		s.env.Send(to, &wire.Response{Problem: "too many are asking"})
		return
	}
	s.startScan(session, to)
}

// startScan joins the scan that is under way, if there is one.
func (s *Server) startScan(session string, askers ...core.Peer) {
	waiting, running := s.scans[session]
	s.scans[session] = append(waiting, askers...)
	if !running {
		s.scanLocks(session, new(Locks), 0)
	}
}

func owns(session string, t ledger.Ticket) bool {
	return session != "" && strings.HasPrefix(t.Session.String(), session)
}

// queues reports whether the session has one of a record's first tickets.
func queues(session string, r *ledger.Record, tickets int) bool {
	for t := range r.Tickets {
		tickets--
		if tickets < 0 || owns(session, t) {
			return tickets >= 0
		}
	}
	return false
}

func measure(r *ledger.Record) (l Lock) {
	for t := range r.Tickets {
		if t.Held {
			l.Holders++
		} else {
			l.Waiters++
		}
		if l.Length() == MaxCounted {
			break
		}
	}
	return l
}

func (s *Server) describe(r *ledger.Record, l Lock, oldest int, session string) Lock {
	l.Name, l.Version = slices.Clone(r.Name), r.After.Version
	place := 0
	for t := range r.Tickets {
		place++
		if place > l.Length() {
			break
		}
		if place > oldest && place != l.Holders+1 && (len(l.Tickets) >= MaxListed || !owns(session, t)) {
			continue
		}
		h, _ := s.view.Ledger().Holder(t.Session)
		l.Tickets = append(l.Tickets, Ticket{t.Number, t.Mode.String(), t.Held, t.Session.String(), h.Key, h.Lease, h.Barred})
	}
	return l
}
