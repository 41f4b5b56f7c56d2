package cluster

import (
	"fmt"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// Role is what the owner allows a key to do.
type Role uint8

// Each of the first three roles may do all that those before it may.
const (
	Reader   Role = iota + 1 // takes shared locks
	Worker                   // also takes exclusive locks and writes
	Operator                 // also evicts sessions
	Coordinator
	Witness
	Gateway // carries workers' frames in a session of its own, and can lock nothing
)

var roleNames = [...]string{Reader: "reader", Worker: "worker", Operator: "operator", Coordinator: "coordinator", Witness: "witness", Gateway: "gateway"}

func (r Role) String() string {
	if r < Reader || r > Gateway {
		return fmt.Sprintf("role %d", uint8(r))
	}
	return roleNames[r]
}

// ParseRole is the inverse of String.
func ParseRole(name string) (Role, error) {
	for r := Reader; r <= Gateway; r++ {
		if r.String() == name {
			return r, nil
		}
	}
	return 0, fmt.Errorf("there is no role %q", name)
}

// IsClient reports whether the role may open sessions.
func (r Role) IsClient() bool { return r.May(Reader) || r == Gateway }

// May reports whether the role may do all that a reader, a worker or an operator may.
func (r Role) May(as Role) bool { return as <= r && r <= Operator }

// Credential is the owner's word that a key has a role, within its rights.
type Credential struct {
	Key       sig.PublicKey
	Role      Role
	Rights    Rights
	Signature sig.Signature
}

func (c *Credential) digest(cluster sig.Hash) sig.Hash {
	w := codec.Writer(c.Key[:])
	CodeRole(&w, &c.Role, &c.Rights)
	return sig.Digest("lockledger/1/credential", cluster, w.Rest())
}

// Enrol makes the credential that gives key a role.
func (f *File) Enrol(owner sig.Signer, key sig.PublicKey, role Role) Credential {
	return f.EnrolWithin(owner, key, role, Rights{})
}

// EnrolWithin is Enrol with limits.
func (f *File) EnrolWithin(owner sig.Signer, key sig.PublicKey, role Role, rights Rights) Credential {
	c := Credential{Key: key, Role: role, Rights: rights}
	c.Signature = owner.Sign(c.digest(f.ID))
	return c
}

// Enrolled reports whether c is signed by an owner whose word counts for it.
func (f *File) Enrolled(c Credential) bool {
	_, ok := f.Issuer(c)
	return ok
}

// FromOwner reports whether c is signed by the present owner, who alone gives orders.
func (f *File) FromOwner(c Credential) bool { return sig.Verify(f.Owner, c.digest(f.ID), c.Signature) }

// Issuer returns the owner for whom c is Enrolled. Any former one will do for a node, since the file must also list its key.
func (f *File) Issuer(c Credential) (sig.PublicKey, bool) {
	keys := append([]sig.PublicKey{f.Owner}, f.Issuers...)
	if c.Role == Coordinator || c.Role == Witness {
		keys = f.Owners()
	}
	return c.signer(f.ID, keys)
}

func (c *Credential) signer(cluster sig.Hash, keys []sig.PublicKey) (sig.PublicKey, bool) {
	for _, key := range keys {
		if sig.VerifyServers(sig.Statement{Key: key, Digest: c.digest(cluster), Signature: c.Signature})[0] {
			return key, true
		}
	}
	return sig.PublicKey{}, false
}

// Revocation is the owner's order that bars a key for good.
type Revocation struct {
	Key       sig.PublicKey
	Signature sig.Signature
}

func (r *Revocation) digest(cluster sig.Hash) sig.Hash {
	return sig.Digest("lockledger/1/revocation", cluster, r.Key[:])
}

// Revoke makes the order that bars key.
func (f *File) Revoke(owner sig.Signer, key sig.PublicKey) Revocation {
	r := Revocation{Key: key}
	r.Signature = owner.Sign(r.digest(f.ID))
	return r
}

// Ordered reports whether the owner signed r.
func (f *File) Ordered(r Revocation) bool {
	return sig.Verify(f.Owner, r.digest(f.ID), r.Signature)
}
