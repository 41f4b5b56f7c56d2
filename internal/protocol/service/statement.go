// Package service holds what witnesses sign about a shard's service, and works out
// from that when the provider was down. It needs nothing but the cluster file.
package service

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/verify"
)

// Topic is that of the query for a witness's statements. Its argument is the Begun of the last one that
// the asker has, in decimal. The answer lists the encodings of that one and all later ones.
const Topic = "service"

// NoLeader stands in a Span for the position of a coordinator.
const NoLeader = cluster.MaxCoordinators

// LastSecond bounds every time in a statement or a claim. It is in the year 2242.
const LastSecond = 1 << 33

// ErrUnsigned refuses a statement that is not the word of a witness of its set.
var ErrUnsigned = errors.New("a statement of service is not signed by its witness")

// Statement is one witness's word on some time. It says nothing of any in which the witness was not fit to serve.
// A witness adds to its latest statement, and signs it anew for whoever asks.
type Statement struct {
	Name
	// Fine is set if it gives milliseconds. Otherwise its spans are of whole seconds.
	Fine        bool
	Spans       []Span // ascending
	Convictions []Conviction
	Signature   sig.Signature
}

// Name is what all versions of one statement share.
type Name struct {
	Shard   uint16
	Set     uint32
	Witness uint8
	Begun   int64 // in Unix nanoseconds
}

// Span is a time of which a witness says the same.
type Span struct {
	Millis
	Heard  uint16 // a bit for itself, and for each witness that it heard ready to serve throughout
	Served bool
	Leader uint8 // if not Served, the coordinator that led or was called on to lead; otherwise NoLeader
}

// Conviction says that the witness has checked evidence which deposes a coordinator.
type Conviction struct {
	evidence.Accusation
	Seen int64 // in Unix seconds
}

// fineBit marks a Fine statement, beside its shard's number.
const fineBit = 1 << 15

func (s *Statement) signed(c *codec.Coder) {
	marked, unit := s.Shard, int64(PerSecond)
	if s.Fine {
		marked |= fineBit
	}
	if codec.U16(c, &marked); c.Reading() {
		s.Shard, s.Fine = marked&^fineBit, marked&fineBit != 0
	}
	if s.Fine {
		unit = 1
	}
	codec.U32(c, &s.Set)
	codec.U8(c, &s.Witness)
	codec.U64(c, &s.Begun)
	var end int64
	codec.List(c, &s.Spans, func(p *Span, c *codec.Coder) {
		from, to := p.From/unit, p.To/unit
		codec.U64(c, &from)
		codec.U64(c, &to)
		if c.Require(0 <= from && from < to && to <= LastSecond*PerSecond/unit, "not a range of time"); c.Reading() {
			p.Millis = Millis{from * unit, to * unit}
		}
		codec.U16(c, &p.Heard)
		c.Bool(&p.Served)
		codec.U8(c, &p.Leader)
		c.Require(p.From >= end, "spans out of order")
		end = p.To
	})
	codec.List(c, &s.Convictions, func(v *Conviction, c *codec.Coder) {
		v.Code(c)
		codec.U64(c, &v.Seen)
		c.Require(v.Seen >= 0 && v.Seen < LastSecond, "not a time")
	})
}

// Code implements codec.Format.
func (s *Statement) Code(c *codec.Coder) {
	s.signed(c)
	c.Fixed(s.Signature[:])
}

// Digest is what the witness signs.
func (s *Statement) Digest(cluster sig.Hash) sig.Hash {
	return sig.Digest("lockledger/2/service", cluster, codec.Append(nil, codec.Func(s.signed)))
}

// Check says why the statement is not its witness's word, if so.
func (s *Statement) Check(f *cluster.File) error {
	f, err := verify.FileAt(f, cluster.FirstEpoch(s.Set))
	if err != nil {
		return err
	}
	if int(s.Shard) >= len(f.Shards) || int(s.Witness) >= len(f.Shards[s.Shard].Witnesses) ||
		!sig.Verify(f.Shards[s.Shard].Witnesses[s.Witness].Key, s.Digest(f.ID), s.Signature) {
		return ErrUnsigned
	}
	return nil
}

// Weigh returns how much the statement says in all, and how much of that is against the provider. Neither falls as it grows.
func (s *Statement) Weigh() (all, charges int64) {
	for _, p := range s.Spans {
		if all += p.Len(); !p.Served {
			charges += p.Len()
		}
	}
	return all + int64(len(s.Convictions)), charges + int64(len(s.Convictions))
}

// Collection has the longest version of each statement.
type Collection map[Name]*Statement

// Add reports whether s says more than the version that was there.
func (c Collection) Add(s *Statement) bool {
	if old := c[s.Name]; old != nil {
		had, _ := old.Weigh()
		if has, _ := s.Weigh(); has <= had {
			return false
		}
	}
	c[s.Name] = s
	return true
}

// Sorted lists the statements in a fixed order, oldest first.
func (c Collection) Sorted() []*Statement {
	return slices.SortedFunc(maps.Values(c), func(a, b *Statement) int {
		return cmp.Or(cmp.Compare(a.Begun, b.Begun), cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Set, b.Set), cmp.Compare(a.Witness, b.Witness))
	})
}

// Time returns the start of a second.
func Time(second int64) time.Time { return time.Unix(second, 0).UTC() }
