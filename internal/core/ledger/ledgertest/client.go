package ledgertest

import (
	"cmp"
	"crypto/sha256"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Client makes one session's frames. Its fields go into the next one.
type Client struct {
	Member *cluster.Member
	Short  wire.ShortID
	Signer *sig.PrivateKey
	Cited  uint64
	Lease  time.Duration
	Acked  uint64
	Timing *wire.Timing
	Badge  *cluster.Badge
	Via    *wire.SessionID // only into that one
	Tokens []wire.Token    // likewise
	// Uncosigned makes the first frame as clients did before wire.CosignedStarts.
	Uncosigned bool
	// ID and First are set by the first frame. Last is the one that the next follows.
	ID          wire.SessionID
	First, Last wire.Frame
	log         *Log
}

// Open returns a session of a client, which cites the tip.
func (l *Log) Open(short wire.ShortID, m *cluster.Member) *Client {
	signer := sig.NewPrivateKey(sha256.Sum256([]byte(m.Credential.Key.String() + short.String())))
	return &Client{Member: m, Short: short, Signer: signer, Cited: l.Ledger.Tip().Index, Lease: 5 * time.Second, Uncosigned: !wire.CosignedStarts.In(cmp.Or(l.Rules, wire.Rules)), log: l}
}

// Worker returns a session of the first worker.
func (l *Log) Worker(short wire.ShortID) *Client { return l.Open(short, l.Client(cluster.Worker, 0)) }

// Frame signs the next frame.
func (c *Client) Frame(ops ...wire.Op) wire.Frame { return c.Raw(c.log.Now, Encode(ops...)) }

// Raw is Frame with any send time and any bytes.
func (c *Client) Raw(sent int64, ops []byte) wire.Frame {
	f := c.Last.Next()
	f.Sent, f.Ops = sent, ops
	return c.sign(f)
}

// Unsigned makes the next frame a light one, as anybody could. It adds a token.
func (c *Client) Unsigned(ops ...wire.Op) wire.Frame {
	f := c.Last.Next()
	f.Sent, f.Ops, f.Light, c.Tokens = c.log.Now, Encode(ops...), true, append(c.Tokens, wire.Token{})
	return c.sign(f)
}

// Bundle signs the next frame, which carries others.
func (c *Client) Bundle(frames ...wire.Frame) wire.Frame {
	f := c.Last.Next()
	f.Sent = c.log.Now
	f.Carry(frames)
	return c.sign(f)
}

func (c *Client) sign(f wire.Frame) wire.Frame {
	if f.Shard, f.Acked, f.Via, c.Via = c.log.Shard, c.Acked, c.Via, nil; f.Number == 1 {
		credential := &c.Member.Credential
		f.Badge, f.Start = c.Badge, &wire.Start{
			Cluster: c.log.File.ID, Short: c.Short, Signer: c.Signer.Public(),
			Cited: c.Cited, Lease: c.Lease, Role: credential.Role, Rights: credential.Rights, Enrolment: credential.Signature,
		}
	}
	for _, t := range c.Tokens {
		f.Tokens = append(f.Tokens, t[:]...)
	}
	if c.Tokens = nil; c.Timing != nil {
		f.Timing = c.Timing.Append(nil, &f)
	}
	switch {
	case f.Light:
		f.Rehash()
	case f.Number > 1:
		f.Sign(c.Signer)
	case c.Uncosigned:
		f.Sign(c.Member.Key)
	default:
		f.SignFirst(c.Member.Key, c.Signer)
	}
	if f.Number == 1 {
		c.ID, c.First = f.Session, f
	}
	c.Last = f
	return f
}

// Encode returns operations as a frame holds them.
func Encode(ops ...wire.Op) (b []byte) {
	for i := range ops {
		b = codec.Append(b, &ops[i])
	}
	return b
}

// Acquire asks for records, whose names must ascend, in one mode.
func Acquire(number uint64, mode lock.Mode, names ...string) wire.Op {
	op := wire.Op{Verb: wire.Acquire, Number: number}
	for _, name := range names {
		op.Claims = append(op.Claims, wire.Claim{Mode: mode, Name: []byte(name)})
	}
	return op
}

// Release ends a request.
func Release(number uint64) wire.Op { return wire.Op{Verb: wire.Release, Number: number} }

// Commit ends a request with a value for each of its first records.
func Commit(number uint64, values ...string) wire.Op {
	op := wire.Op{Verb: wire.Commit, Number: number}
	for i, v := range values {
		op.Writes = append(op.Writes, wire.Write{Claim: uint16(i), Value: []byte(v)})
	}
	return op
}

// Get reads records, whose names must ascend.
func Get(number uint64, names ...string) wire.Op {
	op := Acquire(number, lock.Shared, names...)
	op.Verb = wire.Get
	return op
}

// Add is an Apply that adds one to records, whose names must ascend, and spends those that are Once ids.
func Add(number, cited uint64, names ...string) wire.Op {
	op := Acquire(number, lock.Exclusive, names...)
	op.Verb, op.Plan = wire.Apply, &wire.Plan{Cited: cited, Memo: wire.NewMemo(op.Claims, nil)}
	for _, name := range names {
		change := wire.Change{Action: wire.Add, Amount: 1}
		if wire.IsOnce(name) {
			change = wire.Change{Action: wire.Spend}
		}
		op.Plan.Changes = append(op.Plan.Changes, change)
	}
	return op
}

// Renew changes a session to a member's credential.
func Renew(number uint64, m *cluster.Member) wire.Op {
	c := &m.Credential
	return wire.Op{Verb: wire.Renew, Number: number, Renewal: &wire.Renewal{Role: c.Role, Rights: c.Rights, Enrolment: c.Signature, Badge: m.Badge}}
}

// Narrow hands in a member's credential.
func Narrow(number uint64, m *cluster.Member) wire.Op {
	return wire.Op{Verb: wire.Narrow, Number: number, Credential: &m.Credential}
}

// SinceCall is what a client of rules 3 said of an undated id, in a call that began so long before it heard of a batch.
func SinceCall(batch uint64, waited time.Duration) wire.Since {
	return wire.Since{Batch: batch, Before: waited + waited/9 + wire.OnceWindow/10, Call: true}
}
