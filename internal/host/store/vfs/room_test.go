package vfs

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAShortageOfInodesIsNamed(t *testing.T) {
	for _, c := range []struct {
		volume unix.Statfs_t
		short  bool
	}{
		{unix.Statfs_t{Files: 1e6, Ffree: 2}, true},
		{unix.Statfs_t{Files: 1e6, Ffree: 1e5}, false},
		{unix.Statfs_t{}, false}, // Btrfs
	} {
		room := roomOf(&c.volume)
		err := room.explain(unix.ENOSPC)
		if room.FewInodes() != c.short || strings.Contains(err.Error(), "inodes") != c.short || !errors.Is(err, unix.ENOSPC) {
			t.Errorf("with %d of %d inodes free, FewInodes is %t and the error is %q", c.volume.Ffree, c.volume.Files, room.FewInodes(), err)
		}
	}
}

func TestEachShortageIsLoggedOnce(t *testing.T) {
	var w RoomWarner
	for i, step := range []struct {
		room Room
		want string
	}{
		{Room{Bytes: 50 << 30, Inodes: 1e6}, ""},
		{Room{Bytes: 50 << 30, Inodes: 900}, "free_inodes=900"},
		{Room{Bytes: 50 << 30, Inodes: 1100}, ""},
		{Room{Bytes: 1 << 20, Inodes: 900}, "free_mib=1"},
		{Room{Bytes: 1 << 20, Inodes: 1e6}, ""},
		{Room{Bytes: 1 << 20, Inodes: 2}, "free_inodes=2"},
	} {
		var said strings.Builder
		w.Note(slog.New(slog.NewTextHandler(&said, nil)), step.room)
		if got := said.String(); !strings.Contains(got, step.want) || strings.Count(got, "\n") != min(len(step.want), 1) {
			t.Errorf("step %d logged %q, want %q", i, got, step.want)
		}
	}
}
