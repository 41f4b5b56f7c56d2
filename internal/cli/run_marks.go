package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/runmarks"
)

// This file reads and saves the marks of a `run --once`. Package runmarks explains them.
//
// A frozen shard takes no new request, so a run that waits for the job's locks holds the marks of its start meanwhile.
// The holder of those locks therefore never waits for such a mark: it gives the locks up, and starts again once the mark is free.

var (
	errMayHaveRun    = errors.New("an earlier run has started the job, and left no ending")
	errLostUnstarted = errors.New("the lock was lost before the command started")
)

// marks is what a run knows of them.
type marks struct {
	client *lockledger.Client
	id     verbatim
	gateID verbatim // see runmarks.Gate; it counts as the mark with the number 0
	date   IssuedFlag
	lock   *lockledger.Grant // the job's, under which a run writes them; nil while it waits

	last    runmarks.Last
	asked   int  // the number in the latest request
	inDoubt bool // this run's start follows one that has no ending
	// next is the mark of this run's start, and failure the one after it. That is held from before the start, so that a shard which fills or freezes meanwhile still takes it.
	next, failure *lockledger.Grant
	gate          *lockledger.Grant // held with them, unless it needs no saving
}

func markName(id verbatim, n int) verbatim { return verbatim(runmarks.Name(string(id), n)) }

// reserveDuring takes the marks of a start while wait runs, if they are free and the last is no start. A run
// that has lost its locks waits for the mark after its start, so that one is left alone.
func (m *marks) reserveDuring(ctx context.Context, wait func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var reserving sync.WaitGroup
	reserving.Go(func() {
		if m.takeBoth(ctx, false) != nil { // start meets that error again, if it lasts
			m.release(ctx)
		}
	})
	err := wait()
	if err != nil {
		cancel()
	}
	reserving.Wait()
	return err
}

// takeBoth takes the two marks after the last. If that is a start, it needs again.
func (m *marks) takeBoth(ctx context.Context, again bool) (err error) {
	for m.failure == nil || m.failure.Remaining() == 0 || m.next.Remaining() == 0 || m.gate != nil && m.gate.Remaining() == 0 {
		m.release(ctx)
		if m.next, err = m.takeNext(ctx); err != nil {
			return err
		} else if m.last.Started && !again {
			return errMayHaveRun
		} else if err := m.takeGate(ctx); err != nil {
			return err
		}
		// It is found saved only if a restore has left a hole, since one shard's archive ended before another's.
		if m.failure, err = m.take(ctx, m.last.Number+2, m.client.TryAcquire); err != nil {
			return err
		}
	}
	return nil
}

// takeGate takes the gate if it is unused. Earlier marks do not show that it is used, since another job may have had such an id.
func (m *marks) takeGate(ctx context.Context) (err error) {
	if m.gateID == "" {
		return nil
	}
	m.gate, err = m.take(ctx, 0, m.client.TryAcquire)
	return err
}

// isUsed reports whether a gate has been saved by any job, after which a call-off goes by the first mark.
func isUsed(err error) bool {
	return errors.Is(err, lockledger.ErrAlreadyCommitted) || errors.Is(err, lockledger.ErrJobFailed) || errors.Is(err, lockledger.ErrIDReused) || errors.Is(err, lockledger.ErrCondition)
}

// saveGate comes before the first mark.
func (m *marks) saveGate(ctx context.Context) error {
	for m.gate != nil {
		err := m.gate.MarkDone(ctx)
		if m.gate = nil; mustRetake(err) {
			err = m.takeGate(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// start saves the mark of a start, and reports whether there was an earlier one. It gives ErrBusy if another holds a mark.
// It reads until waiting ends. The write has a context of its own, since giving up on it would leave the job in doubt.
func (m *marks) start(waiting, writing context.Context, again bool) (repeat bool, err error) {
	if err := m.takeBoth(waiting, again); err != nil {
		return false, err
	} else if err := m.saveGate(writing); err != nil {
		return false, err
	} else if m.lock.Remaining() == 0 {
		return false, errLostUnstarted
	}
	n := m.last.Number + 1
	m.inDoubt = m.last.Started
	for m.next != nil { // a mark that is found saved is this run's own, since it has had the lock all along
		if err = m.next.MarkDone(writing); !mustRetake(err) {
			m.next = nil
		} else {
			m.next, err = m.take(writing, n, m.client.TryAcquire)
		}
	}
	if err == nil {
		m.last = runmarks.Last{Number: n, Started: true}
	}
	return n > 1, err
}

// giveWay releases the job's locks, and waits until the mark that was busy is free or saved.
func (m *marks) giveWay(ctx context.Context) error {
	m.release(ctx)
	_ = m.lock.Release(ctx) // it goes back, however that ends
	m.lock = nil
	g, err := m.take(ctx, m.asked, m.client.Acquire)
	if g != nil {
		_ = g.Release(ctx) // likewise
	}
	return err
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
		if m.failure, err = m.take(ctx, n, m.client.Acquire); m.failure == nil && !errors.Is(err, errLostUnstarted) {
			return err
		}
	}
}

// confirmCallOff returns calledOff if no run has started the job. A client of 0.6.0 saved that ending even after a start.
func (m *marks) confirmCallOff(ctx context.Context, calledOff error) error {
	g, err := m.take(ctx, 1, m.client.TryAcquire)
	if g != nil {
		_ = g.Release(ctx) // it goes back, however that ends
	}
	switch {
	case m.last.Number > 0, errors.Is(err, lockledger.ErrIDReused), errors.Is(err, lockledger.ErrCondition):
		return exitWith(exitTooOld, fmt.Errorf("%q will not run again, but an earlier run has started it, so it may have been done", m.id))
	case err == nil, errors.Is(err, lockledger.ErrCalledOff),
		errors.Is(err, lockledger.ErrBusy), errors.Is(err, lockledger.ErrFull), errors.Is(err, lockledger.ErrFrozen): // only an unused id gets these
		return calledOff
	}
	return err
}

// release gives up the marks that are held. It does not wait for that.
func (m *marks) release(ctx context.Context) {
	for _, g := range []*lockledger.Grant{m.next, m.failure, m.gate} {
		if g != nil {
			go g.Release(ctx) //nolint:errcheck // it goes back, however that ends
		}
	}
	m.next, m.failure, m.gate = nil, nil, nil
}

// takeNext takes the mark after the last.
func (m *marks) takeNext(ctx context.Context) (g *lockledger.Grant, err error) {
	err = m.last.Find(func(n int) (err error) {
		if g != nil {
			_ = g.Release(ctx) // it goes back, however that ends
		}
		g, err = m.request(ctx, n, m.client.TryAcquire)
		return err
	})
	return g, err
}

// acquiring is Acquire or TryAcquire.
type acquiring func(context.Context, ...lockledger.Lock) (*lockledger.Grant, error)

// take returns a grant of the nth mark, or else notes that it is saved and returns nil.
func (m *marks) take(ctx context.Context, n int, acquire acquiring) (*lockledger.Grant, error) {
	g, err := m.request(ctx, n, acquire)
	if n == 0 && isUsed(err) || n > 0 && m.last.Note(n, err) {
		return nil, nil
	}
	return g, err
}

// request asks for the nth mark. It fails if the job's lock has been had, and is lost by then.
func (m *marks) request(ctx context.Context, n int, acquire acquiring) (g *lockledger.Grant, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if m.asked = n; m.lock != nil {
		go func(lost <-chan struct{}) {
			select {
			case <-lost:
				cancel()
			case <-ctx.Done():
			}
		}(m.lock.Lost())
	}
	name := markName(m.id, n)
	if n == 0 {
		name = m.gateID
	}
	err = patient.Insist(asRun(ctx), func(ctx context.Context) (err error) {
		g, err = acquire(ctx, m.date.dated(name))
		return err
	})
	if m.lock != nil && m.lock.Remaining() == 0 {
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
