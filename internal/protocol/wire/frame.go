package wire

import (
	"cmp"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// A frame's first byte gives its layout.
const (
	plainLayout    = 2
	cosignedLayout = 3 // a first frame with a Cosignature
	withVia        = 4 // is added to either for a frame with a Via
	bundleLayout   = 8
	withTokens     = 32 // is added to the first two for a frame with Tokens
	lightLayout    = 10 + withTokens
	withBadge      = 16 // is added for a cosigned frame with a Badge
)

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
	// Via, if set, names the gateway's session to which the session's parts go from now on, or zero for none.
	Via *SessionID
	// Tokens are latches and secrets. A Light frame has at least one, is not the first, and has no Via. See light.go.
	Tokens Tokens
	// The first frame has a Start, and its Session follows from its digest.
	Start *Start
	Badge *cluster.Badge // which it may have too
	// Cosignature is the Signer's, over the rest of a first frame. Only frames from before CosignedStarts lack it.
	Cosignature *sig.Signature
	Session     SessionID
	Prev        sig.Hash // the digest of the frame before

	Ops       []byte
	Signature sig.Signature
	digest    sig.Hash

	// Bundled has the frames in a bundle's Ops. See Carry.
	Bundled []Frame
	bundle  bool
	Light   bool
}

// Start opens a session.
type Start struct {
	Cluster sig.Hash
	Short   ShortID
	// Signer is made by the client and never stored, so a copy of the profile cannot act in the session.
	// A client has the same one in all its sessions.
	Signer    sig.PublicKey
	Cited     uint64 // a recent batch, which dates the frame against replay
	Lease     time.Duration
	Role      cluster.Role
	Rights    cluster.Rights
	Enrolment sig.Signature // the owner's, over the frame's key, Role and Rights
}

// Credential takes the key of the Start's frame.
func (s *Start) Credential(key sig.PublicKey) cluster.Credential {
	return cluster.Credential{Key: key, Role: s.Role, Rights: s.Rights, Signature: s.Enrolment}
}

// ShortNamesSigner reports whether the short id ends in the signer's first bytes. That is how a client
// said, before CosignedStarts, that all its sessions have this signer and that it puts no pin into a first frame.
func (s *Start) ShortNamesSigner() bool { return s.Short == s.Short.Of(s.Signer) }

// Code implements codec.Format.
func (s *Start) Code(c *codec.Coder) {
	c.Fixed(s.Cluster[:])
	codec.U64(c, &s.Short)
	c.Fixed(s.Signer[:])
	codec.U64(c, &s.Cited)
	codec.U64(c, &s.Lease)
	cluster.CodeRole(c, &s.Role, &s.Rights)
	c.Fixed(s.Enrolment[:])
	c.Require(s.Lease >= MinLease && s.Lease <= MaxLease, "lease out of range")
	c.Require(s.Role.IsClient(), "not a client's role")
}

func (f *Frame) layout() uint8 {
	layout := uint8(plainLayout)
	switch {
	case f.Light:
		layout = lightLayout
	case f.bundle:
		layout = bundleLayout
	case f.Cosignature != nil:
		layout = cosignedLayout
	}
	if f.Via != nil {
		layout |= withVia
	}
	if len(f.Tokens) > 0 {
		layout |= withTokens
	}
	if f.Badge != nil {
		layout |= withBadge
	}
	return layout
}

func (f *Frame) head(c *codec.Coder) {
	layout := f.layout()
	codec.U8(c, &layout)
	codec.U16(c, &f.Shard)
	codec.U64(c, &f.Number)
	c.Fixed(f.Key[:])
	codec.U64(c, &f.Sent)
	codec.U64(c, &f.Acked)
	c.Bytes(&f.Timing)
	c.Require(len(f.Timing) <= MaxTiming, "timing too large")
	c.Require(f.Number > 0, "frames count from 1")
	if c.Reading() {
		f.bundle, f.Light = layout == bundleLayout, layout == lightLayout
	}
	if layout&withVia != 0 {
		if layout -= withVia; c.Reading() {
			f.Via = new(SessionID)
		}
		f.Via.Code(c)
	}
	layout = f.codeTokens(c, layout)
	if layout&withBadge != 0 {
		if layout -= withBadge; c.Reading() {
			f.Badge = new(cluster.Badge)
		}
		f.Badge.Code(c)
		c.Require(layout == cosignedLayout, "a badge in a frame that is not cosigned")
	}
	c.Require(layout == plainLayout || layout == cosignedLayout && f.Number == 1 || f.bundle && f.Number > 1, "unknown layout")
	if f.Number != 1 {
		f.Session.Code(c)
		c.Fixed(f.Prev[:])
		return
	}
	if c.Reading() {
		f.Start = new(Start)
	}
	if f.Start.Code(c); layout == cosignedLayout {
		if c.Reading() {
			f.Cosignature = new(sig.Signature)
		}
		c.Fixed(f.Cosignature[:])
	}
}

// Code implements codec.Format.
func (f *Frame) Code(c *codec.Coder) {
	f.head(c)
	c.Bytes(&f.Ops)
	c.Require(len(f.Ops) <= MaxOps, "frame too large")
	f.codeSignature(c)
	if c.Reading() && c.Err() == nil {
		f.Rehash()
		c.Require(!f.bundle || f.unbundle(), "malformed bundle")
	}
}

// Rehash works out the digest, and a first frame's Session.
func (f *Frame) Rehash() { f.name(sig.Sum(f.Ops)) }

// name needs no cluster id: a first frame has it in its Start, and the others through their Session.
func (f *Frame) name(ops sig.Hash) {
	if f.digest = f.digestIn("lockledger/2/frame", ops); f.Number == 1 {
		f.Session = new(f.Opener()).Session()
	}
}

func (f *Frame) digestIn(domain sig.Domain, ops sig.Hash) sig.Hash {
	return digest(domain, sig.Hash{}, func(c *codec.Coder) {
		f.head(c)
		c.Fixed(ops[:])
	})
}

// cosigned is what a first frame's signer signs: the frame as it would be without a Cosignature.
func (f *Frame) cosigned() sig.Hash {
	plain := *f
	plain.Cosignature = nil
	return plain.digestIn("lockledger/2/cosignature", sig.Sum(f.Ops))
}

// SignFirst finishes a first frame, and names the signer in its Start.
func (f *Frame) SignFirst(enrolled, signer *sig.PrivateKey) {
	f.Key, f.Start.Signer = enrolled.Public(), signer.Public()
	f.Cosignature = new(signer.Sign(f.cosigned()))
	f.Sign(enrolled)
}

// JointMACs has a first frame's MACs stand in for its cosignature too.
const JointMACs Feature = 5

// Cosigned reports whether the frame is a first one, and has a Cosignature.
func (f *Frame) Cosigned() bool { return f.Start != nil && f.Cosignature != nil }

// Costatement is what a first frame's Cosignature says.
func (f *Frame) Costatement() sig.Statement {
	return sig.Statement{Key: f.Start.Signer, Digest: f.cosigned(), Signature: *f.Cosignature}
}

// Sign finishes a frame that is not the first.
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
func (f *Frame) Size() int {
	size := len(f.Ops) + len(f.Timing) + len(f.Tokens) + 288
	if f.Cosignature != nil {
		size += len(f.Cosignature)
	}
	if f.Via != nil {
		size += len(f.Via)
	}
	if f.Badge != nil {
		size += f.Badge.Size()
	}
	if f.Start != nil {
		size += f.Start.Rights.Size()
	}
	return size
}

// CompareFrames is the order inside a batch. Workers sign all that it looks
// at, so the coordinator has no say.
func CompareFrames(a, b Frame) int { return a.Compare(&b) }

// Compare is CompareFrames without the copies.
func (f *Frame) Compare(g *Frame) int {
	if f.Sent != g.Sent {
		return cmp.Compare(f.Sent, g.Sent)
	}
	return cmp.Or(f.Session.Compare(g.Session), cmp.Compare(f.Number, g.Number))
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
	e.Head.Ops, e.Head.Bundled, e.Head.Signature = nil, nil, sig.Signature{}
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
