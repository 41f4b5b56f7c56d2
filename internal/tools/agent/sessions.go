package agent

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// Each client has links of its own, so only this many have a caller's label at a time.
	maxLabelled = 32
	// One gives way to another label only after this long without a call, since the cluster counts a closed session for minutes.
	labelLasts = time.Minute
)

// sessions has a client for each lease and label in use, since those belong to a whole session.
// Leases go up in doublings, so that callers without labels cannot open more than ten.
type sessions struct {
	usual *lockledger.Client
	lease time.Duration // the usual client's, and the shortest
	open  func(terms) (*lockledger.Client, error)

	mu      sync.Mutex
	others  []*borrowed // the one that was borrowed last is last
	closing sync.WaitGroup
}

// terms are what a caller can choose of its session. An empty label is the agent's own.
type terms struct {
	lease time.Duration
	label string
}

type borrowed struct {
	terms
	users  int
	used   time.Duration // when the last of them left
	opened chan struct{}
	client *lockledger.Client // these two are set by then, under sessions.mu
	err    error
}

// borrow returns a client whose lease is at least that long, until any giveBack. It has the
// label too, unless too many others are in use or it cannot start: a label is no reason to fail a call.
func (s *sessions) borrow(ctx context.Context, atLeast time.Duration, label string) (_ *lockledger.Client, giveBack func(), _ error) {
	if err := cluster.CheckLabel(label); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", lockledger.ErrInvalid, err)
	} else if atLeast > wire.MaxLease {
		return nil, nil, fmt.Errorf("%w: a lease of %v; the limit is %v", lockledger.ErrInvalid, atLeast, wire.MaxLease)
	}
	wanted := terms{s.lease, label}
	for wanted.lease < atLeast {
		wanted.lease = min(2*wanted.lease, wire.MaxLease)
	}
	b := s.enter(wanted)
	if b == nil {
		b = s.enter(terms{lease: wanted.lease})
	}
	if b == nil {
		return s.usual, nil, nil
	}
	select {
	case <-ctx.Done():
	case <-b.opened:
	}
	s.mu.Lock()
	client, err := b.client, b.err
	s.mu.Unlock()
	if client != nil {
		return client, func() { s.leave(b) }, nil
	} else if s.leave(b); err != nil && b.label != "" {
		return s.borrow(ctx, atLeast, "")
	}
	return nil, nil, cmp.Or(err, context.Cause(ctx))
}

// enter counts a user of the client with those terms, and opens that if need be. It returns nil for the usual terms, or if there is no room.
func (s *sessions) enter(wanted terms) *borrowed {
	if wanted == (terms{lease: s.lease}) {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.take(func(b *borrowed) bool { return b.terms == wanted })
	if b == nil {
		if wanted.label != "" && !s.makeRoom() {
			return nil
		}
		b = &borrowed{terms: wanted, opened: make(chan struct{})}
		go s.start(b)
	}
	b.users++
	s.others = append(s.others, b)
	return b
}

func (s *sessions) leave(b *borrowed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b.users, b.used = b.users-1, clock()
}

// take removes the first client that fits from the list.
func (s *sessions) take(fits func(*borrowed) bool) (b *borrowed) {
	if i := slices.IndexFunc(s.others, fits); i >= 0 {
		b = s.others[i]
		s.others = slices.Delete(s.others, i, i+1)
	}
	return b
}

// makeRoom closes the labelled client that has been idle longest, if there are too many.
func (s *sessions) makeRoom() bool {
	labelled := 0
	for _, b := range s.others {
		labelled += min(len(b.label), 1)
	}
	if labelled < maxLabelled {
		return true
	}
	idle := s.take(func(b *borrowed) bool { return b.label != "" && b.users == 0 && clock()-b.used >= labelLasts })
	if idle != nil {
		s.closing.Go(idle.close)
	}
	return idle != nil
}

func (s *sessions) start(b *borrowed) {
	client, err := s.open(b.terms)
	s.mu.Lock()
	defer s.mu.Unlock()
	if b.client, b.err = client, err; err != nil {
		s.take(func(other *borrowed) bool { return other == b })
	}
	close(b.opened)
}

func (b *borrowed) close() {
	if <-b.opened; b.err == nil {
		b.client.Close()
	}
}

// stalled reports whether a shard's answer to any of them is overdue.
func (s *sessions) stalled(shard uint16) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.usual.Shard(int(shard)).Stalled() ||
		slices.ContainsFunc(s.others, func(b *borrowed) bool { return b.client != nil && b.client.Shard(int(shard)).Stalled() })
}

func (s *sessions) close() {
	s.mu.Lock()
	for _, b := range s.others {
		s.closing.Go(b.close)
	}
	s.mu.Unlock()
	s.usual.Close()
	s.closing.Wait()
}
