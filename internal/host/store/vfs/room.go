package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"

	"golang.org/x/sys/unix"
)

// A volume with less than this free is nearly full.
const (
	lowBytes  = 1 << 30
	lowInodes = 1000
)

// Room is what a volume has free. Each file takes one inode.
type Room struct {
	Bytes  int64
	Size   int64 // of the whole volume
	Inodes int64 // math.MaxInt64 on a file system that makes them as it goes, such as Btrfs
}

// RoomAt measures the volume that holds path.
func RoomAt(path string) (Room, error) {
	var st unix.Statfs_t
	if err := unix.Statfs(path, &st); err != nil {
		return Room{}, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	return roomOf(&st), nil
}

func roomOf(st *unix.Statfs_t) Room {
	r := Room{Bytes: available(st), Size: size(st), Inodes: math.MaxInt64}
	if st.Files != 0 {
		r.Inodes = int64(min(st.Ffree, math.MaxInt64))
	}
	return r
}

// FewInodes reports whether the volume is about to refuse new files, however many bytes it has free.
func (r Room) FewInodes() bool { return r.Inodes < lowInodes }

// explain adds the cause to a refusal of a new file, where "no space left on device" would mislead.
func (r Room) explain(err error) error {
	if errors.Is(err, unix.ENOSPC) && r.FewInodes() {
		return fmt.Errorf("%w (the volume has %d free inodes; see `df -i`)", err, r.Inodes)
	}
	return err
}

// RoomWarner logs when a volume becomes nearly full. It warns again only after the volume has had twice that room.
type RoomWarner struct{ bytes, inodes bool }

// Note takes the latest measurement.
func (w *RoomWarner) Note(log *slog.Logger, r Room) {
	if newlyBelow(&w.bytes, r.Bytes, lowBytes) {
		log.Warn("the disk is nearly full; this process stops when it cannot write", "free_mib", r.Bytes>>20)
	}
	if newlyBelow(&w.inodes, r.Inodes, lowInodes) {
		log.Warn("the disk is nearly out of inodes; this process stops when it cannot make a file", "free_inodes", r.Inodes)
	}
}

func newlyBelow(warned *bool, free, low int64) bool {
	was := *warned
	*warned = free < low || was && free < 2*low
	return *warned && !was
}
