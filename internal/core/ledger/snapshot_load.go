package ledger

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Loader rebuilds a ledger from a snapshot's chunks.
type Loader struct{ item item }

// NewLoader returns a Loader that has read nothing.
func NewLoader(file *cluster.File, shard uint16) *Loader {
	l := New(file, shard)
	l.table.expectGrowth(true)
	return &Loader{item{l: l, arrivals: arrivals{group: make([]arrival, groupSize)}}}
}

// Add reads the next chunk, and does not keep it.
func (ld *Loader) Add(chunk []byte) error {
	c := codec.Reader(chunk)
	for len(c.Rest()) > 0 && c.Err() == nil {
		ld.item.Code(&c)
	}
	ld.item.arrivals.enter(ld.item.l)
	if l := ld.item.l; len(l.chain) > 0 && l.File() == nil {
		return errors.Join(c.Err(), verify.ErrUnknownSet)
	}
	return c.Err()
}

// AllowSupplements lets the chunks of supplements follow. They must come from the node's own disk.
func (ld *Loader) AllowSupplements() { ld.item.supplements = true }

// Tip is the snapshot's batch, once the first chunk has been added.
func (ld *Loader) Tip() wire.Position { return ld.item.l.Tip() }

// Ledger returns the state, once the last chunk has been added.
func (ld *Loader) Ledger() (*Ledger, error) {
	l := ld.item.l
	if ld.item.tag != itemEnd {
		return nil, errors.New("snapshot is incomplete")
	}
	if ld.item.arrivals.stray {
		return nil, errors.New("supplement has the entry of a missing record")
	}
	if rows := len(l.traces.rows); rows != 0 && rows != traceRows {
		return nil, errors.New("snapshot lacks rows of traces")
	}
	if err := ld.item.indexIDs(); err != nil {
		return nil, err
	}
	l.table.expectGrowth(false)
	var claims []*claim
	for _, s := range l.sessions {
		for _, part := range s.unacked {
			s.unread += part.Size() + lengthOfAPart
		}
		for _, m := range s.remembered {
			s.legs, s.owed = s.legs+len(m.legs), s.owed+len(m.legs)
		}
		for _, req := range s.requests.Sorted() {
			for i := range req.claims {
				claims = append(claims, &req.claims[i])
				s.locked += int(l.record(&req.claims[i]).nameLen)
			}
		}
		if s.orphans+len(s.remembered) > 0 {
			l.crossed[s] = true
		}
	}
	slices.SortFunc(claims, func(a, b *claim) int { return cmp.Compare(a.Ticket, b.Ticket) })
	for _, c := range claims {
		r := l.record(c)
		var after lock.Summary
		r.last.Summary(&after)
		l.queue(r).Restore(&after, c)
		if after.Holds(c.Ticket) {
			c.Owner.request.held++
			c.Owner.request.session.locked += toCopy(c.Mode, r)
		}
	}
	for _, s := range l.sessions {
		s.charge(0)
	}
	return l, nil
}
