package format1

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

const proofMagic = "lockledger/1/proof\n"

// IsProof reports whether b claims to be a grant's proof of format 1.
func IsProof(b []byte) bool { return bytes.HasPrefix(b, []byte(proofMagic)) }

// Shown is an entry of a proof, with all that ties it to a certificate.
type Shown struct {
	item
	Header      Header
	Certificate Certificate

	path, partPath path
	later          []hop
}

// MayBeLater reports whether the certificate can be from long after the entry.
func (s *Shown) MayBeLater() bool { return len(s.later) > 0 || s.Certificate.epoch != s.Header.Epoch }

// hop leads through a later part of the session.
type hop struct {
	stamp stamp
	path  path
}

func (s *Shown) code(c *codec.Coder) {
	if s.Entry.code(c); s.Kind.Grants() {
		s.predecessor.code(c)
		c.Bytes(&s.Value)
	}
	s.path.Code(c)
	codec.List(c, &s.later, func(h *hop, c *codec.Coder) {
		h.stamp.Code(c)
		h.path.Code(c)
	})
	s.partPath.Code(c)
	s.Header.code(c)
	s.Certificate.code(c)
}

// open reads the start of a proof or a piece of evidence, and has rest read the rest.
func open(f *cluster.File, b []byte, magic string, rest codec.Func) error {
	var id sig.Hash
	b, ok := bytes.CutPrefix(b, []byte(magic))
	err := codec.Decode(b, codec.Func(func(c *codec.Coder) {
		c.Require(ok, "not of format 1")
		c.Fixed(id[:])
		rest(c)
	}))
	if err == nil && id != f.ID {
		return errCluster
	}
	return err
}

// CheckProof checks a grant's proof offline, and returns what it shows.
func CheckProof(f *cluster.File, b []byte) (entries []Shown, _ error) {
	if err := open(f, b, proofMagic, func(c *codec.Coder) { codec.List(c, &entries, (*Shown).code) }); err != nil {
		return nil, err
	}
	if len(entries) == 0 {
		return nil, errors.New("the proof shows nothing")
	}
	for _, s := range entries {
		if err := s.check(f); err != nil {
			return nil, fmt.Errorf("%v ticket %d on %q: %w", s.Mode, s.Ticket, s.Name, err)
		}
	}
	return entries, nil
}

func (s *Shown) check(f *cluster.File) error {
	h, root := &s.Header, s.path.root(s.hash(s.Name))
	for _, hop := range s.later {
		if hop.stamp.prev != root || hop.stamp.session != s.Session {
			return errChain
		}
		root = hop.path.root(leafOf(&hop.stamp))
	}
	if s.partPath.root(partLeaf(root)) != h.root {
		return errRoot
	}
	// A worker blanked a leader's signature that was false, since the certificate is enough.
	if blanked := h.signature == (sig.Signature{}) && f.Coordinator(h.Leader) >= 0; !blanked && h.check(f) != nil {
		return errHeader
	}
	if err := s.Certificate.check(f, h.Shard, h.position(f)); err != nil {
		return err
	}
	return s.item.check(s.Session, false)
}

// String says what the entry shows.
func (s *Shown) String() string {
	ticket := fmt.Sprintf("%v ticket %d on %q", s.Mode, s.Ticket, s.Name)
	switch {
	case s.Kind.Grants():
		return fmt.Sprintf("Session %v was granted %s in its turn, with version %d (%d bytes).", s.Session, ticket, s.After.Version, len(s.Value))
	case s.Kind == Written:
		return fmt.Sprintf("Session %v committed version %d (SHA-256 %x) under %s.", s.Session, s.After.Version, s.After.Value, ticket)
	}
	return fmt.Sprintf("Session %v's %s was %v.", s.Session, ticket, s.Kind)
}
