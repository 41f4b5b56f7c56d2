package wire

import "github.com/lockledger/lockledger/internal/base/codec"

// This file has the messages of the change feed. Package feed has the format of what they carry.

// ShortPosition is a batch with the start of its digest.
type ShortPosition struct {
	Batch  uint64
	Digest [8]byte
}

// Code implements codec.Format.
func (p *ShortPosition) Code(c *codec.Coder) {
	codec.U64(c, &p.Batch)
	c.Fixed(p.Digest[:])
}

// PageKind says what a FetchChanges asks for.
type PageKind uint8

// The kinds of page.
const (
	NoPage    PageKind = iota // only where the witness's log ends
	FirstPage                 // a page that starts with the open transfers, and may have no batch
	NextPage                  // a page of batches, for which the witness waits a little
)

// FetchChanges asks a witness what the certified batches after one have changed under a prefix.
// From another witness it only says that the shard has a reader, and gets no answer.
type FetchChanges struct {
	Kind   PageKind
	After  ShortPosition
	Step   uint32 // the last that the reader has of the next batch
	Prefix []byte
	Offset uint32 // how much of the page the reader already has
}

// Code implements codec.Format.
func (m *FetchChanges) Code(c *codec.Coder) {
	codec.U8(c, &m.Kind)
	m.After.Code(c)
	codec.U32(c, &m.Step)
	c.Bytes(&m.Prefix)
	codec.U32(c, &m.Offset)
	c.Require(m.Kind <= NextPage && len(m.Prefix) <= MaxName, "unknown kind of page, or too long a prefix")
	c.Require(m.Step == 0 || m.Kind == NextPage, "a first page inside a batch")
}

// PageLack is why a witness gives no page.
type PageLack uint8

// The reasons for giving no page.
const (
	NotYet       PageLack = iota + 1 // the witness has no later certified batch
	NotKept                          // it no longer has those changes, or never had them
	OtherHistory                     // its batch of that number has another digest
)

// Changes answers FetchChanges.
type Changes struct {
	Lack PageLack
	Page []byte // from the Offset on
	More bool   // the page goes on beyond this message
	// The page has its first batch after step From, and its last up to step To. Zero stands for all of it.
	From, To uint32

	Certified ShortPosition // the last batch that the witness can serve
	Worked    uint64        // no later batch of its log has changed anything, or can be cited
	Tip       uint64
	Good      bool // it is in good standing
	Lags      bool // another witness would be more up to date
}

// Code implements codec.Format.
func (m *Changes) Code(c *codec.Coder) {
	codec.U8(c, &m.Lack)
	c.Require(m.Lack <= OtherHistory, "unknown reason")
	c.Bytes(&m.Page)
	c.Bool(&m.More)
	codec.U32(c, &m.From)
	codec.U32(c, &m.To)
	m.Certified.Code(c)
	codec.U64(c, &m.Worked)
	codec.U64(c, &m.Tip)
	c.Bool(&m.Good)
	c.Bool(&m.Lags)
}
