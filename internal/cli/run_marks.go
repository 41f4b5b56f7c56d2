package cli

import (
	"context"
	"errors"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/runmarks"
)

// This file reads and saves the marks of a `run --once`. Package runmarks explains them.

var (
	errMayHaveRun    = errors.New("an earlier run has started the job, and left no ending")
	errLostUnstarted = errors.New("the lock was lost before the command started")
)

// marks is what a run knows of them.
type marks struct {
	client *lockledger.Client
	id     verbatim
	date   IssuedFlag
	lock   *lockledger.Grant // the job's, under which a run reads and writes them

	last    runmarks.Last
	inDoubt bool // this run's start follows one that has no ending
	// failure is the mark after this run's start. It is held from before that, so that a shard which fills or freezes meanwhile still takes it.
	failure *lockledger.Grant
}

func markName(id verbatim, n int) verbatim { return verbatim(runmarks.Name(string(id), n)) }

// start saves the mark of a start, and reports whether there was an earlier one. If that has no ending, it needs again.
// It reads until waiting ends. The write has a context of its own, since giving up on it would leave the job in doubt.
func (m *marks) start(waiting, writing context.Context, again bool) (repeat bool, err error) {
	var start *lockledger.Grant
	for m.failure == nil {
		if start, err = m.takeNext(waiting); err != nil {
			return false, err
		} else if m.last.Started && !again {
			return false, errMayHaveRun
		}
		if m.failure, err = m.take(waiting, m.last.Number+2); err != nil {
			return false, err
		} else if m.failure == nil { // a restore has left a hole, since one shard's archive ended before another's
			_ = start.Release(waiting) // it goes back, however that ends
		}
	}
	n := m.last.Number + 1
	m.inDoubt = m.last.Started
	for start != nil { // a mark that is found saved is this run's own, since it has had the lock all along
		if err = start.MarkDone(writing); !mustRetake(err) {
			break
		} else if start, err = m.take(writing, n); err != nil {
			break
		}
	}
	m.last = runmarks.Last{Number: n, Started: true}
	return n > 1, err
}

// clear saves the mark of a failure after this run's start. If the lock is lost, it gets a new one from relock.
func (m *marks) clear(ctx context.Context, relock func() (*lockledger.Grant, error)) (err error) {
	for n := m.last.Number + 1; ; {
		if m.failure != nil && m.lock.Remaining() > 0 {
			if err := m.failure.MarkFailed(ctx); !mustRetake(err) {
				return err
			}
		}
		m.release(ctx)
		_ = m.lock.Release(ctx) // it may have been lost in only one of its shards
		if m.lock, err = relock(); err != nil {
			return err
		}
		// A mark that is found saved is this run's own, or the start of a repeat, which must stay.
		if m.failure, err = m.take(ctx, n); m.failure == nil && !errors.Is(err, errLostUnstarted) {
			return err
		}
	}
}

// release gives up the mark of a failure, for which the lock's next holder would wait. It does not wait itself.
func (m *marks) release(ctx context.Context) {
	if m.failure != nil {
		go m.failure.Release(ctx) //nolint:errcheck // it goes back, however that ends
		m.failure = nil
	}
}

// takeNext takes the mark after the last.
func (m *marks) takeNext(ctx context.Context) (g *lockledger.Grant, err error) {
	err = m.last.Find(func(n int) (err error) {
		if g != nil {
			_ = g.Release(ctx) // it goes back, however that ends
		}
		g, err = m.request(ctx, n)
		return err
	})
	return g, err
}

// take returns a grant of the nth mark, or else notes that it is saved and returns nil.
func (m *marks) take(ctx context.Context, n int) (*lockledger.Grant, error) {
	g, err := m.request(ctx, n)
	if m.last.Note(n, err) {
		return nil, nil
	}
	return g, err
}

// request asks for the nth mark. It fails if the job's lock is lost by then.
func (m *marks) request(ctx context.Context, n int) (g *lockledger.Grant, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func(lost <-chan struct{}) {
		select {
		case <-lost:
			cancel()
		case <-ctx.Done():
		}
	}(m.lock.Lost())
	err = patient.Insist(asRun(ctx), func(ctx context.Context) (err error) {
		g, err = m.client.Acquire(ctx, m.date.dated(markName(m.id, n)))
		return err
	})
	if m.lock.Remaining() == 0 {
		if g != nil {
			_ = g.Release(ctx) // it goes back, however that ends
		}
		return nil, errLostUnstarted
	}
	return g, err
}

// mustRetake reports whether a write can be made again, or found to be saved, under a new grant.
func mustRetake(err error) bool {
	return errors.Is(err, lockledger.ErrUnknownOutcome) || errors.Is(err, lockledger.ErrLost)
}
