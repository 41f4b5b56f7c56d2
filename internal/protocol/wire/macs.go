package wire

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// MACs take the check of frames' signatures out of the round. A client sends them
// just before a frame, one for each witness; the leader passes them on just
// before a batch, one for each frame. They are neither signed nor stored: when
// one is missing or wrong, the witness checks the signature. Those of a bundle are followed by those of each frame in it.
type MACs struct {
	For  uint64 // the frame's number, or the batch's index
	List []sig.MAC
	// Urgent is a client's hint that the frame frees a record for which others wait.
	Urgent bool
	Hot    bool
	// Relayed is its word that it is sending the frame to these witnesses too, as bits.
	Relayed uint16
	// Receipts asks the leader for a Receipt whenever the session is granted a request, until its next MACs.
	Receipts bool
}

// Code implements codec.Format.
func (m *MACs) Code(c *codec.Coder) {
	codec.U64(c, &m.For)
	codec.List(c, &m.List, func(mac *sig.MAC, c *codec.Coder) { c.Fixed(mac[:]) })
	c.Bool(&m.Urgent)
	c.Bool(&m.Hot)
	codec.U16(c, &m.Relayed)
	c.Bool(&m.Receipts)
}
