package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

// checkpoint is a file of chunks. Offsets count from the end of its header.
type checkpoint struct {
	checkpointRef
	room      int64         // the size that the file had from an earlier use
	offsets   []int64       // of its chunks
	keepUntil time.Duration // even if replaced
	dropped   bool
}

func (c checkpointRef) name() string { return fileName(checkpointPrefix, c.salt) }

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

// loadCheckpoint verifies the checkpoint that the log names.
func (s *Store) loadCheckpoint() error {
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
	return c.walk(f, func(offset int64, _ []byte) error {
		c.offsets = append(c.offsets, offset)
		return nil
	})
}

// walk verifies each chunk, and lends it to visit.
func (c *checkpoint) walk(f io.ReaderAt, visit func(offset int64, chunk []byte) error) error {
	buf := make([]byte, recordHeaderSize)
	for offset := int64(0); offset < c.size; {
		header, err := readAt(f, buf[:recordHeaderSize], fileHeaderSize+offset)
		if err != nil {
			return err
		}
		n := min(recordSize(header), c.size-offset, recordHeaderSize+MaxBytes)
		buf = slices.Grow(buf[:0], int(n))
		chunk, err := c.readChunk(f, buf[:n], offset)
		if err == nil {
			err = visit(offset, chunk)
		}
		if err != nil {
			return err
		}
		offset += n
	}
	return nil
}

// Checkpoint implements core.Store. The size includes the chunks' headers.
func (s *Store) Checkpoint() (index uint64, size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.checkpoint.number, s.checkpoint.size
}

// ReadChunk implements core.Store. A number that no chunk has gives ErrGone.
func (s *Store) ReadChunk(index uint64, n int64) (chunk []byte, next int64, err error) {
	c, err := s.locateChunk(index, n)
	if err != nil {
		return nil, 0, err
	}
	start, end := c.offsets[n], c.size
	if n+1 < int64(len(c.offsets)) {
		next, end = n+1, c.offsets[n+1]
	}
	if chunk, err = c.readChunk(named{s.dir, c.name()}, make([]byte, end-start), start); err != nil {
		return nil, 0, s.explain(&c.dropped, err)
	}
	return chunk, next, nil
}

func (s *Store) locateChunk(index uint64, n int64) (*checkpoint, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return nil, s.failure
	}
	for _, c := range slices.Backward(s.checkpoints) {
		if c.number != index {
			continue
		}
		if n < 0 || n >= int64(len(c.offsets)) {
			break
		}
		c.keepUntil = s.now() + readerPatience
		return c, nil
	}
	return nil, fmt.Errorf("chunk %d of checkpoint %d: %w", n, index, core.ErrGone)
}
