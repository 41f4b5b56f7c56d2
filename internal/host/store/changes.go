package store

import (
	"errors"
	"slices"
	"sort"
	"sync"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

// This file keeps the pages of the change feed. Other witnesses have them too, and the archive can make
// them again. So they are the first to give way on a full disk, and one that is damaged counts as gone.

var errNoRoom = errors.New("the disk is nearly full")

// changes is the files of pages, oldest first.
type changes struct {
	mu    sync.Mutex
	files []*changesFile
	open  vfs.File // the last file, unless that is finished
	next  uint64   // the number of the next file
	buf   []byte
}

type changesFile struct {
	fileHeader
	size  int64 // which is more than its pages take, if it had another use before
	pages []savedPage
}

type savedPage struct {
	last        core.PageEnd
	offset, end int64
}

func (f *changesFile) name() string    { return fileName(changesPrefix, f.number) }
func (f *changesFile) last() savedPage { return f.pages[len(f.pages)-1] }

// loadChanges finds the pages. Only the last file can have a torn one, since each is synced before the next begins.
func (s *Store) loadChanges(files []vfs.Entry) error {
	for i, e := range files {
		if f := s.indexChanges(e, i == len(files)-1); len(f.pages) > 0 && f.last().last.Compare(s.changes.last()) > 0 {
			s.changes.files, s.changes.next = append(s.changes.files, f), f.number+1
		} else if err := s.dir.Remove(e.Name); err != nil {
			return err
		}
	}
	return nil
}

// indexChanges lists a file's pages, up to the first that cannot be read. It cuts a file that
// may be torn off there, or a later start would take the torn page for the one that replaces it.
func (s *Store) indexChanges(e vfs.Entry, mayBeTorn bool) *changesFile {
	found := &changesFile{size: e.Size}
	f, err := s.dir.Open(e.Name)
	if err != nil {
		return found
	}
	defer f.Close()
	if found.fileHeader, err = readFileHeader(e.Name, f); err != nil || found.name() != e.Name {
		return found
	}
	end := int64(fileHeaderSize)
	for {
		head, err := readAt(f, make([]byte, recordHeaderSize), end)
		if err != nil || len(head) < recordHeaderSize || le.Uint64(head) != found.salt || end+recordSize(head) > e.Size {
			break
		}
		last := core.PageEnd{Batch: le.Uint64(head[recordHeaderSize-8:]), Step: le.Uint32(head[recordHeaderSize-16:])}
		page := savedPage{last: last, offset: end, end: end + recordSize(head)}
		if mayBeTorn && readPage(f, found.salt, page) == nil {
			break
		}
		found.pages, end = append(found.pages, page), page.end
	}
	if mayBeTorn {
		if found.size = end; errors.Join(f.Truncate(end), f.Sync()) != nil {
			found.pages = nil
		}
	}
	return found
}

// readPage returns nil if the page is damaged, or its file has been put to another use.
func readPage(f vfs.File, salt uint64, p savedPage) []byte {
	b, _ := readAt(f, make([]byte, p.end-p.offset), p.offset)
	r, _ := decodeRecord(b, salt, p.offset)
	return r.body
}

func (c *changes) last() core.PageEnd {
	if len(c.files) == 0 {
		return core.PageEnd{}
	}
	return c.files[len(c.files)-1].last().last
}

// ChangesSaved implements core.Store.
func (s *Store) ChangesSaved() uint64 {
	s.changes.mu.Lock()
	defer s.changes.mu.Unlock()
	return s.changes.last().Batch
}

// ReadChanges implements core.Store.
func (s *Store) ReadChanges(least core.PageEnd) ([]byte, core.PageEnd) {
	file, page := s.changes.find(least)
	if file == nil {
		return nil, page.last
	}
	f, err := s.dir.Open(file.name())
	if err != nil {
		return nil, page.last
	}
	defer f.Close()
	return readPage(f, file.salt, page), page.last
}

func (c *changes) find(least core.PageEnd) (*changesFile, savedPage) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.files {
		if f.last().last.Compare(least) >= 0 {
			return f, f.pages[sort.Search(len(f.pages), func(i int) bool { return f.pages[i].last.Compare(least) >= 0 })]
		}
	}
	return nil, savedPage{}
}

// SaveChanges implements core.Store.
func (s *Store) SaveChanges(last core.PageEnd, page []byte) error {
	c := &s.changes
	c.mu.Lock()
	defer c.mu.Unlock()
	if last.Compare(c.last()) <= 0 {
		return nil
	}
	room, err := s.room()
	if err = errors.Join(err, s.failed(), checkSize("a page of changes", page)); err != nil {
		return err
	} else if room < int64(len(page)) {
		return errNoRoom
	}
	if err := s.appendPage(last, page); err != nil {
		return errors.Join(err, c.finish())
	}
	if c.files[len(c.files)-1].last().end >= s.opts.SegmentBytes {
		return c.finish()
	}
	return nil
}

// appendPage writes in small steps, so that no sync of the log waits behind much of it.
func (s *Store) appendPage(last core.PageEnd, page []byte) (err error) {
	c := &s.changes
	var file *changesFile
	var at int64
	buf := c.buf[:0]
	if c.open != nil {
		file = c.files[len(c.files)-1]
		at = file.last().end
	} else {
		file = &changesFile{fileHeader: fileHeader{c.next, s.rand()}}
		c.next++
		if c.open, file.size, err = s.newFile(&s.oldSegments, file.name()); err != nil {
			return err
		}
		if err := s.dir.Sync(); err != nil {
			return err
		}
		buf = append(buf, file.encode()...)
	}
	offset := at + int64(len(buf))
	if buf = (record{kind: kindData, synced: int64(last.Step), index: last.Batch, body: page}).append(buf, file.salt, offset); len(buf) <= 2*core.ChangesPerPage {
		c.buf = buf
	}
	for piece := range slices.Chunk(buf, stepBytes) {
		if _, err := c.open.WriteAt(piece, at); err != nil {
			return err
		}
		if err := c.open.Flush(at, int64(len(piece))); err != nil {
			return err
		}
		at += int64(len(piece))
	}
	if len(file.pages) == 0 {
		c.files = append(c.files, file)
	}
	file.pages, file.size = append(file.pages, savedPage{last, offset, at}), max(file.size, at)
	return nil
}

// finish syncs and closes the open file, if there is one.
func (c *changes) finish() error {
	if c.open == nil {
		return nil
	}
	return errors.Join(c.open.Sync(), c.close())
}

// SyncChanges implements core.Store.
func (s *Store) SyncChanges() error {
	s.changes.mu.Lock()
	defer s.changes.mu.Unlock()
	if s.changes.open == nil {
		return nil
	}
	return s.changes.open.Sync()
}

// DropChanges implements core.Store.
func (s *Store) DropChanges() error {
	return s.drain(func() (bool, error) { return s.trimChanges(0) })
}

// trimChanges drops the oldest file, if all together take more than limit.
func (s *Store) trimChanges(limit int64) (dropped bool, err error) {
	c := &s.changes
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.files {
		limit -= f.size
	}
	if limit >= 0 || len(c.files) == 0 {
		return false, nil
	}
	oldest := c.files[0]
	if c.files = c.files[1:]; len(c.files) == 0 {
		err = c.close()
	}
	return true, errors.Join(err, s.retire(oldest.name(), oldest.salt, oldest.size))
}

// close needs c.mu.
func (c *changes) close() error {
	f := c.open
	if c.open = nil; f == nil {
		return nil
	}
	return f.Close()
}
