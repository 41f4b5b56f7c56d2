package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file makes a witness's first data, for init and restore.

// A witness's directory keeps this file outside data/, so that init can tell a
// lost disk from a new cluster. It names every cluster that was begun here, since
// to begin one again would issue its tokens again.
const initialisedName = "initialised"

// firstData calls fill for a witness that has never had data in its cluster.
func firstData(dir string, fill func(*cluster.File) error) error {
	member, err := loadServer(dir, cluster.Witness)
	if err != nil {
		return err
	}
	stamp := filepath.Join(dir, initialisedName)
	// An empty data/ may be a mount point.
	data, err := os.ReadDir(filepath.Join(dir, "data"))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	data = slices.DeleteFunc(data, func(e os.DirEntry) bool { return e.Name() == "lost+found" })
	// After a restore, any data is the old cluster's.
	stamped, _ := os.ReadFile(stamp)
	current := slices.Contains(strings.Fields(string(stamped)), member.File.ID.String())
	if member.File.Incarnation > 0 && !current && len(data) > 0 {
		return fmt.Errorf("%s has data; stop the witness and move it away first", dir)
	}
	if current || len(data) > 0 {
		return fmt.Errorf("%s is not a new witness; start it with `lockledger witness`, and it refills whatever it has lost", dir)
	}
	if err := fill(member.File); err != nil {
		return err
	}
	if err := durable.WriteFile(stamp, fmt.Appendln(stamped, member.File.ID), 0o600); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "Made the first data of a witness of the cluster %s.\nStart it with `lockledger witness --dir %s`.\n", member.File.ID, dir)
	return nil
}
