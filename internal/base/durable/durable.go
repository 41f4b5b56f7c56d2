// Package durable makes files and directories that outlast a power cut. Syncing
// a file does not save its name: that takes a sync of its directory, which
// neither package os nor renameio makes.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// SyncName saves the name of a file or directory that has just been made or renamed.
func SyncName(path string) error {
	dir, err := os.Open(filepath.Dir(filepath.Clean(path)))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// MakeDir is os.MkdirAll, for this user alone.
func MakeDir(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return os.MkdirAll(path, 0o700) // which says what is wrong, unless it is a directory
	}
	if err := MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncName(path)
}

// WriteFile replaces a file in one step. One that was there keeps its permissions.
func WriteFile(path string, data []byte, perm os.FileMode) error {
	f, err := create(path, renameio.WithPermissions(perm), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	return f.fill(data)
}

// WriteNew is WriteFile for a name that must be free.
func WriteNew(path string, data []byte, perm os.FileMode) error {
	f, err := create(path, renameio.WithPermissions(perm))
	if err != nil {
		return err
	}
	f.Exclusive = true
	return f.fill(data)
}

func (f *File) fill(data []byte) error {
	defer f.Abort()
	if _, err := f.Write(data); err != nil {
		return err
	}
	return f.Commit()
}

// File appears under its name, whole, at Commit.
type File struct {
	// Exclusive makes Commit fail, with fs.ErrExist, if the name is taken by then.
	Exclusive bool

	pending *renameio.PendingFile
	scratch *Scratch
	path    string
	// written bytes have been given to Write, and flushed ones to the device.
	written, flushed int64
}

// Left to Commit, half a gigabyte held up a witness's syncs on the same disk for 100 ms.
const flushEvery = 1 << 20

// Create starts a file for this user alone.
func Create(path string) (*File, error) { return create(path, renameio.WithPermissions(0o600)) }

func create(path string, options ...renameio.Option) (_ *File, err error) {
	f := &File{path: path}
	if f.scratch, err = NewScratch(filepath.Dir(path)); err == nil {
		if f.pending, err = renameio.NewPendingFile(path, append(options, renameio.WithTempDir(f.scratch.Dir))...); err == nil {
			return f, nil
		}
		f.scratch.Discard()
	}
	if failed, ok := errors.AsType[*fs.PathError](err); ok {
		failed.Op, failed.Path = "create", path // not the temporary name, which means nothing to the user
	}
	return nil, err
}

func (f *File) Write(b []byte) (int, error) {
	n, err := f.pending.Write(b)
	f.written += int64(n)
	if err == nil && f.written-f.flushed >= flushEvery {
		err, f.flushed = os.NewSyscallError("sync_file_range", Flush(int(f.pending.Fd()), f.flushed, f.written-f.flushed)), f.written
	}
	return n, err
}

// Commit replaces whatever had the name, unless the file is Exclusive.
func (f *File) Commit() error {
	defer f.Abort()
	publish := f.pending.CloseAtomicallyReplace
	if f.Exclusive {
		publish = f.publishNew
	}
	if err := publish(); err != nil {
		return err
	}
	return SyncName(f.path)
}

var link = os.Link

// publishNew links, since NFS cannot rename without replacing. FAT and many
// mounted buckets have no links, so there an empty file holds the name for the rename.
func (f *File) publishNew() error {
	if err := f.pending.Sync(); err != nil {
		return err
	}
	if link(f.pending.Name(), f.path) == nil {
		return nil
	}
	holder, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err = errors.Join(holder.Close(), f.pending.CloseAtomicallyReplace()); err != nil {
		os.Remove(f.path)
	}
	return err
}

// Abort discards the file, unless it has been committed.
func (f *File) Abort() {
	_ = f.pending.Cleanup()
	f.scratch.Discard()
}
