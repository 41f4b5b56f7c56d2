package store

import (
	"errors"

	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

// This file reads and writes the files that hold a single record.

func readSmall(dir vfs.Dir, prefix string, e vfs.Entry) (number uint64, body []byte, err error) {
	f, err := dir.Open(e.Name)
	if err != nil {
		return 0, nil, err
	}
	buf, err := readAt(f, make([]byte, e.Size), 0)
	if err := errors.Join(err, f.Close()); err != nil {
		return 0, nil, err
	}
	h, err := decodeFileHeader(e.Name, buf)
	if err != nil {
		return 0, nil, err
	}
	r, ok := decodeRecord(buf[fileHeaderSize:], h.salt, fileHeaderSize)
	if !ok || e.Name != fileName(prefix, h.number) {
		return 0, nil, damaged(e.Name, "bad record")
	}
	return h.number, r.body, nil
}

// writeSmall makes or replaces such a file, durably.
func (s *Store) writeSmall(prefix string, number uint64, body []byte) (vfs.Entry, error) {
	h, name := fileHeader{number, s.rand()}, fileName(prefix, number)
	buf := record{kind: kindData, body: body}.append(h.encode(), h.salt, fileHeaderSize)
	f, err := s.create(name, h.salt, buf)
	if err == nil {
		err = f.Close()
	}
	return vfs.Entry{Name: name, Size: int64(len(buf))}, s.fail(err)
}
