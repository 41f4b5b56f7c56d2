package wire

import (
	"math"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// Plea asks a witness for a Respite, when a holder's renewals are not being certified.
// A gateway can repeat it, so it prolongs a respite only if Asked has risen.
type Plea struct {
	// Respite lacks its Notices and SinceNotice. Its MAC is by the session's signer, so that nobody else can keep a dead session's locks.
	Respite
	// Closes is the last frame that ends a request, or is to. A respite would keep that one's locks too.
	Closes uint64
	// The plea was made Since after a frame left that is stamped in the certified Batch, or before it.
	// So the witness can tell its age, however long a gateway has kept it back.
	Batch uint64
	Since time.Duration
}

// OnlyWaits is the Closes of a session that pleads only for a place in a queue, or for a commit that has left.
// No log has that frame, so the session cannot keep a grant that it never hears of.
const OnlyWaits = math.MaxUint64

func (p *Plea) covered(c *codec.Coder) {
	p.head(c)
	codec.U64(c, &p.Closes)
	codec.U64(c, &p.Batch)
	codec.U64(c, &p.Since)
}

// Code implements codec.Format.
func (p *Plea) Code(c *codec.Coder) {
	p.covered(c)
	c.Fixed(p.MAC[:])
}

// Statement is what the signer's MAC covers.
func (p *Plea) Statement(cluster sig.Hash, signer sig.PublicKey) *sig.Statement {
	return &sig.Statement{Key: signer, Digest: digest("lockledger/2/plea", cluster, p.covered)}
}

// Respite is a witness's word that it signs no further notice of the session until RespiteFor its lease after the plea was made.
type Respite struct {
	Session SessionID
	Witness uint8
	Asked   time.Duration // by the client's clock
	// Notices is the same in two respites only if the witness has signed no notice between them, of any session.
	Notices uint64
	// SinceNotice is for how long the witness has certainly signed none, by its own clock.
	SinceNotice time.Duration
	// MAC is by the witness, so that no gateway can make a holder outlast its lease.
	MAC sig.MAC
}

func (r *Respite) head(c *codec.Coder) {
	r.Session.Code(c)
	codec.U8(c, &r.Witness)
	codec.U64(c, &r.Asked)
}

func (r *Respite) covered(c *codec.Coder) {
	r.head(c)
	codec.U64(c, &r.Notices)
	codec.U64(c, &r.SinceNotice)
}

// Code implements codec.Format.
func (r *Respite) Code(c *codec.Coder) {
	r.covered(c)
	c.Fixed(r.MAC[:])
}

// Statement is what the witness's MAC covers.
func (r *Respite) Statement(cluster sig.Hash, witness sig.PublicKey) *sig.Statement {
	return &sig.Statement{Key: witness, Digest: digest("lockledger/2/respite", cluster, r.covered)}
}

// RespiteFor is the holder's margin, as much again in which a command is stopped, and a few slow answers. It is no longer, since
// a witness that may have forgotten its respites must wait as long.
func RespiteFor(lease time.Duration) time.Duration { return min(lease, lease/5+4*time.Second) }
