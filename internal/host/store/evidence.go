package store

import (
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

// evidence lists the stored pieces. Each has a file of its own, apart from the
// log, so that it outlives truncation and SetAside.
type evidence struct {
	mu     sync.Mutex
	files  []vfs.Entry
	stored map[[sha256.Size]byte]string // the files' names
	next   uint64
	saved  map[[sha256.Size]byte]time.Time // of the pieces found at the start
}

func (v *evidence) load(dir vfs.Dir, files []vfs.Entry) error {
	v.files, v.stored, v.saved = files, map[[sha256.Size]byte]string{}, map[[sha256.Size]byte]time.Time{}
	for _, e := range files {
		number, piece, err := readSmall(dir, evidencePrefix, e)
		if err != nil {
			return err
		}
		digest := sha256.Sum256(piece)
		v.stored[digest], v.saved[digest], v.next = e.Name, e.Modified, number+1
	}
	return nil
}

// Evidence implements core.Store. It works even after a failed write.
func (s *Store) Evidence() ([][]byte, error) {
	s.evidence.mu.Lock()
	defer s.evidence.mu.Unlock()
	var pieces [][]byte
	for _, e := range s.evidence.files {
		_, piece, err := readSmall(s.dir, evidencePrefix, e)
		if err != nil {
			return nil, err
		}
		pieces = append(pieces, piece)
	}
	return pieces, nil
}

// EvidenceSaved implements core.Store.
func (s *Store) EvidenceSaved(piece []byte) time.Time { return s.evidence.saved[sha256.Sum256(piece)] }

// SaveEvidence implements core.Store.
func (s *Store) SaveEvidence(piece []byte) error {
	v, digest := &s.evidence, sha256.Sum256(piece)
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := errors.Join(s.failed(), checkSize("evidence", piece)); err != nil || v.stored[digest] != "" {
		return err
	}
	e, err := s.writeSmall(evidencePrefix, v.next, piece)
	if err != nil {
		return err
	}
	v.files, v.stored[digest] = append(v.files, e), e.Name
	v.next++
	return nil
}

// DeleteEvidence implements core.Store.
func (s *Store) DeleteEvidence(piece []byte) error {
	v, digest := &s.evidence, sha256.Sum256(piece)
	v.mu.Lock()
	defer v.mu.Unlock()
	name := v.stored[digest]
	if err := s.failed(); err != nil || name == "" {
		return err
	}
	if err := s.dir.Remove(name); err != nil {
		return s.fail(err)
	}
	v.files = slices.DeleteFunc(v.files, func(e vfs.Entry) bool { return e.Name == name })
	delete(v.stored, digest)
	if err := s.dir.Sync(); err != nil {
		return s.fail(err)
	}
	return nil
}
