package wire

import (
	"hash/crc32"
	"math"

	"github.com/lockledger/lockledger/internal/base/codec"
)

// This file holds the unsigned messages that copy a witness's log and state.

// Fetch asks a witness for its log from a batch on.
type Fetch struct {
	From uint64
	// Larger asks for a reply of the usual size doubled this many times.
	Larger uint8
	// Fresh asks for no batches, but for a checkpoint to be begun. The reply names that, and it can be copied while it is written.
	Fresh bool
}

// MaxLarger bounds Fetch.Larger.
const MaxLarger = 3

// Code implements codec.Format.
func (f *Fetch) Code(c *codec.Coder) {
	codec.U64(c, &f.From)
	codec.U8(c, &f.Larger)
	c.Bool(&f.Fresh)
}

// Fetched answers a Fetch. It has no batches if From is outside the log.
type Fetched struct {
	From       uint64
	Batches    [][]byte // each a Logged
	First      uint64   // the oldest batch still kept
	Checkpoint uint64   // index of the newest checkpoint, or 0
}

// Code implements codec.Format.
func (f *Fetched) Code(c *codec.Coder) {
	codec.U64(c, &f.From)
	if ahead, n := *c, uint32(0); c.Reading() {
		codec.U32(&ahead, &n)
		c.Require(int(n) <= 1+len(c.Rest())/32, "more batches than there is room for")
	}
	c.ByteLists(&f.Batches)
	codec.U64(c, &f.First)
	codec.U64(c, &f.Checkpoint)
}

// LiveSnapshot takes the place of a checkpoint's index, to ask for the state that a witness has in memory.
const LiveSnapshot = math.MaxUint64

// Share is one of the parts into which a LiveSnapshot is split, so that several links can carry it.
// The zero Share is the whole.
type Share struct{ N, Of uint8 }

// Has reports whether a record belongs to the share. All that is not a record belongs to the first.
func (s Share) Has(name []byte) bool {
	return s.Of == 0 || crc32.Checksum(name, castagnoli)%uint32(s.Of) == uint32(s.N)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// FetchChunk asks a witness for a piece of a checkpoint. The first is at offset 0, and names the second's offset.
// The later offsets are consecutive, so several can be asked for at once.
type FetchChunk struct {
	Checkpoint uint64
	Offset     int64
	Share      Share // of a LiveSnapshot
}

// Code implements codec.Format.
func (f *FetchChunk) Code(c *codec.Coder) {
	codec.U64(c, &f.Checkpoint)
	codec.U64(c, &f.Offset)
	codec.U8(c, &f.Share.N)
	codec.U8(c, &f.Share.Of)
}

// Chunk answers a FetchChunk. A checkpoint's bytes are an S2 block, and there are none if it is gone.
type Chunk struct {
	FetchChunk
	Bytes []byte
	Next  int64    // offset of the next chunk, or 0 after the last
	At    Position // the batch at which a LiveSnapshot stands
}

// Code implements codec.Format.
func (k *Chunk) Code(c *codec.Coder) {
	k.FetchChunk.Code(c)
	c.Bytes(&k.Bytes)
	codec.U64(c, &k.Next)
	k.At.Code(c)
}
