package wire

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// This file has the formats of early commits. models/early/rules.md has their rules.

// Receipt is a delivery without a certificate, which the leader sends as soon as it has signed the batch.
// It invites the client to answer its grants with a CommitIf. A receipt that is sent because its certificate
// is late is a plain Delivery, and invites nothing: a commit that went into an outage would have an unknown outcome.
type Receipt Delivery

// Code implements codec.Format.
func (r *Receipt) Code(c *codec.Coder) {
	(*Delivery)(r).Code(c)
	c.Require(len(r.Certificate.Signers) == 0, "a receipt with a certificate")
}

// Basis lists the content and version of each of a request's claims, in their order. A CommitIf carries its hash.
type Basis []byte

// UsualBasis is room for a transfer with a Once id, and one more record.
const UsualBasis = 4 * (32 + 8)

// Add returns the basis with one more claim.
func (b Basis) Add(content *[32]byte, version uint64) Basis {
	return be.AppendUint64(append(b, content[:]...), version)
}

// Hash is what a CommitIf carries.
func (b Basis) Hash() sig.Hash { return sig.Sum(b) }
