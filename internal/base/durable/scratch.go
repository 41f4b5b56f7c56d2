package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

const scratchPrefix = ".lockledger-scratch-"

// IsScratch reports whether a name in a directory is that of a Scratch.
func IsScratch(name string) bool { return strings.HasPrefix(name, scratchPrefix) }

// Scratch is a directory for unfinished work. Its process holds a lock beside
// it. So if that is killed, the next to make a Scratch in the same place can tell,
// and removes it.
type Scratch struct {
	Dir  string
	lock *os.File
}

// NewScratch makes an empty directory under parent, for this user alone.
func NewScratch(parent string) (*Scratch, error) {
	sweep(parent)
	for {
		outer, err := os.MkdirTemp(parent, scratchPrefix)
		if err != nil {
			return nil, err
		}
		s, err := occupy(outer, os.O_CREATE)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EWOULDBLOCK) {
			continue // another's sweep came between the two steps
		} else if err != nil {
			os.Remove(filepath.Join(outer, "lock"))
			os.Remove(outer)
			return nil, err
		}
		if err := os.Mkdir(s.Dir, 0o700); err != nil {
			return nil, errors.Join(err, s.Remove())
		}
		return s, nil
	}
}

func occupy(outer string, flag int) (*Scratch, error) {
	lock, err := os.OpenFile(filepath.Join(outer, "lock"), os.O_RDWR|flag, 0o600)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		_, err = os.Stat(lock.Name()) // its last holder may have removed it
	}
	if err != nil {
		lock.Close()
		return nil, err
	}
	return &Scratch{filepath.Join(outer, "work"), lock}, nil
}

// sweep leaves what it cannot remove for the next time, and other users' directories alone.
func sweep(parent string) {
	entries, _ := os.ReadDir(parent)
	for _, e := range entries {
		if !IsScratch(e.Name()) || !isOwnDir(e) {
			continue
		}
		outer := filepath.Join(parent, e.Name())
		if s, err := occupy(outer, 0); err == nil {
			s.Discard()
		} else {
			os.Remove(outer) // only if it is empty, and so has no lock
		}
	}
}

func isOwnDir(e fs.DirEntry) bool {
	info, err := e.Info()
	return err == nil && info.IsDir() && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}

// Remove discards all that has not been moved out, which Dir itself may have been.
func (s *Scratch) Remove() error {
	if err := os.RemoveAll(s.Dir); err != nil {
		s.lock.Close() // it stays, so that a sweep tries again
		return err
	}
	s.Keep()
	return nil
}

// Discard is Remove, for those who leave a failure to the next sweep.
func (s *Scratch) Discard() { _ = s.Remove() }

// Keep leaves Dir for good, if it is still there.
func (s *Scratch) Keep() {
	os.Remove(s.lock.Name())
	s.lock.Close()
	os.Remove(filepath.Dir(s.Dir))
}
