package evidence

import (
	"fmt"
	"math/bits"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Delay is a delay record: one witness's word, by its own clock, that the leader
// kept something waiting. It deposes nobody, since a slow link looks the same.
// With the charge FalseBundle it is a report about a gateway, and the offer is that bundle.
type Delay struct {
	Accusation Accusation
	Witness    uint8
	// Its Header is the last batch that went on without the offer, and its Delay how long that was open.
	Particulars
	Offer     *Offer // if the charge is about a frame
	Signature sig.Signature
}

// Offer is a frame that a witness has passed to the leader.
type Offer struct {
	Opener      wire.Opener // shows whose session it is
	Frame       wire.Excerpt
	At          int64  // Unix nanoseconds, by the witness's clock
	FirstPassed uint64 // the first batch that came over the tolerance later without it
	// Lead is how much later a request was sent that those batches have for the record in the particulars, if any.
	Lead time.Duration
}

// Code implements codec.Format.
func (o *Offer) Code(c *codec.Coder) {
	o.Opener.Code(c)
	o.Frame.Code(c)
	codec.U64(c, &o.At)
	codec.U64(c, &o.FirstPassed)
	codec.U64(c, &o.Lead)
}

// Magnitude rises by one each time that a delay doubles. Records of different magnitudes
// have different IDs, so a short delay early in an epoch does not stand in for a long one.
func Magnitude(d time.Duration) uint8 { return uint8(bits.Len64(uint64(d / time.Millisecond))) }

// NewDelay signs a record, as a witness of the accusation's shard. One about a false bundle accuses that bundle's key.
func NewDelay(witness *cluster.Member, accusation Accusation, a Particulars, offer *Offer) *Delay {
	if accusation.Charge == FalseBundle {
		accusation.Accused = offer.Opener.Key
	}
	e := &Delay{Accusation: accusation, Witness: uint8(witness.File.Shards[accusation.Shard].Witness(witness.Credential.Key)), Particulars: a, Offer: offer}
	e.Signature = witness.Key.Sign(e.digest(witness.File))
	return e
}

func (e *Delay) signed(c *codec.Coder) {
	e.Accusation.Code(c)
	codec.U8(c, &e.Witness)
	e.Particulars.Code(c)
	codec.Optional(c, &e.Offer, (*Offer).Code)
	charge := e.Accusation.Charge
	c.Require(charge == FalseBundle || charge >= HeldWrite && charge < endDelays && charge != noDelay, "not a delay record's charge")
	c.Require((e.Offer != nil) == (charge <= WithheldFrame), "an offer must come with a charge about a frame, and with no other")
	c.Require(e.Delay >= 0, "a delay below zero")
}

// Code implements codec.Format.
func (e *Delay) Code(c *codec.Coder) {
	e.signed(c)
	c.Fixed(e.Signature[:])
}

func (e *Delay) digest(f *cluster.File) sig.Hash {
	return sig.Digest("lockledger/2/delay", f.ID, codec.Append(nil, codec.Func(e.signed)))
}

// fits reports whether the offer is of the frame that the particulars name.
func (e *Delay) fits() bool {
	frame := &e.Offer.Frame.Head
	if e.Accusation.Charge == FalseBundle && e.Offer.Opener.Key != e.Accusation.Accused {
		return false
	}
	return e.Offer.Opener.Session() == e.Session && frame.Session == e.Session && frame.Number == e.Number && frame.Shard == e.Accusation.Shard
}

func (e *Delay) epoch() wire.Epoch { return e.Accusation.Epoch }

func (e *Delay) check(f *cluster.File) (*Verdict, error) {
	if !verify.Witness(f, e.Accusation.Shard, e.Witness, e.digest(f), e.Signature) || !e.bearsOn(f, e.Accusation) || e.Offer != nil && !e.fits() {
		return nil, ErrUnsigned
	}
	var worker sig.PublicKey
	deed := e.deed(e.Accusation.Charge)
	if e.Offer != nil {
		worker = e.Offer.Opener.Key
	}
	if e.Accusation.Charge == HeldWrite && e.Offer.Lead > 0 {
		deed += fmt.Sprintf(", and stamped a request that was sent %v later ahead of it", e.Offer.Lead.Round(time.Millisecond))
	}
	v, err := verdict(f, e.Accusation, e.Header, deed, append(worker[:], e.Witness, Magnitude(e.Delay))...)
	if err != nil {
		return nil, err
	}
	name := f.Shards[e.Accusation.Shard].Witnesses[e.Witness].Name
	v.Record, v.Signers, v.Worker = string(e.Record), []string{name}, worker
	v.RestsOn = fmt.Sprintf("the word and the clock of one witness, %s. It convicts nobody.", name)
	if v.Kind == KindReport {
		v.Summary, v.RestsOn = "A witness says that "+v.Summary, fmt.Sprintf("the word of one witness, %s. It convicts nobody.", name)
	}
	return v, nil
}
