//go:build !linux

package vfs

import "golang.org/x/sys/unix"

var unreadable = []unix.Errno{unix.EIO}

func available(st *unix.Statfs_t) int64 { return int64(uint64(st.Bavail) * uint64(st.Bsize)) }

func size(st *unix.Statfs_t) int64 { return int64(uint64(st.Blocks) * uint64(st.Bsize)) }

// Flush leaves the work to the kernel. Sync is os.File's, which on macOS also
// empties the drive's cache.
func (f osFile) Flush(_, _ int64) error { return nil }
