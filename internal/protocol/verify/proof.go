package verify

import (
	"errors"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// ErrCluster means that a file was made by another cluster.
var ErrCluster = errors.New("it belongs to another cluster")

// Proof checks the bytes of a grant's proof offline.
func Proof(f *cluster.File, b []byte) (*wire.Proof, error) {
	p := new(wire.Proof)
	if err := codec.Decode(b, p); err != nil {
		return nil, err
	}
	if p.Cluster != f.ID {
		return nil, ErrCluster
	}
	if len(p.Entries) == 0 {
		return nil, errors.New("the proof shows nothing")
	}
	for i := range p.Entries {
		s := &p.Entries[i]
		if _, err := FileAt(f, s.Header.Epoch); errors.Is(err, cluster.ErrLaterRelease) {
			return nil, err // before its hashes, which other rules may make in another way
		}
		err := Signed(f, s)
		if h := &s.Header; errors.Is(err, ErrHeader) && h.Signature == (sig.Signature{}) && (h.Leaderless() || f.At(h.Epoch).Coordinator(h.Leader) >= 0) {
			err = nil // see Mend
		}
		if err == nil {
			err = Certificate(f, s.Header.Shard, s.Header.Position(f.ID), &s.Certificate)
		}
		if err == nil {
			err = item(&s.Item, false)
		}
		if err == nil && s.Kind == lock.Applied && s.Wrote.Hash() != s.After.Content {
			err = &EntryError{s.Item, ErrValue}
		}
		if err != nil {
			return nil, err
		}
	}
	return p, nil
}

// Mend blanks each header's signature that is false. A worker checks only the
// certificate, whose witnesses have seen the true one; so a coordinator could
// otherwise spoil a worker's proofs by garbling its own signature in a delivery.
func Mend(f *cluster.File, p *wire.Proof) {
	signed := map[wire.Header]bool{}
	for i := range p.Entries {
		if h := &p.Entries[i].Header; signed[*h] || Header(f, h) == nil {
			signed[*h] = true
		} else {
			h.Signature = sig.Signature{}
		}
	}
}

// Signed checks that an entry is under a header that a coordinator signed.
func Signed(f *cluster.File, s *wire.Shown) error {
	if err := Under(s); err != nil {
		return err
	}
	return Header(f, &s.Header)
}

// Under checks that an entry is under its header.
func Under(s *wire.Shown) error { return placed(&s.Place, s.Path.Root(s.Entry.Hash())) }

// placed checks that the part whose items have this root is under its header.
func placed(s *wire.Place, items sig.Hash) error {
	part, err := Hops(&s.Stamp, s.Stamp.PartHash(items), s.Later)
	if err != nil {
		return err
	}
	if s.PartPath.Root(part) != s.Header.Root {
		return ErrRoot
	}
	return nil
}

// Hops checks that later parts follow the one with this stamp and hash, and returns the hash of the last.
func Hops(stamp *wire.Stamp, part sig.Hash, later []wire.Hop) (sig.Hash, error) {
	for i := range later {
		hop := &later[i]
		if !Continues(&hop.Stamp, stamp, part) {
			return part, ErrChain
		}
		stamp, part = &hop.Stamp, hop.Hash()
	}
	return part, nil
}
