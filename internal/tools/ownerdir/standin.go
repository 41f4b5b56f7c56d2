package ownerdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// A cluster from `restore --local` has a stand-in for the owner's directory, which enrols and revokes its keys.
// A restore of that cluster carries on what the stand-in remembers.

// ErrNotesLost says that a key may have limits of which the directory has no note.
var ErrNotesLost = errors.New("the notes of an earlier cluster's enrolments were not found when it was restored")

// lostName takes the place of an incarnation's notes.
const lostName = "lost"

func (l *Lineage) standInNote(f *cluster.File) string {
	return filepath.Join(l.dir, fmt.Sprint("stand-in-", f.Incarnation))
}

// RememberLocal is Remember for a local cluster, and notes where its stand-in is.
func (l *Lineage) RememberLocal(f *cluster.File, standIn string) error {
	return errors.Join(l.Remember("local", f), notePlace(l.standInNote(f), standIn))
}

func notePlace(note, dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	return durable.WriteFile(note, []byte(dir), 0o600)
}

// notedPlace returns the directory in a note, and whether the key is still there.
func notedPlace(note string, key sig.PublicKey) (string, bool) {
	dir, err := os.ReadFile(note)
	if err != nil {
		return "", false
	}
	held, err := profiles.LoadKey(string(dir))
	return string(dir), err == nil && held.Public() == key
}

// keepers returns the owner's directory, and f's stand-in if it has one. That is lost if it is no longer where it was made.
func (l *Lineage) keepers(f *cluster.File) (dirs []string, lost bool) {
	dirs = []string{l.dir}
	if !slices.ContainsFunc(l.Local, func(g *cluster.File) bool { return g.ID == f.ID }) {
		return dirs, false
	}
	if standIn, found := notedPlace(l.standInNote(f), f.Owner); found {
		return append(dirs, standIn), false
	}
	return dirs, true
}

// Revoked adds to the keys that a backup bars those that the owner or the backed-up cluster's stand-in has an order against.
func (l *Lineage) Revoked(backedUp *cluster.File, barred []sig.PublicKey) ([]sig.PublicKey, error) {
	dirs, _ := l.keepers(backedUp)
	for _, dir := range dirs {
		keys, err := Revoked(dir)
		if err != nil {
			return nil, err
		}
		barred = slices.Concat(barred, keys)
	}
	return barred, nil
}

// CarryEnrolments gives the directory that enrols for a restored cluster the earlier notes that it lacks, so that each key keeps its limits.
func (l *Lineage) CarryEnrolments(backedUp *cluster.File, to string, restored *cluster.File) error {
	dirs, lost := l.keepers(backedUp)
	for _, from := range dirs {
		for earlier := new(cluster.File); earlier.Incarnation < restored.Incarnation; earlier.Incarnation++ {
			if err := copyMissing(enrolledDir(from, earlier), enrolledDir(to, earlier)); err != nil {
				return err
			}
		}
	}
	if !lost {
		return nil
	}
	notes := enrolledDir(to, backedUp)
	return errors.Join(durable.MakeDir(notes), durable.WriteFile(filepath.Join(notes, lostName), nil, 0o600))
}

// copyMissing copies the files that one directory has and another lacks.
func copyMissing(from, to string) error {
	entries, err := os.ReadDir(from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err := errors.Join(err, durable.MakeDir(to)); err != nil {
		return err
	}
	for _, e := range entries {
		if _, err := os.Lstat(filepath.Join(to, e.Name())); err == nil {
			continue
		}
		text, err := os.ReadFile(filepath.Join(from, e.Name()))
		if err == nil {
			err = durable.WriteFile(filepath.Join(to, e.Name()), text, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
