package through

import (
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// certificate rereads the worker's as often as a direct client does, so that new grants are on a stream which outlasts the old one.
// It has a goroutine of its own for that, since a profile's volume may hang.
type certificate struct {
	member *cluster.Member

	mu      sync.Mutex
	reading chan struct{} // closed once the read under way has ended
	next    *time.Timer
	stopped bool
}

// reread begins a read, unless one is under way, and returns a channel that is closed at its end. Each read plans the next.
func (c *certificate) reread() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.reading == nil {
		c.reading = make(chan struct{})
		go c.read()
	}
	return c.reading
}

func (c *certificate) read() {
	_ = c.member.Refresh() // one that is of no use leaves the last in force
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.reading)
	if c.reading = nil; c.next != nil {
		c.next.Stop()
	}
	if !c.stopped {
		c.next = time.AfterFunc(shell.RereadAfter(c.member), func() { c.reread() })
	}
}

func (c *certificate) stop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopped = true; c.next != nil {
		c.next.Stop()
	}
}
