package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/base/ahead"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file is a node's start. One core fills the ledger, while another reads, checks and parses what comes next.

// Load reads the newest checkpoint with its supplements, and replays the log after them, as far as Config.LeaveLog lets it. It blocks.
func Load(cfg Config) (*Replica, error) {
	r := &Replica{Config: cfg, File: cfg.Member.File}
	r.Budget = cmp.Or(r.Budget, core.Ample)
	r.CheckpointAfter, r.LogPerReply = cmp.Or(r.CheckpointAfter, DefaultCheckpointAfter), cmp.Or(r.LogPerReply, 512<<10)
	err := r.loadCheckpoint()
	if err != nil && !errors.Is(err, core.ErrDamaged) && r.Store.Supplemented().Index != 0 { // they only spare a start some log
		if r.unloadable, err = err, r.Store.DropSupplements(); err == nil {
			err = r.loadCheckpoint()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("checkpoint: %w", err)
	}
	r.use(r.Ledger)
	if err := r.loadLog(); err != nil {
		return nil, fmt.Errorf("batch %d of the log: %w", r.Ledger.Tip().Index+1, err)
	}
	if r.TookBack != nil {
		return r, r.Store.Write([]core.Change{{Truncate: true, Index: r.Ledger.Tip().Index}})
	}
	return r, nil
}

func (r *Replica) loadCheckpoint() (err error) {
	index, size := r.Store.Checkpoint()
	if index == 0 {
		r.Ledger = ledger.New(r.File, r.Shard)
		return nil
	}
	loader, oversized := ledger.NewLoader(r.File, r.Shard), false
	loader.AllowSupplements()
	// First, since the store may drop them when they are no longer being read.
	r.logged = r.Store.Supplemented().Logged
	if err := r.Store.ReadState(index, ledger.ChunksAtOnce, func(chunks [][]byte) error {
		oversized = oversized || slices.ContainsFunc(chunks, func(chunk []byte) bool { return len(chunk) > wire.MaxMessage-ChunkBytes })
		return loader.AddAll(chunks)
	}); err != nil {
		return err
	}
	// An earlier release could write a chunk that no message holds. Nobody can copy this checkpoint, so the next is due.
	if oversized {
		r.logged = Overdue * max(size, r.CheckpointAfter)
	}
	if r.Ledger, err = loader.Ledger(); err == nil {
		r.Ledger.LoadedFrom(index)
	}
	return err
}

func (r *Replica) loadLog() error {
	if r.LeaveLog {
		return r.leaveLog()
	}
	next := r.Ledger.Tip().Index + 1
	var unread error
	groups := func(yield func([]*Batch) bool) {
		for more := true; more; {
			var group []*Batch
			group, unread = r.readLog(next)
			next += uint64(len(group))
			more = len(group) > 0 && yield(group) && unread == nil
		}
	}
	for group := range ahead.Of(groups, 4) {
		if err := r.replayOwn(group); err != nil {
			return err
		}
	}
	return unread
}

func (r *Replica) replayOwn(group []*Batch) error {
	_, last := r.Store.Bounds()
	for _, b := range group {
		_, err := r.Replay(b)
		if err != nil && b.Header.Index == last && b.follows(r.Ledger.Tip()) {
			// A witness syncs a batch while it replays it, and died before it could take this one back.
			r.TookBack = err
		} else if err != nil {
			return err
		}
	}
	return nil
}

// leaveLog replays the start of the log, and notes where the rest ends.
func (r *Replica) leaveLog() error {
	group, err := r.readLog(r.Ledger.Tip().Index + 1)
	if err := errors.Join(r.replayOwn(group), err); err != nil {
		return err
	}
	if _, last := r.Store.Bounds(); last > r.Ledger.Tip().Index && r.TookBack == nil {
		if group, err = r.readLog(last); err != nil {
			return err
		}
		r.unreplayed = &group[0].Position
	}
	return nil
}

// Loading reports whether Load has left log that ReplayRest has yet to finish.
func (r *Replica) Loading() bool { return r.unreplayed != nil }

// End is the last batch of the log, replayed or not.
func (r *Replica) End() wire.Position {
	if r.Loading() {
		return *r.unreplayed
	}
	return r.Ledger.Tip()
}

// ReplayRest replays what Load has left, a little in each turn, and calls grew after each. Nothing else may change
// the ledger or the log meanwhile. If it sets TookBack, the owner must cut that batch off.
func (r *Replica) ReplayRest(grew func()) { r.replayFrom(r.Ledger.Tip().Index+1, grew) }

func (r *Replica) replayFrom(from uint64, grew func()) {
	var group []*Batch
	var err error
	r.env.Go(func() { group, err = r.readLog(from) }, func() {
		next := from + uint64(len(group))
		more := next <= r.unreplayed.Index
		if err == nil && more {
			r.replayFrom(next, grew) // first, so that it is read meanwhile
		}
		if err = errors.Join(err, r.replayOwn(group)); err != nil {
			r.env.Fail(fmt.Errorf("batch %d of the log: %w", r.Ledger.Tip().Index+1, err))
			return
		}
		if !more {
			r.unreplayed = nil
		}
		grew()
	})
}

// readLog returns the next batches, up to any that cannot be read.
func (r *Replica) readLog(from uint64) (group []*Batch, _ error) {
	batches, err := r.Store.Read(from, 2*r.LogPerReply)
	for _, logged := range batches {
		b, err := Parse(r.File, logged)
		if err != nil {
			return group, err
		}
		group = append(group, b)
	}
	return group, err
}
