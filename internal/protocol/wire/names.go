package wire

import "github.com/lockledger/lockledger/internal/base/codec"

// NamesTopic is the Query whose argument is a NamesWanted, and whose answer is Names.
const NamesTopic = "names"

// NamesPerPage is the most names in one answer. One with fewer is the last.
const NamesPerPage = 1024

// NamesWanted asks for the first names that have a prefix and come later than After.
type NamesWanted struct {
	Prefix, After []byte
	// Certified is a batch whose writes must be in the answer.
	Certified Position
}

// Code implements codec.Format.
func (n *NamesWanted) Code(c *codec.Coder) {
	c.Bytes(&n.Prefix)
	c.Bytes(&n.After)
	n.Certified.Code(c)
	c.Require(len(n.Prefix) <= MaxName && len(n.After) <= MaxName, "longer than any name")
}

// Names are those of records that have a value, ascending.
type Names struct {
	Names [][]byte `json:"names"`
	// Building means that the witness has no index yet, and should be asked again.
	Building bool `json:"building,omitempty"`
}

// The Queries with a PinsWanted and a DecidedWanted. Each is answered with Pins.
const (
	PinsTopic    = "pins"
	DecidedTopic = "decided"
)

// Partial leaves out the end of the session's id. The hash of a parcel can be on any client's path to a batch's
// root, so one who knew a transfer's whole refs could try values for its writes until that hash fits.
func (r Ref) Partial() Ref {
	clear(r.Session[len(r.Session)-16:])
	return r
}

// PinnedRecord is one that a transfer holds exclusively, away from its home. Both refs are Partial.
type PinnedRecord struct {
	Home     Ref    `json:"home"`
	Pin      Ref    `json:"pin"`
	Claim    uint16 `json:"claim"`
	HasValue bool   `json:"has_value"`
}

// Code implements codec.Format.
func (p *PinnedRecord) Code(c *codec.Coder) {
	p.Home.Code(c)
	p.Pin.Code(c)
	codec.U16(c, &p.Claim)
	c.Bool(&p.HasValue)
}

// PinsWanted asks for the pinned records among some names, from a page's Next on. Another witness starts over, so some may come twice.
type PinsWanted struct {
	NamesWanted
	From uint64
}

// Code implements codec.Format.
func (p *PinsWanted) Code(c *codec.Coder) {
	p.NamesWanted.Code(c)
	codec.U64(c, &p.From)
}

// DecidedWanted asks a home which of these records it has decided to make or delete, by a batch or since.
type DecidedWanted struct {
	Certified Position
	Pins      []PinnedRecord
}

// Code implements codec.Format.
func (d *DecidedWanted) Code(c *codec.Coder) {
	d.Certified.Code(c)
	codec.List(c, &d.Pins, (*PinnedRecord).Code)
	c.Require(len(d.Pins) <= NamesPerPage, "too many pins")
}

// Pins is a page of them.
type Pins struct {
	Pins []PinnedRecord `json:"pins"`
	Next uint64         `json:"next,omitempty"` // zero on the last
}
