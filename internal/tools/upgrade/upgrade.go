// Package upgrade converts stopped nodes of format 1, in three steps:
//
//	Fence    at each witness: no program will start on its data any more
//	Convert  once, on the fenced data of the witnesses: writes one file with the new state
//	Install  at each node: replaces the old data with that state
//
// The old data is never changed, only moved aside at the end. Each step may be
// cut off anywhere, and running it again finishes it.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// stateName is where Local keeps the converted state until every node has it.
const stateName = "upgrade.state"

// Needed reports whether the local cluster in dir has data of format 1, or an unfinished upgrade.
func Needed(dir string, f *cluster.File) bool {
	return exists(filepath.Join(dir, stateName)) || slices.ContainsFunc(f.Nodes(), func(n cluster.Node) bool {
		for shard := range uint16(len(f.Shards)) {
			if store.Outdated(node.ShardDir(filepath.Join(dir, n.Name), shard)) {
				return true
			}
		}
		return false
	})
}

// Local takes all three steps for a cluster that has a directory for each node in dir.
func Local(ctx context.Context, dir string, f *cluster.File) (*Summary, error) {
	state := filepath.Join(dir, stateName)
	eachNode := func(nodes []cluster.Node, step func(dir string) error) error {
		var group errgroup.Group
		for _, n := range nodes {
			// A coordinator that was enrolled later may run elsewhere.
			if dir := filepath.Join(dir, n.Name); exists(dir) || f.ServerRole(n.Key) == cluster.Witness {
				group.Go(func() error { return step(dir) })
			}
		}
		return group.Wait()
	}
	if !exists(state) {
		if err := eachNode(f.Witnesses(), func(dir string) error { return Fence(ctx, dir) }); errors.Is(err, ErrDone) {
			return nil, errors.New("some nodes are upgraded and others are not; finish each with `lockledger upgrade --dir NODE --from FILE`")
		} else if err != nil {
			return nil, err
		}
		var data []string
		for _, w := range f.Witnesses() {
			data = append(data, filepath.Join(dir, w.Name))
		}
		// A conversion that was killed leaves its file under a name that starts with a dot.
		unfinished, _ := fs.Glob(os.DirFS(dir), "."+stateName+"*")
		for _, name := range unfinished {
			os.Remove(filepath.Join(dir, name))
		}
		if _, err := Convert(ctx, f, data, false, state); err != nil {
			return nil, err
		}
	}
	s, err := readState(state, f, nil)
	if err != nil {
		return nil, err
	}
	if err := eachNode(f.Nodes(), func(dir string) error {
		if _, err := Install(ctx, dir, state); !errors.Is(err, ErrDone) {
			return err
		}
		return nil
	}); err != nil {
		return nil, err
	}
	if err := tighten(dir, f); err != nil {
		return nil, fmt.Errorf("signing the new tolerance: %w", err)
	}
	return s, change(ctx, state, func() error { return os.Remove(state) })
}

// tighten has the local owner sign today's default tolerance in place of format 1's.
func tighten(dir string, f *cluster.File) error {
	if f.Tolerance != cluster.OldTolerance {
		return nil
	}
	ownerDir := filepath.Join(dir, "owner")
	owner, err := profiles.LoadKey(ownerDir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // the key has been taken offline
	} else if err != nil {
		return err
	}
	path := filepath.Join(ownerDir, cluster.FileName)
	owners, err := profiles.Load(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.Version, f.Tolerance = f.Version+1, cluster.DefaultTolerance
	f.Sign(owner)
	// After a restore the owner's file is a later cluster's, and may be all that counts its incarnation.
	if owners == nil || owners.ID == f.ID {
		if err := profiles.Save(f, path); err != nil {
			return err
		}
	}
	return profiles.Save(f, filepath.Join(dir, cluster.FileName))
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// change makes one durable change to the name at path, unless ctx has ended.
func change(ctx context.Context, path string, do func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := do(); err != nil {
		return err
	}
	return durable.SyncName(path)
}
