package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

// Bounds implements core.Store.
func (s *Store) Bounds() (first, last uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.first(), s.last
}

// Read implements core.Store.
func (s *Store) Read(from uint64, maxBytes int) ([][]byte, error) {
	return s.ReadTo(from, math.MaxUint64, maxBytes)
}

// ReadTo implements core.Store. It sees the log as it was when the call began:
// a truncation leaves the bytes in place, so no lock is needed while reading them.
func (s *Store) ReadTo(from, to uint64, maxBytes int) ([][]byte, error) {
	spans, err := s.locate(from, to, maxBytes)
	if err != nil {
		return nil, err
	}
	var batches [][]byte
	for _, p := range spans {
		all, err := p.read(s.dir)
		if err != nil {
			err = s.explain(&p.segment.dropped, err)
			if (errors.Is(err, core.ErrDamaged) || errors.Is(err, fs.ErrNotExist)) && s.giveUpOlder(p.segment) {
				s.opts.LostOlder(err)
				err = fmt.Errorf("batch %d: %w", from, core.ErrGone)
			}
			return nil, err
		}
		for _, b := range all[max(from, p.first)-p.first:] {
			maxBytes -= len(b)
			if maxBytes < 0 && len(batches) > 0 || from+uint64(len(batches)) > to {
				return batches, nil
			}
			batches = append(batches, b)
		}
	}
	return batches, nil
}

// locate copies enough spans to hold maxBytes of batches, from one index to another.
func (s *Store) locate(from, to uint64, maxBytes int) ([]span, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return nil, s.failure
	}
	if from < s.first() {
		return nil, fmt.Errorf("batch %d: %w", from, core.ErrGone)
	}
	rest := s.spans[s.find(from):]
	n := min(1, len(rest))
	for room := int64(maxBytes); room >= 0 && n < len(rest) && rest[n].first <= to; n++ {
		if !rest[n].truncated {
			room -= rest[n].bytes
		}
	}
	return append([]span(nil), rest[:n]...), nil
}

// named is a file that is open only while it is read, so that a long log needs no more open files than a short one.
type named struct {
	dir  vfs.Dir
	name string
}

func (n named) ReadAt(b []byte, offset int64) (int, error) {
	f, err := n.dir.Open(n.name)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	return f.ReadAt(b, offset)
}

func (p span) read(dir vfs.Dir) ([][]byte, error) {
	buf, err := readAt(named{dir, p.segment.name()}, make([]byte, p.to-p.from), p.from)
	if err != nil {
		return nil, err
	}
	batches := make([][]byte, 0, p.count)
	for offset := p.from; len(batches) < cap(batches); {
		r, ok := decodeRecord(buf[offset-p.from:], p.segment.salt, offset)
		if !ok {
			return nil, damaged(p.segment.name(), "bad record at offset %d", offset)
		}
		if r.kind == kindBatch {
			batches = append(batches, r.body)
		}
		offset += r.size()
	}
	return batches, nil
}

// explain tells a failed read from one that lost a race with upkeep or Close.
func (s *Store) explain(dropped *bool, err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case errors.Is(s.failure, ErrClosed):
		return ErrClosed
	case *dropped:
		return core.ErrGone
	}
	return err
}
