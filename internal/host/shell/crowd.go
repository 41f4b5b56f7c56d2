package shell

import (
	"sync"

	"github.com/lockledger/lockledger/internal/core"
)

const (
	// So many clients of a core have a goroutine each, with which none waits for another's frame to be checked. Any more are polled.
	fewClients = 32
	// This many check more frames than one core can take.
	maxPollers = 8
)

// crowd decides who reads each client's link.
type crowd struct {
	mu      sync.Mutex
	room    int // for more clients with a goroutine of their own
	pollers []*poller
	next    int
}

// seat returns the poller for a new link, or nil if the link is to have a goroutine. The caller calls leave once the link has ended.
func (c *crowd) seat(l *Loop, p core.Peer) (_ *poller, leave func(), err error) {
	if !p.Role.IsClient() {
		return nil, func() {}, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.room > 0 {
		c.room--
		return nil, c.vacate, nil
	}
	c.next = (c.next + 1) % len(c.pollers)
	if c.pollers[c.next] == nil {
		c.pollers[c.next], err = newPoller(l)
	}
	return c.pollers[c.next], func() {}, err
}

func (c *crowd) vacate() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.room++
}
