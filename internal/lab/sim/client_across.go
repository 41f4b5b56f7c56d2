package sim

import (
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/core/span"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// sessions is a Client as package span sees it.
type sessions struct{ *Client }

func (c sessions) Do(shard uint16, f func()) bool {
	c.Client.Do(shard, f)
	return c.Up()
}

func (c *Client) submitAcross(shard uint16, r session.Request) *Call {
	call := &Call{Request: r, client: c, shard: shard}
	if call.Request.Watcher = (watcher{call}); c.Up() {
		call.span = span.Submit(sessions{c}, c.w.File, &call.Request)
	}
	return call
}

// release and commit run in a session's turn.
func (c *Call) release() {
	if c.span != nil {
		c.span.Release(c.Request.Deadline)
	} else {
		c.client.Session(c.shard).Release(&c.Request)
	}
}

func (c *Call) commit(writes []wire.Write) {
	if c.span != nil {
		c.span.Commit(writes, c.Request.Deadline)
	} else {
		c.client.Session(c.shard).Commit(&c.Request, writes)
	}
}

func (c *Call) record(i int) *session.Record {
	if c.span != nil {
		return c.span.Record(i)
	}
	return &c.Request.Records[i]
}

func (c *Call) trustedUntil() time.Duration {
	if c.span != nil {
		return c.span.TrustedUntil()
	}
	return c.client.Session(c.shard).TrustedUntil()
}

// Withdraw is a caller that gives up on its Commit across shards.
func (c *Call) Withdraw(cause error) { c.client.Do(c.shard, func() { c.span.Withdraw(cause) }) }

// Again is for the next attempt at a call across shards.
func (c *Call) Again() *session.Rounds { return c.span.Again() }

// Conclude is a caller that makes no more attempts at an Apply across shards.
func Conclude(attempts ...*Call) {
	var all []*span.Request
	for _, c := range attempts {
		all = append(all, c.span)
	}
	span.Conclude(all)
}

// LacksRoom is that of a granted call across shards.
func (c *Call) LacksRoom() bool { return c.span.LacksRoom() }
