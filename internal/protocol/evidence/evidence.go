// Package evidence holds the formats in which a cheat is recorded, and checks
// them with nothing but the cluster file.
//
// A piece is Magic, the cluster's id, one byte for its form, and that form's
// fields. Forms 1 to 4 and 8 to 11 are proofs, which rest on the accused coordinator's own
// signature. Form 5 is a finding of witnesses, form 6 a worker's report,
// form 7 a witness's delay record, and form 12 a worker's record of an overtaking.
// Every byte of a piece is fixed by a signature in it.
package evidence

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Magic starts every piece, and names its format version.
const Magic = "lockledger/2/evidence\n"

// MaxSize bounds a piece. It leaves room for the largest message.
const MaxSize = wire.MaxMessage + 1024

// Reasons why a piece that is well formed does not verify.
var (
	ErrUnsigned = errors.New("a signature that it rests on is false")
	ErrNoCheat  = errors.New("what it shows breaks no rule")
)

// Exhibit is the content of a piece: a pointer to one of the types in forms.
type Exhibit interface {
	codec.Format
	// epoch is that of the accusation, and check is given its file.
	epoch() wire.Epoch
	check(*cluster.File) (*Verdict, error)
}

// An exhibit's form is its position here.
var forms = []Exhibit{
	1: (*Fork)(nil), (*BadDelivery)(nil), (*BadBatch)(nil), (*BadGrant)(nil), (*Finding)(nil), (*Report)(nil), (*Delay)(nil),
	(*RivalProposals)(nil), (*Misfit)(nil), (*BadProposal)(nil), (*TwoParts)(nil), (*Overtaking)(nil),
}

type piece struct {
	cluster sig.Hash
	exhibit Exhibit
}

func (p *piece) Code(c *codec.Coder) {
	magic := []byte(Magic)
	c.Fixed(magic)
	c.Require(string(magic) == Magic, "not evidence of format 2")
	c.Fixed(p.cluster[:])
	form := uint8(slices.IndexFunc(forms, func(e Exhibit) bool { return reflect.TypeOf(e) == reflect.TypeOf(p.exhibit) }))
	codec.U8(c, &form)
	c.Require(form > 0 && int(form) < len(forms), "unknown form")
	if c.Err() != nil {
		return
	}
	if c.Reading() {
		p.exhibit, _ = reflect.TypeAssert[Exhibit](reflect.New(reflect.TypeOf(forms[form]).Elem()))
	}
	p.exhibit.Code(c)
}

// Is reports whether b is marked as a piece of today's format.
func Is(b []byte) bool { return bytes.HasPrefix(b, []byte(Magic)) }

// Encode makes a piece. It checks nothing.
func Encode(f *cluster.File, e Exhibit) []byte { return codec.Append(nil, &piece{f.ID, e}) }

// Decode returns a piece's exhibit, or nil if it is malformed. It checks nothing.
func Decode(b []byte) Exhibit {
	var p piece
	if codec.Decode(b, &p) != nil {
		return nil
	}
	return p.exhibit
}

// Check says what a piece shows, or why it shows nothing. The verdict keeps b.
// For a piece that may be older than an upgrade, use package anyformat.
func Check(f *cluster.File, b []byte) (*Verdict, error) {
	var p piece
	if err := codec.Decode(b, &p); err != nil {
		return nil, err
	}
	if p.cluster != f.ID {
		return nil, verify.ErrCluster
	}
	// Under earlier rules the high bits of an epoch meant nothing, and a cheat could sign any. One in a later set cannot plead those rules.
	if h := releasedHeader(p.exhibit); h != nil && !wire.Sets.In(h.Rules) && (h.Epoch.Set() == 0 || f.At(h.Epoch) == nil) {
		f = f.BeforeSets()
	}
	// A report without a header does not say under which rules it was made, and convicts nobody.
	if r, ok := p.exhibit.(*Report); ok && r.Header == nil && f.At(r.epoch()) == nil {
		f = f.BeforeSets()
	}
	f, err := verify.FileAt(f, p.exhibit.epoch())
	if err != nil {
		return nil, err
	}
	v, err := p.exhibit.check(f)
	if err != nil {
		return nil, err
	}
	v.Piece, v.Exhibit = b, p.exhibit
	return v, nil
}

// releasedHeader returns the header that gives an exhibit its epoch, if the form is older than sets and the accused chose that epoch.
func releasedHeader(e Exhibit) *wire.Header {
	switch e := e.(type) {
	case *Fork:
		return &e.First
	case *BadDelivery:
		return &e.Header
	case *BadBatch:
		return &e.Header
	case *BadGrant:
		return &e.Batch.Header
	case *Report:
		return e.Header
	}
	return nil
}

// Make encodes and checks an exhibit, so that nobody passes on one that would not verify.
func Make(f *cluster.File, e Exhibit) (*Verdict, error) { return Check(f, Encode(f, e)) }

// Kind says whose word a piece rests on.
type Kind string

// The kinds, strongest first.
const (
	KindProof   Kind = "proof"
	KindFinding Kind = "finding"
	KindDelay   Kind = "delay"
	KindReport  Kind = "report"
	// KindOvertaking accuses nobody.
	KindOvertaking Kind = "overtaking"
)

// Strength orders kinds: a higher one is harder to dispute.
func (k Kind) Strength() int {
	return slices.Index([]Kind{KindReport, KindDelay, KindFinding, KindProof}, k) + 1
}

// Convicts reports whether pieces of the kind can depose a coordinator. Those of any other are only recorded.
func (k Kind) Convicts() bool { return k == KindProof || k == KindFinding }

// Accusation is what a piece holds against whom.
type Accusation struct {
	Charge  Charge        `json:"charge"`
	Shard   uint16        `json:"shard"`
	Epoch   wire.Epoch    `json:"epoch"`
	Accused sig.PublicKey `json:"key"`
}

// Code implements codec.Format.
func (m *Accusation) Code(c *codec.Coder) {
	codec.U8(c, &m.Charge)
	codec.U16(c, &m.Shard)
	codec.U64(c, &m.Epoch)
	c.Fixed(m.Accused[:])
}

// Name returns the ID of the pieces that make the accusation. Only those that convict nobody have a reporter.
func (m *Accusation) Name(cluster sig.Hash, reporter ...byte) string {
	return sig.Digest("lockledger/2/accusation", cluster, append(codec.Append(nil, m), reporter...)).String()[:16]
}

// Against returns the accusation that h's leader did this in h's epoch.
func Against(h *wire.Header, charge Charge) Accusation {
	return Accusation{charge, h.Shard, h.Epoch, h.Leader}
}

// Verdict is what a piece that verifies shows.
type Verdict struct {
	// ID names the accusation. Pieces that differ only in their particulars share it.
	ID   string `json:"id"`
	Kind Kind   `json:"kind"`
	Accusation
	Coordinator string `json:"coordinator"`
	Batch       uint64 `json:"batch,omitempty"`
	Record      string `json:"record,omitempty"`
	// Worker is the key whose frame a delay record is about.
	Worker sig.PublicKey `json:"worker,omitzero"`
	// Deposes is true of a proof, and of a finding that f+1 witnesses signed.
	Deposes bool `json:"deposes"`
	// Signers are those whose word it rests on: names, or a worker's key.
	Signers []string `json:"signers"`
	Summary string   `json:"summary"`  // who did what to which record
	RestsOn string   `json:"rests_on"` // whose signature shows it
	// Seen is when a witness first had it. That is no part of the piece, and nobody signs it.
	Seen time.Time `json:"seen,omitzero"`

	Piece   []byte  `json:"-"`
	Exhibit Exhibit `json:"-"`
	// Broken is set by a proof about one entry, and Swapped by one of reordering:
	// the frame that was sent first, and the one that was stamped ahead of it.
	Broken  *Broken  `json:"-"`
	Swapped []string `json:"-"`
}

// Broken is a step that the record's state before it forbids.
type Broken struct {
	lock.Step
	Before lock.Summary
}

// Slot is ID, and for a finding its witnesses. A store keeps one piece for each.
func (v *Verdict) Slot() string {
	if v.Kind == KindFinding {
		return v.ID + "/" + strings.Join(v.Signers, "/")
	}
	return v.ID
}

// FileName is the name under which the piece is saved. All before the ID is its sort.
func (v *Verdict) FileName() string {
	if e, ok := v.Exhibit.(*Overtaking); ok {
		return fmt.Sprintf("%s-under-%dms-%s.evidence", v.Kind, uint64(1)<<e.Magnitude(), v.ID)
	}
	return fmt.Sprintf("%s-%v-%s.evidence", v.Kind, v.Charge, v.ID)
}

// Join returns the strongest piece that v and another with its ID, or nil, make together.
func (v *Verdict) Join(f *cluster.File, other *Verdict) (*Verdict, error) {
	if other != nil {
		a, _ := v.Exhibit.(*Finding)
		if b, ok := other.Exhibit.(*Finding); ok && a != nil {
			return Make(f, a.join(b))
		}
	}
	return v, nil
}

// verdict starts the verdict on an accusation. The deed completes "The coordinator ...".
func verdict(f *cluster.File, accusation Accusation, h *wire.Header, deed string, reporter ...byte) (*Verdict, error) {
	n := f.Coordinator(accusation.Accused)
	if (n < 0) != (accusation.Charge.accuses() != "") || int(accusation.Shard) >= len(f.Shards) {
		return nil, errors.New("it names a coordinator or shard that the cluster does not have")
	}
	v, who := &Verdict{Kind: accusation.Charge.Kind(), Accusation: accusation}, fmt.Sprint("the ", accusation.Charge.accuses(), " with the key ", accusation.Accused)
	if n >= 0 {
		v.Coordinator, who = f.Coordinators[n].Name, f.Coordinators[n].Name
	}
	v.ID = accusation.Name(f.ID, reporter...)
	place := fmt.Sprintf("shard %d, epoch %d", accusation.Shard, accusation.Epoch)
	if h != nil {
		v.Batch, place = h.Index, fmt.Sprintf("%s, batch %d", place, h.Index)
	}
	v.Summary = fmt.Sprintf("%s %s (%s).", who, deed, place)
	return v, nil
}
