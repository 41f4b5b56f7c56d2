package cli

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/backup"
	"github.com/lockledger/lockledger/internal/tools/local"
	"github.com/lockledger/lockledger/internal/tools/ownerdir"
)

// This file restores a backup into a directory for `lockledger up`.

// standInName marks the owner's directory inside a cluster from `restore --local`. Its key is that
// cluster's alone. Only one directory may count incarnations, or two would issue the same tokens.
const standInName = "stand-in"

func (c *restoreCommand) local(b *backup.Backup, known *basis) error {
	// It builds inside the directory, which may be a link's target or a mount point.
	if err := durable.MakeDir(c.Local); err != nil {
		return err
	}
	scratch, err := durable.NewScratch(c.Local)
	if err != nil {
		return err
	}
	defer scratch.Discard()
	entries, err := os.ReadDir(c.Local)
	if err != nil {
		return err
	}
	if len(slices.DeleteFunc(entries, func(e os.DirEntry) bool { return e.Name() == "lost+found" })) > 1 {
		return fmt.Errorf("%s is not empty; restore into a new directory", c.Local)
	}
	building := scratch.Dir
	old, standIn, highest := known.backedUp, sig.GenerateKey(), c.highest(known)
	options := local.Options{Witnesses: len(old.Shards[0].Witnesses), Coordinators: len(old.Coordinators), Shards: cmp.Or(c.Shards, len(old.Shards))}
	var dirs []string
	var restored *cluster.File
	err = local.CreateAs(building, options, standIn, func(f *cluster.File) error {
		for _, n := range f.Nodes() {
			dirs = append(dirs, filepath.Join(building, n.Name))
		}
		if err := c.checkOvertakes(f, known); err != nil {
			return err
		}
		f.Retention, f.Tolerance = known.retention, known.settings().Tolerance
		if err := b.Succeed(f, highest); err != nil {
			return err
		}
		f.Sign(standIn)
		restored = f
		if len(known.All()) == 0 {
			if err := known.Replace(old, highest); err != nil {
				return err
			}
		}
		return known.RememberLocal(f, filepath.Join(c.Local, local.OwnerDir))
	})
	if err != nil {
		return err
	}
	standInDir := filepath.Join(building, "owner")
	if err := durable.WriteFile(filepath.Join(standInDir, standInName), []byte("This key is for this cluster alone, and cannot restore.\n"), 0o600); err != nil {
		return err
	}
	keepers := known.Keepers(old, true)
	revoked, err := keepers.Revoked(b.Revoked)
	if err != nil {
		return err
	}
	if err := ownerdir.KeepOrders(standInDir, restored, standIn, revoked); err != nil {
		return err
	}
	if err := keepers.CarryEnrolments(standInDir, restored); err != nil {
		return err
	}
	if err := b.Seed(dirs...); err != nil {
		return err
	}
	if err := local.Move(building, c.Local); err != nil {
		return err
	}
	if b.State == cluster.Sealed {
		if err := known.NoteSealed(old); err != nil {
			return err
		}
	}
	if c.Move {
		if err := known.NoteMove(restored); err != nil {
			return err
		}
	}
	fmt.Fprintf(stdout, "Restored it as incarnation %d. Start it with `lockledger up --dir %s`.\n", restored.Incarnation, c.Local)
	return nil
}
