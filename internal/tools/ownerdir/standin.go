package ownerdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// A cluster from `restore --local` has a stand-in for the owner's directory, which enrols and revokes its keys.
// Later restores carry on what the stand-in remembers.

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
	return string(dir), holdsKey(string(dir), key)
}

func holdsKey(dir string, key sig.PublicKey) bool {
	held, err := profiles.LoadOwner(dir)
	return err == nil && held.Public() == key
}

// standIns returns the directories that have enrolled for a local cluster and are still in place, the latest owner's first.
func (l *Lineage) standIns(f *cluster.File) (dirs []string) {
	for notes := []string{l.standInNote(f)}; len(notes) > 0; notes = notes[1:] {
		place, err := os.ReadFile(notes[0])
		dir := string(place)
		if err != nil || slices.Contains(dirs, dir) {
			continue
		}
		own, err := profiles.Load(filepath.Join(dir, cluster.FileName))
		if err != nil || own.ID != f.ID {
			continue
		}
		if holdsKey(dir, own.Owner) {
			dirs = slices.Insert(dirs, 0, dir)
		} else {
			dirs = append(dirs, dir) // its key is destroyed, or has yet to take over
		}
		heirs, _ := fs.Glob(os.DirFS(dir), heirPrefix+"*") // fails only for a bad pattern
		for _, name := range heirs {
			notes = append(notes, filepath.Join(dir, name))
		}
	}
	return dirs
}

// RaisedRetention returns the longest retention to which a stand-in has raised that of f's cluster or of a later one, or else f's own.
// An order counts though it may not have taken effect, since a longer retention forgets no id.
func (l *Lineage) RaisedRetention(f *cluster.File) (time.Duration, error) {
	longest := f.Retention
	for _, from := range l.Local {
		if from.ID == f.ID {
			from = f
		} else if from.Incarnation < f.Incarnation {
			continue
		}
		for _, dir := range l.standIns(from) {
			own, err := profiles.Load(filepath.Join(dir, cluster.FileName))
			if err != nil {
				return 0, err
			}
			orders, err := Changes(dir, own)
			if err != nil {
				return 0, err
			}
			for _, g := range append(orders, own) {
				if g.Version >= own.Version && g.Version > from.Version && g.Retention > from.Retention {
					longest = max(longest, g.Retention)
				}
			}
		}
	}
	return longest, nil
}

// Keepers are the directories whose revocations and enrolments a restore carries on.
type Keepers struct {
	backedUp *cluster.File
	own      []string // the owner's, and the stand-ins of the backup's cluster
	others   []string // the stand-ins of other local clusters
	lost     bool     // the backup's cluster has a stand-in that is no longer where it was made
}

// Keepers finds those for a restore. One from real hosts to real hosts heeds no stand-in,
// since those are rehearsals to it, and anybody on their machines can use their keys.
func (l *Lineage) Keepers(backedUp *cluster.File, toLocal bool) *Keepers {
	k := &Keepers{backedUp: backedUp, own: []string{l.dir}}
	fromLocal := false
	for _, f := range l.Local {
		if dirs := l.standIns(f); f.ID == backedUp.ID {
			k.own, fromLocal = append(k.own, dirs...), true
			k.lost = !slices.ContainsFunc(dirs, func(dir string) bool { return hasOwned(dir, backedUp) })
		} else {
			k.others = append(k.others, dirs...)
		}
	}
	if !fromLocal && !toLocal {
		k.others = nil
	}
	return k
}

// hasOwned reports whether a directory has the key of f's owner, or of a later one.
func hasOwned(dir string, f *cluster.File) bool {
	own, err := profiles.Load(filepath.Join(dir, cluster.FileName))
	return holdsKey(dir, f.Owner) || err == nil && own.Includes(f) && holdsKey(dir, own.Owner)
}

// Revoked adds to the keys that a backup bars those that any keeper has an order against.
func (k *Keepers) Revoked(barred []sig.PublicKey) ([]sig.PublicKey, error) {
	for _, dir := range slices.Concat(k.own, k.others) {
		keys, err := Revoked(dir)
		if err != nil {
			return nil, err
		}
		barred = slices.Concat(barred, keys)
	}
	return barred, nil
}

// CarryEnrolments gives the directory that enrols for a restored cluster the earlier notes that it lacks, so that each key keeps its limits.
func (k *Keepers) CarryEnrolments(to string, restored *cluster.File) error {
	for _, from := range k.own {
		for earlier := new(cluster.File); earlier.Incarnation < restored.Incarnation; earlier.Incarnation++ {
			if err := copyMissing(enrolledDir(from, earlier), enrolledDir(to, earlier)); err != nil {
				return err
			}
		}
	}
	if notes := enrolledDir(to, k.backedUp); k.lost {
		if err := errors.Join(durable.MakeDir(notes), durable.WriteFile(filepath.Join(notes, lostName), nil, 0o600)); err != nil {
			return err
		}
	}
	for _, from := range k.others {
		if err := carryNewer(from, to, &cluster.File{Incarnation: restored.Incarnation - 1}); err != nil {
			return err
		}
	}
	return nil
}

// carryNewer notes under the incarnation last each key's latest enrolment in one directory, unless the other has a later one.
// It goes by their dates, since a rehearsal has a higher incarnation than the cluster that serves on beside it.
func carryNewer(from, to string, last *cluster.File) error {
	for f := new(cluster.File); f.Incarnation <= last.Incarnation; f.Incarnation++ {
		keys, err := Enrolled(from, f)
		if err != nil {
			return err
		}
		for _, key := range keys {
			theirs, err := LastEnrolment(from, f, key)
			if err != nil {
				return err
			}
			ours, err := LastEnrolment(to, last, key)
			if err == nil && theirs.Issued.After(ours.Issued) {
				err = NoteEnrolment(to, last, key, theirs)
			}
			if err != nil && !errors.Is(err, ErrNotesLost) { // a lost note may be the latest, so enrol must ask
				return err
			}
		}
	}
	return nil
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
