// Package books is the format of answers about the past: a record's statement and a job's writes, each line with its proof.
//
// A proof shows that a majority of witnesses certified a write with that name, version and new value, and which ids of the same
// shard it had. The rest is the word of whoever made the answer, unless the lines around it bear it out.
package books

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Write is a change to a record, or the ending of a Once id, whose New is then its memo.
type Write struct {
	Name     []byte
	Old, New []byte // nil if there is no value
	// Entry lacks its Content, which follows from the name and the new value.
	Entry wire.Entry
	Path  merkle.WidePath // to the root of its part's items
}

// Version is the record's, after the write.
func (w *Write) Version() uint64 { return w.Entry.After.Version }

// Code implements codec.Format.
func (w *Write) Code(c *codec.Coder) {
	wire.CodeName(c, &w.Name)
	codeValue(c, &w.Old)
	codeValue(c, &w.New)
	w.Entry.Code(c)
	c.Require(w.Entry.Kind.Writes() && w.Entry.After.Content == [32]byte{}, "not the entry of a write")
	wire.CodeWidePath(c, &w.Path)
}

func codeValue(c *codec.Coder, value *[]byte) {
	has := *value != nil
	if c.Bool(&has); has {
		if c.Bytes(value); *value == nil {
			*value = []byte{}
		}
	}
}

// ContentOf is the hash that an entry has for a name and a value.
func ContentOf(name, value []byte) [32]byte {
	return (&wire.Content{Name: name, HasValue: value != nil, Value: value}).Hash()
}

func (w *Write) root() sig.Hash {
	e := w.Entry
	e.After.Content = ContentOf(w.Name, w.New)
	return w.Path.Root(e.Hash())
}

// Place ties a part to its batch's header.
type Place struct {
	Stamp wire.Stamp
	Path  merkle.Path
}

// Code implements codec.Format.
func (p *Place) Code(c *codec.Coder) {
	p.Stamp.Code(c)
	wire.CodePath(c, &p.Path)
}

// Seal shows that a batch is certified.
type Seal struct {
	// Headers lead from the batch to the one that the Certificate is for. They lack the leader's signatures, which the witnesses have checked.
	Headers     []wire.Header
	Certificate wire.Certificate
	// Earlier may be set if that certificate is not the batch's own. It seals a batch before this one, with its own.
	Earlier *Seal
}

// Code implements codec.Format.
func (s *Seal) Code(c *codec.Coder) {
	s.codeOwn(c)
	codec.Optional(c, &s.Earlier, (*Seal).codeOwn)
}

func (s *Seal) codeOwn(c *codec.Coder) {
	codec.List(c, &s.Headers, func(h *wire.Header, c *codec.Coder) {
		h.Code(c)
		c.Require(h.Signature == sig.Signature{}, "a header with a signature")
	})
	c.Require(len(s.Headers) > 0, "no header")
	s.Certificate.Code(c)
}

// Batch is the header of the one that is sealed.
func (s *Seal) Batch() *wire.Header { return &s.Headers[0] }

// SentBy is a time by which the batch had been sent, since one of a majority has a right clock.
func (s *Seal) SentBy() int64 { return s.Certificate.Latest() }

// IsOwn reports whether the certificate is for the batch itself, and of its epoch. Any other may be much later.
func (s *Seal) IsOwn() bool { return len(s.Headers) == 1 && s.Certificate.Epoch == s.Batch().Epoch }

// CertifiedFrom is a time before which the batch was not certified, or zero.
func (s *Seal) CertifiedFrom() int64 {
	if s.IsOwn() {
		return s.Certificate.Time()
	} else if s.Earlier != nil {
		return s.Earlier.CertifiedFrom()
	}
	return 0
}

// Check checks the certificates.
func (s *Seal) Check(f *cluster.File) error {
	if e := s.Earlier; e != nil {
		if e.Batch().Shard != s.Batch().Shard || e.Batch().Index >= s.Batch().Index {
			return errors.New("it is dated by a batch that is not before it")
		} else if err := e.Check(f); err != nil {
			return err
		}
	}
	return verify.Chain(f, s.Headers, &s.Certificate)
}

// When bounds a time, in Unix nanoseconds. Earliest is zero if it is unknown.
type When struct{ Earliest, Latest int64 }

// Code implements codec.Format.
func (w *When) Code(c *codec.Coder) {
	codec.U64(c, &w.Earliest)
	codec.U64(c, &w.Latest)
}

// Times gives the earliest unless that is unknown, and the latest if it is another.
func (w When) Times() (earliest, latest time.Time) {
	if w.Earliest != 0 {
		earliest = time.Unix(0, w.Earliest).UTC()
	}
	if w.Earliest < w.Latest {
		latest = time.Unix(0, w.Latest).UTC()
	}
	return earliest, latest
}

// Period is the times from From up to, but not including, To. Zero leaves an end open.
type Period struct{ From, To int64 }

// Between takes any two times.
func Between(from, to time.Time) (p Period) {
	nanos := func(t time.Time) int64 { return max(int64(t.Sub(time.Unix(0, 0))), 1) }
	if !from.IsZero() {
		p.From = nanos(from)
	}
	if !to.IsZero() {
		p.To = nanos(to)
	}
	return p
}

// Has reports whether a time may lie in the period.
func (p Period) Has(w When) bool { return w.Latest >= p.From && !p.EndsBy(w.Earliest) }

// Overlaps reports whether some of a range lies in the period.
func (p Period) Overlaps(w When) bool { return w.Latest >= p.From && !p.EndsBy(w.Earliest) }

// EndsBy reports whether the period is over at a time.
func (p Period) EndsBy(t int64) bool { return p.To != 0 && t >= p.To }

// Code implements codec.Format.
func (p *Period) Code(c *codec.Coder) {
	codec.U64(c, &p.From)
	codec.U64(c, &p.To)
}

// Line is one write, with what is known of its commit.
type Line struct {
	Write
	// When is that of its batch or, if another shard decided it, of that decision.
	When
	Key sig.PublicKey // of the client
	// Partial is set if a shard's part of the commit was not found, so that its ids and its time may be missing.
	Partial bool
	// Spent has the commit's ids in the same shard, and Elsewhere the names of the others' records.
	Spent     []Write
	Elsewhere [][]byte
	Place     Place
	Seal      Seal
}

// Code implements codec.Format.
func (l *Line) Code(c *codec.Coder) {
	l.Write.Code(c)
	l.When.Code(c)
	c.Fixed(l.Key[:])
	c.Bool(&l.Partial)
	codec.List(c, &l.Spent, (*Write).Code)
	codec.List(c, &l.Elsewhere, func(name *[]byte, c *codec.Coder) { wire.CodeName(c, name) })
	l.Place.Code(c)
	l.Seal.Code(c)
}

// IDs returns the commit's Once ids, sorted.
func (l *Line) IDs() (ids []string) {
	for i := range l.Spent {
		ids = append(ids, string(l.Spent[i].Name[len(wire.OncePrefix):]))
	}
	for _, name := range l.Elsewhere {
		ids = append(ids, string(name[len(wire.OncePrefix):]))
	}
	slices.Sort(ids)
	return ids
}

// Confine takes out the ids that a key may not read.
func (l *Line) Confine(rights cluster.Rights) {
	hidden := func(name []byte) bool { return !rights.Reads(name[len(wire.OncePrefix):]) }
	l.Spent = slices.DeleteFunc(slices.Clone(l.Spent), func(w Write) bool { return hidden(w.Name) })
	l.Elsewhere = slices.DeleteFunc(slices.Clone(l.Elsewhere), hidden)
}

// sameRequest reports whether two lines are of one request in one shard.
func (l *Line) sameRequest(o *Line) bool {
	return l.Place.Stamp == o.Place.Stamp && l.Entry.Op == o.Entry.Op && *l.Seal.Batch() == *o.Seal.Batch()
}

// Check checks a line's own proof.
func (l *Line) Check(f *cluster.File) error {
	if err := l.Under(f); err != nil {
		return err
	}
	return l.Seal.Check(f)
}

// Under is Check without the certificate.
func (l *Line) Under(f *cluster.File) error {
	h, root := l.Seal.Batch(), l.root()
	if _, err := verify.FileAt(f, h.Epoch); err != nil {
		return err // before its hashes, which other rules may make in another way
	}
	if l.Place.Path.Root(l.Place.Stamp.PartHash(root)) != h.Root || h.Shard != f.ShardOf(l.Name) {
		return errors.New("it is not the write that was certified")
	}
	for i := range l.Spent {
		if id := &l.Spent[i]; !wire.IsOnce(id.Name) || id.root() != root || id.Entry.Op != l.Entry.Op {
			return errors.New("its Once id is not that of its commit")
		}
	}
	if slices.ContainsFunc(l.Elsewhere, func(name []byte) bool { return !wire.IsOnce(name) || f.ShardOf(name) == h.Shard }) {
		return errors.New("it has no proof for a Once id of its own shard")
	}
	return nil
}

// Follows checks that a line comes next after another of its record. It leaps if the record was deleted and
// then forgotten, so that the versions cannot show whether a write is missing.
func (l *Line) Follows(before *Line) (leaps bool, _ error) {
	leaps = l.Version() != before.Version()+1
	switch {
	case !bytes.Equal(l.Name, before.Name):
		return leaps, errors.New("it is of another record")
	case leaps && (before.New != nil || l.Seal.Batch().Index <= before.Seal.Batch().Index):
		return leaps, fmt.Errorf("it has version %d, and the line before it %d, so a line is missing or out of place", l.Version(), before.Version())
	case !bytes.Equal(l.Old, before.New) || (l.Old == nil) != (before.New == nil):
		return leaps, errors.New("its old value is not the one that was written before it")
	}
	return leaps, nil
}

// IsFirst reports whether the record has had no write before this one.
func (l *Line) IsFirst() bool { return l.Version() == 1 && l.Old == nil }
