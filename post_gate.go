package lockledger

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/shell"
)

// This file has an Apply that ends with a post take its room before its first lock. Such a job counts as a ticket in its highest
// shard while it waits in lower ones. Enough of them would leave no room there for their own posts, or for the key's other calls.

const (
	// A client has at most so many under way for one home. That is a third of what a witness of 256 MiB lets a key have.
	mostPosts = 16_384
	// Beyond so many, none begins while one of its lower shards is silent. A few must, so that witnesses can protect them from a leader that only feigns it.
	fewPosts = 256
	// The first that waits for such a shard looks this often.
	checkSilenceEvery = 10 * time.Millisecond
)

// postGates has a gate for each home and lowest shard, so that a backlog in one shard holds up no job in another.
type postGates struct {
	gates sync.Map // [2]uint16 to *postGate
}

// postGate lets jobs in by the order of their calls. A token is received to enter, and sent back to leave.
type postGate struct {
	seats chan struct{}
	front chan struct{} // of those that wait for a silent shard
}

func (p *postGates) of(lowest, home uint16) *postGate {
	key := [2]uint16{lowest, home}
	found, ok := p.gates.Load(key)
	if !ok {
		found, _ = p.gates.LoadOrStore(key, &postGate{tokens(mostPosts / int(home)), tokens(1)})
	}
	gate, _ := found.(*postGate)
	return gate
}

func tokens(n int) chan struct{} {
	all := make(chan struct{}, n)
	for range n {
		all <- struct{}{}
	}
	return all
}

func (p *postGate) leave() { p.seats <- struct{}{} }

// shut reports whether a job must wait for its shards, however many seats are free.
func (p *postGate) shut(silent func() bool) bool {
	return cap(p.seats)-len(p.seats) >= fewPosts && silent()
}

func (p *postGate) tryEnter(silent func() bool) bool {
	if p.shut(silent) {
		return false
	}
	select {
	case <-p.seats:
		return true
	default:
		return false
	}
}

// enter takes a seat. It is given how to receive from a channel, which fails if the call ends first.
func (p *postGate) enter(silent func() bool, receive func(<-chan struct{}) error) error {
	if p.shut(silent) {
		if err := receive(p.front); err != nil {
			return err
		}
		defer func() { p.front <- struct{}{} }()
		for p.shut(silent) {
			passed := make(chan struct{})
			time.AfterFunc(checkSilenceEvery, func() { close(passed) })
			if err := receive(passed); err != nil {
				return err
			}
		}
	}
	return receive(p.seats)
}

// enterGate waits with nothing held until the job may begin. The caller must leave the gate that it returns.
func (g *Grant) enterGate(ctx context.Context) (*postGate, error) {
	c := g.client
	shards := c.shardsOf(g.claims())
	lower, home := shards[:len(shards)-1], shards[len(shards)-1]
	stalled := func(n uint16) bool { return c.shard(n).session.Stalled() }
	gate, silent := c.postGates.of(lower[0], home), func() bool { return slices.ContainsFunc(lower, stalled) }
	if gate.tryEnter(silent) {
		return gate, nil
	} else if err := g.admit(ctx); err != nil {
		return nil, err
	}
	inTime, cancel := context.WithCancel(ctx)
	defer cancel()
	if runBy := g.request.RunBy; runBy != 0 {
		defer time.AfterFunc(runBy-shell.Now(), cancel).Stop()
	}
	looks := &looks{grant: g}
	if g.request.IDs != nil { // a repeat is answered without a seat
		looks = g.sendLooks(ctx)
		defer looks.stop()
	}
	return gate, gate.enter(silent, func(event <-chan struct{}) error {
		switch heard, err := looks.until(inTime, event); {
		case heard || err != nil:
			return err
		case ctx.Err() == nil:
			return session.ErrLate
		}
		return endedWaiting(ctx, slices.ContainsFunc(shards, stalled))
	})
}
