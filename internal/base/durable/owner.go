package durable

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// This file lets one user save files in a directory that another goes on using.

// WriteLike is WriteFile for a file that everybody who can read model must be able to read.
// If this user cannot make it so, it writes nothing.
func WriteLike(path string, data []byte, model fs.FileInfo) error {
	f, err := create(path, renameio.WithStaticPermissions(model.Mode().Perm()))
	if err != nil {
		return err
	}
	defer f.Abort()
	if err := f.pending.Chown(ownerOf(model)); err != nil && model.Mode()&0o444 != 0o444 {
		return err
	}
	return f.fill(data)
}

// LeaveToOwner gives what root has just made to the owner of the directory that it is in. Other users cannot.
func LeaveToOwner(path string) error {
	dir, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return err
	}
	if user, group := ownerOf(dir); os.Geteuid() == 0 && user != 0 {
		return os.Lchown(path, user, group)
	}
	return nil
}

func ownerOf(info fs.FileInfo) (user, group int) {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return int(stat.Uid), int(stat.Gid)
}
