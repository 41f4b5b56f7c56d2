package sig

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// GenerateKey draws a new private key.
func GenerateKey() *PrivateKey {
	var seed [32]byte
	rand.Read(seed[:])
	return NewPrivateKey(seed)
}

// Standard returns k for crypto/tls and crypto/x509. All that those sign is
// longer than a Hash, so none of their signatures passes for one of ours.
func (k *PrivateKey) Standard() ed25519.PrivateKey { return ed25519.PrivateKey(k.key) }

// A Signer has a private key, which may be out of this program's reach. An owner's key is taken as one, so no code can save or copy it.
type Signer interface {
	Public() PublicKey
	Sign(Hash) Signature
	// Certifier signs X.509 certificates.
	Certifier() crypto.Signer
}

// Certifier implements Signer.
func (k *PrivateKey) Certifier() crypto.Signer { return k.Standard() }

// Sound reports whether k could have come from a private key. ZIP-215 lets
// anybody sign for a key of small order, and lets one signer pose as several
// by adding such a point to its key, so neither kind may be enrolled.
func (k PublicKey) Sound() bool {
	y := curve.CompressedEdwardsY(k)
	p, err := curve.NewEdwardsPoint().SetCompressedY(&y)
	return err == nil && y.IsCanonicalVartime() && !p.IsSmallOrder() && p.IsTorsionFree()
}
