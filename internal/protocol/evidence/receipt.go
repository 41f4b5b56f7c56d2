package evidence

import (
	"bytes"
	"fmt"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// TwoParts is two different parts with one place in a session's chain, under headers that one coordinator
// signed in one epoch. They ascend by hash. It proves a false receipt whose header has an index that
// no true batch has yet, which is therefore no Fork.
type TwoParts struct{ First, Second SignedPart }

// SignedPart ties a part to a header. It shows no name or value.
type SignedPart struct {
	// Hops are the part and those that follow it in its session, up to the one in the header's batch.
	Hops   []wire.Hop
	Path   merkle.Path // from the last of them to the header's root
	Header wire.Header
}

// NewTwoParts puts two parts in order.
func NewTwoParts(a, b SignedPart) *TwoParts {
	if p, q := a.hash(), b.hash(); bytes.Compare(p[:], q[:]) > 0 {
		a, b = b, a
	}
	return &TwoParts{a, b}
}

func (p *SignedPart) hash() sig.Hash { return p.Hops[0].Hash() }

// Code implements codec.Format.
func (p *SignedPart) Code(c *codec.Coder) {
	codec.List(c, &p.Hops, (*wire.Hop).Code)
	c.Require(len(p.Hops) > 0, "no part")
	wire.CodePath(c, &p.Path)
	p.Header.Code(c)
}

func (p *SignedPart) signed(f *cluster.File) bool {
	last, err := verify.Hops(&p.Hops[0].Stamp, p.hash(), p.Hops[1:])
	return err == nil && p.Path.Root(last) == p.Header.Root && verify.Header(f, &p.Header) == nil
}

// Code implements codec.Format.
func (e *TwoParts) Code(c *codec.Coder) {
	e.First.Code(c)
	e.Second.Code(c)
}

func (e *TwoParts) epoch() wire.Epoch { return e.First.Header.Epoch }

func (e *TwoParts) check(f *cluster.File) (*Verdict, error) {
	a, b := &e.First, &e.Second
	place, other, p, q := &a.Hops[0].Stamp, &b.Hops[0].Stamp, a.hash(), b.hash()
	if Against(&a.Header, FalseReceipt) != Against(&b.Header, FalseReceipt) ||
		place.Session != other.Session || place.Seq != other.Seq || bytes.Compare(p[:], q[:]) >= 0 {
		return nil, ErrNoCheat
	}
	if !a.signed(f) || !b.signed(f) {
		return nil, ErrUnsigned
	}
	deed := fmt.Sprintf("signed two different answers to session %v, which has both %s and %s as its part %d", place.Session, short(p), short(q), place.Seq)
	return proven(f, &a.Header, FalseReceipt, nil, deed, "both headers")
}
