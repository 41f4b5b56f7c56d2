package wire

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

// ProofMagic starts a Proof, and names its format version.
const ProofMagic = "lockledger/2/proof\n"

// Proof shows an outsider a request's grants and, after a commit, the entries
// that closed them.
type Proof struct {
	Cluster sig.Hash
	Entries []Shown
}

// Code implements codec.Format.
func (p *Proof) Code(c *codec.Coder) {
	magic := []byte(ProofMagic)
	c.Fixed(magic)
	c.Require(string(magic) == ProofMagic, "not a proof of format 2")
	c.Fixed(p.Cluster[:])
	codec.List(c, &p.Entries, (*Shown).Code)
}

// Shown is an entry and its content, with all that ties them to a header.
type Shown struct {
	Item
	Wrote Content         // what an Applied entry left
	Path  merkle.WidePath // to the root of its part's items
	Place
}

// Place ties a part to a certified header, given the root of its items.
type Place struct {
	// Opener gives the stamp's Session, and so shows whose key asked.
	Opener Opener
	Stamp  Stamp
	// Later leads through the session's next parts, if the entry was delivered
	// with them, as happens after a failover.
	Later       []Hop
	PartPath    merkle.Path // from the last part to the header's root
	Header      Header
	Certificate Certificate
}

// Hop is enough of a part to hash it. Its stamp names the part before.
type Hop struct {
	Stamp Stamp
	Root  sig.Hash
}

// Code implements codec.Format.
func (h *Hop) Code(c *codec.Coder) {
	h.Stamp.Code(c)
	c.Fixed(h.Root[:])
}

// Hash is that of the part.
func (h *Hop) Hash() sig.Hash { return h.Stamp.PartHash(h.Root) }

// Hop returns the part without its items.
func (p *Part) Hop() Hop { return Hop{p.Stamp, p.Root} }

// Hops returns the Hop of each part.
func Hops(parts []*Part) (hops []Hop) {
	for _, p := range parts {
		hops = append(hops, p.Hop())
	}
	return hops
}

// Code implements codec.Format.
func (s *Shown) Code(c *codec.Coder) {
	s.codeEntry(c)
	s.Content.Code(c)
	if s.Kind == lock.Applied {
		s.Wrote.Name = s.Name
		s.Wrote.codeValue(c)
	}
	CodeWidePath(c, &s.Path)
	s.Place.Code(c)
}

// Code implements codec.Format.
func (s *Place) Code(c *codec.Coder) {
	s.Opener.Code(c)
	if c.Reading() {
		s.Stamp.Session = s.Opener.Session()
	}
	s.Stamp.standing(c)
	codec.List(c, &s.Later, (*Hop).Code)
	CodePath(c, &s.PartPath)
	s.Header.Code(c)
	s.Certificate.Code(c)
}

// Show extracts the ith item of the first of parts, which are the last of d.
// Unless that is a grant, the caller must fill in its content.
func Show(d *Delivery, parts []*Part, i int, opener Opener) Shown {
	s := Shown{Path: parts[0].Path(i), Place: placeOf(d, parts, opener)}
	for at, it := range parts[0].All {
		if at == i {
			s.Item = *it
			break
		}
	}
	return s
}

func placeOf(d *Delivery, parts []*Part, opener Opener) Place {
	return Place{opener, parts[0].Stamp, Hops(parts[1:]), d.Path, d.Header, d.Certificate}
}

// MayBeLater reports whether the certificate can be from long after the part, which is then in the header's batch or any earlier one.
// Whoever holds a proof can add hops to it, so they date nothing.
func (s *Place) MayBeLater() bool { return len(s.Later) > 0 || s.Certificate.Epoch != s.Header.Epoch }
