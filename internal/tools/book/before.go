package book

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sort"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/books"
)

// This file finds the write before each of a job's, which proves its old value. It reads each page once, for all of a shard's records.

func (r *Reader) addBefore(ctx context.Context, job *books.Job) error {
	shards := map[uint16]*forerunners{}
	for i := range job.Writes {
		if l := &job.Writes[i]; !l.IsFirst() {
			batch := l.Seal.Batch()
			if shards[batch.Shard] == nil {
				shards[batch.Shard] = &forerunners{batch: batch.Index, wanted: map[string]uint64{}, found: map[string]forerunner{}}
			}
			shards[batch.Shard].wanted[string(l.Name)] = l.Version()
		}
	}
	found := map[string]forerunner{}
	for shard, f := range shards {
		if err := f.find(ctx, r, shard); err != nil {
			return err
		}
		maps.Copy(found, f.found)
	}
	for i := range job.Writes {
		if before, ok := found[string(job.Writes[i].Name)]; ok {
			if _, err := job.Writes[i].Follows(before.Line); err == nil {
				job.Before = append(job.Before, *before.Line)
			}
		}
	}
	return nil
}

// forerunners is the search in one shard.
type forerunners struct {
	batch  uint64            // of the job's writes
	wanted map[string]uint64 // the versions of those, by record
	found  map[string]forerunner
}

// forerunner is the latest write so far that is before the job's. Its time is that of its own shard.
type forerunner struct {
	*books.Line
	page int64
}

func (f *forerunners) find(ctx context.Context, r *Reader, shard uint16) error {
	pieces, err := r.pieces(shard)
	if err != nil {
		return err
	}
	pieces = slices.DeleteFunc(pieces, func(p piece) bool { return p.First > f.batch })
	s := search{keys: map[string]bool{}}
	for name := range f.wanted {
		s.keys[name] = true
	}
	err = volumes(ctx, r, backwards(pieces), s, func(*volume) (any, error) { return nil, nil }, func(v *volume, _ any) error {
		batches := map[int64]uint64{}
		for name := range f.wanted {
			if err := errors.Join(f.search(v, name, batches), context.Cause(ctx)); err != nil {
				return err
			}
		}
		if maps.DeleteFunc(f.wanted, func(name string, _ uint64) bool { return f.found[name].Line != nil }); len(f.wanted) == 0 {
			return errFound
		}
		return nil
	})
	if errors.Is(err, errFound) {
		return nil
	}
	return err
}

// search goes back through a record's pages from the job's batch. Batches has that of each page that has been read.
func (f *forerunners) search(v *volume, name string, batches map[int64]uint64) error {
	pages, err := v.pagesOf(name)
	read := func(page int64) uint64 {
		if _, done := batches[page]; !done && err == nil {
			batches[page], err = f.read(v, page)
		}
		return batches[page]
	}
	if v.Last > f.batch {
		pages = pages[:sort.Search(len(pages), func(i int) bool { return read(pages[i]) > f.batch })]
	}
	for _, page := range slices.Backward(pages) {
		if read(page); err != nil || f.found[name].Line != nil && f.found[name].page >= page {
			break
		}
	}
	return err
}

// read notes what a page has for any wanted record, and returns its batch.
func (f *forerunners) read(v *volume, page int64) (batch uint64, _ error) {
	commits, _, err := v.commitsAt(page, "")
	for _, m := range commits {
		batch = m.seal.Batch().Index
		for i := range m.writes {
			w := &m.writes[i]
			if best := f.found[string(w.Name)]; w.Version() < f.wanted[string(w.Name)] && (best.Line == nil || best.Version() < w.Version()) {
				l := (&transfer{own: m, home: m}).bare(m, new(books.Write))
				err = errors.Join(err, codec.Decode(codec.Append(nil, w), &l.Write)) // a copy, which keeps no other write in memory
				f.found[string(w.Name)] = forerunner{l, page}
			}
		}
	}
	return batch, err
}
