package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/ownerdir"
)

// This file enrols every client again, from the owner's notes.

// clusters lists those whose clients count: the present one, and then those that it has replaced.
func (c *enrolCommand) clusters(f *cluster.File) ([]*cluster.File, error) {
	lineage, err := ownerdir.LoadLineage(c.Owner)
	if err != nil {
		return nil, err
	}
	replaced, err := lineage.Replaced(f)
	if err != nil {
		return nil, err
	} else if len(replaced) == 0 && f.Incarnation > 0 {
		return nil, fmt.Errorf("%s lacks the cluster that this one has replaced, so it cannot tell which clients that had; enrol each by its key", c.Owner)
	}
	return append([]*cluster.File{f}, replaced...), nil
}

// enrolAll can be run again with the same --out if it is interrupted.
func (c *enrolCommand) enrolAll(ctx context.Context, f *cluster.File, owner sig.Signer) error {
	clusters, err := c.clusters(f)
	if err != nil {
		return err
	}
	seen, enrolled, brought := map[sig.PublicKey]bool{}, 0, 0
	for _, of := range clusters {
		keys, err := ownerdir.Enrolled(c.Owner, of)
		if err != nil {
			return err
		}
		for _, key := range slices.DeleteFunc(keys, func(key sig.PublicKey) bool { return seen[key] }) {
			seen[key] = true
			again, err := c.enrolAgain(ctx, f, of, owner, key)
			if err != nil {
				return fmt.Errorf("the key %v: %w", key, err)
			} else if again && of != f {
				brought++
			}
			if again {
				enrolled++
			}
		}
	}
	if err := c.nameOthers(f, seen); err != nil {
		return err
	} else if len(seen) == 0 {
		return fmt.Errorf("%s has no notes of any client; enrol each by its key", c.Owner)
	}
	fmt.Fprintf(stdout, "Enrolled %d clients again, of which %d had had no certificate since the last restore. `lockledger clients` lists them.\n"+
		"Copy the files in %s beside each key. `lockledger keygen --dir DIR` prints a profile's key.\n", enrolled, brought, filepath.Join(c.Out, "KEY"))
	return nil
}

// nameOthers lists the keys that only other clusters have enrolled, such as a rehearsal or one from before the backup.
func (c *enrolCommand) nameOthers(f *cluster.File, seen map[sig.PublicKey]bool) error {
	named := maps.Clone(seen)
	for other := (cluster.File{Incarnation: f.Incarnation}); other.Incarnation > 0; {
		other.Incarnation--
		keys, err := ownerdir.Enrolled(c.Owner, &other)
		if err != nil {
			return err
		}
		for _, key := range keys {
			if !named[key] && !ownerdir.HasOrder(c.Owner, key) {
				named[key] = true
				fmt.Fprintf(stdout, "Left out the key %v, which only an older or a local cluster has enrolled.\n", key)
			}
		}
	}
	return nil
}

// enrolAgain renews in f the last certificate that a key has had in some cluster, if that still counts.
func (c *enrolCommand) enrolAgain(ctx context.Context, f, of *cluster.File, owner sig.Signer, key sig.PublicKey) (bool, error) {
	last, err := ownerdir.LastEnrolment(c.Owner, of, key)
	if err != nil || ctx.Err() != nil {
		return false, cmp.Or(err, context.Cause(ctx))
	}
	standing := standingOf(of, &last)
	if ownerdir.HasOrder(c.Owner, key) {
		standing = "revoked"
	}
	if standing != valid {
		fmt.Fprintf(stdout, "Left out the %s %v %s, which is %s.\n", last.Role, key, oneWord(cmp.Or(last.Name, "-")), standing)
		return false, nil
	}
	role, err := cluster.ParseRole(last.Role)
	if err != nil {
		return false, err
	}
	one := &enrolCommand{OwnerFlag: c.OwnerFlag, All: true, Role: last.Role, Key: key, Out: filepath.Join(c.Out, key.String())}
	if err := checkOut(one.Out, key); err != nil && !profiles.Certifies(one.Out, f, key) {
		return false, err
	}
	_, err = one.enrolClient(f, owner, role)
	return true, err
}
