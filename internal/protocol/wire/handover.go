package wire

import (
	"bytes"
	"cmp"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file holds what takes a shard from one cluster file to the next. The witnesses of one file are a set.

// Naming is the part of a view change that asks to stop the set for an order.
type Naming struct {
	File sig.Hash // the order's digest
	// Boots has the boot nonce of each of the order's witnesses, or zero for one that was not heard to be ready.
	Boots []Run
}

// Code implements codec.Format.
func (n *Naming) Code(c *codec.Coder) {
	c.Fixed(n.File[:])
	codec.U64s(c, &n.Boots)
	c.Require(len(n.Boots) <= cluster.MaxWitnesses, "too many boot nonces")
}

// StopFor returns the digest of the order that all the view changes name, if there is one.
// Their batch is then its set's stop, unless the log has an earlier one.
func StopFor(viewChanges []ViewChange) (order sig.Hash, ok bool) {
	for i := range viewChanges {
		named := viewChanges[i].Order
		if named == nil || ok && named.File != order {
			return sig.Hash{}, false
		}
		order, ok = named.File, true
	}
	return order, ok
}

// HandOver proves that a set has ended, and which file follows it.
type HandOver struct {
	Header      Header       // of the stop
	ViewChanges []ViewChange // all that the stop's body holds
	Certificate Certificate
	File        []byte // the order's text
}

// Code implements codec.Format.
func (h *HandOver) Code(c *codec.Coder) {
	h.Header.Code(c)
	codec.List(c, &h.ViewChanges, (*ViewChange).Code)
	h.Certificate.Code(c)
	c.Bytes(&h.File)
	c.Require(len(h.ViewChanges) <= cluster.MaxWitnesses && len(h.File) <= cluster.MaxFileBytes, "hand-over too large")
}

// Body returns the stop's body.
func (h *HandOver) Body() *Body { return &Body{ViewChanges: h.ViewChanges} }

// FetchHandOver asks any node for the HandOver that ends a set.
type FetchHandOver struct{ Set uint32 }

// Code implements codec.Format.
func (m *FetchHandOver) Code(c *codec.Coder) { codec.U32(c, &m.Set) }

// NoHandOver answers a FetchHandOver for a set whose end the node does not know.
type NoHandOver struct {
	Set uint32 // the node's own
}

// Code implements codec.Format.
func (m *NoHandOver) Code(c *codec.Coder) { codec.U32(c, &m.Set) }

// Order passes a cluster file that is to take effect from one node to another.
type Order struct {
	File []byte // its text, in the first shard
	// Decided takes the place of File in other shards: the first shard's hand-overs, of which only the last has its File.
	Decided []HandOver
}

// Code implements codec.Format.
func (m *Order) Code(c *codec.Coder) {
	c.Bytes(&m.File)
	codec.List(c, &m.Decided, (*HandOver).Code)
}

// OrderID names an order. The zero OrderID stands for none.
type OrderID struct {
	Version uint32
	Digest  sig.Hash
}

// Outranks reports whether an order replaces another. The digests break a tie, so that all nodes come to have the same one.
func (o OrderID) Outranks(other OrderID) bool {
	return cmp.Or(cmp.Compare(o.Version, other.Version), bytes.Compare(o.Digest[:], other.Digest[:])) > 0
}

// Readiness is what nodes repeat to one another while a change is under way, or one of them has yet to cross.
type Readiness struct {
	Set   uint32 // the newest for which the sender has a hand-over
	Order OrderID
	Tip   Position
	// Boot is its process's boot nonce once it has caught up, and until then zero.
	Boot        Run
	Seated      bool // it takes part in Set
	Established bool // Set has certified a batch
	Kept        bool // it is a witness that takes part in Set, and its disk has not been emptied
	Saves       bool // its disk has saved the order, and has not hung since
	Decided     bool // the order came with the first shard's hand-over
	Shard       uint16
	// Prepared has a bit for each later shard that is ready for the order, and Stuck for each that cannot finish an earlier change.
	Prepared, Stuck uint64
	// Answer repeats the hearer's last Ask, and so shows that this message is later than that one.
	Ask, Answer uint64
	// Lagging has a bit for each shard in which a coordinator is in a set before Set, and LagsIn is the earliest of those.
	Lagging uint64
	LagsIn  uint32
}

// Code implements codec.Format.
func (m *Readiness) Code(c *codec.Coder) {
	codec.U32(c, &m.Set)
	codec.U32(c, &m.Order.Version)
	c.Fixed(m.Order.Digest[:])
	m.Tip.Code(c)
	codec.U64(c, &m.Boot)
	c.Bool(&m.Seated)
	c.Bool(&m.Established)
	c.Bool(&m.Kept)
	c.Bool(&m.Saves)
	c.Bool(&m.Decided)
	codec.U16(c, &m.Shard)
	codec.U64(c, &m.Prepared)
	codec.U64(c, &m.Stuck)
	codec.U64(c, &m.Ask)
	codec.U64(c, &m.Answer)
	codec.U64(c, &m.Lagging)
	codec.U32(c, &m.LagsIn)
}

// StopSigned gives a witness a peer's countersignature of the stop, so that no leader can keep the certificate back.
type StopSigned struct {
	Epoch Epoch
	Stop  sig.Hash // the header's digest
	Countersignature
}

// Code implements codec.Format.
func (m *StopSigned) Code(c *codec.Coder) {
	codec.U64(c, &m.Epoch)
	c.Fixed(m.Stop[:])
	m.Countersignature.Code(c)
}
