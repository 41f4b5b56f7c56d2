package wire

import (
	"crypto/sha256"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

// Body holds only statements that carry their own proof, the contested
// grants and a date, so a batch's entries follow from it and from the log before.
type Body struct {
	ViewChanges []ViewChange // only in an epoch's new-view batch
	Settles     *Settlement
	Frames      []Frame
	Notices     []Notice
	Grants      []Contested
	Carried     []Carried
	Room        []RoomNotice
	// Date is the leader's word for the witnesses' time of day, in Unix nanoseconds, or zero. It only makes credentials expire.
	Date int64
}

// A body is tagged sections, ascending, and leaves out those that are empty.
// So later rules can add kinds without changing how old bodies read.
const (
	sectionFrames = iota + 1
	sectionViewChanges
	sectionSettles
	sectionNotices
	sectionGrants
	sectionCarried
	sectionRoom
	sectionDate
	endSections
)

// has reports whether a section has any content.
func (b *Body) has(tag uint8) bool {
	return [endSections]bool{
		sectionFrames: len(b.Frames) > 0, sectionViewChanges: len(b.ViewChanges) > 0, sectionSettles: b.Settles != nil,
		sectionNotices: len(b.Notices) > 0, sectionGrants: len(b.Grants) > 0, sectionCarried: len(b.Carried) > 0,
		sectionRoom: len(b.Room) > 0, sectionDate: b.Date > 0,
	}[tag]
}

func (b *Body) section(c *codec.Coder, tag uint8) {
	switch tag {
	case sectionFrames:
		codec.List(c, &b.Frames, (*Frame).Code)
	case sectionViewChanges:
		codec.List(c, &b.ViewChanges, (*ViewChange).Code)
	case sectionSettles:
		if c.Reading() {
			b.Settles = new(Settlement)
		}
		b.Settles.Code(c)
	case sectionNotices:
		codec.List(c, &b.Notices, (*Notice).Code)
	case sectionGrants:
		codec.List(c, &b.Grants, (*Contested).Code)
	case sectionCarried:
		codec.List(c, &b.Carried, (*Carried).Code)
	case sectionRoom:
		codec.List(c, &b.Room, (*RoomNotice).Code)
		c.Require(len(b.Room) <= cluster.MaxWitnesses, "too many notices")
	case sectionDate:
		codec.U64(c, &b.Date)
	}
}

// Code implements codec.Format. A body takes all the bytes that are left.
func (b *Body) Code(c *codec.Coder) { b.codeFrom(c, sectionFrames) }

func (b *Body) codeFrom(c *codec.Coder, first uint8) {
	for tag := first; tag < endSections; tag++ {
		if rest := c.Rest(); c.Reading() && len(rest) > 0 && rest[0] == tag || !c.Reading() && b.has(tag) {
			c.Tag(tag)
			b.section(c, tag)
			c.Require(b.has(tag), "an empty section")
		}
	}
}

// Hash returns what a header's Body must be. It covers frames by their digests,
// so that one can be shown to be in a batch without showing anybody's values.
func (b *Body) Hash() sig.Hash { return b.hashWith(b.framesHash()) }

func (b *Body) framesHash() sig.Hash {
	return hash(func(c *codec.Coder) {
		for i := range b.Frames {
			c.Fixed(b.Frames[i].digest[:])
			c.Fixed(b.Frames[i].Signature[:])
		}
	}, sig.Sum)
}

func (b *Body) hashWith(frames sig.Hash) sig.Hash {
	rest := hashPieces(b.codeRest, sha256.New())
	return sig.Sum(append(frames[:], rest[:]...))
}

func (b *Body) codeRest(c *codec.Coder) { b.codeFrom(c, sectionFrames+1) }

// Outline is a body with only the hash of its frames.
type Outline struct {
	Frames sig.Hash
	Rest   Body
}

// Outline leaves out the frames.
func (b *Body) Outline() Outline {
	o := Outline{b.framesHash(), *b}
	o.Rest.Frames = nil
	return o
}

// Hash is that of the whole body.
func (o *Outline) Hash() sig.Hash { return o.Rest.hashWith(o.Frames) }

// Code implements codec.Format.
func (o *Outline) Code(c *codec.Coder) {
	c.Fixed(o.Frames[:])
	c.Nested(o.Rest.codeRest)
}

// Size estimates the length of the body's encoding.
func (b *Body) Size() int { return 512 + contestedBytes*len(b.Grants) + b.Load() }

// Load estimates the bytes that the leader has chosen to put in: frames, notices and parcels.
func (b *Body) Load() (n int) {
	for i := range b.Notices {
		n += Size(&b.Notices[i])
	}
	for i := range b.Frames {
		n += b.Frames[i].Size()
	}
	for i := range b.Carried {
		n += b.Carried[i].Size()
	}
	return n
}

// Settlement puts an earlier batch's certificate into the log. That batch can
// no longer be undone, and log time moves to the certificate's.
type Settlement struct {
	Position    Position
	Certificate Certificate
}

// Code implements codec.Format.
func (s *Settlement) Code(c *codec.Coder) {
	s.Position.Code(c)
	s.Certificate.Code(c)
}

// Contested is a grant made while other tickets were open on the record. A
// witness never sees the coordinator's entries, only their root; this is what
// lets it prove that a grant broke the rules.
type Contested struct {
	Prev sig.Hash // the record's entry before the grant
	lock.Step
}

// MaxContested is how many of a batch's contested grants its body lists.
const MaxContested = 1 << 15

// contestedBytes is the length of a Contested's encoding.
const contestedBytes = 42

// Code implements codec.Format.
func (g *Contested) Code(c *codec.Coder) {
	c.Fixed(g.Prev[:])
	codec.U8(c, &g.Kind)
	codec.U8(c, &g.Mode)
	codec.U64(c, &g.Ticket)
}
