package through

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/eager"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/stream"
)

const (
	// A stream that has calls or grants is looked at this often. If a call waits and nothing has come since the last look, the agent is asked for a stamp.
	lookEvery = 400 * time.Millisecond
	// After so many looks with nothing, new calls go to another agent if one answers. Looks are counted, so the worker's own pause blames nobody.
	silentAfter = 3
)

// conn is the stream to one agent.
type conn struct {
	agents  *Agents
	n       int // among the addresses
	key     sig.PublicKey
	link    *agentlink.Link
	renewed *cluster.Issued     // the worker's certificate at the dial
	room    chan struct{}       // has an item for each request under way, and each grant
	bytes   *semaphore.Weighted // of the requests under way
	left    chan struct{}       // closed once it is to take no more calls
	hung    chan struct{}       // closed once it has been replaced for its silence
	leaving sync.Once
	served  sync.Once
	waiting atomic.Int32 // calls that have no answer yet
	judging atomic.Int32 // calls that may yet need a hand-over for their answers
	retired atomic.Bool  // it closes once there are no calls, and none of those
	quiet   atomic.Int32 // looks since the last answer or byte
	stamp   atomic.Pointer[stamp]
	door    door

	// These are by clock.
	returnAt     atomic.Int64 // when to try the agents that come before it
	failingSince atomic.Int64 // or zero, if the last request was served

	mu       sync.Mutex
	calls    map[*call]bool // under way, or holding a grant
	watch    *time.Timer
	watching bool // that is set, as it is while there are any
}

func (a *Agents) connect(ctx context.Context, n int) (*conn, error) {
	c := &conn{agents: a, n: n, renewed: a.Member.Renewed(), left: make(chan struct{}), hung: make(chan struct{}), calls: map[*call]bool{}}
	c.door.unsent, c.door.clock, c.door.window = a.Unsent, clock, usualWindow
	dialled := clock()
	err := c.dial(ctx)
	// The agent's certificate may be from an owner whom only a later cluster file names.
	if known := a.Member.Newest().File; errors.Is(err, cluster.ErrForeign) && ask.CatchUp(ctx, a.Member).File.Set() > known.Set() {
		err = c.dial(ctx)
	}
	if shell.RefusesGuest(err) {
		err = fmt.Errorf("%w: it refuses this profile's certificate: %w", session.ErrDenied, err)
	}
	if err != nil {
		return nil, fmt.Errorf("the agent at %s: %w", a.Addresses[n], err)
	}
	c.door.longestPath = clock() - dialled + mostDelay/2
	c.room, c.bytes = make(chan struct{}, max(1, c.link.MaxCalls())), semaphore.NewWeighted(stream.MaxUnderWay)
	return c, nil
}

func (c *conn) dial(ctx context.Context) error {
	config, err := profiles.AgentTLS(c.agents.Member.Newest(), func(key sig.PublicKey) { c.key = key })
	if err != nil {
		return err
	}
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", c.address())
	if err != nil {
		return err
	}
	socket, err := eager.New(raw)
	secured := tls.Client(socket, config)
	if err == nil {
		err = secured.HandshakeContext(ctx)
	}
	if err != nil {
		raw.Close()
		return err
	}
	config.Certificates, config.VerifyConnection = nil, nil // they have served, and are a sixth of the objects that each collection visits for a client
	c.link, err = agentlink.Open(ctx, secured, "")
	return err
}

// serves reports whether new calls may use the stream.
func (c *conn) serves() bool {
	return c != nil && !closed(c.left) && !closed(c.link.Stopping()) && !closed(c.link.Done()) && c.renewed == c.agents.Member.Renewed()
}

func closed(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	default:
		return false
	}
}

func (c *conn) silent() bool { return c != nil && c.quiet.Load() >= silentAfter }

// leave sends the calls that write nothing to another agent. The grants go on.
func (c *conn) leave() { c.leaving.Do(func() { close(c.left) }) }

// retire is called once, when another has replaced the stream. It closes it once its calls and grants have ended.
func (c *conn) retire() {
	if c == nil {
		return
	} else if c.silent() {
		close(c.hung)
		c.leave()
	}
	c.retired.Store(true)
	c.ended(nil)
}

// begin notes a call, unless the stream is closing. That still takes the calls which end its grants, and hand-overs.
func (c *conn) begin(k *call) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.retired.Load() && k.takesRoom() {
		return false
	}
	if c.watch == nil {
		c.watch = time.AfterFunc(lookEvery, c.look)
	} else if !c.watching {
		c.watch.Reset(lookEvery)
	}
	c.calls[k], c.watching = true, true
	return true
}

func (c *conn) ended(k *call) {
	c.mu.Lock()
	known := c.calls[k]
	delete(c.calls, k)
	idle := c.retired.Load() && len(c.calls) == 0 && c.judging.Load() == 0
	if len(c.calls) == 0 && c.watching {
		c.watching = !c.watch.Stop()
	}
	c.mu.Unlock()
	if known && k.takesRoom() {
		<-c.room
	}
	if idle {
		c.link.CloseOnceSent()
		c.agents.forget(c)
	}
}

// judged follows an addition to judging.
func (c *conn) judged() {
	if c.judging.Add(-1) == 0 && c.retired.Load() {
		c.ended(nil)
	}
}

// look finds out whether an agent that has been quiet still answers.
func (c *conn) look() {
	c.mu.Lock()
	busy := len(c.calls) > 0
	if c.watching = busy; busy {
		c.watch.Reset(lookEvery)
	}
	c.mu.Unlock()
	if !busy || c.waiting.Load() == 0 { // a grant runs out by itself
		return
	}
	if c.link.Heard() { // a long answer keeps the stamp's behind it
		c.quiet.Store(0)
	}
	switch quiet := c.quiet.Add(1); {
	case quiet == 2:
		_ = c.link.Send(&stream.Call{Kind: stream.Stamp}, (*pinger)(c)) // an ended stream tells its calls itself
	case quiet > silentAfter && time.Duration(quiet-1)*lookEvery > c.agents.Lease:
		c.link.Close() // its grants have run out, and its writes are unknown
	case quiet >= silentAfter && c.agents.current.Load() == c:
		c.agents.dial()
	}
}

type pinger conn

func (*pinger) Lost() {}

func (p *pinger) Answered(_ *stream.Answer, err error) {
	if err == nil {
		p.quiet.Store(0)
	}
}

// giveUpAll is for a worker that closes. It spares the writes, since one that is cancelled has no proof of its outcome.
func (c *conn) giveUpAll() {
	c.mu.Lock()
	c.retired.Store(true)
	calls := slices.Collect(maps.Keys(c.calls))
	c.mu.Unlock()
	for _, k := range calls {
		if k.takesRoom() && !k.writes() {
			k.giveUp()
		}
	}
	c.ended(nil)
}
