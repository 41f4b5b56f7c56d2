package agent

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/protocol/stream"
)

const (
	// rememberedLosses is how many lost grants are told apart from unknown ones.
	rememberedLosses = 1 << 16
	// The agent looks this often whether a caller's process has ended.
	lookForDeath = defaultHold / 5
)

var errLapsed = fmt.Errorf("%w: the grant was not renewed in time, reached its maximum age, or lost its lease", lockledger.ErrLost)

// unary is the table of all gRPC and JSON requests. Those may come on any connection, so each grant has a name that nobody can guess.
type unary struct {
	table
	last   uint32
	byID   map[string]*call
	losses map[string]bool
	ring   []string // the keys of losses, oldest first
}

// waiter is a request's handler, and afterwards what is known of its grant.
type waiter struct {
	answered chan struct{}
	answer   *stream.Answer
	err      error

	id    string
	taker int32         // the process that acquired it, if that is known
	over  chan struct{} // closed when it leaves the table
	lost  bool
}

func (*unary) admit(*call) error   { return nil }
func (*unary) catchUp()            {}
func (*unary) charge(int)          {}
func (*unary) left(*call)          {}
func (*unary) mayRead(*call) error { return nil } // each handler waits for room

func (u *unary) answer(c *call, a *stream.Answer, err error) {
	w := c.waiter
	if w.answer, w.err = a, err; c.state == held {
		w.id, w.over = rand.Text(), make(chan struct{})
		u.byID[w.id] = c
	}
	close(w.answered)
}

func (u *unary) ended(grant *call, lost bool) {
	w := grant.waiter
	delete(u.byID, w.id)
	if w.lost = lost; lost {
		u.losses[w.id], u.ring = true, append(u.ring, w.id)
	}
	if len(u.ring) > rememberedLosses {
		delete(u.losses, u.ring[0])
		u.ring = u.ring[1:]
	}
	close(w.over)
}

// find is called under the mutex.
func (u *unary) find(id string) (*call, error) {
	if g := u.byID[id]; g != nil {
		return g, nil
	} else if u.losses[id] {
		return nil, errLapsed
	}
	return nil, agentlink.ErrNoGrant
}

// request makes a call that names no grant.
func (u *unary) request(ctx context.Context, c *call) (*stream.Answer, error) {
	c.filesUsed, c.waiter = filesUsed(ctx), new(waiter)
	if c.Kind == stream.Acquire {
		if pid, died := openerOf(ctx); !died { // else the caller has inherited the connection, as a daemon may
			c.waiter.taker = pid
		}
	}
	u.mu.Lock()
	return u.do(ctx, c)
}

// about makes a call that names one.
func (u *unary) about(ctx context.Context, id string, c stream.Call) (*stream.Answer, error) {
	u.mu.Lock()
	g, err := u.find(id)
	if err != nil {
		u.mu.Unlock()
		return nil, err
	}
	c.Grant = g.Number
	return u.do(ctx, &call{Call: c, waiter: new(waiter)})
}

// do is given the mutex, and gives it back before it waits.
func (u *unary) do(ctx context.Context, c *call) (*stream.Answer, error) {
	for u.last++; u.last == 0 || u.calls[u.last] != nil; {
		u.last++
	}
	w := c.waiter
	c.Number, c.asked, w.answered = u.last, clock(), make(chan struct{})
	if deadline, ok := ctx.Deadline(); ok {
		c.deadline = c.asked + min(max(time.Until(deadline), 0), forEver)
	}
	u.take(c)
	u.mu.Unlock()
	select {
	case <-w.answered:
	case <-ctx.Done():
		if errors.Is(ctx.Err(), context.Canceled) { // a deadline is the call's own
			u.mu.Lock()
			c.giveUp(context.Cause(ctx))
			u.mu.Unlock()
		}
		<-w.answered
	}
	answer := w.answer
	w.answer = nil // the waiter lasts as long as its grant
	return answer, w.err
}

// watch reports whether the grant was lost, as opposed to ended by its caller.
func (u *unary) watch(ctx context.Context, id string) (lost bool, _ error) {
	u.mu.Lock()
	g, err := u.find(id)
	u.mu.Unlock()
	if errors.Is(err, lockledger.ErrLost) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	_, timed := ctx.Deadline()
	for look := time.Tick(lookForDeath); ; {
		select {
		case <-g.waiter.over:
			return g.waiter.lost, nil
		case <-look:
			// A forked child can keep a dead caller's connection open. This is repeated, since a Renew may have been on its way.
			if pid, died := openerOf(ctx); !timed && died && pid == g.waiter.taker {
				u.abandon(g)
			}
		case <-ctx.Done():
			// A caller that dies hangs up, but so does an HTTP library that tires of a
			// silent call. So the promise stands, and a live caller's next Renew restores
			// the hold. A deadline that passes says nothing of the caller at all.
			if !timed {
				u.abandon(g)
			}
			return false, ctx.Err()
		}
	}
}

// abandon cuts a hold short, unless it has ended.
func (u *unary) abandon(g *call) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if g.state == held {
		g.cutShort()
	}
}
