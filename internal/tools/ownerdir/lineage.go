// Package ownerdir is what an owner's directory remembers beside its key: the clusters that it has
// signed, so that no token is issued twice, and the keys that it has revoked, so that none comes back.
package ownerdir

import (
	"cmp"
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

func (l *Lineage) sourceNote(f *cluster.File) string {
	return filepath.Join(l.dir, fmt.Sprint("source-", f.Incarnation))
}

// NoteSource records which cluster's backup f is made from.
func (l *Lineage) NoteSource(f, backedUp *cluster.File) error {
	return durable.WriteFile(l.sourceNote(f), fmt.Appendln(nil, backedUp.Incarnation), 0o600)
}

// Replaced returns the clusters whose place f has taken, latest first: its backup's, and every hosted one since, which may never have served.
// If an earlier release has signed f, that is only the last hosted one.
func (l *Lineage) Replaced(f *cluster.File) ([]*cluster.File, error) {
	var source uint16
	for _, old := range l.Hosted {
		if old.Incarnation < f.Incarnation {
			source = max(source, old.Incarnation)
		}
	}
	last := source
	err := readNumber(l.sourceNote(f), &source)
	replaced := slices.DeleteFunc(l.All(), func(old *cluster.File) bool {
		hosted := slices.Contains(l.Hosted, old)
		return old.Incarnation >= f.Incarnation || old.Incarnation != source && (!hosted || old.Incarnation < min(source, last))
	})
	slices.SortStableFunc(replaced, func(a, b *cluster.File) int { return cmp.Compare(b.Incarnation, a.Incarnation) })
	return replaced, err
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
