package wire

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// Bulk brings a gateway the deliveries of one batch for many sessions. They have the same header, certificate and
// signature, which travel once. Reading gives each delivery whole, so a worker holds the same evidence as on a link of its own.
type Bulk struct {
	// Deliveries are all those that SignDeliveries was given together, in that order. There is at least one.
	Deliveries []*Delivery
	// Long lets other messages pass it on its link, except other long ones. It is not sent.
	Long bool
}

// MaxBulk is the most deliveries in a Bulk.
const MaxBulk = 1024

// Code implements codec.Format.
func (m *Bulk) Code(c *codec.Coder) {
	var common Delivery
	if !c.Reading() {
		common = *m.Deliveries[0]
	}
	common.Header.Code(c)
	common.Certificate.Code(c)
	c.Require(len(common.Certificate.Signers) <= cluster.MaxWitnesses, "too many signers")
	c.Fixed(common.Signature[:])
	n := uint16(len(m.Deliveries))
	codec.U16(c, &n)
	c.Require(n > 0 && n <= MaxBulk, "no delivery, or too many")
	var before merkle.Path
	for i := 0; i < int(n) && c.Err() == nil; i++ {
		if c.Reading() {
			m.Deliveries = append(m.Deliveries, new(common))
		}
		d := m.Deliveries[i]
		codePathAfter(c, &d.Path, before)
		d.codeParts(c)
		c.Require(len(d.Parts) > 0 && len(d.Parts[0]) >= StampSize, "a delivery without a part")
		before = d.Path
	}
	if c.Reading() && c.Err() == nil {
		placeDeliveries(m.Deliveries)
	}
}

// codePathAfter leaves out the top of a path, as far as that is the top of the path before.
func codePathAfter(c *codec.Coder, p *merkle.Path, before merkle.Path) {
	shared := uint8(sharedTop(*p, before))
	own := (*p)[:len(*p)-int(shared)]
	codec.U8(c, &shared)
	CodePath(c, &own)
	c.Require(int(shared) <= len(before) && len(own)+int(shared) <= maxPath, "path too long")
	if c.Reading() && c.Err() == nil {
		*p = slices.Concat(own, before[len(before)-int(shared):])
		c.Require(sharedTop(*p, before) == int(shared), "path repeats the one before")
	}
}

func sharedTop(a, b merkle.Path) (n int) {
	for n < min(len(a), len(b)) && a[len(a)-1-n] == b[len(b)-1-n] {
		n++
	}
	return n
}

// Session is whom a delivery that was read from a Bulk is for, by its own word.
func (d *Delivery) Session() SessionID { return SessionID(d.Parts[0][1:]) }

// Coming is the leader's word that a long reply is on its way to a session's gateway, which passes the word on.
type Coming struct{ Session SessionID }

// ComingEvery is how often the leader repeats it.
const ComingEvery = 100 * time.Millisecond

// Code implements codec.Format.
func (m *Coming) Code(c *codec.Coder) { m.Session.Code(c) }

// Seconded is a witness's countersignature on a reply that was over an Await's Limit. It names the session, since the delivery has no part.
type Seconded struct {
	Session  SessionID
	Delivery Delivery
}

// Code implements codec.Format.
func (m *Seconded) Code(c *codec.Coder) {
	m.Session.Code(c)
	m.Delivery.Code(c)
}

// Awaited asks a witness for the parts of a gateway's workers that the leader has not answered.
// The witness sends them in a Bulk, with its one countersignature.
type Awaited struct {
	Opener Opener // of the gateway's session, which the workers' sessions must name
	List   []Await
}

// Await asks for the part that stamps a session's frame. Its other fields are those of a Relay.
type Await struct {
	Hello
	Frame    uint64
	Unlinked bool
	Limit    uint8
}

// Code implements codec.Format.
func (m *Awaited) Code(c *codec.Coder) {
	m.Opener.Code(c)
	codec.List(c, &m.List, func(a *Await, c *codec.Coder) {
		a.Hello.Code(c) //nolint:staticcheck // a.Code would read as the whole Await
		codec.U64(c, &a.Frame)
		c.Bool(&a.Unlinked)
		codec.U8(c, &a.Limit)
	})
}
