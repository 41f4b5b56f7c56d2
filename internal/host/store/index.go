package store

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

// This file saves the spans of each segment from before the checkpoint, so that a start need not read the log that is kept only for others.
// No truncation reaches those spans any more. An index is never synced: a start without it reads the log from that segment on.

const spanSize = 5 * 8

func (g *segment) indexName() string { return fileName(indexPrefix, g.number) }

// indexOlder saves the index of the oldest such segment that has none. It comes after dropSegment, so none follows a segment
// from before an Install. A start thus reads every record that has emptied the log of an indexed segment.
func (s *Store) indexOlder(room int64) (saved bool, err error) {
	g, body := s.unindexed()
	if g == nil {
		return false, nil
	}
	content := record{kind: kindData, index: uint64(g.end), body: body}.append(g.encode(), g.salt, fileHeaderSize)
	if room < roundUp(int64(len(content))) {
		return false, nil
	}
	f, err := s.dir.Create(g.indexName())
	if err != nil {
		return false, err
	}
	_, err = f.WriteAt(content, 0)
	g.indexed = true
	return true, errors.Join(err, f.Close())
}

// unindexed returns that segment with its encoded spans, or nil.
func (s *Store) unindexed() (g *segment, body []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.spans) == 0 || s.spans[0].segment != s.segments[0] { // an Install has come since dropSegment
		return nil, nil
	}
	i := slices.IndexFunc(s.segments[:s.firstNeeded()], func(g *segment) bool { return !g.indexed })
	if i < 0 {
		return nil, nil
	}
	g = s.segments[i]
	for _, p := range s.spans {
		if p.segment == g {
			bytes := p.bytes
			if p.truncated {
				bytes = 0
			}
			for _, n := range []uint64{uint64(p.from), uint64(p.to), uint64(bytes), p.first, uint64(p.count)} {
				body = le.AppendUint64(body, n)
			}
		}
	}
	return g, body
}

func (s *Store) removeIndex(name string) error {
	if err := s.dir.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// indexed returns the segments at the start of files that have a whole index, and their spans.
func indexed(dir vfs.Dir, segments, indexes []vfs.Entry) (older state) {
	for _, e := range segments {
		h, err := readFileHeader(e.Name, named{dir, e.Name})
		g := &segment{fileHeader: h, size: e.Size, indexed: true}
		i := slices.IndexFunc(indexes, func(index vfs.Entry) bool { return index.Name == g.indexName() })
		if err != nil || i < 0 || e.Name != g.name() || len(older.segments) > 0 && g.number != older.current().number+1 {
			break
		}
		b, err := readAt(named{dir, indexes[i].Name}, make([]byte, indexes[i].Size), 0)
		r, ok := decodeRecord(b[min(fileHeaderSize, len(b)):], g.salt, fileHeaderSize) // the salt ties it to this use of the segment's file
		if g.end = int64(r.index); err != nil || !ok || g.end > g.size {
			break
		}
		for p := range slices.Chunk(r.body, spanSize) {
			field := func(n int) int64 { return int64(le.Uint64(p[8*n:])) }
			older.spans = append(older.spans, span{segment: g, from: field(0), to: field(1), bytes: field(2), first: uint64(field(3)), count: uint32(field(4))})
		}
		older.segments = append(older.segments, g)
	}
	return older
}

// attach puts the indexed segments before those that have been replayed.
func (p *replay) attach(older state) error {
	if len(older.segments) == 0 {
		return nil
	}
	if p.emptied {
		older.spans = nil
	}
	last, n := older.current(), len(older.spans)
	if len(p.segments) == 0 || p.segments[0].number != last.number+1 || n > 0 && older.spans[n-1].last()+1 != p.first() {
		return damaged(last.name(), "the log does not go on from it")
	}
	p.segments, p.spans = append(older.segments, p.segments...), append(older.spans, p.spans...)
	return nil
}

// removeUnusedIndexes is for a start.
func (s *Store) removeUnusedIndexes(indexes []vfs.Entry) error {
	for _, e := range indexes {
		if !slices.ContainsFunc(s.segments, func(g *segment) bool { return g.indexed && g.indexName() == e.Name }) {
			if err := s.removeIndex(e.Name); err != nil {
				return err
			}
		}
	}
	return nil
}
