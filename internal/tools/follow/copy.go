package follow

import (
	"context"
	"errors"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file is for those who keep the log without replaying it.

// ErrNoCheckpoint means that no witness has one of the batches that were asked for.
var ErrNoCheckpoint = errors.New("no witness has a checkpoint to offer")

// Checkpoint is one that a witness offers. The zero Checkpoint is the empty state.
type Checkpoint struct {
	Index   uint64
	witness int
}

// Oldest returns the oldest state from which the log can still be replayed.
func (w *Witnesses) Oldest(ctx context.Context) (Checkpoint, error) {
	holdings, err := w.candidates(ctx, earlier)
	if err != nil {
		return Checkpoint{}, err
	}
	return Checkpoint{holdings[0].earliest(), holdings[0].witness}, nil
}

// Newest returns the newest checkpoint, if that is after a batch.
func (w *Witnesses) Newest(ctx context.Context, after uint64) (Checkpoint, error) {
	holdings, err := w.candidates(ctx, newer)
	if err != nil {
		return Checkpoint{}, err
	}
	for _, h := range holdings {
		if h.checkpoint > after {
			return Checkpoint{h.checkpoint, h.witness}, nil
		}
	}
	return Checkpoint{}, ErrNoCheckpoint
}

// Copy passes a checkpoint's chunks to add, and returns its batch. It holds one chunk in memory.
func (w *Witnesses) Copy(ctx context.Context, c Checkpoint, add func([]byte) error) (wire.Position, error) {
	first := ledger.NewLoader(w.member.File, w.shard)
	err := w.chunks(ctx, c.witness, c.Index, func(chunk *wire.SignedChunk) error {
		if chunk.Offset == 0 {
			if err := first.Add(chunk.Bytes); err != nil {
				return err
			}
		}
		return add(chunk.Bytes)
	})
	return first.Tip(), err
}
