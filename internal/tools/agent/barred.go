package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/stream"
)

// This file sends the callers on the network to other agents while the cluster denies this one's own key or session.

var errBarred = fmt.Errorf("%w: its own key has been revoked or has expired, its session has been evicted, or its release is too old for the cluster's rules", errStopping)

// deniesSession reports whether the cluster's refusal of a guest's request would be that of any other in its session.
func (c *call) deniesSession(err error) bool {
	return c.table.guest != nil && c.request != nil && errors.Is(err, lockledger.ErrDenied) && !errors.Is(err, session.ErrForbidden) && c.client != nil && c.Kind != stream.Other &&
		(!c.writes || unwaited.Member(c.client).Credential.Role.May(cluster.Worker))
}

// deniesAgent is for such a refusal, and may wait. The session of a label or a lease can be evicted alone, and that stops only its callers.
func (c *call) deniesAgent() bool {
	a := c.table.agent
	return c.client == a.sessions.usual || errors.Is(a.health.probe(), lockledger.ErrDenied)
}

func (n *network) bar() {
	if !n.barred.Swap(true) {
		signal(n.newlyBarred)
	}
}

// turnAway is for a request that has shown the agent to be denied.
func (c *call) turnAway() {
	c.table.guest.bar()
	c.table.caller.(*link).notice(stream.Stopping, 0) // only links have guests
	if c.Kind == stream.Acquire || c.Kind == stream.Get {
		c.trail = nil // a proof of the refusal would end the call, which another agent can serve
	}
}

// watchOwnKey tells the other callers too, and takes callers again once the agent is served.
// It also finds out why the witnesses have stopped answering, since requests then wait and meet no refusal.
func (n *network) watchOwnKey(ctx context.Context, a *Agent) {
	for probe := time.Tick(askEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-n.newlyBarred:
			n.keys.sendAway()
			a.lines.wake()
		case <-probe:
			if n.barred.Load() {
				n.barred.Store(a.health.ready() != nil)
			} else if n.standing.silence() > askEvery*3/2 && errors.Is(a.health.probe(), lockledger.ErrDenied) {
				n.bar()
			}
		}
	}
}

func (ks *keys) sendAway() {
	ks.mu.Lock()
	var links []*link
	for _, k := range ks.inOrder {
		for l := range k.links {
			links = append(links, l)
		}
	}
	ks.mu.Unlock()
	for _, l := range links {
		l.mu.Lock()
		l.notice(stream.Stopping, 0)
		l.mu.Unlock()
	}
}
