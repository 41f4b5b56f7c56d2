// Package vfs is the little that a store needs of a file system.
package vfs

import (
	"io"
	"time"
)

// Dir is one directory, which its opener has to itself. A change to its names
// is durable only after Sync; until then a crash keeps any subset of them.
type Dir interface {
	// Create makes an empty file, and fails if the name is taken.
	Create(name string) (File, error)
	// Open opens a file for reading and writing.
	Open(name string) (File, error)
	// List returns the regular files, sorted by name.
	List() ([]Entry, error)
	// ListSubdirs returns, as SUBDIRECTORY/NAME, the files that it can find in the subdirectories whose names start with prefix.
	ListSubdirs(prefix string) []Entry
	// MakeSubdir makes a subdirectory whose name starts with prefix, and returns the name.
	MakeSubdir(prefix string) (string, error)
	// Rename is atomic. The new name may be SUBDIRECTORY/NAME.
	Rename(from, to string) error
	Remove(name string) error
	Sync() error
	// Free returns how many more bytes fit.
	Free() (int64, error)
	io.Closer
}

// Entry describes a file.
type Entry struct {
	Name string
	Size int64
	// Modified is zero on a disk that has no clock.
	Modified time.Time
}

// File is an open file. A change is durable only after Sync; until then a crash
// keeps any subset of the changed sectors, each either old or new.
// Opening or reading what the disk has lost gives core.ErrDamaged.
type File interface {
	io.ReaderAt
	io.WriterAt
	Truncate(size int64) error
	// Sync may, when it fails, leave changes readable that no later Sync saves.
	Sync() error
	// Flush hands a range to the device and waits for it, so that dirty pages
	// do not pile up. It makes nothing durable.
	Flush(offset, n int64) error
	io.Closer
}
