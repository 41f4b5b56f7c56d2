package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/trace"
	"github.com/lockledger/lockledger/internal/core"
	"golang.org/x/sys/unix"
)

// ErrInUse means that somebody else has the directory open.
var ErrInUse = errors.New("in use by another process")

type osDir struct{ *os.File }

type osFile struct{ *os.File }

// OpenDir opens and locks a real directory, and creates it if it is missing.
func OpenDir(path string) (Dir, error) {
	if err := durable.MakeDir(path); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrInUse
		}
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), f.Close())
	}
	return osDir{f}, nil
}

// Close unlocks first. A child that has been forked, and has yet to exec, shares the lock and would keep it.
func (d osDir) Close() error {
	return errors.Join(unix.Flock(int(d.Fd()), unix.LOCK_UN), d.File.Close())
}

func (d osDir) path(name string) string { return filepath.Join(d.Name(), name) }

func (d osDir) open(name string, flag int) (File, error) {
	defer trace.Disk(trace.Names, trace.Now())
	f, err := os.OpenFile(d.path(name), os.O_RDWR|flag, 0o600)
	if err != nil {
		return nil, d.explain(asDamage(err))
	}
	return osFile{f}, nil
}

func (f osFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	return n, asDamage(err)
}

// asDamage marks the errors by which a disk or a file system says that it has lost a file's bytes.
func asDamage(err error) error {
	if errno, ok := errors.AsType[unix.Errno](err); ok && slices.Contains(unreadable, errno) {
		return fmt.Errorf("%w: %w", core.ErrDamaged, err)
	}
	return err
}

func (d osDir) Create(name string) (File, error) { return d.open(name, os.O_CREATE|os.O_EXCL) }
func (d osDir) Open(name string) (File, error)   { return d.open(name, 0) }

func (d osDir) Rename(from, to string) error {
	defer trace.Disk(trace.Names, trace.Now())
	return os.Rename(d.path(from), d.path(to))
}

func (d osDir) Remove(name string) error {
	defer trace.Disk(trace.Names, trace.Now())
	return os.Remove(d.path(name))
}

func (f osFile) Truncate(size int64) error {
	defer trace.Disk(trace.Names, trace.Now())
	return f.File.Truncate(size)
}

func (f osFile) WriteAt(b []byte, offset int64) (int, error) {
	defer trace.Disk(trace.Write, trace.Now())
	return f.File.WriteAt(b, offset)
}

func (d osDir) MakeSubdir(prefix string) (string, error) {
	path, err := os.MkdirTemp(d.Name(), prefix)
	return filepath.Base(path), err
}

func (d osDir) List() ([]Entry, error) { return d.list("") }

func (d osDir) ListSubdirs(prefix string) (files []Entry) {
	all, _ := os.ReadDir(d.Name())
	for _, e := range all {
		if e.IsDir() && strings.HasPrefix(e.Name(), prefix) {
			inside, _ := d.list(e.Name())
			files = append(files, inside...)
		}
	}
	return files
}

func (d osDir) list(subdir string) ([]Entry, error) {
	all, err := os.ReadDir(d.path(subdir))
	if err != nil {
		return nil, err
	}
	var files []Entry
	for _, e := range all {
		switch info, err := e.Info(); {
		case errors.Is(err, fs.ErrNotExist): // removed meanwhile
		case errors.Is(asDamage(err), core.ErrDamaged): // as whoever needs it will find
			files = append(files, Entry{Name: filepath.Join(subdir, e.Name())})
		case err != nil:
			return nil, err
		case info.Mode().IsRegular():
			files = append(files, Entry{filepath.Join(subdir, e.Name()), info.Size(), info.ModTime()})
		}
	}
	return files, nil
}

func (d osDir) Free() (int64, error) {
	room, err := RoomAt(d.Name())
	return room.Bytes, err
}

// explain says why a file could not be made, if the volume's room tells.
func (d osDir) explain(err error) error {
	if room, unknown := RoomAt(d.Name()); unknown == nil {
		return room.explain(err)
	}
	return err
}
