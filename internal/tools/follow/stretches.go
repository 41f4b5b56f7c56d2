package follow

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file reads all of a shard's log that a Scope has, for a reader that needs no state and so downloads none.

// source gives that log, which may have gaps. It ends with errEnd if it had all that was acknowledged before the call. Stop must be called.
func (s Scope) source(ctx context.Context, shard uint16) (_ Source, stop func()) {
	p := new(pulled)
	p.next, stop = iter.Pull(func(yield func(*Stretch) bool) { p.end = s.stretches(ctx, shard, yield) })
	return p, stop
}

type pulled struct {
	next func() (*Stretch, bool)
	end  error
}

func (p *pulled) Next(context.Context) (*Stretch, error) {
	if s, ok := p.next(); ok {
		return s, nil
	}
	return nil, cmp.Or(p.end, io.EOF)
}

func (s Scope) stretches(ctx context.Context, shard uint16, yield func(*Stretch) bool) error {
	var tip wire.Position
	drain := func(source Source, more func() bool) error {
		for more() {
			stretch, err := source.Next(ctx)
			if errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return err
			}
			if tip = stretch.Settlement.Position; !yield(stretch) {
				return ErrEnough
			}
		}
		return nil
	}
	if s.Archive != nil {
		err := s.Archive.Runs(shard, func(_ *ledger.Ledger, source Source) error { return drain(source, func() bool { return true }) })
		if err != nil {
			return err
		}
	}
	if s.Member == nil {
		return nil
	}
	witnesses := Connect(s.Member, shard)
	defer witnesses.Close()
	horizon, sure, err := witnesses.Horizon(ctx)
	if err != nil {
		return err
	}
	live := func() error {
		err := drain(witnesses.timedAfter(tip), func() bool { return tip.Index < horizon })
		if err == nil && sure {
			return errEnd
		}
		return err
	}
	if tip.Index != 0 {
		if err := live(); !errors.Is(err, ErrGone) {
			return err
		}
	}
	if tip, err = witnesses.logStart(ctx); err != nil {
		return err
	}
	return live()
}

// logStart returns the batch before the oldest that a witness keeps.
func (w *Witnesses) logStart(ctx context.Context) (wire.Position, error) {
	holdings, err := w.candidates(ctx, func(a, b holding) int { return cmp.Compare(a.first, b.first) })
	for _, h := range holdings {
		reply, failed := askNth[*wire.Fetched](ctx, w, h.witness, &wire.Fetch{From: max(h.first, 1)})
		if failed != nil || len(reply.Batches) == 0 {
			continue
		}
		if b, failed := replica.Parse(w.member.File, reply.Batches[0]); failed == nil {
			return wire.Position{Index: b.Header.Index - 1, Hash: b.Header.Prev}, nil
		}
	}
	return wire.Position{}, cmp.Or(err, ErrGone)
}
