package wire

import (
	"encoding/binary"
	"unsafe"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

var be = binary.BigEndian

// Entry is one step in a record's hash chain. It names no session: that is in
// the stamp of the part that holds it.
type Entry struct {
	lock.Step
	Op    uint64   // the request
	Claim uint16   // the record's position in it
	Prev  sig.Hash // of the record's previous entry
	After lock.Summary
}

// Packed is an entry as it is hashed, stored and sent. It just fits two blocks of
// SHA-256, because it gives tickets as distances below the next one, and zero for none.
//
//	0 kind and mode, 1 Prev, 33 Content, 65 Version or Floor, 73 Next, 81 Ticket, 85 Oldest,
//	89 OldestExclusive, 93 Granted, 97 Holders, 101 Op, 109 Claim, 111 LatestSend
type Packed [119]byte

// A summary's Version and Floor share eight bytes, since it has both only if that is the lock.RestoredFloor.
const (
	isFloor    = 1 << 63
	isRestored = 1 << 62
)

// FirstEntry starts the chain of a record without a value. It has no kind, and is in no part.
func FirstEntry(name []byte, ticket uint64) Entry {
	return Entry{After: lock.Summary{Content: (&Content{Name: name}).Hash(), Next: ticket}}
}

// Pack writes the entry. Entries are most of what a node encodes, so this goes without a Coder.
func (e *Entry) Pack(p *Packed) {
	s := &e.After
	p[0] = kindAndMode(e.Step)
	p.Prev().Set(&e.Prev)
	(*sig.Hash)(p.Content()).Set((*sig.Hash)(&s.Content))
	switch {
	case s.Floor == 0:
		be.PutUint64(p[65:], s.Version)
	case s.Version == 0:
		be.PutUint64(p[65:], s.Floor|isFloor)
	default:
		be.PutUint64(p[65:], s.Version|isRestored)
	}
	be.PutUint64(p[73:], s.Next)
	be.PutUint32(p[81:], distance(s.Next, e.Ticket))
	be.PutUint32(p[85:], distance(s.Next, s.Oldest))
	be.PutUint32(p[89:], distance(s.Next, s.OldestExclusive))
	be.PutUint32(p[93:], distance(s.Next, s.Granted))
	be.PutUint32(p[97:], s.Holders)
	be.PutUint64(p[101:], e.Op)
	be.PutUint16(p[109:], e.Claim)
	be.PutUint64(p[111:], uint64(s.LatestSend))
}

func kindAndMode(s lock.Step) byte { return byte(s.Kind)<<4 | byte(s.Mode) }

func distance(next, ticket uint64) uint32 {
	if ticket == 0 {
		return 0
	}
	return uint32(next - ticket)
}

func (p *Packed) ticket(at int) uint64 {
	if d := be.Uint32(p[at:]); d != 0 {
		return be.Uint64(p[73:]) - uint64(d)
	}
	return 0
}

// Set is *p = *to, as sig.Hash.Set is.
func (p *Packed) Set(to *Packed) {
	type pieces struct {
		a, b, c, d, e, f, g [16]byte
		rest                [7]byte
	}
	x, y := (*pieces)(unsafe.Pointer(p)), (*pieces)(unsafe.Pointer(to)) //nolint:gosec // both are 119 bytes; slicing them would keep this from being inlined
	x.a = y.a
	x.b = y.b
	x.c = y.c
	x.d = y.d
	x.e = y.e
	x.f = y.f
	x.g = y.g
	x.rest = y.rest
}

// Kind is zero in a FirstEntry.
func (p *Packed) Kind() lock.Kind { return lock.Kind(p[0] >> 4) }

// Version is zero until the chain's first write.
func (p *Packed) Version() uint64 {
	version, _ := p.versionAndFloor()
	return version
}

func (p *Packed) versionAndFloor() (version, floor uint64) {
	switch n := be.Uint64(p[65:]); {
	case n < isRestored:
		return n, 0
	case n < isFloor:
		return n - isRestored, lock.RestoredFloor(be.Uint64(p[73:]))
	default:
		return 0, n - isFloor
	}
}

// Content is the hash of the record's name and value.
func (p *Packed) Content() *[32]byte { return (*[32]byte)(p[33:]) }

// LatestSend is that of the summary.
func (p *Packed) LatestSend() int64 { return int64(be.Uint64(p[111:])) }

// Summary reads the state of the lock after the entry.
func (p *Packed) Summary(s *lock.Summary) {
	(*sig.Hash)(&s.Content).Set((*sig.Hash)(p.Content()))
	s.Next = be.Uint64(p[73:])
	s.Version, s.Floor = p.versionAndFloor()
	s.Oldest, s.OldestExclusive, s.Granted = p.ticket(85), p.ticket(89), p.ticket(93)
	s.Holders, s.LatestSend = be.Uint32(p[97:]), int64(be.Uint64(p[111:]))
}

// Unpack reads the whole entry.
func (p *Packed) Unpack() (e Entry) {
	e.Step = lock.Step{Kind: p.Kind(), Mode: lock.Mode(p[0] & 15), Ticket: p.ticket(81)}
	e.Op, e.Claim, e.Prev = be.Uint64(p[101:]), be.Uint16(p[109:]), sig.Hash(p[1:])
	p.Summary(&e.After)
	return e
}

// Hash is what the record's next entry names, and the entry's leaf in a part.
func (p *Packed) Hash() sig.Hash { return sig.Sum(p[:]) }

// Code implements codec.Format.
func (p *Packed) Code(c *codec.Coder) {
	c.Fixed(p[:])
	p.check(c)
}

// ReadPacked reads an entry, and leaves it where it is.
func ReadPacked(c *codec.Coder) *Packed {
	b := c.Take(len(Packed{}))
	if b == nil {
		return new(Packed)
	}
	(*Packed)(b).check(c)
	return (*Packed)(b)
}

func (p *Packed) check(c *codec.Coder) {
	c.Require(p.Kind() <= lock.Applied, "unknown kind of entry")
	c.Require(be.Uint64(p[65:]) != isFloor, "a floor of 0")
	version, floor := p.versionAndFloor()
	c.Require(be.Uint64(p[65:]) != version|isRestored || version != 0 && floor != 0, "a restored version without a restore")
	farthest := max(be.Uint32(p[81:]), be.Uint32(p[85:]), be.Uint32(p[89:]), be.Uint32(p[93:]))
	c.Require(uint64(farthest) < be.Uint64(p[73:]), "a ticket below 1")
}

// Hash is that of the packed entry.
func (e *Entry) Hash() sig.Hash {
	var p Packed
	e.Pack(&p)
	return p.Hash()
}

// Code implements codec.Format.
func (e *Entry) Code(c *codec.Coder) {
	var p Packed
	e.Pack(&p)
	p.Code(c)
	if c.Reading() {
		*e = p.Unpack()
	}
}

// Content is a record's name and value.
type Content struct {
	Name     []byte
	HasValue bool // an empty value is a value
	Lasts    bool // the value never changes, so a part refers to it as to a long one; not encoded
	Value    []byte
}

// Hash is what entries have for the content.
func (k *Content) Hash() [32]byte { return ContentHash(k.Name, k.ValueHash()) }

// ValueHash is zero without a value.
func (k *Content) ValueHash() (h sig.Hash) {
	if k.HasValue {
		h = sig.Sum(k.Value)
	}
	return h
}

// ContentHash binds the value by its hash, so that a name can be shown without it.
func ContentHash(name []byte, value sig.Hash) [32]byte {
	var room [len(value) + MaxName]byte
	return sig.Sum(append(append(room[:0], value[:]...), name...))
}

// AddContent is ContentHash in a Hasher.
func AddContent(h *sig.Hasher, content *[32]byte, name []byte, value *sig.Hash) {
	room := h.Add((*sig.Hash)(content), len(value)+len(name))
	(*sig.Hash)(room).Set(value)
	copy(room[len(value):], name)
}

// Code implements codec.Format.
func (k *Content) Code(c *codec.Coder) {
	CodeName(c, &k.Name)
	k.codeValue(c)
}

func (k *Content) codeValue(c *codec.Coder) {
	c.Bool(&k.HasValue)
	if k.HasValue {
		c.Bytes(&k.Value)
	}
}

// CodeName codes a record's name.
func CodeName(c *codec.Coder, name *[]byte) {
	c.Bytes(name)
	c.Require(len(*name) >= 1 && len(*name) <= MaxName, "name empty or too long")
}
