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
type Loader struct {
	item    item
	readers []*reader
	cells   newCells
}

// reader reads the records with which a chunk begins. Most chunks have nothing else.
type reader struct {
	item  item
	coder codec.Coder
}

// ChunksAtOnce is how many chunks keep a Loader's threads busy, and still fit the cache.
const ChunksAtOnce = 32

// NewLoader returns a Loader that has read nothing.
func NewLoader(file *cluster.File, shard uint16) *Loader {
	l := New(file, shard)
	l.table.expectGrowth(true)
	return &Loader{item: item{l: l}}
}

// Add reads the next chunk, and does not keep it.
func (ld *Loader) Add(chunk []byte) error { return ld.AddAll([][]byte{chunk}) }

// AddAll is Add for several chunks, which it reads on several threads.
func (ld *Loader) AddAll(chunks [][]byte) error {
	for len(chunks) > 0 {
		// A supplement's first chunk must come after all before it, and before the next.
		n := 1
		for n < min(len(chunks), ChunksAtOnce) && !beginsSupplement(chunks[0]) && !beginsSupplement(chunks[n]) {
			n++
		}
		if err := ld.addTogether(chunks[:n]); err != nil {
			return err
		}
		chunks = chunks[n:]
	}
	return nil
}

func beginsSupplement(chunk []byte) bool { return len(chunk) > 0 && chunk[0] == itemFollows }

func (ld *Loader) addTogether(chunks [][]byte) error {
	for len(ld.readers) < len(chunks) {
		ld.readers = append(ld.readers, new(reader))
	}
	readers, all := ld.readers[:len(chunks)], make([]*arrivals, len(chunks))
	inParallel(len(chunks), func(n int) {
		all[n] = readers[n].read(chunks[n], &ld.item)
	})
	for _, r := range readers {
		if err := r.coder.Err(); err != nil {
			return err
		}
	}
	if err := ld.enter(all...); err != nil {
		return err
	}
	for _, r := range readers {
		if ld.item.tag = cmp.Or(r.item.tag, ld.item.tag); len(r.coder.Rest()) > 0 {
			if err := ld.addRest(&r.coder); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *reader) read(chunk []byte, main *item) *arrivals {
	it, c := &r.item, &r.coder
	it.l, it.follows, it.tag, *c = main.l, main.follows, 0, codec.Reader(chunk)
	for len(c.Rest()) > 0 && c.Err() == nil && (c.Rest()[0] == itemRecord || c.Rest()[0] == itemEntry) {
		it.Code(c)
	}
	if c.Err() == nil {
		it.arrivals.update(it.l)
	}
	return &it.arrivals
}

func (ld *Loader) addRest(c *codec.Coder) error {
	it := &ld.item
	for len(c.Rest()) > 0 && c.Err() == nil {
		it.Code(c)
	}
	if len(it.l.chain) > 0 && it.l.File() == nil {
		return errors.Join(c.Err(), verify.ErrUnknownSet)
	}
	if c.Err() != nil {
		return c.Err()
	}
	it.arrivals.update(it.l)
	return ld.enter(&it.arrivals)
}

func (ld *Loader) enter(all ...*arrivals) error {
	if slices.ContainsFunc(all, func(a *arrivals) bool { return a.stray }) {
		return errors.New("supplement has the entry of a missing record")
	}
	if slices.ContainsFunc(all, func(a *arrivals) bool { return len(a.list) > 0 }) && !ld.item.l.table.enter(all, &ld.cells) {
		return errors.New("snapshot has a record twice")
	}
	return nil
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
