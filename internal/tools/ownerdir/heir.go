package ownerdir

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// Until an order for a new owner's key takes effect, only the old directory can enrol and revoke. The new one must learn of that.

const heirPrefix = "heir-"

// ErrSucceeded says that the new owner's directory is in use, so that its notes may be newer than the old one's.
var ErrSucceeded = errors.New("the new owner has taken over")

func heirNote(dir string, order *cluster.File) string {
	return filepath.Join(dir, heirPrefix+order.Owner.String())
}

// NoteHeir records where the directory of an order's new owner is.
func NoteHeir(dir, heir string, order *cluster.File) error {
	return notePlace(heirNote(dir, order), heir)
}

// UpdateHeirs bequeaths again to the new owner of each order that can still replace f.
func UpdateHeirs(dir string, f *cluster.File) error {
	versions, err := changeVersions(dir, f)
	for _, version := range versions {
		if version > f.Version {
			err = errors.Join(err, updateHeir(dir, f, version))
		}
	}
	return err
}

func updateHeir(dir string, f *cluster.File, version uint32) error {
	order, err := profiles.Load(changePath(dir, f, version))
	if err != nil || order.Owner == f.Owner || !order.Includes(f) {
		return err
	}
	heir, found := notedPlace(heirNote(dir, order), order.Owner)
	if !found {
		return fmt.Errorf("the directory of version %d's owner is out of reach", version)
	}
	if has, err := profiles.Load(filepath.Join(heir, cluster.FileName)); err == nil && has.Owner == order.Owner {
		return ErrSucceeded
	}
	return Bequeath(dir, heir, f)
}
