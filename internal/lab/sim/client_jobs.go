package sim

import (
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Get reads records in one round. Within a shard it only ends. Across shards it is granted, and must be released.
func (c *Client) Get(names ...string) *Call {
	var claims []wire.Claim
	for _, name := range names {
		claims = append(claims, Shared(name))
	}
	return c.claim(wire.Get, claims)
}

// Change is one record's share of an Apply.
type Change struct {
	Name string
	wire.Change
}

// Add adds an amount, unless that leaves less than the floor.
func Add(name string, amount, floor int64) Change {
	if amount < 0 {
		return Change{name, wire.Change{Action: wire.Subtract, Amount: uint64(-amount), Floor: floor}}
	}
	return Change{name, wire.Change{Action: wire.Add, Amount: uint64(amount), Floor: floor}}
}

// Once spends an id.
func Once(id string) Change { return Change{wire.OncePrefix + id, wire.Change{Action: wire.Spend}} }

// Apply changes records of one shard, given in the order of their names. Once it has ended without an error, Request.Job has the verdict.
func (c *Client) Apply(changes ...Change) *Call {
	return c.submit(c.w.File.ShardOf([]byte(changes[0].Name)), c.newApply(changes))
}

// ApplyInTurn is Apply for a job of a batch.
func (c *Client) ApplyInTurn(turn wire.Turn, changes ...Change) *Call {
	r := c.newApply(changes)
	r.Job.Plan.Turn = turn
	return c.Ask(r)
}

func (c *Client) newApply(changes []Change) session.Request {
	op, job := session.Op{Verb: wire.Apply}, new(session.Job)
	for _, k := range changes {
		op.Claims, job.Plan.Changes = append(op.Claims, Exclusive(k.Name)), append(job.Plan.Changes, k.Change)
	}
	ids := c.idsAmong(op.Claims)
	if ids != nil {
		job.Plan.Memo = ids.Job
	}
	return session.Request{Op: op, Job: job, IDs: ids, RunBy: c.Now() + wire.JobWindow}
}

// idsAmong returns the Once ids of a call, or nil if it has none.
func (c *Client) idsAmong(claims []wire.Claim) *session.IDs {
	n := wire.IDs(claims)
	if n == 0 {
		return nil
	}
	ids := &session.IDs{Job: wire.NewMemo(claims, nil).Done()}
	for _, claim := range claims[:n] {
		ids.List = append(ids.List, session.ID{Name: claim.Name, Terms: wire.Terms{Issued: c.Issued}})
	}
	return ids
}
