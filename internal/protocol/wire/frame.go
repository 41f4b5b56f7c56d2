package wire

import (
	"cmp"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// frameVersion starts a frame, so that a batch can hold frames of a later layout too.
const frameVersion = 2

// Frame is a run of one session's operations under its worker's signature.
// After a change to its fields, it needs Sign or Rehash.
type Frame struct {
	Shard  uint16
	Number uint64 // consecutive from 1
	// Key signs the frame: the enrolled key in the first, and its Start's Signer in the others.
	Key   sig.PublicKey
	Sent  int64  // Unix nanoseconds, by the witnesses' clocks
	Acked uint64 // the last part that the client has
	// Timing holds an encoded Timing, or anything else: only an audit reads it.
	Timing []byte
	// The first frame has a Start, and its Session follows from its digest.
	Start   *Start
	Session SessionID
	Prev    sig.Hash // the digest of the frame before

	Ops       []byte
	Signature sig.Signature
	digest    sig.Hash
}

// Start opens a session.
type Start struct {
	Cluster sig.Hash
	Short   ShortID
	// Signer is made by the client and never stored, so a copy of the profile cannot act in the session.
	Signer    sig.PublicKey
	Cited     uint64 // a recent batch, which dates the frame against replay
	Lease     time.Duration
	Role      cluster.Role
	Enrolment sig.Signature // the owner's, over the frame's key and Role
}

// OneSigner reports whether the client says, by its short id, that all its sessions have this signer and that
// it puts no pin into a first frame. Its homes can then tell its own pins from those of a copy of its profile.
func (s *Start) OneSigner() bool { return s.Short == s.Short.Of(s.Signer) }

// Code implements codec.Format.
func (s *Start) Code(c *codec.Coder) {
	c.Fixed(s.Cluster[:])
	codec.U64(c, &s.Short)
	c.Fixed(s.Signer[:])
	codec.U64(c, &s.Cited)
	codec.U64(c, &s.Lease)
	codec.U8(c, &s.Role)
	c.Fixed(s.Enrolment[:])
	c.Require(s.Lease >= MinLease && s.Lease <= MaxLease, "lease out of range")
	c.Require(s.Role.IsClient(), "not a client's role")
}

func (f *Frame) head(c *codec.Coder) {
	c.Tag(frameVersion)
	codec.U16(c, &f.Shard)
	codec.U64(c, &f.Number)
	c.Fixed(f.Key[:])
	codec.U64(c, &f.Sent)
	codec.U64(c, &f.Acked)
	c.Bytes(&f.Timing)
	c.Require(len(f.Timing) <= MaxTiming, "timing too large")
	c.Require(f.Number > 0, "frames count from 1")
	if f.Number != 1 {
		f.Session.Code(c)
		c.Fixed(f.Prev[:])
		return
	}
	if c.Reading() {
		f.Start = new(Start)
	}
	f.Start.Code(c)
}

// Code implements codec.Format.
func (f *Frame) Code(c *codec.Coder) {
	f.head(c)
	c.Bytes(&f.Ops)
	c.Require(len(f.Ops) <= MaxOps, "frame too large")
	c.Fixed(f.Signature[:])
	if c.Reading() && c.Err() == nil {
		f.Rehash()
	}
}

// Rehash works out the digest, and a first frame's Session.
func (f *Frame) Rehash() { f.name(sig.Sum(f.Ops)) }

// name needs no cluster id: a first frame has it in its Start, and the others through their Session.
func (f *Frame) name(ops sig.Hash) {
	f.digest = digest("lockledger/2/frame", sig.Hash{}, func(c *codec.Coder) {
		f.head(c)
		c.Fixed(ops[:])
	})
	if f.Number == 1 {
		f.Session = new(f.Opener()).Session()
	}
}

// Sign finishes a frame.
func (f *Frame) Sign(key *sig.PrivateKey) {
	f.Key = key.Public()
	f.Rehash()
	f.Signature = key.Sign(f.digest)
}

// Digest is what the worker signs.
func (f *Frame) Digest() sig.Hash { return f.digest }

// Statement is what the frame's signature says.
func (f *Frame) Statement() sig.Statement {
	return sig.Statement{Key: f.Key, Digest: f.digest, Signature: f.Signature}
}

// Next returns the head of the frame that follows f in its session.
func (f *Frame) Next() Frame {
	next := Frame{Shard: f.Shard, Number: f.Number + 1, Key: f.Key, Session: f.Session, Prev: f.digest}
	if f.Start != nil {
		next.Key = f.Start.Signer
	}
	return next
}

// Follows reports whether f comes right after another frame in their session.
func (f *Frame) Follows(before *Frame) bool {
	next := before.Next()
	return f.Number == next.Number && f.Key == next.Key && f.Session == next.Session && f.Prev == next.Prev
}

// Size is an upper bound on the frame's encoding.
func (f *Frame) Size() int { return len(f.Ops) + len(f.Timing) + 288 }

// CompareFrames is the order inside a batch. Workers sign all that it looks
// at, so the coordinator has no say.
func CompareFrames(a, b Frame) int {
	return cmp.Or(cmp.Compare(a.Sent, b.Sent), a.Session.Compare(b.Session), cmp.Compare(a.Number, b.Number))
}

// Excerpt is a frame's head with the hash of its operations. It gives the
// frame's digest, and shows no name or value.
type Excerpt struct {
	Head Frame // without operations or signature
	Ops  sig.Hash
}

// Excerpt returns f's.
func (f *Frame) Excerpt() Excerpt {
	e := Excerpt{*f, sig.Sum(f.Ops)}
	e.Head.Ops, e.Head.Signature = nil, sig.Signature{}
	return e
}

// Code implements codec.Format.
func (e *Excerpt) Code(c *codec.Coder) {
	e.Head.head(c)
	c.Fixed(e.Ops[:])
	if c.Reading() && c.Err() == nil {
		e.Head.name(e.Ops)
	}
}
