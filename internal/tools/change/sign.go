package change

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/ownerdir"
)

// Draft is a signed order that nobody has seen yet.
type Draft struct {
	*cluster.File
	// Signer is the key of the order's Owner, which makes the newcomers' certificates.
	Signer sig.Signer

	dir, newOwner string
}

// Sign makes the order that replaces the present file, for the owner whose directory is dir.
func (p *Plan) Sign(dir string, present *cluster.File, owner sig.Signer) (*Draft, error) {
	signed, err := ownerdir.LastChange(dir, present)
	if err != nil {
		return nil, err
	}
	d := &Draft{File: present.Next(max(signed, present.Version) + 1), Signer: owner, dir: dir, newOwner: p.NewOwner}
	if err := p.apply(d.File); err != nil {
		return nil, err
	}
	for _, n := range Joining(d.File) {
		// A removed witness may have come back on any disk, and a key that was removed may have leaked.
		if ownerdir.HasOrder(dir, n.Key) || present.NameOf(n.Key) != "" {
			return nil, fmt.Errorf("the key of %s has been revoked or removed before; give it a new one", n.Name)
		}
	}
	if p.NewOwner == "" {
		d.Sign(owner)
	} else {
		if d.Signer, err = profiles.LoadOwner(p.NewOwner); err != nil {
			return nil, fmt.Errorf("%w; make the new owner's key with `lockledger keygen --dir %s`", err, p.NewOwner)
		}
		if slices.Contains(present.Owners(), d.Signer.Public()) {
			return nil, errors.New("the new owner's key has owned this cluster before; make another")
		}
		d.Issuers = append(d.Issuers, present.Owner)
		d.SignOver(owner, d.Signer)
	}
	_, err = d.Marshal() // which checks it
	return d, err
}

// Keep notes the order in the owner's directory, and gives a new owner all that this one remembers.
// That must come before anybody sees the order, so that no version is signed twice.
func (d *Draft) Keep() error {
	if d.newOwner != "" {
		if err := ownerdir.Bequeath(d.dir, d.newOwner, d.Previous); err != nil {
			return err
		}
		if err := errors.Join(ownerdir.NoteHeir(d.dir, d.newOwner, d.File), ownerdir.KeepChange(d.newOwner, d.File)); err != nil {
			return err
		}
	}
	return ownerdir.KeepChange(d.dir, d.File)
}
