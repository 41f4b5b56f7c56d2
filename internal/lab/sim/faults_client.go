package sim

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// someClient prefers one that holds a lock.
func (r *run) someClient() *Client {
	for _, j := range r.load.open {
		if j.Valid() && !r.load.barred[j.client] && r.oneIn(2) {
			return j.client
		}
	}
	return pick(r, r.load.clients...)
}

func (r *run) killClient() {
	c := r.someClient()
	pick(r, (*Node).Kill, (*Node).Crash)(c.Node)
	r.retire(c)
}

func (r *run) cutClient() {
	c, others := r.someClient().Node, pick(r, r.Servers(), r.Coordinators, r.some(r.Servers()))
	if !r.oneIn(3) {
		r.stop(From(c), To(others...))
	}
	if !r.oneIn(3) {
		r.stop(From(others...), To(c))
	}
}

func (r *run) closeClient() { r.close(r.someClient()) }

func (r *run) close(c *Client) {
	r.load.barred[c] = true
	r.retire(c)
	for shard := range uint16(r.Shards) {
		c.Do(shard, func() { c.Session(shard).Close(func() {}) })
	}
}

// evict bars a client, which goes on working for a while as if it did not know.
func (r *run) evict() { r.bar(r.someClient()) }

func (r *run) bar(c *Client) {
	operator := r.AddClient(cluster.Operator, time.Second)
	r.load.barred[c] = true
	op := wire.RevokeOp(0, r.File, r.File.Revoke(r.Owner, c.Member.Credential.Key))
	if revoke := r.oneIn(3) && !r.tight; !revoke { // in a tight run, others have the same key
		op = wire.Op{Verb: wire.EvictClient, Client: new(c.Session(0).Identity())}
	}
	for shard := range uint16(r.Shards) {
		operator.Submit(shard, op)
	}
	r.lasts(func() { r.retire(c) })
}

// suspend lets minutes pass. A client that is paused meanwhile may wake to find its session forgotten.
func (r *run) suspend() {
	c := r.someClient()
	d := pick(r, 2*time.Second, time.Minute, wire.ForgetAfter/2-time.Second, wire.ForgetAfter+2*time.Minute)
	r.pause(c.Node)
	r.After(r.between(time.Millisecond, 2*time.Second), func() {
		if !r.faults.healed {
			r.Suspend(d)
		}
	})
}

// replaySession ends a client, lets the log forget it, and has its frames stamped again if they can be.
func (r *run) replaySession() {
	c := r.someClient()
	c.Kill()
	r.retire(c)
	r.After(c.Lease+time.Second/2, func() {
		for _, n := range r.Witnesses {
			if !r.faults.healed {
				n.StepWall(wire.ForgetAfter + 2*time.Minute)
			}
		}
	})
	r.After(c.Lease+time.Second, func() {
		for _, p := range r.faults.past {
			if f, ok := p.Message.(*wire.Frame); ok && p.From == c.Node && !r.faults.healed && r.Leader(p.Shard) != nil {
				r.Witnesses[0].Send(p.Shard, r.Leader(p.Shard), &wire.Offers{Frames: []wire.Frame{*f}})
			}
		}
	})
}

// brink keeps silencing a client for about as long as its lease, so that its
// renewal, the notices, its commit and its own deadline race each other.
func (r *run) brink(c *Client) {
	var undo []func()
	others := pick(r, r.Servers(), r.Servers(), r.Coordinators, slices.Concat(r.Coordinators, r.some(r.Witnesses)))
	switch r.rng.IntN(4) {
	case 0:
		c.Pause()
		undo = append(undo, c.Resume)
	case 1:
		undo = append(undo, r.Hold(To(c.Node)).Release)
		fallthrough
	default:
		undo = append(undo, pick(r, r.Drop, r.Hold)(From(c.Node), To(others...)).Release)
	}
	if r.oneIn(3) {
		undo = append(undo, r.Hold(Is[*wire.Notice], From(pick(r, r.Witnesses, r.some(r.Witnesses))...)).Release)
	}
	r.faults.undo = append(r.faults.undo, undo...)
	silence := c.Lease*7/10 + time.Duration(r.rng.Int64N(int64(c.Lease*8/10)))
	for _, f := range undo {
		r.After(silence, f)
		silence += r.between(time.Millisecond/4, 100*time.Millisecond)
	}
	r.After(r.between(50*time.Millisecond, 400*time.Millisecond), func() { r.strike(brink(), r.someServer()) })
}

// brink strikes at the next grant.
func brink() fault {
	return fault{"brink of a lease", func(r *run, _ *Node) { r.faults.atGrant = true }}
}
