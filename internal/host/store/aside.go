package store

import (
	"errors"
	"path"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

const asidePrefix = "damaged-"

// SetAside moves the log and checkpoints of a closed store into a new
// subdirectory, damaged-TIME, so that the next Open finds an empty disk. Intact
// evidence and hand-overs stay, and that store returns them. Nothing is deleted until the disk runs short.
func SetAside(dir string) error {
	d, err := vfs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(SetAsideIn(d, asidePrefix+time.Now().UTC().Format("20060102-150405-")), d.Close())
}

// SetAsideIn is SetAside for any directory. The subdirectory's name starts with prefix.
func SetAsideIn(d vfs.Dir, prefix string) error {
	files, err := d.List()
	if err != nil {
		return err
	}
	// Oldest segment first, then checkpoints, and endFile last: what a crash leaves behind is
	// then still damaged, or else whole. It is never an older log.
	moving := slices.Concat(withPrefix(files, segmentPrefix), withPrefix(files, checkpointPrefix))
	if err := checkVersions(d, moving); err != nil {
		return err
	}
	for _, kept := range []string{evidencePrefix, membersPrefix} {
		for _, e := range withPrefix(files, kept) {
			if _, _, err := readSmall(d, kept, e); errors.Is(err, core.ErrDamaged) {
				moving = append(moving, e)
			} else if err != nil {
				return err
			}
		}
	}
	moving = append(moving, withPrefix(files, endFile)...)
	aside, err := d.MakeSubdir(prefix)
	if err != nil {
		return err
	}
	for _, e := range moving {
		if err := errors.Join(d.Rename(e.Name, path.Join(aside, e.Name)), d.Sync()); err != nil {
			return err
		}
	}
	return nil
}

// dropAside deletes the oldest file that was set aside. The newest log goes last, since
// it is all that the peers could lack. A file that cannot be deleted is no reason to stop.
func (s *Store) dropAside() bool {
	files := s.dir.ListSubdirs(asidePrefix)
	slices.SortStableFunc(files, func(a, b vfs.Entry) int { return a.Modified.Compare(b.Modified) })
	return slices.ContainsFunc(files, func(e vfs.Entry) bool { return s.dir.Remove(e.Name) == nil })
}
