package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/backup"
	"github.com/lockledger/lockledger/internal/tools/local"
	"github.com/lockledger/lockledger/internal/tools/ownerdir"
)

// This file decides which cluster files a restore goes on from, and whether the owner's directory may sign it.

// basis is what a restore carries beside the backup's data. A backup's own cluster file may be long out of date.
type basis struct {
	*ownerdir.Lineage
	owner sig.Signer
	// backedUp is the newest known file of the backup's cluster, and present that of the owner's. They differ after an earlier restore.
	backedUp, present *cluster.File
	// orders are the changes that the directory has signed for the present cluster.
	orders []*cluster.File
	// retention is that of the settings, unless a stand-in has raised it.
	retention time.Duration
}

// loadBasis weighs the files of the owner, --cluster and the archive, in that order of trust.
func (c *restoreCommand) loadBasis(backedUp *cluster.File, owner sig.Signer) (*basis, error) {
	known, err := ownerdir.LoadLineage(c.Owner)
	if err != nil {
		return nil, err
	}
	files := append(known.All(), backedUp)
	paths := []string{c.Cluster}
	if c.Archive != "" {
		paths = append(paths, filepath.Join(c.Archive, cluster.FileName))
	}
	for _, path := range paths {
		if f, err := profiles.Load(path); err == nil {
			files = append(files, f)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	b := &basis{Lineage: known, owner: owner, backedUp: backedUp.NewestOf(files), present: cmp.Or(known.Present, backedUp).NewestOf(files)}
	b.retention = b.settings().Retention
	if c.Local != "" || slices.ContainsFunc(known.Local, backedUp.Includes) { // from hosts to hosts, local clusters are rehearsals
		if b.retention, err = known.RaisedRetention(b.settings()); err != nil {
			return nil, err
		}
	}
	b.orders, err = ownerdir.Changes(c.Owner, b.present)
	return b, err
}

// settings returns the file with the owner's last word on the retention and the tolerance.
func (b *basis) settings() *cluster.File {
	if b.backedUp.Incarnation > b.present.Incarnation {
		return b.backedUp
	}
	return b.present
}

func (b *basis) files() []*cluster.File { return append(b.All(), b.backedUp, b.present) }

// removed reports whether a change of members has taken a key out, perhaps because it had leaked.
func (b *basis) removed(key sig.PublicKey) bool {
	return slices.ContainsFunc(b.files(), func(f *cluster.File) bool {
		_, listed := f.Node(key)
		return !listed && f.NameOf(key) != ""
	})
}

// inDoubt reports whether no file shows what became of an order.
func (b *basis) inDoubt(order *cluster.File) bool {
	return order.Version > b.present.Version && order.Includes(b.present)
}

// Only one directory may count incarnations, and an order for a new owner's key makes a second. So the old one
// stops as it signs that order, and the new one starts when it sees the order in force.

func (b *basis) signedAway() bool {
	key := b.owner.Public()
	return slices.Contains(b.present.Owners()[1:], key) ||
		b.present.Owner == key && slices.ContainsFunc(b.orders, func(o *cluster.File) bool { return o.Owner != key && b.inDoubt(o) })
}

func (b *basis) onlyHeir() bool {
	key := b.owner.Public()
	return b.present.Owner != key && slices.ContainsFunc(b.orders, func(o *cluster.File) bool { return o.Owner == key })
}

// recognise reports whether anything but the backup itself says that it is of this owner's cluster.
// It takes no directory's word that cannot know: a guess that is too low would issue the tokens of an earlier restore again.
func (c *restoreCommand) recognise(backedUp *cluster.File, known *basis) (ours bool, _ error) {
	// A local cluster's new owner is a stand-in too, so this directory still counts for it.
	counts, fresh := ownerdir.Vouch(known.All(), backedUp) || slices.ContainsFunc(known.Local, backedUp.Includes), len(known.All()) == 0
	ours = c.Cluster != "" || backedUp.Owner == known.owner.Public() || ownerdir.Vouch(known.Hosted, backedUp) || counts && c.Local != ""
	switch {
	case known.signedAway():
		return false, fmt.Errorf("%s has signed the cluster over to a new owner's key, so it no longer knows which tokens have been issued; give the new owner's directory. "+
			"If that order was withdrawn, first run `lockledger members record`", c.Owner)
	case !ours && counts:
		return false, fmt.Errorf("%s is of a cluster from `restore --local`, whose keys anybody on that machine could use; to take it to real hosts, give its cluster.json as --cluster", c.File)
	case !ours && !fresh:
		return false, fmt.Errorf("%s owns another cluster than the backup's, so the backup may be forged; give that cluster's owner, or a new directory from `lockledger keygen`", c.Owner)
	case c.Above != nil:
	case known.onlyHeir():
		return false, fmt.Errorf("%s has not seen its key become the owner's. If that change took effect, give a member's cluster.json as --cluster. "+
			"If not, give --above with the highest incarnation so far, and never restore with the old owner's directory again", c.Owner)
	case !counts:
		return false, fmt.Errorf("%s has not signed that cluster, so it cannot know which tokens have been issued. Give the cluster's own owner or, if that is lost, "+
			"--above with the highest incarnation so far: %d, unless there has been a restore since this backup", c.Owner, backedUp.Incarnation)
	}
	return ours, nil
}

// highest is the incarnation above which the restore goes.
func (c *restoreCommand) highest(known *basis) uint16 {
	return max(*cmp.Or(c.Above, new(uint16)), known.Highest())
}

// checkMove refuses to move a cluster whose place another may have taken.
func (c *restoreCommand) checkMove(b *backup.Backup, known *basis) error {
	if !c.Move {
		return nil
	}
	if serving := max(known.present.Incarnation, known.MovedTo(known.backedUp)); known.backedUp.Incarnation < serving {
		return fmt.Errorf("%s is of incarnation %d, and lacks every write to incarnation %d, which has taken its place; seal that cluster, and take a new backup. "+
			"To start over with a move whose new cluster never served, leave out --move", c.File, known.backedUp.Incarnation, serving)
	}
	unnoted, err := known.PerhapsMovedTo(known.backedUp, b.FreezeNumber, c.highest(known))
	if unnoted == 0 {
		return cmp.Or(err, c.checkLaterLocals(b, known))
	}
	return fmt.Errorf("%s is of incarnation %d, and %s has no note of whether incarnation %d has taken its place, or was only a rehearsal. "+
		"If clients have used a later cluster than the backup's, seal the last one, and take a new backup. If those were only rehearsals, leave out --move: the backup is sealed",
		c.File, known.backedUp.Incarnation, c.Owner, unnoted)
}

// checkLaterLocals refuses a move while a later local cluster may have served. No file tells its writes from a rehearsal's.
func (c *restoreCommand) checkLaterLocals(b *backup.Backup, known *basis) error {
	dirs, err := known.LaterLocals(known.backedUp, b.FreezeNumber)
	if i := slices.IndexFunc(dirs, local.HasRun); i >= 0 {
		return fmt.Errorf("%s lacks any write to the later cluster in %s, which has run. If clients have used that, seal it, and take a new backup. "+
			"If it was only a rehearsal, delete that directory, or leave out --move: the backup is sealed", c.File, dirs[i])
	}
	return err
}

// checkCurrent refuses to go on from a cluster file that the owner may have left behind.
func (c *restoreCommand) checkCurrent(known *basis) error {
	for _, order := range known.orders {
		if c.Cluster == "" && known.inDoubt(order) && (c.Out != "" || order.Retention > known.settings().Retention) {
			return fmt.Errorf("%s has signed version %d of the cluster file, and does not know whether that took effect; give the newest cluster.json that any member has as --cluster", c.Owner, order.Version)
		}
	}
	return nil
}

// checkOvertakes refuses to sign f while sites may still load the owner's last restore, whose tokens would then be lower than f's.
// A backup or a change of that cluster shows that its nonces are spent, and the same witnesses spend them on f.
func (c *restoreCommand) checkOvertakes(f *cluster.File, known *basis) error {
	last := known.present
	if last.Incarnation <= known.backedUp.Incarnation || last.Previous != nil || last.Incarnation < known.Highest() || c.Above != nil && *c.Above >= last.Incarnation {
		return nil
	}
	absent := func(w cluster.Node) bool { return f.ServerRole(w.Key) != cluster.Witness }
	if len(f.Witnesses()) == len(last.Witnesses()) && !slices.ContainsFunc(last.Witnesses(), absent) {
		return nil
	}
	return fmt.Errorf("%s has signed incarnation %d for other witnesses. If they have yet to load it, they could do so later, and issue lower tokens than this restore. "+
		"Have each of those sites delete the file `nonce` from its witness's directory, if it is still there. Then add --above %[2]d", c.Owner, last.Incarnation)
}
