package store

import (
	"bytes"
	"errors"
	"sync"

	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

// members is the record of the shard's hand-overs and orders. It has a file of
// its own, which is replaced whole, so that it outlives truncation and SetAside.
type members struct {
	mu     sync.Mutex
	record []byte
}

func (m *members) load(dir vfs.Dir, files []vfs.Entry) (err error) {
	for _, e := range files {
		if _, m.record, err = readSmall(dir, membersPrefix, e); err != nil {
			return err
		}
	}
	return nil
}

// Members implements core.Store.
func (s *Store) Members() []byte {
	s.members.mu.Lock()
	defer s.members.mu.Unlock()
	return bytes.Clone(s.members.record)
}

// SaveMembers implements core.Store.
func (s *Store) SaveMembers(record []byte) error {
	s.members.mu.Lock()
	defer s.members.mu.Unlock()
	if err := errors.Join(s.failed(), checkSize("the record of hand-overs", record)); err != nil {
		return err
	}
	if _, err := s.writeSmall(membersPrefix, 0, record); err != nil {
		return err
	}
	s.members.record = bytes.Clone(record)
	return nil
}
