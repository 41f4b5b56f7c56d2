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

// isOwnDenial reports whether the cluster's refusal of a request would be that of any other.
func (c *call) isOwnDenial(err error) bool {
	return errors.Is(err, lockledger.ErrDenied) && !errors.Is(err, session.ErrForbidden) && c.client != nil && c.Kind != stream.Other &&
		(!c.writes || unwaited.Member(c.client).Credential.Role.May(cluster.Worker))
}

// denied returns what a caller is told of such a refusal.
func (l *link) denied(c *call, err error) error {
	if l.guest == nil {
		return err
	}
	if !l.guest.barred.Swap(true) {
		signal(l.guest.newlyBarred)
	}
	l.notice(stream.Stopping, 0)
	if c.Kind == stream.Acquire || c.Kind == stream.Get {
		c.trail = nil // a proof of the refusal would end the call, which another agent can serve
	}
	return errBarred
}

// watchOwnKey tells the other callers too, and takes callers again once the agent is served.
func (n *network) watchOwnKey(ctx context.Context, a *Agent) {
	for {
		var probe <-chan time.Time
		if n.barred.Load() {
			probe = time.After(askEvery)
		}
		select {
		case <-ctx.Done():
			return
		case <-n.newlyBarred:
			n.keys.sendAway()
		case <-probe:
			if a.health.ready() == nil {
				n.barred.Store(false)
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
