package changes

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/lockledger/lockledger/internal/protocol/feed"
)

// This file lets one client's readers share the questions with which they begin.
// Each would otherwise make about 25 handshakes, and a thousand would never start. See journal/many-readers.md.

// Together is what they share. The zero value is ready.
type Together struct {
	presents sync.Map // a *rounds[Present] for each shard
	starts   rounds[feed.Cursor]
	starting atomic.Int64
}

// rounds asks one question at a time. Callers who come meanwhile share the next, so no answer is older than its call.
type rounds[T any] struct {
	once  sync.Once
	turn  chan struct{}
	begun atomic.Uint64

	// These belong to whoever has the turn.
	answered uint64
	answer   T
	err      error
}

func (r *rounds[T]) ask(ctx context.Context, question func() (T, error)) (none T, _ error) {
	r.once.Do(func() { r.turn = make(chan struct{}, 1) })
	earlier := r.begun.Load()
	select {
	case r.turn <- struct{}{}:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	defer func() { <-r.turn }()
	if r.answered > earlier {
		return r.answer, r.err
	}
	round := r.begun.Add(1)
	answer, err := question()
	if ctx.Err() == nil { // or else the failure may be only this caller's
		r.answered, r.answer, r.err = round, answer, err
	}
	return answer, err
}

func (t *Together) present(ctx context.Context, shard uint16, survey func() (Present, error)) (Present, error) {
	if t == nil {
		return survey()
	}
	of, _ := t.presents.LoadOrStore(shard, new(rounds[Present]))
	return of.(*rounds[Present]).ask(ctx, survey)
}

// Arrive counts a reader as starting until it leaves, and reports whether another is.
func (t *Together) Arrive() (crowded bool, leave func()) {
	return t.starting.Add(1) > 1, func() { t.starting.Add(-1) }
}

// CutTogether is [Witnesses.Cut] of an instant during the call, which other callers may share.
func (w Witnesses) CutTogether(ctx context.Context) (feed.Cursor, error) {
	return w.Together.starts.ask(ctx, func() (feed.Cursor, error) { return w.Cut(ctx, Begin()) })
}
