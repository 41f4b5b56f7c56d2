package core

import (
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Each link has two queues. The control queue sends whole messages. The bulk queue sends pieces, and control messages pass between those.
// Each queue keeps its own order, and no bulk message passes an earlier control message. So a long transfer on a thin link silences nobody.

// PieceBytes is the most of a bulk message that is sent between two control messages.
const PieceBytes = 16<<10 - 4 // with its prefix, one record of TLS

// A relay of one full frame or bundle is shorter than this, and is cheaper to send whole.
const longRelay = 80 << 10

// A frame that is large for any number of witnesses is longer than this.
const longCopies = wire.OfferBytes/cluster.MaxWitnesses - wire.OfferOverhead

// IsBulk reports whether a message of this size takes the bulk queue. Short ones of the same kinds
// do only while that queue is busy, so that they keep their place behind the long ones.
func IsBulk(m wire.Message, size int, busy bool) bool {
	switch m := m.(type) {
	case *wire.Chunk, *wire.SignedChunk, *wire.Fetched, *wire.Evidence, *wire.Portion:
		return busy || size > PieceBytes
	case *wire.Relay:
		return busy || size > longRelay
	case *wire.Copies: // which need no order
		return size > longCopies
	case *wire.Bulk:
		return m.Long
	}
	return false
}
