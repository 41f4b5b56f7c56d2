package vfs

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lockledger/lockledger/internal/core"
)

func TestFreeSpaceIsCountedInFragments(t *testing.T) {
	if got := available(&unix.Statfs_t{Bavail: 10, Frsize: 4096, Bsize: 1 << 20}); got != 40960 {
		t.Errorf("got %d bytes", got)
	}
}

// Reading a process's memory at address 0 gives a real EIO.
func TestReadErrorIsDamage(t *testing.T) {
	f, err := os.Open("/proc/self/mem")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := (osFile{f}).ReadAt(make([]byte, 1), 0); !errors.Is(err, core.ErrDamaged) || !errors.Is(err, unix.EIO) {
		t.Errorf("got %v", err)
	}
	f.Close()
	if _, err := (osFile{f}).ReadAt(make([]byte, 1), 0); err == nil || errors.Is(err, core.ErrDamaged) {
		t.Errorf("a closed file gave %v", err)
	}
}
