package store

import (
	"bytes"
	"fmt"

	"github.com/lockledger/lockledger/internal/core"
)

// marker is memory that outlives the process but not the machine's boot.
type marker interface {
	get() []byte
	// set fails only if an earlier marker of this process stays valid.
	set(b []byte) error
	// trouble says why the last set kept nothing.
	trouble() error
	// stuck reports whether there is a marker that this process cannot change.
	stuck() bool
	close() error
}

// Marker implements core.Store.
func (s *Store) Marker() []byte { return s.marker.get() }

// SetMarker implements core.Store.
func (s *Store) SetMarker(b []byte) error {
	if b != nil {
		if err := s.noteMachine(); err != nil {
			return err
		}
	}
	return s.AmendMarker(b)
}

// AmendMarker implements core.Store.
func (s *Store) AmendMarker(b []byte) error {
	if len(b) > core.MaxMarker {
		return fmt.Errorf("a marker of %d bytes is over the limit of %d", len(b), core.MaxMarker)
	}
	if b != nil && s.markedOn == "" { // a newcomer's marker can give this machine a seat
		if err := s.noteMachine(); err != nil {
			return err
		}
	}
	return s.marker.set(b)
}

// MarkerError says why the machine does not keep the marker, if it does not.
// The node runs on without one, and recovers at its next start as after a reboot.
func (s *Store) MarkerError() error { return s.marker.trouble() }

// variableMarker lives in a simulator's variable. Without one it keeps nothing.
type variableMarker struct{ kept *[]byte }

func (m variableMarker) get() []byte {
	if m.kept == nil {
		return nil
	}
	return bytes.Clone(*m.kept)
}

func (m variableMarker) set(b []byte) error {
	if m.kept != nil {
		*m.kept = bytes.Clone(b)
	}
	return nil
}

func (variableMarker) trouble() error { return nil }
func (variableMarker) stuck() bool    { return false }
func (variableMarker) close() error   { return nil }
