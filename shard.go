package lockledger

import (
	"context"
	"errors"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Shard says how a client stands with one shard of its cluster, for logs and health checks.
type Shard struct {
	client *Client
	n      uint16
}

// Shard returns a shard by its number, as `lockledger status` shows it. It panics if the cluster has no such shard.
func (c *Client) Shard(n int) Shard {
	_ = &c.shards[n]
	return Shard{c, uint16(n)}
}

// ShardOf returns the shard that keeps a record.
func (c *Client) ShardOf(name string) Shard { return Shard{c, c.member.File.ShardOf([]byte(name))} }

// Stalled reports whether the shard's answer to a call is overdue. With agents, it reports that of the agent's.
func (s Shard) Stalled() bool {
	if agents := s.client.agents; agents != nil {
		return agents.Stalled()
	}
	return s.client.shard(s.n).session.Stalled()
}

// Ping returns nil once the shard has answered a new request, which shows that the client would be served. It needs no right to any record.
func (s Shard) Ping(ctx context.Context) error {
	err := s.client.probe(ctx, s.client.member.File.ProbeWithin(s.n, s.client.member.Rights()))
	if errors.Is(err, ErrBusy) && !errors.Is(err, session.ErrOverLimit) {
		return nil // an answer all the same
	}
	return err
}

// Answered reports whether the shard has certified anything that the client sent.
func (s Shard) Answered() bool {
	if agents := s.client.agents; agents != nil {
		return agents.Session(s.n) != 0
	}
	shard, answered := s.client.shard(s.n), make(chan bool, 1)
	return shard.loop.Do(func() { answered <- shard.session.Certified().Index > 0 }) && <-answered
}

// Session returns the id under which the client's locks in this shard are listed.
func (s Shard) Session() string {
	id, _ := s.client.sessionIn(s.n)
	return id.String()
}

// Session returns the id under which the client's locks are listed. After five
// idle minutes, or once the cluster has forgotten it, a client takes a new one.
// Each shard's id changes by itself. This is that of the first shard in which
// the client holds or awaits a lock, or else the first shard's.
// With agents it is the id of the session that has last answered, which other workers share.
func (c *Client) Session() string {
	for n := range c.shards {
		if id, inUse := c.sessionIn(uint16(n)); inUse {
			return id.String()
		}
	}
	return c.Shard(0).Session()
}

func (c *Client) sessionIn(n uint16) (id wire.ShortID, inUse bool) {
	if c.agents != nil {
		return c.agents.Session(n), c.agents.Session(n) != 0
	}
	s, done := c.shard(n), make(chan struct{})
	if !s.loop.Do(func() { id, inUse = s.session.Short(), s.session.InUse(); close(done) }) {
		return c.id, false
	}
	<-done
	return id, inUse
}

// Retention is how long the cluster remembers a dated [Once] id. The owner can change it while the client runs.
func (c *Client) Retention() time.Duration { return c.member.Newest().File.Remembers() }
