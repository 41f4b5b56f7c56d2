package ownerdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// The owner is offline, and cannot see whether an order takes effect. So its cluster.json
// stays the last file that it knows to be in force, and the changes that it has signed lie apart.

func changesDir(dir string, f *cluster.File) string {
	return filepath.Join(dir, fmt.Sprint("changes-", f.Incarnation))
}

func changePath(dir string, f *cluster.File, version uint32) string {
	return filepath.Join(changesDir(dir, f), fmt.Sprintf("%d.json", version))
}

// KeepChange saves the owner's copy of an order for a new cluster file.
func KeepChange(dir string, order *cluster.File) error {
	if err := durable.MakeDir(changesDir(dir, order)); err != nil {
		return err
	}
	return profiles.Save(order, changePath(dir, order, order.Version))
}

func changeVersions(dir string, f *cluster.File) (versions []uint32, _ error) {
	entries, err := os.ReadDir(changesDir(dir, f))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, e := range entries {
		var version uint32
		if _, err := fmt.Sscanf(e.Name(), "%d.json", &version); err == nil {
			versions = append(versions, version)
		}
	}
	return versions, nil
}

// Changes returns the orders that the directory has signed as changes to f's cluster.
func Changes(dir string, f *cluster.File) ([]*cluster.File, error) {
	versions, err := changeVersions(dir, f)
	orders := make([]*cluster.File, len(versions))
	for i := 0; err == nil && i < len(orders); i++ {
		orders[i], err = profiles.Load(changePath(dir, f, versions[i]))
	}
	return orders, err
}

// LastChange returns the highest version among the Changes, or zero.
func LastChange(dir string, f *cluster.File) (uint32, error) {
	versions, err := changeVersions(dir, f)
	return slices.Max(append(versions, 0)), err
}

// PendingChange is LastChange if that order can still replace f, and otherwise zero.
func PendingChange(dir string, f *cluster.File) (uint32, error) {
	last, err := LastChange(dir, f)
	if err != nil || last <= f.Version {
		return 0, err
	}
	order, err := profiles.Load(changePath(dir, f, last))
	if err != nil || !order.Includes(f) {
		return 0, err
	}
	return last, nil
}

// Record makes a file that is in force the directory's cluster.json.
func Record(dir string, inForce *cluster.File) error {
	path := filepath.Join(dir, cluster.FileName)
	own, err := profiles.Load(path)
	if err != nil {
		return err
	}
	// An order that was recorded by mistake gives way to its predecessor, or to another that replaces that.
	if !inForce.Includes(own) && (own.Previous == nil || !inForce.Includes(own.Previous)) {
		return fmt.Errorf("it does not follow version %d of the cluster file in %s", own.Version, dir)
	}
	return profiles.Save(inForce, path)
}

// remembered matches what an owner's directory keeps beside its key.
var remembered = regexp.MustCompile(`^(above|moved|sealed-[0-9]+|seal-[0-9]+-[0-9]+|stand-in(-[0-9]+)?|last-freeze|cluster\.json|(cluster|local)-[0-9]+\.json|(revoked|(enrolled|changes)-[0-9]+)/[^/]+)$`)

// Bequeath copies what an owner's directory remembers to that of the next owner.
func Bequeath(from, to string, f *cluster.File) error {
	if _, err := os.Stat(filepath.Join(to, cluster.CertificateName)); err == nil {
		return fmt.Errorf("%s is a member's profile; make the new owner's key in a new directory", to)
	}
	if has, err := profiles.Load(filepath.Join(to, cluster.FileName)); !errors.Is(err, fs.ErrNotExist) && (err != nil || !f.Includes(has)) {
		return fmt.Errorf("%s already has another cluster; make the new owner's key in a new directory", to)
	}
	return fs.WalkDir(os.DirFS(from), ".", func(name string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() || !remembered.MatchString(name) {
			return err
		}
		content, err := os.ReadFile(filepath.Join(from, name))
		if err == nil {
			err = durable.MakeDir(filepath.Dir(filepath.Join(to, name)))
		}
		if err != nil {
			return err
		}
		return durable.WriteFile(filepath.Join(to, name), content, 0o600)
	})
}
