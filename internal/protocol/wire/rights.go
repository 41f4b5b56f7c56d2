package wire

import (
	"bytes"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

// This file applies a credential's prefixes to records. A Once id counts as a name.

// UserName returns a record's name as its user gave it.
func UserName(name []byte) []byte { return bytes.TrimPrefix(name, []byte(OncePrefix)) }

// Writes reports whether a claim needs the right to write. Any ticket on a Once id does, since it could hold a job up.
func (c *Claim) Writes() bool { return c.Mode == lock.Exclusive || IsOnce(c.Name) }

// Outside returns the first of the claims that some rights do not allow, or nil.
func Outside(rights cluster.Rights, claims []Claim) *Claim {
	if rights.IsZero() {
		return nil
	}
	return outside(rights, claims)
}

func outside(rights cluster.Rights, claims []Claim) *Claim {
	for i := range claims {
		if c := &claims[i]; !rights.Writes(UserName(c.Name)) && (c.Writes() || !rights.Reads(c.Name)) {
			return c
		}
	}
	return nil
}

// Renewal is the argument of a Renew: a credential without its key, and the badge that goes with it.
type Renewal struct {
	Role      cluster.Role
	Rights    cluster.Rights
	Enrolment sig.Signature
	Badge     cluster.Badge
}

// Code implements codec.Format.
func (r *Renewal) Code(c *codec.Coder) {
	cluster.CodeRole(c, &r.Role, &r.Rights)
	c.Fixed(r.Enrolment[:])
	r.Badge.Code(c)
	c.Require(r.Role.IsClient(), "not a client's role")
}
