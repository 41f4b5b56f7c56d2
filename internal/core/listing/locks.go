package listing

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file lists holders and waiters, a little in each turn.

// Limits on a listing.
const (
	MaxListed  = 100    // records, and tickets of a record asked for by name
	MaxLongest = 16     // records that are listed for their length alone
	MaxFound   = 10     // tickets of one record that a search, or a look for a session, lists
	MaxCounted = 10_000 // tickets of one record
	// A listing of all locks shows this many tickets of each record.
	briefTickets = 3
	// One turn looks at about this many queues and tickets.
	scanStep = 1024
	// This many sessions and searches are looked for at once.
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
	Tickets []Ticket      `json:"tickets"`        // those that were asked for; in a ranked list also the oldest, and the first that waits
	More    bool          `json:"more,omitempty"` // of those that were asked for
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

// CompareName is the order of a search.
func (l *Lock) CompareName(other *Lock) int { return bytes.Compare(l.Name, other.Name) }

// Ticket is a place in a queue.
type Ticket struct {
	Number  uint64        `json:"ticket,string"`
	Mode    string        `json:"mode"`
	Held    bool          `json:"held"`
	Session string        `json:"session"`
	Key     sig.PublicKey `json:"key"`
	Lease   time.Duration `json:"lease_ns"`
	Evicted bool          `json:"evicted"` // or its key revoked
	// Elapsed is how long its request has held all its records, or else has waited. It leaves out outages.
	Elapsed time.Duration `json:"elapsed_ns"`
	// Client is the name that the owner has given Key. A witness passes on the client's word for it, and Naming is the proof.
	Client string        `json:"name"`
	Naming sig.Signature `json:"naming,omitzero"`
	Label  string        `json:"label"`
}

// queue lists a page of one record's tickets.
func (s *Server) queue(page *QueuePage) *Locks {
	r, ok := s.view.Ledger().Record([]byte(page.Name))
	if !ok {
		return &Locks{}
	}
	l := measure(&r)
	l.Name, l.Version = slices.Clone(r.Name), r.After.Version
	for t, elapsed := range s.view.Ledger().Timed(&r) {
		if l.More = len(l.Tickets) == MaxListed; l.More {
			break
		} else if t.Number > page.After {
			l.Tickets = append(l.Tickets, s.ticket(t, elapsed))
		}
	}
	s.timeQueue(&r, &l)
	return &Locks{Locked: min(l.Length(), 1), Records: []Lock{l}}
}

// scanLocks goes on from a queue.
func (s *Server) scanLocks(k *scan, next int) {
	found, order := &k.found, (*Lock).Compare
	if k.searches {
		order = (*Lock).CompareName
	}
	for budget := scanStep; budget > 0 && next < s.view.Ledger().Queues(); next, budget = next+1, budget-1 {
		r, ok := s.view.Ledger().Queued(next)
		if !ok {
			continue
		}
		l := measure(&r)
		if budget -= l.Length(); !s.covers(k, &r, l.Length()) {
			continue
		}
		found.Locked++
		s.timeQueue(&r, &l)
		l.Name = r.Name
		found.Records = s.rank(found.Records, MaxListed, order, &r, &l, k)
		if k.isAll() {
			found.Longest = s.rank(found.Longest, MaxLongest, (*Lock).CompareLength, &r, &l, k)
		}
	}
	if next < s.view.Ledger().Queues() {
		s.env.Go(func() {}, func() { s.scanLocks(k, next) })
		return
	}
	if k.subject == (subject{}) {
		s.stalls.listed(found)
	}
	s.respond(found, s.scans[k.subject]...)
	delete(s.scans, k.subject)
}

// rank puts a record into a sorted list, if it is among the first so many.
func (s *Server) rank(list []Lock, limit int, compare func(a, b *Lock) int, r *ledger.Record, l *Lock, k *scan) []Lock {
	at := len(list)
	for at > 0 && compare(l, &list[at-1]) < 0 {
		at--
	}
	// A record that was freed and locked again may have moved to a later queue.
	if at == limit || slices.ContainsFunc(list, func(l Lock) bool { return slices.Equal(l.Name, r.Name) }) {
		return list
	}
	return slices.Insert(list[:min(len(list), limit-1)], at, s.describe(r, *l, k))
}

// ListLocks answers with the records on which a session has a ticket, or with no session all.
func (s *Server) ListLocks(to core.Peer, session string) { s.list(to, subject{session: session}) }

func (s *Server) list(to core.Peer, wanted subject) {
	if !to.Rights.ReadsAll() {
		wanted.rights = to.Rights.WithSerial(cluster.Serial{})
	}
	waiting, running := s.scans[wanted]
	if len(waiting) >= maxAskers || !running && !wanted.isAll() && s.scansWith(wanted.rights) >= maxScans {
		s.env.Send(to, &wire.Response{Problem: "too many are asking"})
		return
	}
	s.startScan(wanted, to)
}

// scansWith counts the scans for askers with some rights, so that a confined key cannot use up the turns of others.
func (s *Server) scansWith(rights cluster.Rights) (n int) {
	for running := range s.scans {
		if running.rights == rights {
			n++
		}
	}
	return n
}

// startScan joins the scan that is under way, if there is one.
func (s *Server) startScan(wanted subject, askers ...core.Peer) {
	waiting, running := s.scans[wanted]
	s.scans[wanted] = append(waiting, askers...)
	if !running {
		s.scanLocks(&scan{subject: wanted, clients: map[wire.SessionID]bool{}}, 0)
	}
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

func (s *Server) describe(r *ledger.Record, l Lock, k *scan) Lock {
	l.Name, l.Version = slices.Clone(r.Name), r.After.Version
	place, found := 0, 0
	for t, elapsed := range s.view.Ledger().Timed(r) {
		if place++; place > l.Length() {
			break
		}
		wanted := !l.More && s.wants(k, r, t)
		if wanted {
			found++
			wanted, l.More = found <= MaxFound, found > MaxFound
		}
		if wanted || !k.searches && (place <= briefTickets || place == l.Holders+1) {
			l.Tickets = append(l.Tickets, s.ticket(t, elapsed))
		}
	}
	return l
}

func (s *Server) ticket(t ledger.Ticket, elapsed time.Duration) Ticket {
	h, _ := s.view.Ledger().Holder(t.Session)
	return Ticket{
		Number: t.Number, Mode: t.Mode.String(), Held: t.Held, Elapsed: elapsed, Session: t.Session.String(), Key: h.Key, Lease: h.Lease, Evicted: h.Barred,
		Client: h.Badge.Name, Naming: h.Badge.Signature, Label: h.Badge.Label,
	}
}
