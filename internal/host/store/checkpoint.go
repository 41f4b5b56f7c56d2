package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/ahead"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

// checkpoint is a file of chunks. Offsets count from the end of its header.
type checkpoint struct {
	checkpointRef
	room      int64         // the file's size, once it is written
	offsets   []int64       // of its chunks
	flushed   int64         // while it is being written, the offset up to which the file has it
	keepUntil time.Duration // even if replaced
	dropped   bool

	supplements supplements
}

// name takes a pointer, since a copy would read the size while a writer changes it.
func (c *checkpointRef) name() string { return fileName(checkpointPrefix, c.salt) }

func (c *checkpoint) entry() vfs.Entry {
	return vfs.Entry{Name: c.name(), Size: max(c.room, fileHeaderSize+c.size)}
}

// readChunk reads the record that fills buf.
func (c *checkpoint) readChunk(f io.ReaderAt, buf []byte, offset int64) ([]byte, error) {
	buf, err := readAt(f, buf, fileHeaderSize+offset)
	if err != nil {
		return nil, err
	}
	r, ok := decodeRecord(buf, c.salt, offset)
	if !ok {
		return nil, damaged(c.name(), "bad chunk at offset %d", offset)
	}
	return r.body, nil
}

// sizeOfRecord reads the header at an offset. The record must end by limit.
func (c *checkpoint) sizeOfRecord(f io.ReaderAt, header []byte, offset, limit int64) (int64, error) {
	header, err := readAt(f, header, fileHeaderSize+offset)
	if err != nil {
		return 0, err
	} else if n := recordSize(header); n > 0 && n <= min(limit-offset, recordHeaderSize+MaxBytes) && le.Uint64(header) == c.salt {
		return n, nil
	}
	return 0, damaged(c.name(), "bad chunk at offset %d", offset)
}

// readRecord reads the record at an offset into *buf, which it may grow. The record must end by limit.
func (c *checkpoint) readRecord(f io.ReaderAt, buf *[]byte, offset, limit int64) (record, error) {
	*buf = slices.Grow((*buf)[:0], recordHeaderSize)
	n, err := c.sizeOfRecord(f, (*buf)[:recordHeaderSize], offset, limit)
	if err != nil {
		return record{}, err
	}
	*buf = slices.Grow(*buf, int(n))
	b, err := readAt(f, (*buf)[:n], fileHeaderSize+offset)
	if err != nil {
		return record{}, err
	} else if r, ok := decodeRecord(b, c.salt, offset); ok {
		return r, nil
	}
	return record{}, damaged(c.name(), "bad chunk at offset %d", offset)
}

// loadCheckpoint verifies the checkpoint that the log names.
func (s *Store) loadCheckpoint(files []vfs.Entry) error {
	c := &checkpoint{checkpointRef: s.checkpoint}
	if c.size == 0 {
		return nil
	}
	f, err := s.dir.Open(c.name())
	if errors.Is(err, fs.ErrNotExist) {
		return damaged(c.name(), "missing")
	} else if err != nil {
		return err
	}
	defer f.Close()
	s.checkpoints = []*checkpoint{c}
	if h, err := readFileHeader(c.name(), f); err != nil {
		return err
	} else if h != c.fileHeader {
		return damaged(c.name(), "not the checkpoint that the log names")
	}
	for _, e := range withPrefix(files, c.name()) {
		c.room = e.Size
	}
	checks := []func() error{
		func() error { return c.verify(f, s.readers()) },
		func() error { return c.loadSupplements(f, s.last) },
	}
	for _, err := range ahead.Map(checks, s.readsAhead(), func(check func() error) error { return check() }) {
		if err != nil {
			return err
		}
	}
	return nil
}

// walk verifies each chunk, and lends it to visit.
func (c *checkpoint) walk(f io.ReaderAt, visit func(chunk []byte) error) error {
	var buf []byte
	for offset := int64(0); offset < c.size; {
		r, err := c.readRecord(f, &buf, offset, c.size)
		if err == nil {
			err = visit(r.body)
		}
		if err != nil {
			return err
		}
		offset += r.size()
	}
	return nil
}

// Checkpoint implements core.Store. The size includes the chunks' headers.
func (s *Store) Checkpoint() (index uint64, size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.checkpoint.number, s.checkpoint.size
}

// ReadChunk implements core.Store.
func (s *Store) ReadChunk(index uint64, offset int64) (chunk []byte, next int64, err error) {
	at, err := s.locateChunk(index, offset)
	if err != nil {
		return nil, 0, err
	}
	if chunk, err = at.readChunk(named{s.dir, at.name()}, make([]byte, at.end-at.start), at.start); err != nil {
		return nil, 0, s.explain(&at.dropped, err)
	}
	return chunk, at.next, nil
}

// chunkPlace is where a checkpoint has a chunk, and what to ask for next.
type chunkPlace struct {
	*checkpoint
	start, end, next int64
}

// place finds a chunk by the offset that a reader knows it by: its number plus some of the file's salt.
// Two checkpoints of one batch list their records in different orders, so a reader must not join them.
func (c *checkpoint) place(offset int64) (_ chunkPlace, found bool) {
	base, n := int64(c.salt>>33|1)<<32, int64(0)
	if offset != 0 {
		n = offset - base
	}
	switch count := int64(len(c.offsets)); {
	case n < 0 || n >= count:
		return chunkPlace{}, false
	case n == count-1:
		return chunkPlace{c, c.offsets[n], c.size, 0}, true
	}
	return chunkPlace{c, c.offsets[n], c.offsets[n+1], base + n + 1}, true
}

func (s *Store) locateChunk(index uint64, offset int64) (chunkPlace, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return chunkPlace{}, s.failure
	}
	for _, c := range slices.Backward(s.checkpoints) {
		if at, found := c.place(offset); found && c.number == index {
			c.keepUntil = s.now() + readerPatience
			return at, nil
		}
	}
	// Its end is kept back, since only the commit shows that its batch is certified and checked.
	if c := s.growing; c != nil && !c.dropped && c.number == index {
		if at, found := c.place(offset); found && at.next != 0 && at.end <= c.flushed {
			c.keepUntil = s.now() + readerPatience
			return at, nil
		}
	}
	return chunkPlace{}, fmt.Errorf("checkpoint %d at offset %d: %w", index, offset, core.ErrGone)
}
