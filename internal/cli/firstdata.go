package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/nonce"
)

// This file makes a witness's first data, for init and restore.

// firstData makes the first data of the witness in dir, and spends its nonce. Fill loads what the cluster starts with.
func firstData(dir string, fill func(*cluster.File) error) error {
	member, err := loadServer(dir, cluster.Witness)
	if err != nil {
		return err
	}
	if member.File.Previous != nil {
		return errors.New("this cluster is already running; start the witness without `init` or `restore`, and it copies the records from the others")
	}
	if err := nonce.Check(dir, member); errors.Is(err, nonce.ErrNone) || errors.Is(err, nonce.ErrUnsigned) {
		return refuseFirstData(dir, member.File, err)
	} else if err != nil {
		return err
	}
	// An empty data/ may be a mount point.
	data, err := os.ReadDir(filepath.Join(dir, "data"))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	switch data = slices.DeleteFunc(data, func(e os.DirEntry) bool { return e.Name() == "lost+found" }); {
	case len(data) > 0 && member.File.Incarnation > 0: // after a restore, any data is the old cluster's
		return fmt.Errorf("%s has data; stop the witness and move it away first", dir)
	case len(data) > 0:
		return fmt.Errorf("%s is not a new witness; start it with `lockledger witness`, and it refills whatever it has lost", dir)
	}
	if err := fill(member.File); err != nil {
		return err
	}
	// A failure before this leaves the nonce for another try. Until InitWitness, the witness counts as one that has lost its disk.
	if err := nonce.Spend(dir); err != nil {
		return err
	}
	if err := node.InitWitness(dir); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "Made the first data of a witness of the cluster %s.\nStart it with `lockledger witness --dir %s`.\n", member.File.ID, dir)
	return nil
}

// spendUnused is for a witness that serves a cluster whose first data it did not make. Its nonce would let it do so after losing its disk.
func spendUnused(dir string, witness *cluster.Member) error {
	if nonce.Check(dir, witness) == nil {
		return nonce.Spend(dir)
	}
	return nil
}

// refuseFirstData says how a site without a signed nonce can go on.
func refuseFirstData(dir string, f *cluster.File, why error) error {
	again := "`lockledger restore --out`"
	if f.Incarnation == 0 {
		again = "`lockledger init`, from a new directory, or for `lockledger restore --out`"
	}
	if errors.Is(why, nonce.ErrUnsigned) {
		why = fmt.Errorf("%w (were all of the owner's files copied, with `permit`?)", why)
	}
	return fmt.Errorf("%s %w, so it is not a new witness, and could issue tokens again.\n"+
		"If most other witnesses have their data, start it with `lockledger witness`, and it refills.\n"+
		"To start over at every site, run `lockledger nonce --dir DIR` at each, and send the nonces to the owner for %s", dir, why, again)
}
