package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file keeps the marks of a `run --once`, which show whether an earlier run has started the job and left no ending.
//
// The marks are Once ids with no record, numbered from 1: a start is saved as done, and a failure as failed. So they have
// the job's date and prefix, stay out of lists and feeds, and outlast a restore. None can be written twice, so a late
// failure cannot clear another run's start. A success needs no mark, since it is saved in the job's own id.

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

	last    int  // the highest that is known to be saved, or zero
	started bool // that one is a start
	inDoubt bool // this run's start follows one that has no ending
	// failure is the mark after this run's start. It is held from before that, so that a shard which fills or freezes meanwhile still takes it.
	failure *lockledger.Grant
}

// markName names a job's nth mark. A long id is shortened to leave room, and keeps any prefix to which a key can be confined.
func markName(id verbatim, n int) verbatim {
	if len(id) >= lockledger.MaxName-len("#run-9223372036854775807") {
		id = verbatim(fmt.Sprintf("%s#%x", id[:cluster.MaxPrefix], sha256.Sum256([]byte(id))))
	}
	return verbatim(fmt.Sprintf("%s#run-%d", id, n))
}

// start saves the mark of a start, and reports whether there was an earlier one. If that has no ending, it needs again.
// It reads until waiting ends. The write has a context of its own, since giving up on it would leave the job in doubt.
func (m *marks) start(waiting, writing context.Context, again bool) (repeat bool, err error) {
	var start *lockledger.Grant
	for m.failure == nil {
		if start, err = m.takeNext(waiting); err != nil {
			return false, err
		} else if m.started && !again {
			return false, errMayHaveRun
		}
		if m.failure, err = m.take(waiting, m.last+2); err != nil {
			return false, err
		} else if m.failure == nil { // a restore has left a hole, since one shard's archive ended before another's
			_ = start.Release(waiting) // it goes back, however that ends
		}
	}
	n := m.last + 1
	m.inDoubt = m.started
	for start != nil { // a mark that is found saved is this run's own, since it has had the lock all along
		if err = start.MarkDone(writing); !mustRetake(err) {
			break
		} else if start, err = m.take(writing, n); err != nil {
			break
		}
	}
	m.last, m.started = n, true
	return n > 1, err
}

// endInStart reports whether the last mark is a start. It needs no lock, since it is for a job that can never start again.
func (m *marks) endInStart(ctx context.Context) (bool, error) {
	free, err := m.takeNext(ctx)
	switch {
	case errors.Is(err, lockledger.ErrFull) && m.last == 0: // only a new id needs room
		return false, nil
	case err != nil:
		return false, err
	}
	_ = free.Release(ctx) // it goes back, however that ends
	return m.started, nil
}

// clear saves the mark of a failure after this run's start. If the lock is lost, it gets a new one from relock.
func (m *marks) clear(ctx context.Context, relock func() (*lockledger.Grant, error)) (err error) {
	for n := m.last + 1; ; {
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

// takeNext takes the mark after the last. Its steps double, since a job may have failed thousands of times.
func (m *marks) takeNext(ctx context.Context) (*lockledger.Grant, error) {
	for step := 1; ; {
		switch g, err := m.take(ctx, m.last+step); {
		case err != nil:
			return nil, err
		case g == nil:
			step *= 2
		case step == 1:
			return g, nil
		default:
			_ = g.Release(ctx) // it goes back, however that ends
			step = 1
		}
	}
}

// take returns a grant of the nth mark, or else notes that it is saved and returns nil. It fails if the job's lock is lost by then.
func (m *marks) take(ctx context.Context, n int) (g *lockledger.Grant, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if lock := m.lock; lock != nil {
		go func() {
			select {
			case <-lock.Lost():
				cancel()
			case <-ctx.Done():
			}
		}()
	}
	err = patient.Insist(asRun(ctx), func(ctx context.Context) (err error) {
		g, err = m.client.Acquire(ctx, m.date.dated(markName(m.id, n)))
		return err
	})
	switch started := errors.Is(err, lockledger.ErrAlreadyCommitted); {
	case m.lock != nil && m.lock.Remaining() == 0:
		if g != nil {
			_ = g.Release(ctx) // it goes back, however that ends
		}
		return nil, errLostUnstarted
	case started || errors.Is(err, lockledger.ErrJobFailed):
		m.last, m.started = n, started
		return nil, nil
	}
	return g, err
}

// mustRetake reports whether a write can be made again, or found to be saved, under a new grant.
func mustRetake(err error) bool {
	return errors.Is(err, lockledger.ErrUnknownOutcome) || errors.Is(err, lockledger.ErrLost)
}
