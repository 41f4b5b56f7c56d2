package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/lockledger/lockledger/internal/core"
)

// machineFile names the machine that has this disk's marker. Peers may still
// confirm that marker, so nobody can vouch for the disk anywhere else.
const machineFile = "machine"

// MovedError refuses the operator's word for a disk whose marker may be on another machine.
type MovedError struct{ From string }

func (e *MovedError) Error() string {
	return fmt.Sprintf("this disk was last in good standing on another machine, %q, which may still have its marker", e.From)
}

// checkMachine reads where the marker is, and holds a vouched start to it.
func (s *Store) checkMachine() error {
	if s.opts.Machine == "" {
		return nil
	}
	switch name, err := readAt(named{s.dir, machineFile}, make([]byte, blockSize), 0); {
	case err == nil:
		s.markedOn = string(name)
	case errors.Is(err, core.ErrDamaged):
		s.markedOn = "unknown"
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	if !s.opts.Vouched {
		return nil
	}
	if s.markedOn != "" && s.markedOn != s.opts.Machine && s.markedOn != s.opts.Rebooted {
		return &MovedError{s.markedOn}
	}
	// The same goes for a marker here that this process cannot replace. Any other stays until
	// the word has been accepted, since a plain start may yet need it.
	if s.marker.stuck() {
		return errors.New("an earlier marker on this machine cannot be replaced; make /dev/shm writable, or reboot")
	}
	return nil
}

// noteMachine precedes the first marker on a machine.
func (s *Store) noteMachine() error {
	if s.markedOn == s.opts.Machine {
		return nil
	}
	f, err := s.create(machineFile, s.rand(), []byte(s.opts.Machine))
	if err != nil {
		return err
	}
	s.markedOn = s.opts.Machine
	return f.Close()
}
