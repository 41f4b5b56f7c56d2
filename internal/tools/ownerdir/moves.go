package ownerdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file tells a rehearsal from a local cluster that has taken a sealed one's place.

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

// sealedLocals returns the local clusters that have a sealed backup or an order to seal them, as one has that is being moved.
func (l *Lineage) sealedLocals() (incarnations []uint16) {
	for _, f := range l.Local {
		_, err := os.Lstat(l.sealedNote(f))
		if err == nil || slices.ContainsFunc(l.standIns(f), func(dir string) bool {
			orders, _ := fs.Glob(os.DirFS(dir), fmt.Sprintf("seal-%d-*", f.Incarnation)) // fails only for a bad pattern
			return len(orders) > 0
		}) {
			incarnations = append(incarnations, f.Incarnation)
		}
	}
	return incarnations
}

// NoteSeal records what came before an order to seal f, and so was a rehearsal: the highest incarnation, and then the local clusters that were sealed.
func (l *Lineage) NoteSeal(f *cluster.File, number uint64) error {
	text := fmt.Append(nil, l.Highest())
	for _, incarnation := range l.sealedLocals() {
		text = fmt.Append(text, " ", incarnation)
	}
	return durable.WriteFile(l.sealNote(f, number), append(text, '\n'), 0o600)
}

// beforeSeal reads what NoteSeal wrote. Without a note, nothing after f is known to have come before its seal.
func (l *Lineage) beforeSeal(f *cluster.File, number uint64) (highest uint16, sealed []string, _ error) {
	path := l.sealNote(f, number)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return f.Incarnation, nil, nil
	} else if err == nil {
		_, err = fmt.Sscan(string(text), &highest)
	}
	if err != nil {
		return 0, nil, fmt.Errorf("%s: %w", path, err)
	}
	return highest, strings.Fields(string(text))[1:], nil
}

// PerhapsMovedTo returns the last incarnation that may have taken f's place since its seal of that number, though no note says so, or zero.
// That can be a local move from any cluster, a local cluster of a release before 0.5.0, any that a lost directory signed, up to above,
// or a local cluster that has been sealed since.
func (l *Lineage) PerhapsMovedTo(f *cluster.File, seal uint64, above uint16) (uint16, error) {
	before, sealedBefore, err := l.beforeSeal(f, seal)
	if err != nil {
		return 0, err
	}
	last := max(l.above, l.moved)
	if above > l.Highest() {
		last = above
	}
	for _, local := range l.Local {
		if _, err := os.Lstat(l.standInNote(local)); err != nil {
			last = max(last, local.Incarnation)
		}
	}
	if last <= before {
		last = 0
	}
	for _, sealed := range l.sealedLocals() {
		if sealed > f.Incarnation && !slices.Contains(sealedBefore, strconv.Itoa(int(sealed))) {
			last = max(last, sealed)
		}
	}
	return last, nil
}

// LaterLocals returns the directories, still in place, of the local clusters that came after f and were not sealed before f's seal of that number.
func (l *Lineage) LaterLocals(f *cluster.File, seal uint64) (dirs []string, _ error) {
	_, sealedBefore, err := l.beforeSeal(f, seal)
	for _, local := range l.Local {
		if local.Incarnation <= f.Incarnation || slices.Contains(sealedBefore, strconv.Itoa(int(local.Incarnation))) {
			continue
		}
		standIn, _ := os.ReadFile(l.standInNote(local)) // PerhapsMovedTo judges a cluster without this note
		dir := filepath.Dir(string(standIn))
		if own, err := profiles.Load(filepath.Join(dir, cluster.FileName)); err == nil && own.ID == local.ID {
			dirs = append(dirs, dir)
		}
	}
	return dirs, err
}
