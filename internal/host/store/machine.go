package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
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
	if f, err := s.dir.Open(machineFile); err == nil {
		name, err := io.ReadAll(io.NewSectionReader(f, 0, blockSize))
		if err := errors.Join(err, f.Close()); err != nil {
			return err
		}
		s.markedOn = string(name)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !s.opts.Vouched {
		return nil
	}
	if s.markedOn != "" && s.markedOn != s.opts.Machine && s.markedOn != s.opts.Rebooted {
		return &MovedError{s.markedOn}
	}
	// The same goes for a marker here that this process cannot replace.
	if err := s.marker.set(nil); err != nil {
		return err
	}
	if s.marker.stuck() {
		return errors.New("an earlier marker on this machine cannot be removed; make /dev/shm writable, or reboot")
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
