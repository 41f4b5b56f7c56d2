package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/backup"
	"github.com/lockledger/lockledger/internal/tools/ownerdir"
)

// This file restores a backup onto real hosts: first the owner's step, and then each site's.

func (c *restoreCommand) hosts(b *backup.Backup, known *basis) error {
	path, old, owner, highest := filepath.Join(c.Owner, cluster.FileName), known.present, known.owner, c.highest(known)
	keepers := known.Keepers(known.backedUp, false)
	revoked, err := keepers.Revoked(b.Revoked)
	if err != nil {
		return err
	}
	f, err := c.plan(known, revoked)
	if err != nil {
		return err
	}
	if err := c.checkOvertakes(f, known); err != nil {
		return err
	}
	if err := b.Succeed(f, highest); err != nil {
		return err
	}
	f.Sign(owner)
	if _, err := f.Marshal(); err != nil { // which checks it, before anything is changed
		return err
	}
	refilling, err := c.checkNonces(f, known.files()...)
	if err != nil {
		return err
	}
	write, err := c.issue(f, f.Nodes(), owner, c.Out)
	if err != nil {
		return err
	}
	if err := ownerdir.KeepOrders(c.Owner, f, owner, revoked); err != nil { // the last to sign, and each order is true by itself
		return err
	}
	if err := durable.MakeDir(c.Out); err != nil {
		return err
	}
	if err := keepers.CarryEnrolments(c.Owner, f); err != nil {
		return err
	}
	if err := known.Replace(old, highest); err != nil {
		return err
	}
	if err := errors.Join(known.Remember("cluster", f), known.NoteSource(f, known.backedUp)); err != nil {
		return err
	}
	if err := write(); err != nil {
		return err
	}
	for _, n := range f.Nodes() {
		fmt.Fprintf(stdout, "  %s %s at %s\n", f.ServerRole(n.Key), n.Name, n.Address)
	}
	// Last, so that after a failure the owner still signs for the cluster that runs.
	if err := profiles.Save(f, path); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "Signed the cluster %s, incarnation %d, with those nodes. The old cluster file is now cluster-%d.json in %s.\n"+
		"Stop each node, move its data/ away, and copy the files in %s beside its key.\n"+
		"For a witness, then run `lockledger restore BACKUP%s --dir DIR` there. Then give the clients new certificates, with `lockledger enrol --all`.\n",
		f.ID, f.Incarnation, old.Incarnation, c.Owner, filepath.Join(c.Out, "NAME"), cutFlags(b))
	if len(refilling) > 0 {
		fmt.Fprintf(stdout, "There is no nonce for %s. Start those without `restore`, and they refill from the others.\n", strings.Join(refilling, ", "))
	}
	return nil
}

// plan describes a cluster like the old one, apart from what the flags change.
func (c *restoreCommand) plan(known *basis, revoked []sig.PublicKey) (*cluster.File, error) {
	old, settings := known.present, known.settings()
	like := initCommand{Witness: c.Witness, Coordinator: c.Coordinator, Shards: cmp.Or(c.Shards, len(old.Shards)), Retention: known.retention, Tolerance: settings.Tolerance}
	for _, shard := range old.Shards {
		for site, n := range shard.Witnesses {
			if w := (nodeFlag{n, old.Shards[0].Witnesses[site].Name}); len(c.Witness) == 0 && !slices.Contains(like.Witness, w) {
				like.Witness = append(like.Witness, w)
			}
		}
	}
	barred := func(key sig.PublicKey) bool { return slices.Contains(revoked, key) || known.removed(key) }
	for _, n := range slices.Concat(c.Witness, c.Coordinator) {
		if barred(n.Key) {
			return nil, fmt.Errorf("the key of %s has been revoked or removed before; give it a new one", n.Name)
		}
	}
	for _, n := range old.Coordinators {
		switch {
		case len(c.Coordinator) > 0:
		case barred(n.Key):
			fmt.Fprintf(stdout, "The coordinator %s is left out, since the owner has signed an order against it.\n", n.Name)
		default:
			like.Coordinator = append(like.Coordinator, nodeFlag{Node: n})
		}
	}
	if len(like.Coordinator) == 0 {
		return nil, errors.New("no coordinator is left; name one with --coordinator")
	}
	return like.plan()
}

func (c *restoreCommand) site(ctx context.Context) error {
	if !exists(filepath.Join(c.Dir, cluster.KeyName)) {
		return fmt.Errorf("%s is not a witness's directory; for a cluster on this machine, give --owner and --local", c.Dir)
	}
	return firstData(c.Dir, func(*cluster.File) error {
		b, err := c.open(ctx)
		if err != nil {
			return err
		}
		if err := b.Seed(c.Dir); err != nil {
			return err
		}
		fmt.Fprintf(stdout, "Loaded this witness's share of %s.\n", describeBackup(b))
		printCut(b)
		return nil
	})
}
