package backup

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A backup is a pack file whose records are blocks. Shards' blocks are interleaved.
const (
	tagCluster = iota + 1 // first: the text of the cluster file
	tagBegin              // a shard starts with the empty state; all of it so far is void
	tagChunk
	tagBatch
	tagVoucher // last
	tagDenial  // after those: a voucher about a batch that has been cited falsely
)

// block is a tag, and the field that it names.
type block struct {
	tag     uint8
	cluster []byte
	begin   uint16
	chunk   wire.SignedChunk
	batch   wire.Batch
	voucher wire.Voucher
}

func (b *block) Code(c *codec.Coder) {
	codec.U8(c, &b.tag)
	switch b.tag {
	case tagCluster:
		c.Bytes(&b.cluster)
	case tagBegin:
		codec.U16(c, &b.begin)
	case tagChunk:
		b.chunk.Code(c)
	case tagBatch:
		b.batch.Code(c)
	case tagVoucher, tagDenial:
		b.voucher.Code(c)
	default:
		c.Require(false, "a kind of block that only a later version reads")
	}
}

// shard relies on all fields but one being zero.
func (b *block) shard() uint16 {
	return max(b.begin, b.chunk.Shard, b.batch.Header.Shard, b.voucher.Shard)
}

// content is the digest that vouchers name: of every block but them, each after its length.
type content struct{ hash hash.Hash }

func newContent() content { return content{sha256.New()} }

func (c content) add(encoded []byte) {
	if encoded[0] != tagVoucher && encoded[0] != tagDenial {
		c.hash.Write(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))))
		c.hash.Write(encoded)
	}
}

func (c content) sum() sig.Hash { return sig.Hash(c.hash.Sum(nil)) }
