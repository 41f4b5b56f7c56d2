package feed

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Page is consecutive batches, each after its length. A reader's first page, and each page that a witness
// keeps, starts with the batch that [Open.After] gives.
type Page []byte

// Add appends a batch.
func (p *Page) Add(b *Batch) {
	start := len(*p)
	*p = codec.Append(append(*p, 0, 0, 0, 0), b)
	binary.BigEndian.PutUint32((*p)[start:], uint32(len(*p)-start-4))
}

// take returns nothing if the page is empty or cut short.
func (p *Page) take() (encoded []byte) {
	c := codec.Reader(*p)
	c.Bytes(&encoded)
	*p = c.Rest()
	return encoded
}

// Next takes the first batch off the page. The batch points into the page's memory.
func (p *Page) Next() (*Batch, error) {
	b := new(Batch)
	return b, codec.Decode(p.take(), b)
}

// Batches returns all of the page's.
func (p Page) Batches() (all []*Batch, _ error) {
	for len(p) > 0 {
		b, err := p.Next()
		if err != nil {
			return nil, err
		}
		all = append(all, b)
	}
	return all, nil
}

// Skip is Next for a caller that needs only the batch's mark.
func (p *Page) Skip() (at Mark, _ error) {
	c := codec.Reader(p.take())
	at.Code(&c)
	return at, c.Err()
}

// FirstStep returns the number of the first batch's first step, or zero. It reads no further.
func (p Page) FirstStep() (number uint32) {
	var b Batch
	var steps uint32
	c := codec.Reader(p.take())
	b.Mark.Code(&c)
	codec.List(&c, &b.Cites, (*Cite).Code)
	if codec.U32(&c, &steps); steps > 0 {
		codec.U32(&c, &number)
	}
	return number
}

// Cut takes so many batches off the page without reading them, or all if it has fewer.
func (p *Page) Cut(batches uint64) (first Page) {
	end := 0
	for ; batches > 0 && end+4 <= len(*p); batches-- {
		end += 4 + int(binary.BigEndian.Uint32((*p)[end:]))
	}
	if batches > 0 || end > len(*p) {
		end = len(*p)
	}
	first, *p = (*p)[:end:end], (*p)[end:]
	return first
}

// Follow is Skip that also moves open on by the batch.
func (p *Page) Follow(open Open) (Mark, error) {
	b, err := p.Next()
	open.FollowBatch(b)
	return b.Mark, err
}

// NoRecords is a prefix that no record has.
const NoRecords = wire.OncePrefix

// Readable stands in place of a prefix, for all the records that the reader may see.
const Readable = NoRecords + "*"

// Under removes from b all that a reader of a prefix has no need of, and returns b. It leaves b's encoded writes as they were.
//
// A step of a transfer stays, with its Once ids, since the transfer may write under the prefix in another shard.
// So does the grant of a pin that has nothing left, or its transfer would seem to lack it.
// Only the records and ids that the reader's rights cover stay at all.
func (b *Batch) Under(prefix []byte, rights cluster.Rights) *Batch {
	if string(prefix) == Readable {
		prefix = nil
	}
	for i := range b.Steps {
		b.Steps[i].Writes = b.Steps[i].Writes.under(prefix, rights)
	}
	b.Steps = slices.DeleteFunc(b.Steps, Step.needless)
	return b
}

// needless spares a piece with only Once ids, since another piece may have a record.
func (s Step) needless() bool {
	return len(s.Legs) == 0 && !s.Writes.HasRecord() && (s.PieceOf == 0 || len(s.Writes) == 0)
}

// AsksForAll reports whether [Batch.Under] leaves every write.
func AsksForAll(prefix []byte, rights cluster.Rights) bool {
	return (len(prefix) == 0 || string(prefix) == Readable) && rights.ReadsAll()
}

// AllMatters reports whether it then leaves every step of the page too.
func (p Page) AllMatters() bool {
	for len(p) > 0 {
		if b, err := p.Next(); err != nil || slices.ContainsFunc(b.Steps, Step.needless) {
			return false
		}
	}
	return true
}

func (ws Writes) under(prefix []byte, rights cluster.Rights) (kept Writes) {
	wanted := func(w Write) bool {
		return (wire.IsOnce(w.Name) || bytes.HasPrefix(w.Name, prefix)) && rights.Reads(wire.UserName(w.Name))
	}
	all := true
	for w := range ws.All {
		all = all && wanted(w)
	}
	if all {
		return ws
	}
	for w := range ws.All {
		if wanted(w) {
			kept.Add(w)
		}
	}
	return kept
}
