package dataset

import (
	"cmp"
	"fmt"
	"io"
	"os"
)

// A spool keeps this much in memory, so that a small import needs no disk.
const spoolMemory = 8 << 20

// spool holds bytes in a private file that has no name, so that no kill leaves them behind.
// After its first error it keeps nothing more, and err has that error.
type spool struct {
	file   *os.File
	onDisk int64
	newest []byte // what follows the file's bytes
	err    error
}

func (s *spool) size() int64 { return s.onDisk + int64(len(s.newest)) }

func (s *spool) Write(p []byte) (int, error) {
	if s.err == nil && len(s.newest)+len(p) > spoolMemory {
		s.fail(s.spill())
	}
	if s.err != nil {
		return 0, s.err
	}
	s.newest = append(s.newest, p...)
	return len(p), nil
}

func (s *spool) spill() (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "lockledger-import"); err != nil {
			return err
		}
		if err := os.Remove(s.file.Name()); err != nil {
			return err
		}
	}
	if _, err := s.file.Write(s.newest); err != nil {
		return err
	}
	s.onDisk, s.newest = s.size(), s.newest[:0]
	return nil
}

func (s *spool) fail(err error) {
	if err != nil {
		s.err = cmp.Or(s.err, fmt.Errorf("a large file needs room for two temporary copies; TMPDIR chooses the directory: %w", err))
	}
}

// from reads from the offset to the end. The spool must not be written meanwhile.
func (s *spool) from(offset int64) io.Reader { return io.NewSectionReader(s, offset, s.size()-offset) }

// ReadAt reads bytes that have been written.
func (s *spool) ReadAt(p []byte, offset int64) (n int, err error) {
	if offset < s.onDisk {
		if n, err = s.file.ReadAt(p[:min(int64(len(p)), s.onDisk-offset)], offset); err != nil {
			s.fail(err)
			return n, s.err
		}
	}
	return n + copy(p[n:], s.newest[max(offset-s.onDisk, 0):]), nil
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close() // its bytes are of no more use
	}
}
