package lockledger

import (
	"bytes"
	"context"
	"errors"
	"math"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/echoed"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Peek returns a record's last committed value and version, as they were at some moment during the call. It joins no queue:
// it waits for no holder, and delays no writer. Two peeks are of two moments, so use [Client.Get] for values that must add up.
//
// The witnesses certify the answer, but it is no grant. The result's token is zero, and its proof shows only the value and its time.
// If a transfer across shards holds the record, Peek also asks the shard that decides it, and waits while that is down.
func (c *Client) Peek(ctx context.Context, name string) (*Result, error) {
	began := c.begin()
	r, err := c.newRead([]string{name})
	if err == nil {
		r.grant.request.Op.Verb = wire.Peek
		err = r.grant.peek(ctx)
	}
	if err := c.observed("acquire", began, err); err != nil {
		return nil, err
	}
	return r, nil
}

// A pin whose home has ended is gone within a round, unless its worker has died.
const firstPeekPause, longestPeekPause = time.Millisecond, 100 * time.Millisecond

func (g *Grant) peek(ctx context.Context) error {
	c, name := g.client, g.claims()[0].Name
	if c.agents != nil {
		err := g.readThrough(ctx, stream.Peek)
		if err == nil {
			g.saw(&question{sight: g.through().Sight})
		}
		return err
	} else if err := g.admit(ctx); err != nil {
		return err
	}
	shard, peek := c.member.File.ShardOf(name), wire.Op{Verb: wire.Peek, Name: name}
	if wire.TrialOperation.In(c.member.In(shard).File.MaxRules()) {
		peek.Deadline = math.MaxInt64
	}
	first, err := c.ask(ctx, shard, peek)
	if err != nil {
		return err
	} else if g.saw(first); first.sight.Home == nil {
		return nil
	}
	peek.Name = bytes.Clone(name) // so that a trail keeps the first sight beside the last
	for pause := firstPeekPause; ; pause = min(2*pause, longestPeekPause) {
		// The home is asked each time, since a pin can be granted before its home's request has arrived.
		switch _, err := c.ask(ctx, first.sight.Home.Shard, wire.Op{Verb: wire.IsOpen, Across: &wire.Across{Home: *first.sight.Home}}); {
		case errors.Is(err, ErrBusy): // it has not decided
			return nil
		case !errors.Is(err, session.ErrNoSession):
			return err
		}
		if next, err := c.ask(ctx, shard, peek); err != nil {
			return err
		} else if g.saw(next); next.sight.Outlasts(&first.sight) {
			return nil
		}
		select {
		case <-ctx.Done():
			return ended(ctx)
		case <-time.After(pause):
		}
	}
}

func (g *Grant) saw(q *question) {
	s := &q.sight
	found := session.Record{Grant: q.source, Version: s.Version, Overtaken: -1}
	if s.HasValue {
		found.Value = append([]byte{}, s.Value...)
	}
	g.request.Records = append(g.request.Records[:0], found)
}

func (g *Grant) peekProof() *wire.PeekProof {
	id := g.client.member.File.ID
	if call := g.through(); call != nil {
		return wire.NewPeekProof(id, call.Sighted.Leaf, *call.Sighted.Place)
	}
	return g.record(0).Grant.ProvePeek(id)
}

// question is a Peek or an IsOpen, and the watcher of its request.
type question struct {
	session.Request
	sight  wire.Sight
	source session.Source
	ended  chan error
}

func (*question) Granted()                              {}
func (*question) Lost()                                 {}
func (q *question) Saw(s wire.Sight, at session.Source) { q.sight, q.source = s, at }
func (q *question) Ended(err error)                     { q.ended <- err }

func (c *Client) ask(ctx context.Context, shard uint16, op wire.Op) (*question, error) {
	if ctx.Err() != nil {
		return nil, ended(ctx)
	} else if c.barred.Load() {
		return nil, errBarred
	}
	s, q := c.shard(shard), &question{ended: make(chan error, 1)}
	q.Op, q.Watcher, q.Trail, q.Deadline = session.OpOf(op), q, echoed.Of(ctx), deadlineOf(ctx)
	if c.closed.Load() || !s.loop.Do(func() { s.session.Submit(&q.Request) }) {
		return nil, ErrClosed
	}
	select {
	case err := <-q.ended:
		if err == nil && q.sight.Version == 0 { // only a sight says that a peek is done
			err = ErrInvalid
		}
		return q, err
	case <-s.loop.Done():
		return nil, ErrClosed
	case <-ctx.Done():
	}
	s.loop.Do(func() { s.session.Unask(&q.Request) })
	return nil, endedWaiting(ctx, s.session.Stalled())
}
