// Package shell runs cores on real clocks and sockets: one loop for each
// core, and one mutual-TLS link for each peer of each shard.
package shell

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

var errClosed = errors.New("the shell is closed")

// Shell runs the cores of one member. It is safe for any number of goroutines.
type Shell struct {
	// Sightings has the clients that have dialled it.
	Sightings core.Sightings
	// Reached, if set before Run, is told what the cores tell Env.Reached.
	Reached func(core.Stage, time.Duration)
	// Lease, if set before Run, is that of a client's sessions. A dead link is then given up in time to renew on a new one.
	Lease time.Duration
	// Gateways, if set before Run, has the address of each core.Gateway.
	Gateways []string
	// Memory, if set before Listen, keeps clients' links within it.
	Memory Memory

	member *cluster.Member
	log    *slog.Logger
	ctx    context.Context
	stop   context.CancelFunc
	failed chan error

	goroutines sync.WaitGroup
	jobs       chan func() // see beside
	idlers     atomic.Int32
	dials      dialOutcomes
	// Warnings of other releases have a limit of their own, so that no stranger's connections hide them.
	quiet, quietOnReleases quietUntil
	badCertificate         atomic.Pointer[func(error)]
	reread                 chan struct{} // wakes watchCertificate
	arrivals               arrivals
	naps                   naps
	unsent                 [unsentKinds]unsent

	mu    sync.Mutex // also orders Run and Listen against Close
	loops map[uint16]*Loop
}

// New returns a shell that runs nothing yet. A nil log discards.
func New(member *cluster.Member, log *slog.Logger) *Shell {
	if log == nil {
		log = slog.New(slog.DiscardHandler)
	}
	s := &Shell{member: member, log: log, failed: make(chan error, 1), jobs: make(chan func()), loops: make(map[uint16]*Loop)}
	s.dials.refusals = map[uint16]map[int]error{}
	s.arrivals.byKey, s.arrivals.parties = map[sig.PublicKey]int64{}, map[party]map[*longMessage]bool{}
	s.unsent[replies].byLink, s.unsent[pages].byLink = map[*link]owed{}, map[*link]owed{}
	s.reread = make(chan struct{}, 1)
	s.KeepTo(core.Ample, 1)
	s.ctx, s.stop = context.WithCancel(context.Background())
	if member.Renewals != nil && member.Renewals.Load != nil {
		s.goroutines.Go(s.watchCertificate)
	}
	return s
}

// KeepTo bounds clients' messages, in both directions, by the budget of a node with so many shards. It must come before Listen.
func (s *Shell) KeepTo(b core.Budget, shards int) {
	s.arrivals.room, s.unsent[pages].room = b.Arriving, b.Pages
	s.unsent[replies].room = max(b.Allowance*int64(shards), wire.MaxMessage)
}

// Run starts the core of one shard. It calls newCore before it returns, as the
// core's first turn. After Close the loop that it returns is already done.
func (s *Shell) Run(shard uint16, newCore func(core.Env) core.Core) *Loop {
	l := newLoop(s, shard)
	s.mu.Lock()
	open := s.ctx.Err() == nil
	if open {
		s.goroutines.Add(1)
	}
	s.mu.Unlock()
	if !open {
		l.inbox.close()
		close(l.done)
		return l
	}
	l.core = newCore((*env)(l))
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.loops[shard] != nil {
		panic("shell: two cores for one shard")
	}
	s.loops[shard] = l
	go func() {
		defer s.goroutines.Done()
		l.run()
	}()
	return l
}

func (s *Shell) loop(shard uint16) *Loop {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.loops[shard]
}

// Failed yields the error of the first core to call Env.Fail. By then all cores
// are stopping; the caller must still Close.
func (s *Shell) Failed() <-chan error { return s.failed }

func (s *Shell) fail(err error) {
	s.stop()
	select {
	case s.failed <- err:
	default:
	}
}

// quietUntil limits warnings that anybody who can reach the port can cause.
type quietUntil struct{ atomic.Int64 }

func (s *Shell) warn(q *quietUntil, message string, args ...any) {
	now, until := int64(Now()), q.Load()
	if now >= until && q.CompareAndSwap(until, now+int64(warnEvery)) {
		s.log.Warn(message, args...)
	}
}

// Close stops the cores, drops what they have not yet sent, and waits until
// every socket is closed and every goroutine has ended, work passed to Env.Go
// included. A core's turn must not call it.
func (s *Shell) Close() {
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	s.goroutines.Wait()
}
