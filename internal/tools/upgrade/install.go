package upgrade

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/format1"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// All of these are inside a shard's directory, which may be a mount point. The fence stands until the end.
const (
	building = "upgrading" // the new store, unfinished
	built    = "upgraded"  // the new store, once the old files have left
	// AsideName is the directory in which the old files end up.
	AsideName = "format1"
	// sumName, in that directory, has the hash of the state that took their place.
	sumName = "replaced-by"
)

// Install gives the stopped node in dir the state in the file from. A coordinator
// may go without one, and then copies the state from the witnesses when it starts.
func Install(ctx context.Context, dir, from string) (s *Summary, err error) {
	err = withSite(ctx, dir, func(n *site) (err error) {
		if from == "" && !n.isWitness() {
			return nil
		}
		if s, err = readState(from, n.File, nil); err != nil {
			return err
		}
		return n.checkSum(s)
	}, func(n *site) error {
		for shard, dir := range n.shards {
			if err := n.checkTip(dir, s, shard); err != nil {
				return err
			}
		}
		for shard, dir := range n.shards {
			if !exists(filepath.Join(dir, built)) {
				if err := n.build(ctx, shard, s, from); err != nil {
					return err
				}
				if err := setAside(ctx, dir, s); err != nil {
					return err
				}
			}
			if err := moveIn(ctx, dir); err != nil {
				return err
			}
		}
		return nil
	})
	return s, err
}

// build writes a shard's new store.
func (n *site) build(ctx context.Context, shard uint16, s *Summary, from string) (err error) {
	dir := n.shards[shard]
	path := filepath.Join(dir, building)
	if err := change(ctx, path, func() error { return os.RemoveAll(path) }); err != nil {
		return err
	}
	disk, err := store.Open(path, store.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	if s == nil {
		return nil
	}
	evidence, err := fill(ctx, disk, n, shard, s, from)
	if err != nil || !n.isWitness() {
		return err
	}
	// A witness that took no part may have pieces of its own.
	for _, dir := range []string{dir, filepath.Join(dir, AsideName)} {
		own, err := format1.Evidence(os.DirFS(dir))
		if err != nil {
			return err
		}
		evidence = append(evidence, own...)
	}
	for _, piece := range format1.JoinEvidence(n.File, evidence) {
		if err := disk.SaveEvidence(piece); err != nil {
			return err
		}
	}
	return witness.InitAt(disk, wire.Epoch(s.Shards[shard].Epoch))
}

// checkSum refuses to go on with another state than the shards that are finished have.
func (n *site) checkSum(s *Summary) error {
	unbuilt := func(dir string) bool { return !exists(filepath.Join(dir, built)) }
	for _, dir := range slices.Concat(n.done, slices.DeleteFunc(slices.Collect(maps.Values(n.shards)), unbuilt)) {
		if sum, err := os.ReadFile(filepath.Join(dir, AsideName, sumName)); err == nil && string(sum) != s.Sum.String() {
			return fmt.Errorf("%s has the state with the hash %s, and this file's is %v; every witness needs the same one. "+
				"Install that state, which the same copies convert to again, or move this node's data/ away and start it, to be refilled", filepath.Base(dir), sum, s.Sum)
		}
	}
	return nil
}

// checkTip refuses a state that was made before the witness last ran.
func (n *site) checkTip(dir string, s *Summary, shard uint16) error {
	if !n.isWitness() {
		return nil
	}
	f, err := readFence(dir)
	if tip, took := s.Shards[shard].Tips[n.name]; err == nil && took && tip != f.Tip {
		return fmt.Errorf("the state was converted when this witness's log ended at batch %d, and it now ends at %d; delete that file, and convert again", tip.Index, f.Tip.Index)
	}
	return err
}

// fill installs the shard's checkpoint, and returns its evidence.
func fill(ctx context.Context, disk core.Store, n *site, shard uint16, s *Summary, from string) (evidence [][]byte, _ error) {
	w, err := disk.NewCheckpoint(s.Shards[shard].Batch)
	if err != nil {
		return nil, err
	}
	defer w.Abort()
	w.Hurry()
	if _, err := readState(from, n.File, func(p *piece) error {
		if p.shard == shard && !p.evidence {
			return errors.Join(ctx.Err(), w.Write(p.bytes))
		} else if p.shard == shard {
			evidence = append(evidence, p.bytes)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	return evidence, w.Install()
}

// setAside moves the old files away, and then marks the new store as ready to take their place.
func setAside(ctx context.Context, dir string, s *Summary) error {
	aside := filepath.Join(dir, AsideName)
	if err := durable.MakeDir(aside); err != nil {
		return err
	}
	if s != nil {
		if err := durable.WriteFile(filepath.Join(aside, sumName), []byte(s.Sum.String()), 0o600); err != nil {
			return err
		}
	}
	if err := moveFiles(ctx, dir, aside); err != nil {
		return err
	}
	return move(ctx, filepath.Join(dir, building), filepath.Join(dir, built))
}

func moveIn(ctx context.Context, dir string) error {
	if err := moveFiles(ctx, filepath.Join(dir, built), dir); err != nil {
		return err
	}
	// The fence goes along, so that the old data stays fenced wherever it is put.
	if err := move(ctx, filepath.Join(dir, fenceName), filepath.Join(dir, AsideName, fenceName)); err != nil {
		return err
	}
	return os.Remove(filepath.Join(dir, built))
}

func moveFiles(ctx context.Context, from, to string) error {
	entries, err := os.ReadDir(from)
	for _, e := range entries {
		if err == nil && e.Type().IsRegular() && e.Name() != fenceName {
			err = move(ctx, filepath.Join(from, e.Name()), filepath.Join(to, e.Name()))
		}
	}
	return err
}

func move(ctx context.Context, from, to string) error {
	if err := change(ctx, to, func() error { return os.Rename(from, to) }); err != nil {
		return err
	}
	return durable.SyncName(from)
}
