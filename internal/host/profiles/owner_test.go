package profiles

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// Only root can try another user's profile. Anybody else checks the modes.
func TestLearnedFilesHaveTheOwnerAndModeOfTheOldOne(t *testing.T) {
	x, dir, user, group := cluster.Generate(1, 3, 1, 2), t.TempDir(), os.Geteuid(), os.Getegid()
	if user == 0 {
		user, group = 1234, 5678
	}
	path, next := filepath.Join(dir, cluster.FileName), x.ChangeWitnesses(0, 1, 3).File
	if err := errors.Join(Save(x.File, path), os.Chmod(path, 0o660), os.Chown(path, user, group), saveTrust(dir, []*cluster.File{next, next.OfSet(0)})); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{cluster.FileName, behindName} {
		var got syscall.Stat_t
		if err := syscall.Stat(filepath.Join(dir, name), &got); err != nil || int(got.Uid) != user || int(got.Gid) != group || got.Mode&0o777 != 0o660 {
			t.Errorf("%s belongs to %d:%d, with mode %o: %v", name, got.Uid, got.Gid, got.Mode, err)
		}
	}
}
