package node

import (
	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/host/store"
)

// Install makes l the checkpoint of a shard in the directories of stopped nodes.
func Install(l *ledger.Ledger, shard uint16, dirs []string) error {
	var writers []core.CheckpointWriter
	for _, dir := range dirs {
		disk, err := store.Open(ShardDir(dir, shard), store.Options{})
		if err != nil {
			return err
		}
		defer disk.Close()
		w, err := disk.NewCheckpoint(l.Tip().Index)
		if err != nil {
			return err
		}
		defer w.Abort()
		w.Hurry()
		writers = append(writers, w)
	}
	all := func(f func(core.CheckpointWriter) error) error {
		var group errgroup.Group
		for _, w := range writers {
			group.Go(func() error { return f(w) })
		}
		return group.Wait()
	}
	err := l.Save(func(chunk []byte) error {
		return all(func(w core.CheckpointWriter) error { return w.Write(chunk) })
	})
	if err != nil {
		return err
	}
	return all(core.CheckpointWriter.Install)
}
