package cluster

import "github.com/lockledger/lockledger/internal/base/sig"

// Permit is the owner's word that a witness may make the cluster's first data, if it holds the nonce.
type Permit struct {
	Witness   sig.PublicKey
	Nonce     sig.Hash
	Signature sig.Signature
}

func (p *Permit) digest(cluster sig.Hash) sig.Hash {
	return sig.Digest("lockledger/2/permit", cluster, append(p.Witness[:], p.Nonce[:]...))
}

// Permit makes the permit for a witness and its nonce.
func (f *File) Permit(owner sig.Signer, witness sig.PublicKey, nonce sig.Hash) Permit {
	p := Permit{Witness: witness, Nonce: nonce}
	p.Signature = owner.Sign(p.digest(f.ID))
	return p
}

// Permitted reports whether the owner signed p.
func (f *File) Permitted(p Permit) bool { return sig.Verify(f.Owner, p.digest(f.ID), p.Signature) }
