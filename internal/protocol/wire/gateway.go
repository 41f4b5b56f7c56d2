package wire

import "github.com/lockledger/lockledger/internal/base/codec"

// This file holds the unsigned messages between a worker and a gateway.

// Attach asks a gateway to carry a session's frames from this link, and to send its replies here. An empty one ends that.
type Attach struct{ Opener }

// Welcome is a gateway's answer to a Hello. One that reaches the witnesses answers at once, without a certificate.
// It answers again with one, once a frame that it has made after the Hello is certified.
type Welcome struct {
	Gateway     SessionID // for the worker to name
	Link        uint64    // the number of the worker's link, for its LinkToken
	Header      Header    // whole, since a certificate names its shard and index only through the digest
	Certificate Certificate
}

// Code implements codec.Format.
func (m *Welcome) Code(c *codec.Coder) {
	m.Gateway.Code(c)
	codec.U64(c, &m.Link)
	m.Header.Code(c)
	m.Certificate.Code(c)
}

// Skipped is a gateway's word that the log has skipped a worker's frame.
type Skipped struct {
	Session SessionID
	Frame   uint64
	// Why is Busy for a frame out of turn, Overloaded if the key has no room for
	// the session, NotOpen if the session cannot go on, and Denied if the key is revoked.
	// It is Reused if the log has an unsigned frame of the session that its worker did not make.
	Why Answer
}

// Code implements codec.Format.
func (m *Skipped) Code(c *codec.Coder) {
	m.Session.Code(c)
	codec.U64(c, &m.Frame)
	codec.U8(c, &m.Why)
}

// Rejoined tells a worker that its gateway has a new link to a leader, so replies may have been lost.
type Rejoined struct{}

// Code implements codec.Format.
func (*Rejoined) Code(*codec.Coder) {}
