package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/core/span"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Client is a process with a session in each shard. Once killed it stays dead.
type Client struct {
	*Node
	Lease time.Duration
	// Issued, if set, is the date of the Once ids in its jobs.
	Issued int64
}

// AddClient starts a client with a key of its own. A lease of zero means 5 seconds.
func (w *World) AddClient(role cluster.Role, lease time.Duration) *Client {
	return w.addClient(w.Client(role, len(w.Clients)), lease)
}

// Another starts a client with the same key and lease.
func (c *Client) Another() *Client { return c.w.addClient(c.Member, c.Lease) }

func (w *World) addClient(member *cluster.Member, lease time.Duration) *Client {
	index := len(w.Clients)
	c := &Client{Node: w.newNode(fmt.Sprintf("client-%d", index), member, index), Lease: cmp.Or(lease, 5*time.Second)}
	w.Clients = append(w.Clients, c)
	id := wire.ShortID(w.rng.Uint64())
	signer := sig.NewPrivateKey(sig.Sum([]byte(id.String())))
	var starts []func(core.Env) core.Core
	for shard := range uint16(w.Shards) {
		starts = append(starts, func(env core.Env) core.Core {
			return session.New(env, session.Config{Member: c.Member, Shard: shard, ID: id, Lease: c.Lease, Signer: signer, Gateways: len(w.Gateways), Unsent: w.Unsent})
		})
	}
	c.run(starts)
	return c
}

// Session returns the shard's core, or nil if the client is dead. Change it only inside Do.
func (c *Client) Session(shard uint16) *session.Session {
	s, _ := c.Core(shard).(*session.Session)
	return s
}

// Exclusive claims a record for writing.
func Exclusive(name string) wire.Claim { return wire.Claim{Mode: lock.Exclusive, Name: []byte(name)} }

// Shared claims a record for reading.
func Shared(name string) wire.Claim { return wire.Claim{Mode: lock.Shared, Name: []byte(name)} }

// Call is one request, and what its worker has heard so far.
type Call struct {
	Request              session.Request
	Granted, Lost, Ended bool
	Err                  error
	Sight                wire.Sight // of a Peek
	// Changed, if set, is called in the session's turn after each of those changes.
	Changed func()

	client *Client
	shard  uint16        // the first claim's
	span   *span.Request // set if the claims are in several shards
}

// Acquire asks for records.
func (c *Client) Acquire(claims ...wire.Claim) *Call { return c.claim(wire.Acquire, claims) }

// AcquireWithin asks for a record, and tells the session that its worker will give up after d.
func (c *Client) AcquireWithin(d time.Duration, claims ...wire.Claim) *Call {
	op := session.OpOf(wire.Op{Verb: wire.Acquire, Claims: claims})
	call := &Call{Request: session.Request{Op: op, Deadline: c.Now() + d}, client: c, shard: c.w.File.ShardOf(claims[0].Name)}
	r := &call.Request
	r.Watcher = watcher{call}
	c.Do(call.shard, func() {
		s := c.Session(call.shard)
		if _, admitted := s.Admit(&r.Op, c.Now(), r.Deadline); admitted {
			s.Submit(r)
		} else {
			r.Abandon(session.ErrOverloaded)
		}
	})
	return call
}

// Try is Acquire without waiting.
func (c *Client) Try(claims ...wire.Claim) *Call { return c.claim(wire.Try, claims) }

func (c *Client) claim(verb wire.Verb, claims []wire.Claim) *Call {
	claims = slices.SortedFunc(slices.Values(claims), func(a, b wire.Claim) int { return bytes.Compare(a.Name, b.Name) })
	return c.Ask(session.Request{Op: session.OpOf(wire.Op{Verb: verb, Claims: claims})})
}

// Ask sends a request to the shards of its claims, which ascend.
func (c *Client) Ask(r session.Request) *Call {
	claims := r.Op.Claims
	shard := c.w.File.ShardOf(claims[0].Name)
	if slices.ContainsFunc(claims, func(cl wire.Claim) bool { return c.w.File.ShardOf(cl.Name) != shard }) {
		return c.submitAcross(shard, r)
	}
	return c.submit(shard, r)
}

// Submit sends any operation.
func (c *Client) Submit(shard uint16, op wire.Op) *Call {
	return c.submit(shard, session.Request{Op: session.OpOf(op)})
}

func (c *Client) submit(shard uint16, r session.Request) *Call {
	call := &Call{Request: r, client: c, shard: shard}
	call.Request.Watcher = watcher{call}
	c.Do(shard, func() { c.Session(shard).Submit(&call.Request) })
	return call
}

// Release gives the records back, or leaves their queues.
func (c *Call) Release() { c.client.Do(c.shard, c.release) }

// Commit writes one value for each record, in the order of their names, and releases them.
func (c *Call) Commit(values ...string) {
	var writes []wire.Write
	for i, v := range values {
		writes = append(writes, wire.Write{Claim: uint16(i), Value: []byte(v)})
	}
	c.client.Do(c.shard, func() { c.commit(writes) })
}

// Value returns the granted value of the ith record, in the order of their names.
func (c *Call) Value(i int) string { return string(c.record(i).Value) }

// Valid reports whether the worker may rely on the grant at this moment.
func (c *Call) Valid() bool {
	return c.Granted && !c.Lost && !c.Ended && c.client.Up() && c.client.Now() < c.trustedUntil()
}

// AwaitGrant runs the World until the call is granted or has ended, and reports whether it is granted.
func (c *Call) AwaitGrant(limit time.Duration) bool {
	c.client.w.Until(limit, func() bool { return c.Granted || c.Ended })
	return c.Granted
}

// AwaitEnd runs the World until the call has ended, and reports whether it has, without an error.
func (c *Call) AwaitEnd(limit time.Duration) bool {
	return c.client.w.Until(limit, func() bool { return c.Ended }) && c.Err == nil
}

type watcher struct{ call *Call }

func (w watcher) Granted()                           { w.call.set("Granted", &w.call.Granted) }
func (w watcher) Lost()                              { w.call.set("Lost", &w.call.Lost) }
func (w watcher) Saw(s wire.Sight, _ session.Source) { w.call.Sight = s }
func (w watcher) Ended(err error) {
	w.call.Err = err
	w.call.set("Ended", &w.call.Ended)
}

func (c *Call) set(event string, flag *bool) {
	if *flag || c.Ended {
		c.client.w.Failf("%s heard %s twice or after the end of operation %d", c.client, event, c.Request.Op.Number)
	}
	*flag = true
	if c.Changed != nil {
		c.Changed()
	}
}
