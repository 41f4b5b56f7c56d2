package agent

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// sessions has a client for each lease in use, since a lease belongs to a whole
// session. Leases go up in doublings, so that callers cannot open more than ten.
type sessions struct {
	usual   *lockledger.Client
	lease   time.Duration // the usual client's, and the shortest
	open    func(lease time.Duration) (*lockledger.Client, error)
	opening singleflight.Group
	longer  sync.Map // of *lockledger.Client, by lease
}

// withLease returns a client whose lease is at least that long.
func (s *sessions) withLease(ctx context.Context, atLeast time.Duration) (*lockledger.Client, error) {
	if atLeast <= s.lease {
		return s.usual, nil
	}
	if atLeast > wire.MaxLease {
		return nil, fmt.Errorf("%w: a lease of %v; the limit is %v", lockledger.ErrInvalid, atLeast, wire.MaxLease)
	}
	lease := s.lease
	for lease < atLeast {
		lease = min(2*lease, wire.MaxLease)
	}
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case opened := <-s.opening.DoChan(lease.String(), func() (any, error) {
		if c, ok := s.longer.Load(lease); ok {
			return c, nil
		}
		c, err := s.open(lease)
		if err == nil {
			s.longer.Store(lease, c)
		}
		return c, err
	}):
		return opened.Val.(*lockledger.Client), opened.Err
	}
}

// stalled reports whether a shard's answer to any of them is overdue.
func (s *sessions) stalled(shard uint16) bool {
	for _, c := range s.longer.Range {
		if c.(*lockledger.Client).Shard(int(shard)).Stalled() {
			return true
		}
	}
	return s.usual.Shard(int(shard)).Stalled()
}

func (s *sessions) close() {
	var closing sync.WaitGroup
	for _, c := range s.longer.Range {
		closing.Go(func() { c.(*lockledger.Client).Close() })
	}
	s.usual.Close()
	closing.Wait()
}
