package store

import (
	"bytes"
	"errors"
	"sync"

	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

// single is a record with a file of its own, which is replaced whole. So it outlives truncation and SetAside.
type single struct {
	mu     sync.Mutex
	record []byte
}

func (m *single) load(dir vfs.Dir, prefix string, files []vfs.Entry) (err error) {
	for _, e := range withPrefix(files, prefix) {
		if _, m.record, err = readSmall(dir, prefix, e); err != nil {
			return err
		}
	}
	return nil
}

func (m *single) read() []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return bytes.Clone(m.record)
}

func (s *Store) replace(m *single, prefix, what string, record []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := errors.Join(s.failed(), checkSize(what, record)); err != nil {
		return err
	}
	if _, err := s.writeSmall(prefix, 0, record); err != nil {
		return err
	}
	m.record = bytes.Clone(record)
	return nil
}
