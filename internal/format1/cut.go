package format1

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
)

// This file gives what outlives an upgrade.

// Holder is a session that may still trust its lease, with the locks that it holds.
type Holder struct {
	Session SessionID
	Key     sig.PublicKey
	Lease   time.Duration
	Locks   []Lock
}

// Lock is a granted ticket.
type Lock struct {
	Name []byte
	Mode Mode
}

// Holders lists them in order of session. Waiters are left out, and so is a request
// that has only some of its tickets, since no caller has been told of those.
func (l *Ledger) Holders() (holders []Holder) {
	for _, id := range slices.Sorted(maps.Keys(l.sessions)) {
		s := l.sessions[id]
		h := Holder{Session: id, Key: s.key, Lease: s.start.lease}
		for _, req := range s.sorted() {
			if req.holds() {
				for _, c := range req.claims {
					h.Locks = append(h.Locks, Lock{c.record.name, c.mode})
				}
			}
		}
		if len(h.Locks) > 0 {
			holders = append(holders, h)
		}
	}
	return holders
}

// Complete takes each shard at its highest tip, and saves the writes that are committed
// at home and still on their way to a pin. It returns how many pins it has ended so.
// Then the records show each transfer whole or not at all, and the ledgers have left their logs.
//
// Such tips hold every certified batch, so they are a cut: each step of a transfer
// waited for the certificate of the one before. A worker's cite above them is false,
// and ignored. A parcel from above them shows that the tips are not the highest.
func Complete(ledgers []*Ledger) (pins int, _ error) {
	for _, l := range ledgers {
		for from, index := range l.carried {
			if tip := ledgers[from].Tip().Index; index > tip {
				return 0, fmt.Errorf("shard %d ends at batch %d, but shard %d shows that its batch %d was certified", from, tip, l.shard, index)
			}
		}
	}
	for _, home := range ledgers {
		for id, s := range home.sessions {
			for op, m := range s.remembered {
				for _, f := range m.facts(ref{home.shard, id, op}) {
					if ledgers[f.pin.shard].unpin(f) != nil {
						pins++
					}
				}
			}
		}
	}
	return pins, nil
}

// Record is one that has been written. A name that starts with a zero byte is a Once id.
type Record struct {
	Name, Value []byte
	Version     uint64
	Idle        int64 // nanoseconds of the log's age since its last entry
}

// Records yields them in no fixed order.
func (l *Ledger) Records(yield func(Record) bool) {
	for _, r := range l.records {
		if r.last.After.Version > 0 && !l.lapsed(r) && !yield(Record{r.name, r.value, r.last.After.Version, l.age - r.touched}) {
			return
		}
	}
}

// Version is that of the named record, or zero.
func (l *Ledger) Version(name []byte) uint64 {
	if r := l.records[string(name)]; r != nil && !l.lapsed(r) {
		return r.last.After.Version
	}
	return 0
}

// Tickets is above every ticket that the shard has drawn.
func (l *Ledger) Tickets() uint64 { return l.tickets }

// Time is that of the latest certificate, in Unix nanoseconds.
func (l *Ledger) Time() int64 { return l.time }

// Revoked lists the keys that the owner has barred.
func (l *Ledger) Revoked() []sig.PublicKey {
	return slices.SortedFunc(maps.Keys(l.revoked), func(a, b sig.PublicKey) int { return bytes.Compare(a[:], b[:]) })
}

// Sessions yields the sessions that are not forgotten.
func (l *Ledger) Sessions(yield func(SessionID) bool) { maps.Keys(l.sessions)(yield) }

// Key returns that of a session, or zero if it is forgotten.
func (l *Ledger) Key(id SessionID) (key sig.PublicKey) {
	if s := l.sessions[id]; s != nil {
		key = s.key
	}
	return key
}
