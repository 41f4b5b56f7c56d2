package store

import (
	"errors"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

// loadService does without a damaged file, which the next save replaces. No promise of the witness rests on it.
func (s *Store) loadService(files []vfs.Entry) error {
	if err := s.service.load(s.dir, servicePrefix, files); !errors.Is(err, core.ErrDamaged) {
		return err
	}
	return nil
}

// Service implements core.Store.
func (s *Store) Service() []byte { return s.service.read() }

// SaveService implements core.Store.
func (s *Store) SaveService(record []byte) error {
	return s.replace(&s.service, servicePrefix, "the record of service", record)
}
