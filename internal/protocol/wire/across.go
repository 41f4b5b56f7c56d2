package wire

import (
	"cmp"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// This file holds the formats of requests that span shards. A transfer's home
// is its request on its lowest shard, unless it ends with a Post. A pin is a granted request that names a
// home, and an orphan is a pin for which its session no longer answers.

// Ref names a request anywhere in the cluster.
type Ref struct {
	Shard   uint16
	Session SessionID
	Op      uint64
}

// Code implements codec.Format.
func (r *Ref) Code(c *codec.Coder) {
	codec.U16(c, &r.Shard)
	r.Session.Code(c)
	codec.U64(c, &r.Op)
}

// Compare orders refs by shard, session and operation.
func (r Ref) Compare(o Ref) int {
	return cmp.Or(cmp.Compare(r.Shard, o.Shard), r.Session.Compare(o.Session), cmp.Compare(r.Op, o.Op))
}

// Across is what an operation says about other shards.
type Across struct {
	Home  Ref    // Pin, TryPin
	Legs  Legs   // Decide
	Pin   Ref    // Reserve
	Bytes uint32 // Reserve
}

// Leg is what a transfer writes under one pin, which may be nothing.
type Leg struct {
	Pin    Ref
	Writes []Write
}

// Legs ascend by shard.
type Legs []Leg

// Code implements codec.Format. Reading reuses the slices.
func (legs *Legs) Code(c *codec.Coder) {
	codeCount(c, (*[]Leg)(legs), EarlierMaxRecords, 1)
	c.Require(len(*legs) > 0, "no legs")
	for i := 0; i < len(*legs) && c.Err() == nil; i++ {
		leg := &(*legs)[i]
		leg.Pin.Code(c)
		codeWrites(c, &leg.Writes)
		c.Require(i == 0 || (*legs)[i-1].Pin.Shard < leg.Pin.Shard, "legs out of order")
	}
}

// Size is the length of the legs' encoding.
func (legs Legs) Size() int {
	n := 2
	for i := range legs {
		n += refSize + writesSize(legs[i].Writes)
	}
	return n
}

func (legs Legs) values() (n int) {
	for i := range legs {
		n += values(legs[i].Writes)
	}
	return n
}

const refSize = 2 + len(SessionID{}) + 8

// FactKind says what one shard tells another.
type FactKind uint8

// The kinds of fact. Committed and Aborted go to the pin, the others to the home.
const (
	IsOrphan        FactKind = iota + 1 // the pin needs its outcome
	Committed                           // the home has committed these writes for the pin
	Aborted                             // the home will never commit with this pin
	Finished                            // the pin has no more need of the home's commit
	IsSignersOrphan                     // from rules 2: IsOrphan, of a session whose client has one signer for all shards, and has signed with it

	// IsSealed is about no transfer. From rules 3 it tells Pin.Shard that the first shard has taken the seal whose number is Home.Op.
	IsSealed FactKind = 16
	// IsComplete is likewise. From rules 4 it tells Pin.Shard that every lower shard has completed the freeze or seal whose number is Home.Op.
	IsComplete FactKind = 17
)

// Fact stays true for ever, since no session's id recurs. So it may be applied late, and any number of times.
type Fact struct {
	Kind      FactKind
	Home, Pin Ref
	Key       sig.PublicKey // whose pin it is: the enrolled key for IsOrphan, the signer for IsSignersOrphan
	Writes    PackedWrites  // Committed
}

// Code implements codec.Format.
func (f *Fact) Code(c *codec.Coder) {
	codec.U8(c, &f.Kind)
	c.Require(f.Kind >= IsOrphan && f.Kind <= IsSignersOrphan || f.Kind == IsSealed || f.Kind == IsComplete, "unknown kind of fact")
	f.Home.Code(c)
	f.Pin.Code(c)
	switch f.Kind {
	case IsOrphan, IsSignersOrphan:
		c.Fixed(f.Key[:])
	case Committed:
		f.Writes.code(c)
	}
}

// Size is an upper bound on the fact's encoding.
func (f *Fact) Size() int {
	return 1 + 2*refSize + len(f.Key) + sizeOfWrites(f.Writes.Len(), int(f.Writes.values))
}

// To is the shard that the fact is for.
func (f *Fact) To() uint16 {
	if f.Kind == Committed || f.Kind == Aborted || f.Kind == IsSealed || f.Kind == IsComplete {
		return f.Pin.Shard
	}
	return f.Home.Shard
}

// Parcel is all that one batch has for one other shard. Parcels are the leaves
// of a batch's tree that come after its parts, ascending by shard.
type Parcel struct {
	To    uint16
	Facts []Fact
}

// Code implements codec.Format.
func (p *Parcel) Code(c *codec.Coder) {
	c.Tag(tagParcel)
	codec.U16(c, &p.To)
	codec.List(c, &p.Facts, (*Fact).Code)
}

// Leaf returns the parcel's leaf hash.
func (p *Parcel) Leaf() sig.Hash { return hashPieces(p.Code, merkle.NewLeaf()) }

// Carried is a parcel with the proof that its shard certified it.
type Carried struct {
	Parcel Parcel
	Path   merkle.Path // to the first header's root
	// Headers is a chain from the parcel's batch to the one that Certificate is
	// for. A log has certificates for only some of its batches.
	Headers     []Header
	Certificate Certificate
}

// Code implements codec.Format.
func (m *Carried) Code(c *codec.Coder) {
	m.Parcel.Code(c)
	CodePath(c, &m.Path)
	codec.List(c, &m.Headers, (*Header).Code)
	c.Require(len(m.Headers) > 0 && len(m.Headers) <= 2*MaxUnsettled, "no header, or too many")
	m.Certificate.Code(c)
}

// Size estimates the length of the encoding.
func (m *Carried) Size() int {
	n := 1024 + 216*len(m.Headers)
	for i := range m.Parcel.Facts {
		n += m.Parcel.Facts[i].Size()
	}
	return n
}

// Citation is a certified batch of another shard, on which something depends. An index
// alone would also fit a batch that was never certified, and that a new epoch has dropped.
type Citation struct {
	Index uint64 // zero for none
	Hash  sig.Hash
}

// Code implements codec.Format.
func (b *Citation) Code(c *codec.Coder) {
	codec.U64(c, &b.Index)
	c.Fixed(b.Hash[:])
}

// Cite names the header's batch.
func (h *Header) Cite(cluster sig.Hash) Citation { return Citation{h.Index, h.Digest(cluster)} }

// Origin is a certified batch of another shard. It names that batch's parcel for this one.
type Origin struct {
	Shard uint16
	Index uint64
}

// Origin returns the batch that made the parcel.
func (m *Carried) Origin() Origin { return Origin{m.Headers[0].Shard, m.Headers[0].Index} }
