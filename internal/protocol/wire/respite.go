package wire

import (
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// Plea asks a witness for a Respite, when a holder's renewals are not being certified. Witnesses of rules 1 cannot read it.
type Plea struct {
	Respite // without Notices and Set
	// Closes is the last frame that ends a request, or is to. A respite would keep that one's locks too.
	Closes uint64
	// MAC is by the session's signer, so that no copy of the profile can keep a dead session's locks.
	// Only the witness sees it, so nobody can repeat it.
	MAC sig.MAC
}

// Code implements codec.Format.
func (p *Plea) Code(c *codec.Coder) {
	p.head(c)
	codec.U64(c, &p.Closes)
	c.Fixed(p.MAC[:])
}

// Respite is a witness's word that from now on it signs no notice of the session for RespiteFor its lease.
type Respite struct {
	Session SessionID
	Asked   time.Duration // by the client's clock
	// Notices is the same in two respites only if the witness has signed no notice between them, of any session.
	Notices uint64
	Set     uint32 // the witness's; a holder needs a majority's respites from one set
}

// Code implements codec.Format.
func (r *Respite) Code(c *codec.Coder) {
	r.head(c)
	codec.U64(c, &r.Notices)
	codec.U32(c, &r.Set)
}

func (r *Respite) head(c *codec.Coder) {
	r.Session.Code(c)
	codec.U64(c, &r.Asked)
}

// Statement is what a Plea's MAC covers.
func (r *Respite) Statement(cluster sig.Hash, signer sig.PublicKey) *sig.Statement {
	return &sig.Statement{Key: signer, Digest: digest("lockledger/2/plea", cluster, r.head)}
}

// RespiteFor is the holder's margin, as much again in which a command is stopped, and a few slow answers. It is no longer, since
// a witness that may have forgotten its respites must wait as long.
func RespiteFor(lease time.Duration) time.Duration { return min(lease, lease/5+4*time.Second) }
