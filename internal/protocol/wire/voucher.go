package wire

import (
	"crypto/sha256"
	"math"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// This file holds what witnesses sign for a backup: a checkpoint, chunk by
// chunk, and the last batch of the log that follows it.

// FetchSigned asks a witness for a SignedChunk.
type FetchSigned struct {
	Checkpoint uint64
	Offset     int64
}

// Code implements codec.Format.
func (f *FetchSigned) Code(c *codec.Coder) {
	codec.U64(c, &f.Checkpoint)
	codec.U64(c, &f.Offset)
}

// SignedChunk is a witness's word that its checkpoint has these bytes at an
// offset. It has no bytes if the checkpoint is gone.
type SignedChunk struct {
	FetchSigned
	Next    int64 // offset of the next chunk, or 0 after the last
	Shard   uint16
	Witness uint8
	// Run tells apart two checkpoints of one batch, which a witness can have only
	// by losing its disk. Their items differ in order, so they must not be mixed.
	Run       Run
	Bytes     []byte
	Signature sig.Signature
}

func (k *SignedChunk) place(c *codec.Coder) {
	k.FetchSigned.Code(c)
	codec.U64(c, &k.Next)
	codec.U16(c, &k.Shard)
	codec.U8(c, &k.Witness)
	codec.U64(c, &k.Run)
}

// Code implements codec.Format.
func (k *SignedChunk) Code(c *codec.Coder) {
	k.place(c)
	c.Bytes(&k.Bytes)
	c.Fixed(k.Signature[:])
}

// Digest is what the witness signs.
func (k *SignedChunk) Digest(cluster sig.Hash) sig.Hash {
	content := sha256.Sum256(k.Bytes)
	return digest("lockledger/2/checkpoint-chunk", cluster, func(c *codec.Coder) {
		k.place(c)
		c.Fixed(content[:])
	})
}

// FetchVoucher asks a witness for a Voucher.
type FetchVoucher struct {
	End Position
	// Content is the digest of a backup's chunks and batches, of all shards. The witness cannot
	// check it. It shows that the voucher was made after them, and for no other backup.
	Content sig.Hash
}

// Code implements codec.Format.
func (f *FetchVoucher) Code(c *codec.Coder) {
	f.End.Code(c)
	c.Fixed(f.Content[:])
}

// Voucher is a witness's word on how its log stands to the batch at End.
type Voucher struct {
	FetchVoucher
	Shard   uint16
	Witness uint8
	Has     bool // its log has that batch
	// Since is how long ago, by its own clock, it saw the batch after that one; zero if it never did.
	// Only a witness in good standing is believed on that, so another gives DiskKept if that is true.
	Since     time.Duration
	Tip       Position
	Good      bool // in good standing
	Signature sig.Signature
}

// DiskKept is the Since of a witness that is out of good standing, but has not lost its disk.
const DiskKept = time.Duration(math.MinInt64)

// Kept reports whether the witness says that its disk has not been emptied.
func (v *Voucher) Kept() bool { return v.Good || v.Since == DiskKept }

func (v *Voucher) signed(c *codec.Coder) {
	v.FetchVoucher.Code(c)
	codec.U16(c, &v.Shard)
	codec.U8(c, &v.Witness)
	c.Bool(&v.Has)
	codec.U64(c, &v.Since)
	v.Tip.Code(c)
	c.Bool(&v.Good)
}

// Code implements codec.Format.
func (v *Voucher) Code(c *codec.Coder) {
	v.signed(c)
	c.Fixed(v.Signature[:])
}

// Digest is what the witness signs.
func (v *Voucher) Digest(cluster sig.Hash) sig.Hash {
	return digest("lockledger/2/voucher", cluster, v.signed)
}
