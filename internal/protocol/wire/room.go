package wire

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// MaxAllowance is far more than any node has.
const MaxAllowance = 1 << 48

// RoomNotice is a witness's word that its shard should be full, or no longer be. With an Allowance, it says only that.
type RoomNotice struct {
	Shard   uint16
	Witness uint8
	Full    bool
	// Allowance is the bytes of memory that the witness has for the shard, beside its records.
	Allowance uint64
	// Batch is the witness's last. The notice is void once what it is about has changed
	// after that batch, or gone on for MaxUnsettled more.
	Batch     uint64
	Signature sig.Signature
}

func (n *RoomNotice) signed(c *codec.Coder) {
	codec.U16(c, &n.Shard)
	codec.U8(c, &n.Witness)
	const saysFull, saysAllowance = 1, 2
	var says uint8
	if n.Allowance != 0 {
		says = saysAllowance
	} else if n.Full {
		says = saysFull
	}
	if codec.U8(c, &says); says == saysAllowance {
		codec.U64(c, &n.Allowance)
	} else if c.Reading() {
		n.Full = says == saysFull
	}
	c.Require(says < saysAllowance || says == saysAllowance && n.Allowance >= 1 && n.Allowance <= MaxAllowance, "bad room notice")
	codec.U64(c, &n.Batch)
}

// Code implements codec.Format.
func (n *RoomNotice) Code(c *codec.Coder) {
	n.signed(c)
	c.Fixed(n.Signature[:])
}

// Digest is what the witness signs.
func (n *RoomNotice) Digest(cluster sig.Hash) sig.Hash {
	return digest("lockledger/2/room", cluster, n.signed)
}
