package follow

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Earliest returns the oldest state from which the log can still be replayed:
// the empty one while a witness has the first batch, and after that a checkpoint.
func (w *Witnesses) Earliest(ctx context.Context) (*ledger.Ledger, error) {
	return w.state(ctx, discard{}, earlier, holding.earliest)
}

// latest returns the newest checkpoint, or the empty state if there is none.
func (w *Witnesses) latest(ctx context.Context, recorder Recorder) (*ledger.Ledger, error) {
	return w.state(ctx, recorder, newer, func(h holding) uint64 { return h.checkpoint })
}

func earlier(a, b holding) int { return cmp.Compare(a.earliest(), b.earliest()) }
func newer(a, b holding) int   { return cmp.Compare(b.checkpoint, a.checkpoint) }

func (h holding) earliest() uint64 {
	if h.first <= 1 {
		return 0
	}
	return h.checkpoint
}

// candidates leaves out any witness that is far behind, as after losing its disk: it has nothing to continue from.
func (w *Witnesses) candidates(ctx context.Context, order func(a, b holding) int) ([]holding, error) {
	holdings, err := w.survey(ctx)
	var kept uint64
	for _, h := range holdings {
		kept = max(kept, h.first)
	}
	holdings = slices.DeleteFunc(holdings, func(h holding) bool { return h.last+1 < kept })
	slices.SortFunc(holdings, order)
	if err == nil && len(holdings) == 0 {
		err = ErrNoCheckpoint
	}
	return holdings, err
}

// state tries the witnesses in order. It surveys twice, since a checkpoint may
// be replaced between the survey and the first read.
func (w *Witnesses) state(ctx context.Context, recorder Recorder, order func(a, b holding) int, index func(holding) uint64) (_ *ledger.Ledger, failure error) {
	for range 2 {
		holdings, err := w.candidates(ctx, order)
		if err != nil {
			return nil, err
		}
		for _, h := range holdings {
			if err := recorder.Begin(w.shard); err != nil {
				return nil, err
			}
			if index(h) == 0 {
				l := ledger.New(w.member.File, w.shard)
				if recorder.InOutline() {
					l.Outline()
				}
				return l, nil
			}
			l, err := w.download(ctx, recorder, h.witness, index(h))
			if err == nil || ctx.Err() != nil {
				return l, err
			}
			failure = err
		}
	}
	return nil, fmt.Errorf("no witness of shard %d gave a checkpoint: %w", w.shard, failure)
}

func (w *Witnesses) chunks(ctx context.Context, n int, checkpoint uint64, each func(*wire.SignedChunk) error) error {
	var run wire.Run
	for offset := int64(0); ; {
		chunk, err := askNth[*wire.SignedChunk](ctx, w, n, &wire.FetchSigned{Checkpoint: checkpoint, Offset: offset})
		if err != nil {
			return err
		}
		if len(chunk.Bytes) == 0 || offset != 0 && chunk.Run != run {
			return fmt.Errorf("%s no longer has its checkpoint at batch %d", w.name(n), checkpoint)
		}
		if err := each(chunk); err != nil || chunk.Next == 0 {
			return err
		}
		offset, run = chunk.Next, chunk.Run
	}
}

func (w *Witnesses) download(ctx context.Context, recorder Recorder, n int, checkpoint uint64) (*ledger.Ledger, error) {
	loader, chunks := ledger.NewLoader(w.member.File, w.shard), make(chan []byte, 4)
	if recorder.InOutline() {
		loader.Outline()
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(chunks)
		return w.chunks(ctx, n, checkpoint, func(chunk *wire.SignedChunk) error {
			if err := recorder.Chunk(chunk); err != nil {
				return err
			}
			select {
			case chunks <- chunk.Bytes:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	group.Go(func() error {
		for chunk := range chunks {
			if err := loader.Add(chunk); err != nil {
				return err
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return loader.Ledger()
}
