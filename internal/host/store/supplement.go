package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/lockledger/lockledger/internal/core"
)

// Supplements follow a checkpoint in its file. The log names none of them, and keeps all since the
// checkpoint. So one that is torn, damaged or dropped costs a start only time, as do those after it.

// supplements is the whole ones of a checkpoint.
type supplements struct {
	core.Supplemented
	chunks []chunkRange
	end    int64 // where the next begins, or zero for the first
	tag    int64 // of the last
	users  int   // that write or read them, and need the file
	rests  bool  // one of those is a writer between two chunks
	closed bool  // they were dropped, so the next would lack those before it
}

// chunkRange is where a record lies.
type chunkRange struct{ start, end int64 }

// nextSupplement is on a fresh block, so that no write touches what is whole.
func (c *checkpoint) nextSupplement() int64 {
	end := fileHeaderSize + max(c.size, c.supplements.end)
	return (end+blockSize-1)/blockSize*blockSize - fileHeaderSize
}

// sealSize is the body of a supplement's last record: the tag of the one before, and the bytes of log since the checkpoint.
const sealSize = 16

// loadSupplements verifies those that the file has. A witness's count only if the log reaches them.
func (c *checkpoint) loadSupplements(f io.ReaderAt, last uint64) error {
	var chunks []chunkRange
	var tag int64
	var buf []byte
	for offset := c.nextSupplement(); ; {
		r, err := c.readRecord(f, &buf, offset, c.room-fileHeaderSize)
		if errors.Is(err, core.ErrDamaged) {
			return nil
		} else if err != nil {
			return err
		}
		// Where an unfinished one was written over, some of its records may still be whole.
		if tag = cmp.Or(tag, r.synced); r.synced != tag {
			return nil
		}
		if end := offset + r.size(); r.kind == kindData {
			chunks, offset = append(chunks, chunkRange{offset, end}), end
			continue
		}
		if len(r.body) != sealSize || int64(le.Uint64(r.body)) != c.supplements.tag || r.kind == kindCommit && r.index > last {
			return nil
		}
		c.supplements.add(r, offset, chunks)
		chunks, tag, offset = nil, 0, c.nextSupplement()
	}
}

// add takes in a supplement by its last record.
func (p *supplements) add(seal record, offset int64, chunks []chunkRange) {
	p.Supplemented = core.Supplemented{Index: seal.index, Logged: int64(le.Uint64(seal.body[8:]))}
	p.chunks, p.end, p.tag = append(p.chunks, chunks...), offset+seal.size(), seal.synced
}

// Supplemented implements core.Store.
func (s *Store) Supplemented() core.Supplemented {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.checkpoints) == 0 {
		return core.Supplemented{}
	}
	return s.checkpoints[len(s.checkpoints)-1].supplements.Supplemented
}

// useSupplements keeps the newest checkpoint's file as it is, until done is called. That must be of the batch given.
func (s *Store) useSupplements(index uint64) (c *checkpoint, done func(), _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return nil, nil, s.failure
	}
	if len(s.checkpoints) == 0 || s.checkpoint.number != index {
		return nil, nil, fmt.Errorf("checkpoint %d: %w", index, core.ErrGone)
	}
	c = s.checkpoints[len(s.checkpoints)-1]
	c.supplements.users++
	return c, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		c.supplements.users--
	}, nil
}

// DropSupplements implements core.Store.
func (s *Store) DropSupplements() error {
	s.tidying.Lock()
	defer s.tidying.Unlock()
	return s.drain(s.dropSupplements)
}

// dropSupplements cuts a file back to its checkpoint, and reports whether any had more.
// That ends one that is being written, since it may rest for as long as a burst fills the disk with log.
func (s *Store) dropSupplements() (bool, error) {
	s.mu.Lock()
	i := slices.IndexFunc(s.checkpoints, func(c *checkpoint) bool {
		p := &c.supplements
		return p.users == 0 && c.room > fileHeaderSize+c.size || p.users == 1 && p.rests && !p.closed
	})
	if i < 0 {
		s.mu.Unlock()
		return false, nil
	}
	c := s.checkpoints[i]
	c.supplements, c.room = supplements{closed: true, users: c.supplements.users}, fileHeaderSize+c.size
	s.mu.Unlock()
	f, err := s.dir.Open(c.name())
	if err != nil {
		return false, err
	}
	return true, errors.Join(f.Truncate(fileHeaderSize+c.size), f.Close())
}

type supplementWriter struct {
	appender
	c      *checkpoint
	done   func() // nil once it has finished
	seal   record
	offset int64 // of the next record
	chunks []chunkRange
	packed []byte
}

// NewSupplement implements core.Store.
func (s *Store) NewSupplement(index uint64, to core.Supplemented) (core.StateWriter, error) {
	c, done, err := s.useSupplements(index)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	p, offset, room := c.supplements, c.nextSupplement(), c.room
	s.mu.Unlock()
	if p.closed || p.users > 1 {
		done()
		return nil, fmt.Errorf("the supplements of checkpoint %d: %w", index, core.ErrGone)
	}
	f, err := s.dir.Open(c.name())
	if err != nil {
		done()
		return nil, s.fail(err)
	}
	seal := record{synced: int64(s.rand() | 1), index: to.Index, body: le.AppendUint64(le.AppendUint64(nil, uint64(p.tag)), uint64(to.Logged))}
	return &supplementWriter{appender: appender{store: s, file: f, written: fileHeaderSize + offset, room: room}, c: c, done: done, seal: seal, offset: offset}, nil
}

// add appends a record. The node can do without it, so it may not take the last of the room.
func (w *supplementWriter) add(r record) error {
	if w.done == nil {
		return errFinished
	}
	s, dropped := w.store, w.rest(false)
	defer w.rest(true)
	growth := max(fileHeaderSize+w.offset+r.size()-w.room, 0)
	if err := errors.Join(s.failed(), s.makeRoom(growth)); err != nil {
		return err
	}
	if room, err := s.room(); err != nil {
		return s.fail(err)
	} else if room < growth || dropped {
		return fmt.Errorf("no room for a supplement: %w", core.ErrGone)
	}
	w.buf, w.offset = r.append(w.buf, w.c.salt, w.offset), w.offset+r.size()
	return w.flushSteps()
}

// rest says whether the writer rests, and reports whether the supplements have been dropped.
func (w *supplementWriter) rest(rests bool) (dropped bool) {
	w.store.mu.Lock()
	defer w.store.mu.Unlock()
	w.c.supplements.rests = rests
	return w.c.supplements.closed
}

func (w *supplementWriter) Write(chunk []byte) error {
	if err := checkSize("a chunk", chunk); err != nil {
		return err
	}
	w.packed = s2.Encode(w.packed[:cap(w.packed)], chunk)
	r := record{kind: kindData, synced: w.seal.synced, body: w.packed}
	w.chunks = append(w.chunks, chunkRange{w.offset, w.offset + r.size()})
	return w.add(r)
}

func (w *supplementWriter) Commit() error { return w.finish(kindCommit) }

func (w *supplementWriter) Install() error { return w.finish(kindInstall) }

func (w *supplementWriter) finish(k kind) error {
	defer w.Abort()
	offset := w.offset
	w.seal.kind = k
	if err := w.add(w.seal); err != nil {
		return err
	}
	if err := w.sync(); err != nil {
		return err
	}
	w.store.mu.Lock()
	defer w.store.mu.Unlock()
	if !w.c.supplements.closed {
		w.c.supplements.add(w.seal, offset, w.chunks)
	}
	return nil
}

func (w *supplementWriter) Abort() {
	if w.done == nil {
		return
	}
	_ = w.file.Close() // what matters has been synced
	w.store.mu.Lock()
	w.c.room, w.c.supplements.rests = w.room, false // if it was dropped, it may have written on, and is cut back again
	w.store.mu.Unlock()
	w.done()
	w.done = nil
}
