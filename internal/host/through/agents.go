// Package through makes a worker's calls through agents, and believes only what their proofs show. See docs/workers.md.
package through

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// The next agent is dialled too once a dial has taken this long, so that a dead host costs little.
	dialNextAfter = 250 * time.Millisecond
	// A dial has this long, since an agent may be greeting thousands of workers.
	dialWithin = 10 * time.Second
	// Once every agent has failed, the next round waits for about this long, which doubles up to longestPause.
	firstPause   = 50 * time.Millisecond
	longestPause = time.Second
)

// Config is what a worker's agents need to know.
type Config struct {
	Member    *cluster.Member
	Addresses []string
	// Lease is how long a grant lasts without a renewal, and a stream without an answer.
	Lease time.Duration
	// Unsent counts the calls that wait to be sent, in all of the process.
	Unsent *atomic.Int64
	// Evidence is given each report about an agent that has lied.
	Evidence func(*evidence.Verdict)
	// Adopted is told of each new cluster file, and of any failure to save it.
	Adopted func(*cluster.File, error)
}

// Agents is a worker's way to its agents. New calls go to one of them, until that fails. Any goroutine may use it.
type Agents struct {
	Config
	// ReturnAfter is about how often the worker tries the agents that it likes better.
	ReturnAfter time.Duration

	open        context.Context // ends with Close
	end         context.CancelFunc
	current     atomic.Pointer[conn]
	sessions    []atomic.Uint64                     // the short id of the last that has answered in each shard
	checked     atomic.Pointer[verify.Certificates] // nil until it or its key has had a use for them
	certificate certificate
	following   *semaphore.Weighted // lets one call fetch a hand-over for all that need it

	mu       sync.Mutex
	conns    map[*conn]bool
	next     int           // the address to dial first
	dialling chan struct{} // closed once the round of dials has ended
	pause    time.Duration // before the next round
	failure  error         // of the last
	choice
}

// Open connects to one of the agents, which it picks at random.
func Open(ctx context.Context, config Config) (*Agents, error) {
	a := &Agents{Config: config, ReturnAfter: returnAfter, conns: map[*conn]bool{}, following: semaphore.NewWeighted(1), sessions: make([]atomic.Uint64, len(config.Member.File.Shards))}
	a.Addresses, a.shunned = slices.Clone(a.Addresses), make([]time.Duration, len(a.Addresses))
	rand.Shuffle(len(a.Addresses), func(i, j int) { a.Addresses[i], a.Addresses[j] = a.Addresses[j], a.Addresses[i] })
	a.open, a.end = context.WithCancel(context.Background())
	a.certificate.member = a.Member
	a.checked.Store(keys.join(a.Member.Credential.Key))
	if _, err := a.conn(ctx); err != nil {
		a.Close(0)
		return nil, err
	}
	return a, nil
}

// conn returns the stream for a new call. Without a deadline, it waits for one as long as a session would for its cluster.
func (a *Agents) conn(ctx context.Context) (*conn, error) {
	if c := a.current.Load(); c.serves() {
		c.returnIfDue()
		return c, nil
	}
	var giveUp <-chan time.Time
	if _, bounded := ctx.Deadline(); !bounded {
		giveUp = time.After(session.Patience)
	}
	for {
		select {
		case <-a.dial():
		case <-a.open.Done():
			return nil, session.ErrClosed
		case <-ctx.Done():
			return nil, &Interrupted{a.unreachable()}
		case <-giveUp:
			return nil, a.unreachable()
		}
		if c := a.current.Load(); c.serves() {
			return c, nil
		} else if err := a.lastFailure(); errors.Is(err, session.ErrDenied) {
			return nil, err
		}
	}
}

func (a *Agents) lastFailure() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.failure
}

func (a *Agents) unreachable() error {
	if why := a.lastFailure(); why != nil {
		return fmt.Errorf("%w: no agent answers (%s)", session.ErrUnavailable, why.Error())
	}
	return fmt.Errorf("%w: no agent answers", session.ErrUnavailable)
}

// dial starts a round of dials, unless one is under way or none is needed. It returns a channel that is closed at its end.
func (a *Agents) dial() <-chan struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.dialling == nil {
		a.dialling = make(chan struct{})
		go a.replace(a.next, a.pause)
	}
	return a.dialling
}

func (a *Agents) replace(first int, pause time.Duration) {
	select {
	case <-time.After(pause/2 + rand.N(pause+1)):
	case <-a.open.Done():
	}
	old := a.current.Load()
	c, err := old, error(nil)
	if !old.serves() {
		c, err = a.dialRound(a.inTurn(first))
	} else if old.silent() {
		c, err = a.dialRound(a.inTurn(old.n + 1)[:len(a.Addresses)-1])
	}
	a.mu.Lock()
	close(a.dialling)
	defer a.mu.Unlock()
	// The pause grows even if the dial succeeds, since an agent may greet and then fail. An answer ends it.
	if a.dialling, a.failure = nil, err; !old.serves() {
		a.pause = min(max(2*a.pause, firstPause), longestPause)
	}
	if err == nil && c != old {
		a.take(c, old)
	}
}

// take gives new calls to a stream, unless another has replaced the old one meanwhile. Its caller has the mutex.
func (a *Agents) take(c, old *conn) {
	if a.open.Err() != nil || a.current.Load() != old {
		c.link.Close()
		return
	}
	a.conns[c], a.next = true, (c.n+1)%len(a.Addresses)
	c.planReturn()
	a.current.Store(c)
	go old.retire()
}

// inTurn returns the numbers of all addresses, from one on.
func (a *Agents) inTurn(first int) []int {
	order := make([]int, len(a.Addresses))
	for i := range order {
		order[i] = (first + i) % len(order)
	}
	return order
}

// dialRound returns the first of some agents that answers.
func (a *Agents) dialRound(order []int) (*conn, error) {
	ctx, cancel := context.WithTimeout(a.open, dialWithin)
	defer cancel()
	select {
	case <-a.certificate.reread():
	case <-time.After(dialNextAfter): // a profile that hangs leaves the last certificate in force
	}
	type outcome struct {
		*conn
		err error
	}
	outcomes, failure := make(chan outcome), errNoOther
	for waiting := 0; len(order) > 0 || waiting > 0; {
		var slow <-chan time.Time
		if len(order) > 0 {
			go func(n int) {
				c, err := a.connect(ctx, n)
				select {
				case outcomes <- outcome{c, err}:
				case <-ctx.Done():
					if err == nil {
						c.link.Close()
					}
				}
			}(order[0])
			order, waiting, slow = order[1:], waiting+1, time.After(dialNextAfter)
		}
		select {
		case o := <-outcomes:
			if waiting--; o.err == nil {
				return o.conn, nil
			} else if !errors.Is(failure, session.ErrDenied) {
				failure = o.err
			}
		case <-slow:
		case <-ctx.Done():
			return nil, errors.Join(failure, errors.New("a dial has timed out"))
		}
	}
	return nil, failure
}

var errNoOther = errors.New("the agent is silent")

// served is told of the first true answer on a stream.
func (a *Agents) served() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.pause, a.doubts = 0, 0
}

func (a *Agents) forget(c *conn) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.conns, c)
}

// Stalled reports whether the agent's answer is overdue, or no agent answers.
func (a *Agents) Stalled() bool {
	c := a.current.Load()
	return c.silent() || !c.serves() && a.lastFailure() != nil
}

// Session returns the short id of the agent's session that has last answered in a shard, or zero.
func (a *Agents) Session(shard uint16) wire.ShortID { return wire.ShortID(a.sessions[shard].Load()) }

// Close releases every grant and gives up every call but the writes. It waits so long for their answers.
func (a *Agents) Close(within time.Duration) {
	a.certificate.stop()
	keys.leave(a.Member.Credential.Key)
	a.mu.Lock()
	a.end()
	var conns []*conn
	for c := range a.conns {
		conns = append(conns, c)
	}
	a.mu.Unlock()
	for _, c := range conns {
		c.giveUpAll()
	}
	late, cancel := context.WithTimeout(context.Background(), within)
	defer cancel()
	for _, c := range conns {
		select {
		case <-c.link.Done():
		case <-late.Done():
			c.link.Close()
			<-c.link.Done()
		}
	}
}
