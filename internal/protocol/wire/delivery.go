package wire

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// Delivery brings a session consecutive parts, of which the last is in the
// batch under Header. With a full certificate the client may act on them; with
// none they are a receipt. A witness sends its one countersignature and leaves
// the last two fields empty.
type Delivery struct {
	Header      Header
	Certificate Certificate
	Path        merkle.Path // from the last part to the header's root
	Parts       [][]byte
	surplus     surplus

	// The header's leader signs one tree over all the deliveries that it sends together.
	SignedPath merkle.Path
	Signature  sig.Signature

	// Ropes may stand for the Parts until they are sent, so that no node copies a long value.
	Ropes []Rope
}

// Fill turns the Ropes into Parts, for a sender that wants to look at those.
func (d *Delivery) Fill() {
	if d.Ropes == nil {
		return
	}
	d.Parts = make([][]byte, len(d.Ropes))
	for i, r := range d.Ropes {
		d.Parts[i] = r.Bytes()
	}
	d.Ropes = nil
}

func (d *Delivery) signed(c *codec.Coder) {
	d.Header.Code(c)
	d.Certificate.Code(c)
	CodePath(c, &d.Path)
	d.codeParts(c)
}

// surplus is the parts of a long list after one that is too short for a stamp. No check gets
// that far, and as a list they could take six times their length. The signature still covers them.
type surplus struct {
	count   uint32
	encoded []byte
}

func (d *Delivery) codeParts(c *codec.Coder) {
	if d.Ropes != nil {
		codec.List(c, &d.Ropes, (*Rope).write)
		return
	}
	n := uint32(len(d.Parts)) + d.surplus.count
	if codec.U32(c, &n); c.Reading() {
		d.readParts(c, n)
		return
	}
	for _, part := range d.Parts {
		n = uint32(len(part))
		codec.U32(c, &n)
		c.Piece(part)
	}
	c.Piece(d.surplus.encoded)
}

func (d *Delivery) readParts(c *codec.Coder, n uint32) {
	const shortList = 64
	d.Parts, d.surplus = slices.Grow([][]byte(nil), min(int(n), len(c.Rest())/StampSize)), surplus{}
	var part []byte
	for more := n > 0; more && c.Err() == nil; more = len(d.Parts) < int(n) && (len(part) >= StampSize || n <= shortList) {
		c.Bytes(&part)
		d.Parts = append(d.Parts, part)
	}
	for start := c.Rest(); len(d.Parts)+int(d.surplus.count) < int(n) && c.Err() == nil; {
		c.Bytes(&part)
		d.surplus = surplus{d.surplus.count + 1, start[:len(start)-len(c.Rest())]}
	}
}

// leaf stands for d in the tree that the leader signs.
func (d *Delivery) leaf() sig.Hash { return hashPieces(d.signed, merkle.NewLeaf()) }

// Code implements codec.Format.
func (d *Delivery) Code(c *codec.Coder) {
	d.signed(c)
	CodePath(c, &d.SignedPath)
	c.Fixed(d.Signature[:])
}

// Digest is what the leader has signed, if it sent this delivery.
func (d *Delivery) Digest(cluster sig.Hash) sig.Hash {
	return deliveriesDigest(cluster, d.SignedPath.Root(d.leaf()))
}

// The releases up to 0.5.0 take a part that they cannot read for a cheat. They do not know this domain, so they convict nobody by it.
func deliveriesDigest(cluster, root sig.Hash) sig.Hash {
	return sig.Digest("lockledger/3/deliveries", cluster, root[:])
}

// EarlierDeliveryRules are the last under which leaders signed the EarlierDigest.
const EarlierDeliveryRules = 4

// EarlierDigest is Digest in the domain of the releases up to 0.5.0.
func (d *Delivery) EarlierDigest(cluster sig.Hash) sig.Hash {
	root := d.SignedPath.Root(d.leaf())
	return sig.Digest("lockledger/2/deliveries", cluster, root[:])
}

// SignDeliveries covers all the deliveries with one signature.
func SignDeliveries(cluster sig.Hash, key *sig.PrivateKey, deliveries []*Delivery) {
	signature := key.Sign(deliveriesDigest(cluster, placeDeliveries(deliveries)))
	for _, d := range deliveries {
		d.Signature = signature
	}
}

// placeDeliveries gives each its SignedPath in a tree over them all, and returns the root.
func placeDeliveries(deliveries []*Delivery) sig.Hash {
	leaves := make([]sig.Hash, len(deliveries))
	for i, d := range deliveries {
		leaves[i] = d.leaf()
	}
	tree := merkle.New(leaves)
	for i, d := range deliveries {
		d.SignedPath = tree.Path(i)
	}
	return tree.Root()
}
