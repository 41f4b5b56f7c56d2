package node

import (
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// loader is a Load that is told whether the operator's word covers the shard.
type loader func(cfg replica.Config, vouched bool) (Start, error)

// loadAll applies the operator's word to the shards whose data is whole. The others start
// as they would without it. If there is no such shard, the word is refused and nothing changes.
func (n *node) loadAll(load loader) error {
	lost := make([]error, len(n.shards))
	if n.options.Vouch {
		if err := n.eachShard(func(i int, s *shard) error {
			err := n.open(s, load, true)
			if errors.Is(err, core.ErrDamaged) || errors.Is(err, witness.ErrEmptied) {
				lost[i], err = err, nil
			}
			return err
		}); err != nil {
			return err
		}
		if !slices.Contains(lost, nil) {
			return n.eachShard(func(i int, _ *shard) error { return lost[i] })
		}
	}
	return n.eachShard(func(i int, s *shard) error {
		if s.store != nil {
			return nil
		}
		if lost[i] != nil {
			n.log.Warn("--vouch does not cover this shard, which has to refill", "shard", s.number, "err", lost[i])
		}
		return n.load(s, load)
	})
}

// startBytes is the memory for checking logs. The records of the shards that are already loaded may have half.
func (n *node) startBytes() int64 { return n.memory.Load() / 4 }

// eachShard takes only as many shards at once as have room to check their logs.
func (n *node) eachShard(do func(int, *shard) error) error {
	var group errgroup.Group
	group.SetLimit(int(max(n.startBytes()/store.StartBytes, 1)))
	for i, s := range n.shards {
		group.Go(func() error {
			if err := do(i, s); err != nil {
				return fmt.Errorf("%s: %w", ShardDir(n.dir, s.number), err)
			}
			return nil
		})
	}
	return group.Wait()
}

// SettingAside is the message that a node logs if it cannot read its disk.
const SettingAside = "setting damaged data aside, to refill from the witnesses"

// load treats a damaged disk as a lost one, which the protocol knows how to refill.
func (n *node) load(s *shard, load loader) error {
	err := n.open(s, load, false)
	if errors.Is(err, core.ErrDamaged) {
		n.log.Error(SettingAside, "shard", s.number, "err", err)
		if err = store.SetAside(ShardDir(n.dir, s.number)); err == nil {
			err = n.open(s, load, false)
		}
	}
	return err
}

func (n *node) open(s *shard, load loader, vouched bool) error {
	options := store.Options{Neighbours: &n.stores, StartBytes: n.startBytes()}
	options.LostOlder = func(cause error) {
		n.log.Warn("giving up damaged log from before the checkpoint, which this node does not need", "shard", s.number, "err", cause)
	}
	if me := n.member.Credential; me.Role == cluster.Witness {
		options.Identity = fmt.Sprintf("%v/%v/%d", n.member.File.ID, me.Key, s.number)
		options.Machine, options.Vouched, options.Rebooted = machine(), vouched, n.options.Rebooted
	}
	disk, err := store.Open(ShardDir(n.dir, s.number), options)
	if err != nil {
		return err
	}
	runtime.GC() // of the log's buffers, which are large enough to overshoot the collector's limit
	gauge := func(footprint int64) core.Fill { return n.gauge(s, footprint) }
	if s.start, err = load(replica.Config{Member: n.member, Shard: s.number, Store: n.metrics.measure(disk, s), Gauge: gauge, Budget: n.budget()}, vouched); err != nil {
		return errors.Join(err, disk.Close())
	}
	s.store = disk
	s.measureDisk(n.dir)
	return nil
}
