package book

import (
	"errors"
	"fmt"
	"sync"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file proves one batch's commits, and makes pages of them. That is most of a book's work, and needs no ledger, so batches do it side by side.

// sheet has copies of all that it needs.
type sheet struct {
	header  wire.Header
	heading heading
	// commits have only the names, values and versions of their writes, until they are proved.
	commits []*commit
	parts   []sentPart // of the clients that made them
	weight  int        // about its bytes

	pages   []byte
	entries []entry // with offsets in those
	err     error
	done    chan struct{}
}

type sentPart struct {
	encoded []byte
	books.Place
}

// desk is memory that serves one sheet after another.
type desk struct {
	parsed  []*wire.Part
	writes  map[written]located
	scratch []byte
}

var desks = sync.Pool{New: func() any { return &desk{writes: map[written]located{}} }}

type written struct {
	content [32]byte
	version uint64
}

type located struct {
	part, item int
	entry      *wire.Entry
}

var errNoEntry = errors.New("no part has its entry")

// prove gives each write its entry and its path.
func (s *sheet) prove(d *desk) error {
	clear(d.writes)
	for n, part := range s.parts {
		if n == len(d.parsed) {
			d.parsed = append(d.parsed, new(wire.Part))
		}
		if err := d.parsed[n].Parse(part.encoded); err != nil {
			return err
		}
		for item, it := range d.parsed[n].All {
			if it.Answer == 0 && it.Kind.Writes() {
				d.writes[written{it.After.Content, it.After.Version}] = located{n, item, &it.Entry}
			}
		}
	}
	for _, m := range s.commits {
		for i := range m.writes {
			w := &m.writes[i]
			at, found := d.writes[written{books.ContentOf(w.Name, w.New), w.Version()}]
			if !found {
				return fmt.Errorf("batch %d of shard %d, the write to %q: %w", s.header.Index, s.header.Shard, w.Name, errNoEntry)
			}
			w.Entry, w.Path = *at.entry, d.parsed[at.part].Path(at.item)
			if w.Entry.After.Content = [32]byte{}; i == 0 {
				m.place = s.parts[at.part].Place
			}
		}
	}
	return nil
}

// print closes done.
func (s *sheet) print() {
	defer close(s.done)
	d := desks.Get().(*desk)
	defer desks.Put(d)
	if s.err = s.prove(d); s.err != nil {
		return
	}
	p := page{heading: codec.Append(nil, &s.heading)}
	for i, m := range s.commits {
		for key := range m.keys {
			s.entries = append(s.entries, entry{hashOf(key), int64(len(s.pages))})
		}
		start := len(d.scratch)
		d.scratch = codec.Append(d.scratch, m)
		if p.commits = append(p.commits, d.scratch[start:]); len(d.scratch) >= pageSize || i == len(s.commits)-1 {
			start = len(d.scratch)
			d.scratch = codec.Append(d.scratch, &p)
			s.pages = appendPage(s.pages, d.scratch[start:])
			p.commits, d.scratch = p.commits[:0], d.scratch[:0]
		}
	}
	s.commits, s.parts = nil, nil
}
