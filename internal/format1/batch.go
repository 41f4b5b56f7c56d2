package format1

import (
	"cmp"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file has the layouts of a batch and of the statements in it.

const (
	maxName      = 256
	maxValue     = 64 << 10
	maxRecords   = 256
	maxRequest   = 1 << 20
	maxOps       = 2 << 20
	maxBody      = 12 << 20
	maxUnsettled = 1024
	maxContested = 1 << 15
)

func digest(what string, f *cluster.File, signed codec.Func) sig.Hash {
	return sig.Digest(sig.Domain("lockledger/1/"+what), f.ID, codec.Append(nil, signed))
}

// Position names a batch. The zero Position is the start of a log.
type Position struct {
	Epoch uint64   `json:"epoch"`
	Index uint64   `json:"batch"`
	Hash  sig.Hash `json:"hash"`
}

func (p *Position) code(c *codec.Coder) {
	codec.U64(c, &p.Epoch)
	codec.U64(c, &p.Index)
	c.Fixed(p.Hash[:])
}

// Rank orders tips: by epoch, then index.
func (p Position) Rank(q Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.Index, q.Index))
}

// Header is what a coordinator signed for a batch.
type Header struct {
	Shard        uint16
	Epoch, Index uint64
	Leader       sig.PublicKey

	fileVersion      uint32
	prev, body, root sig.Hash
	signature        sig.Signature
}

func (h *Header) signed(c *codec.Coder) {
	codec.U32(c, &h.fileVersion)
	codec.U16(c, &h.Shard)
	codec.U64(c, &h.Epoch)
	codec.U64(c, &h.Index)
	c.Fixed(h.Leader[:])
	c.Fixed(h.prev[:])
	c.Fixed(h.body[:])
	c.Fixed(h.root[:])
}

func (h *Header) code(c *codec.Coder) {
	h.signed(c)
	c.Fixed(h.signature[:])
}

func (h *Header) position(f *cluster.File) Position {
	return Position{h.Epoch, h.Index, digest("header", f, h.signed)}
}

type batch struct {
	Header
	encoded []byte // the body
}

func (b *batch) Code(c *codec.Coder) {
	b.code(c)
	c.Bytes(&b.encoded)
	c.Require(len(b.encoded) <= maxBody, "batch too large")
}

// logged is a batch as a witness or an archive keeps it.
type logged struct {
	seen int64
	batch
}

func (l *logged) Code(c *codec.Coder) {
	codec.U64(c, &l.seen)
	l.batch.Code(c)
}

type body struct {
	seals   []seal
	settles *settlement
	frames  []frame
	notices []notice
	grants  []contested
	carried []carried
}

func (b *body) Code(c *codec.Coder) {
	codec.List(c, &b.seals, (*seal).code)
	codec.Optional(c, &b.settles, (*settlement).code)
	codec.List(c, &b.frames, (*frame).code)
	codec.List(c, &b.notices, (*notice).code)
	codec.List(c, &b.grants, func(g *contested, c *codec.Coder) {
		c.Fixed(g.prev[:])
		g.code(c)
	})
	codec.List(c, &b.carried, (*carried).code)
}

// contested is a grant made while other tickets were open.
type contested struct {
	prev sig.Hash
	Step
}

type settlement struct {
	Position
	certificate Certificate
}

func (s *settlement) code(c *codec.Coder) {
	s.Position.code(c)
	s.certificate.code(c)
}

// Certificate is countersignatures of one header from one epoch.
type Certificate struct {
	epoch   uint64
	Signers []Countersignature
}

// Countersignature is one witness's part in a Certificate.
type Countersignature struct {
	Witness   uint8
	seen      int64
	signature sig.Signature
}

func (t *Certificate) code(c *codec.Coder) {
	codec.U64(c, &t.epoch)
	codec.List(c, &t.Signers, func(s *Countersignature, c *codec.Coder) {
		codec.U8(c, &s.Witness)
		codec.U64(c, &s.seen)
		c.Fixed(s.signature[:])
	})
}

// Time is the earliest witness time, in Unix nanoseconds.
func (t *Certificate) Time() (earliest int64) {
	for i, s := range t.Signers {
		if i == 0 || s.seen < earliest {
			earliest = s.seen
		}
	}
	return earliest
}

// Latest is the latest witness time, in Unix nanoseconds.
func (t *Certificate) Latest() int64 {
	latest := t.Time()
	for _, s := range t.Signers {
		latest = max(latest, s.seen)
	}
	return latest
}

// leader names one coordinator process.
type leader struct {
	key  sig.PublicKey
	boot uint64
}

type seal struct {
	shard         uint16
	epoch         uint64
	witness       uint8
	leader        leader
	tip           Position
	good, emptied bool
	roll          []uint64
	signature     sig.Signature
}

func (s *seal) signed(c *codec.Coder) {
	codec.U16(c, &s.shard)
	codec.U64(c, &s.epoch)
	codec.U8(c, &s.witness)
	c.Fixed(s.leader.key[:])
	codec.U64(c, &s.leader.boot)
	s.tip.code(c)
	c.Bool(&s.good)
	c.Bool(&s.emptied)
	codec.U64s(c, &s.roll)
}

func (s *seal) code(c *codec.Coder) {
	s.signed(c)
	c.Fixed(s.signature[:])
}

type notice struct {
	shard     uint16
	witness   uint8
	silent    []silence
	signature sig.Signature
}

type silence struct {
	session SessionID
	renewed uint64
}

func (n *notice) signed(c *codec.Coder) {
	codec.U16(c, &n.shard)
	codec.U8(c, &n.witness)
	codec.List(c, &n.silent, func(s *silence, c *codec.Coder) {
		codec.U64(c, &s.session)
		codec.U64(c, &s.renewed)
	})
}

func (n *notice) code(c *codec.Coder) {
	n.signed(c)
	c.Fixed(n.signature[:])
}

type frame struct {
	shard         uint16
	session       SessionID
	key           sig.PublicKey
	number, acked uint64
	sent          int64
	start         *start
	ops           []byte
	signature     sig.Signature
}

type start struct {
	cited     uint64
	lease     time.Duration
	role      cluster.Role
	enrolment sig.Signature
}

func (s *start) code(c *codec.Coder) {
	codec.U64(c, &s.cited)
	codec.U64(c, &s.lease)
	codec.U8(c, &s.role)
	c.Fixed(s.enrolment[:])
	c.Require(s.lease >= time.Second && s.lease <= 5*time.Minute, "lease out of range")
	c.Require(s.role.May(cluster.Reader), "not a client's role")
}

func (f *frame) signed(c *codec.Coder) {
	codec.U16(c, &f.shard)
	codec.U64(c, &f.session)
	c.Fixed(f.key[:])
	codec.U64(c, &f.number)
	codec.U64(c, &f.sent)
	codec.U64(c, &f.acked)
	codec.Optional(c, &f.start, (*start).code)
	c.Bytes(&f.ops)
	c.Require((f.start != nil) == (f.number == 1), "exactly the first frame starts a session")
	c.Require(len(f.ops) <= maxOps, "frame too large")
}

func (f *frame) code(c *codec.Coder) {
	f.signed(c)
	c.Fixed(f.signature[:])
}

func compareFrames(a, b frame) int {
	return cmp.Or(cmp.Compare(a.sent, b.sent), cmp.Compare(a.session, b.session), cmp.Compare(a.number, b.number))
}

// carried is another shard's parcel, with the proof that it was certified there.
type carried struct {
	parcel      parcel
	path        path
	headers     []Header
	certificate Certificate
}

func (m *carried) code(c *codec.Coder) {
	m.parcel.Code(c)
	m.path.Code(c)
	codec.List(c, &m.headers, (*Header).code)
	c.Require(len(m.headers) > 0 && len(m.headers) <= 2*maxUnsettled, "no header, or too many")
	m.certificate.code(c)
}

// parcel is all that one batch has for one other shard.
type parcel struct {
	to    uint16
	facts []fact
	bytes int // while it is filled
}

func (p *parcel) Code(c *codec.Coder) {
	c.Tag(tagParcel)
	codec.U16(c, &p.to)
	codec.List(c, &p.facts, func(f *fact, c *codec.Coder) {
		codec.U8(c, &f.kind)
		c.Require(f.kind >= isOrphan && f.kind <= finished, "unknown kind of fact")
		f.home.code(c)
		if f.pin.code(c); f.kind == committed {
			codeWrites(c, &f.writes)
		}
	})
}

// The kinds of fact. The first and last go to the home, the others to the pin.
const (
	isOrphan = iota + 1
	committed
	aborted
	finished
)

type fact struct {
	kind      uint8
	home, pin ref
	writes    []write
}
