package book

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file writes the book. It replays the archive's own files, so it can fall behind or fail without making a gap in the log.

const (
	// A volume that is being written ends after so many bytes, which it holds in memory.
	volumeSize = 64 << 20
	// A failure is tried again after this long.
	retryAfter = 30 * time.Second
)

// Log is an archive that is being added to.
type Log interface {
	Reader() (*archive.Archive, error)
	// Saved is closed when more of the log has been saved.
	Saved() <-chan struct{}
	Hurry() error
}

// Keeper writes one archive's book.
type Keeper struct {
	Log
	// Keep is how long a volume is kept. Zero keeps all.
	Keep   time.Duration
	Logger *slog.Logger

	once   sync.Once
	shards []*shardKeeper
}

type shardKeeper struct {
	*Keeper
	shard  uint16
	ledger *ledger.Ledger
	scribe *scribe
	wrote  chan struct{}
	// unreadable has, by its first batch, log whose replay has failed. Later log is booked meanwhile, from the next saved state.
	unreadable map[uint64]failure
	// dropped is the last batch of the volumes that have expired, which must not be written again.
	dropped atomic.Uint64

	mu    sync.Mutex    // for changes to the rest, which the server reads
	done  uint64        // the last batch of the volume that it has saved last
	time  time.Time     // of that batch
	grown chan struct{} // closed when those change
}

// failure is tried again after as long as it has lasted, since each try loads two states.
type failure struct{ since, retry time.Time }

// saveError is the fault of the book's disk, and not of the log that was being booked.
type saveError struct{ error }

func (e saveError) Unwrap() error { return e.error }

func (k *Keeper) start() error {
	a, err := k.Reader()
	if err != nil {
		return err
	}
	k.once.Do(func() {
		for shard := range uint16(len(a.File().Shards)) {
			k.shards = append(k.shards, &shardKeeper{Keeper: k, shard: shard, unreadable: map[uint64]failure{}, wrote: make(chan struct{}, 1), grown: make(chan struct{})})
		}
	})
	return nil
}

// Run writes the book until ctx ends or, once last is closed, until it has all the log that is saved.
func (k *Keeper) Run(ctx context.Context, last <-chan struct{}) error {
	if err := k.start(); err != nil {
		return err
	}
	var writers, tidiers sync.WaitGroup
	defer tidiers.Wait()
	errs := make([]error, len(k.shards))
	for _, s := range k.shards {
		tidiers.Go(func() { s.tidy(ctx) })
		writers.Go(func() {
			defer close(s.wrote)
			errs[s.shard] = s.run(ctx, last)
		})
	}
	writers.Wait()
	return errors.Join(errs...)
}

func (s *shardKeeper) run(ctx context.Context, last <-chan struct{}) error {
	var unread error
	for ending := false; ; {
		next := s.Saved()
		first, err := s.write(ctx)
		_, unsaved := errors.AsType[saveError](err)
		if err != nil {
			s.ledger = nil
		}
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil && first != 0 && !unsaved:
			s.Logger.Error("log cannot be read for the book, which lacks it until a later try succeeds", "shard", s.shard, "batch", first, "error", err)
			since := cmp.Or(s.unreadable[first].since, time.Now())
			s.unreadable[first], unread = failure{since, time.Now().Add(max(time.Since(since), retryAfter))}, err
			continue
		case err != nil && ending:
			return err
		case err != nil:
			s.Logger.Error("the book is not being written, and will be tried again", "shard", s.shard, "error", err)
			next = nil
		case first != 0:
			continue
		case ending && len(s.unreadable) > 0:
			return unread
		case ending:
			return nil
		}
		select {
		case <-ctx.Done():
		case <-next:
		case <-time.After(retryAfter):
		case <-last:
			ending = true
		}
	}
}

func (s *shardKeeper) expired() time.Time {
	if s.Keep == 0 {
		return time.Unix(0, 0)
	}
	return time.Now().Add(-s.Keep)
}

// todo returns the first run of batches that the book lacks, apart from those that have just failed.
func (s *shardKeeper) todo(a *archive.Archive) (archive.Batches, error) {
	owed, err := s.owed(a)
	maps.DeleteFunc(s.unreadable, func(first uint64, _ failure) bool {
		return !slices.ContainsFunc(owed, func(p piece) bool { return p.First == first })
	})
	for _, p := range owed {
		if time.Now().After(s.unreadable[p.First].retry) {
			return p.Batches, err
		}
	}
	return archive.Batches{}, err
}

// write books the next run of batches, and returns the first of them, or zero if there is none.
func (s *shardKeeper) write(ctx context.Context) (first uint64, _ error) {
	a, err := s.Reader()
	if err != nil {
		return 0, err
	}
	run, err := s.todo(a)
	if err != nil || run.First == 0 {
		return 0, err
	}
	return run.First, s.book(ctx, a, run)
}

func (s *shardKeeper) book(ctx context.Context, a *archive.Archive, run archive.Batches) error {
	if s.ledger == nil || s.ledger.Tip().Index+1 != run.First {
		s.ledger = nil // before another is loaded
		l, err := a.StateBefore(s.shard, run.First)
		if err != nil {
			return err
		}
		s.scribe = &scribe{from: run.First}
		s.scribe.attach(l)
		s.ledger = l
	}
	source, err := a.Log(s.shard, s.ledger.Tip().Index)
	if err != nil {
		return err
	}
	replay := follow.NewReplay(ctx, a.File(), s.shard, s.ledger, source)
	defer replay.Close()
	var saving errgroup.Group // beside the replay, one volume at a time
	cut := func() error {
		d, err := s.scribe.take()
		if err = errors.Join(err, saving.Wait()); err == nil && d != nil {
			saving.Go(func() error { return s.save(a, d) })
		}
		return err
	}
	for err == nil && s.ledger.Tip().Index < run.Last {
		if err = s.step(replay); err == nil && len(s.scribe.pages) >= volumeSize {
			err = cut()
		}
	}
	return errors.Join(err, cmp.Or(cut(), saving.Wait()))
}

func (s *shardKeeper) step(replay *follow.Replay) error {
	step, err := replay.Step()
	if err != nil {
		return err
	}
	return s.scribe.add(step)
}

func (s *shardKeeper) save(a *archive.Archive, d *draft) error {
	if err := shelfOf(a, s.shard).save(&d.footer, d.content()); err != nil {
		return saveError{err}
	}
	select {
	case s.wrote <- struct{}{}:
	default:
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.grown)
	s.done, s.time, s.grown = d.Last, time.Unix(0, d.end), make(chan struct{})
	return nil
}

// tidy runs beside the writer, since a merge can take minutes.
func (s *shardKeeper) tidy(ctx context.Context) {
	for range s.wrote {
		a, err := s.Reader()
		if err == nil {
			err = shelfOf(a, s.shard).tidy(ctx, a, s.shard, s.expired(), s.dropped.Store)
		}
		if err != nil && ctx.Err() == nil {
			s.Logger.Error("the book's volumes could not be merged or dropped, which will be tried again", "shard", s.shard, "error", err)
		}
	}
}

// isPast reports whether every shard's book is known to be past a time.
func (k *Keeper) isPast(t time.Time) bool {
	return !slices.ContainsFunc(k.shards, func(s *shardKeeper) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return !s.time.After(t)
	})
}

// await returns once the book has got a batch, or ctx has ended.
func (s *shardKeeper) await(ctx context.Context, batch uint64) {
	for {
		s.mu.Lock()
		done, grown := s.done, s.grown
		s.mu.Unlock()
		if done >= batch {
			return
		}
		_ = s.Hurry() // or else the file ends when it is due
		select {
		case <-ctx.Done():
			return
		case <-grown:
		case <-time.After(wire.ClocksAgree): // a file that is opened later must be hurried too
		}
	}
}
