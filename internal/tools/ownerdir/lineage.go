// Package ownerdir is what an owner's directory remembers beside its key: the clusters that it has
// signed, so that no token is issued twice, and the keys that it has revoked, so that none comes back.
package ownerdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// Lineage is the clusters that an owner's directory knows.
type Lineage struct {
	dir string
	// Hosted is cluster.json and each cluster-N.json: what this owner has signed, or taken over.
	Hosted []*cluster.File
	// Local is each local-N.json. Those clusters' keys lie unguarded beside their data.
	Local []*cluster.File
	// Present is cluster.json, or nil.
	Present *cluster.File
	// moved is the incarnation of the last move to a local cluster, which leaves cluster.json as it was.
	moved uint16
	above uint16
}

const (
	aboveName = "above" // has the highest incarnation that a lost directory signed, as the operator gave it
	movedName = "moved"
)

// readNumber leaves the number as it is if there is no such file.
func readNumber[N uint16 | uint64](path string, number *N) error {
	text, err := os.ReadFile(path)
	if err == nil {
		_, err = fmt.Sscan(string(text), number)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// LoadLineage reads the cluster files in an owner's directory.
func LoadLineage(dir string) (*Lineage, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	l := &Lineage{dir: dir}
	if err := errors.Join(readNumber(filepath.Join(dir, aboveName), &l.above), readNumber(filepath.Join(dir, movedName), &l.moved)); err != nil {
		return nil, err
	}
	for _, e := range entries {
		files := &l.Hosted
		switch name := e.Name(); {
		case filepath.Ext(name) != ".json":
			continue
		case strings.HasPrefix(name, "local-"):
			files = &l.Local
		case name != cluster.FileName && !strings.HasPrefix(name, "cluster-"):
			continue
		}
		f, err := profiles.Load(filepath.Join(dir, e.Name()))
		if err != nil {
			return nil, err
		}
		if *files = append(*files, f); e.Name() == cluster.FileName {
			l.Present = f
		}
	}
	return l, nil
}

// All returns the clusters of both kinds.
func (l *Lineage) All() []*cluster.File { return slices.Concat(l.Hosted, l.Local) }

// Highest returns the latest incarnation of any.
func (l *Lineage) Highest() uint16 {
	incarnation := l.above
	for _, f := range l.All() {
		incarnation = max(incarnation, f.Incarnation)
	}
	return incarnation
}

// Remember saves f as one of the kind "cluster" or "local". That must come before anyone can use f, so
// that no incarnation is signed twice.
func (l *Lineage) Remember(kind string, f *cluster.File) error {
	return profiles.Save(f, filepath.Join(l.dir, fmt.Sprintf("%s-%d.json", kind, f.Incarnation)))
}

func (l *Lineage) sealedNote(f *cluster.File) string {
	return filepath.Join(l.dir, fmt.Sprint("sealed-", f.Incarnation))
}

// NoteSealed records that a local cluster has been made from f's sealed backup.
func (l *Lineage) NoteSealed(f *cluster.File) error {
	return durable.WriteFile(l.sealedNote(f), nil, 0o600)
}

// MovedTo returns the incarnation of the last local move, or zero if no local cluster goes on from f's seal.
// Then that move may have been a rehearsal, beside which f served on.
func (l *Lineage) MovedTo(f *cluster.File) uint16 {
	if _, err := os.Lstat(l.sealedNote(f)); errors.Is(err, fs.ErrNotExist) {
		return 0
	}
	return l.moved
}

// NoteMove records that a local cluster has taken the place of every earlier one that has been noted as sealed.
func (l *Lineage) NoteMove(to *cluster.File) error {
	return durable.WriteFile(filepath.Join(l.dir, movedName), fmt.Appendln(nil, to.Incarnation), 0o600)
}

func (l *Lineage) sealNote(f *cluster.File, number uint64) string {
	return filepath.Join(l.dir, fmt.Sprintf("seal-%d-%d", f.Incarnation, number))
}

// NoteSeal records which incarnations came before an order to seal f, and so cannot have been moves from it.
func (l *Lineage) NoteSeal(f *cluster.File, number uint64) error {
	return durable.WriteFile(l.sealNote(f, number), fmt.Appendln(nil, l.Highest()), 0o600)
}

// PerhapsMovedTo returns the last incarnation that may have been a move from f's seal of that number, though no note says so, or zero.
// Those are the local clusters of releases before 0.5.0, and all that a lost directory signed, up to above.
func (l *Lineage) PerhapsMovedTo(f *cluster.File, seal uint64, above uint16) (uint16, error) {
	unnoted, before := l.above, f.Incarnation
	if above > l.Highest() {
		unnoted = above
	}
	for _, local := range l.Local {
		if _, err := os.Lstat(l.standInNote(local)); err != nil {
			unnoted = max(unnoted, local.Incarnation)
		}
	}
	if err := readNumber(l.sealNote(f, seal), &before); err != nil || unnoted <= before {
		return 0, err
	}
	return unnoted, nil
}

// Replace remembers a cluster that a restore goes on from, and that incarnations up to above are spent.
// The number comes first, since a directory that knows a cluster is trusted to count for it.
func (l *Lineage) Replace(old *cluster.File, above uint16) error {
	if above > l.Highest() {
		if err := durable.WriteFile(filepath.Join(l.dir, aboveName), fmt.Appendln(nil, above), 0o600); err != nil {
			return err
		}
	}
	return l.Remember("cluster", old)
}

// Inherited reports whether the directory took its cluster over from another key than its own.
func (l *Lineage) Inherited(own sig.PublicKey) bool {
	return slices.ContainsFunc(l.Hosted, func(f *cluster.File) bool { return f.Owner != own })
}

// Vouch reports whether any of the files includes g, or has g's owner. A key that has been replaced vouches for nothing, since it may have been stolen.
func Vouch(files []*cluster.File, g *cluster.File) bool {
	replaced := slices.ContainsFunc(files, func(f *cluster.File) bool { return slices.Contains(f.Owners()[1:], g.Owner) })
	return slices.ContainsFunc(files, func(f *cluster.File) bool { return f.Includes(g) || f.Owner == g.Owner && !replaced })
}
