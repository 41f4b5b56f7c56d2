package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/ownerdir"
)

// OwnerFlag is embedded by the commands that the owner runs on an existing cluster.
type OwnerFlag struct {
	Owner string `required:"" placeholder:"DIR" help:"Directory with the owner's key and the cluster file."`
}

// sign calls use with the cluster file, as the only command that works in the owner's directory.
func (o OwnerFlag) sign(use func(*cluster.File, sig.Signer) error) error {
	key, unlock, err := lockOwner(o.Owner)
	if err != nil {
		return err
	}
	defer unlock()
	f, err := profiles.Load(filepath.Join(o.Owner, cluster.FileName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s has no cluster yet; make one with `lockledger init`", o.Owner)
	case err != nil:
		return err
	case f.Owner != key.Public() && slices.Contains(f.Owners(), key.Public()):
		return fmt.Errorf("the key in %s is no longer the owner's; use the new owner's directory", o.Owner)
	case f.Owner != key.Public():
		if last, _ := ownerdir.LastChange(o.Owner, f); last > f.Version {
			return fmt.Errorf("the key in %s is not yet the owner's; once the change has taken effect, run `lockledger members record`", o.Owner)
		}
		return fmt.Errorf("the key in %s is not the owner's", o.Owner)
	}
	err = use(f, key)
	// A revocation must not wait for the other directory.
	switch untold := ownerdir.UpdateHeirs(o.Owner, f); {
	case errors.Is(untold, ownerdir.ErrSucceeded):
		fmt.Fprintf(stderr, "The key in %s has been replaced. Repeat this command with the new owner's directory.\n", o.Owner)
	case untold != nil:
		fmt.Fprintf(stderr, "The new owner has not been told: %v.\nOnce the change has taken effect, repeat this command with its directory, or a restore there brings back old rights.\n", untold)
	}
	return err
}

// lockOwner returns the owner's key once no other command has it. Two at once would
// sign the same version or incarnation, and each overwrite what the other had saved.
func lockOwner(dir string) (_ sig.Signer, unlock func(), _ error) {
	key, err := profiles.LoadOwner(dir)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil, fmt.Errorf("%s has no key; for a new cluster, make one with `lockledger keygen --dir %[1]s`", dir)
	case err != nil:
		return nil, nil, err
	case exists(filepath.Join(dir, pidName)): // a node never lets go of its key
		return nil, nil, fmt.Errorf("the key in %s is not the owner's, but a node's", dir)
	}
	lock := flock.New(profiles.OwnerPath(dir))
	return key, func() { lock.Close() }, lock.Lock()
}

// checkOut keeps a certificate for key from spoiling a profile that is in dir.
func checkOut(dir string, key sig.PublicKey) error {
	if exists(filepath.Join(dir, cluster.CertificateName)) {
		return fmt.Errorf("%s already holds a certificate; choose another --out", dir)
	}
	if held, err := profiles.LoadOwner(dir); err == nil && held.Public() != key {
		return fmt.Errorf("%s holds another key than %s; choose another --out", dir, key)
	}
	return nil
}
