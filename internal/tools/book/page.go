package book

import (
	"bytes"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

// Each write has its whole path, and the compression of a page stores the hashes that they share once.
// A page ends with the commit that takes it past this size. A larger one would be slower to read for one line.
const pageSize = 48 << 10

var (
	packer, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest)) // which cannot fail
	unpacked  = sync.Pool{New: func() any { return new([]byte) }}
)

// commit is what one request has written in one shard.
type commit struct {
	// pinned is set if another shard decided it. It was granted at since, which is zero if unknown.
	pinned bool
	since  int64
	// legs are those that a transfer's home has decided, or a pin's own.
	legs   []feed.Digest
	key    sig.PublicKey
	writes []books.Write
	place  books.Place // if it has writes

	*heading     // of its page
	size     int // of the encoding, into which it points
}

// Code implements codec.Format.
func (m *commit) Code(c *codec.Coder) {
	if c.Bool(&m.pinned); m.pinned {
		codec.U64(c, &m.since)
	}
	codec.List(c, &m.legs, func(leg *feed.Digest, c *codec.Coder) { c.Fixed(leg[:]) })
	c.Require(!m.pinned || len(m.legs) == 1, "a pin without its leg")
	c.Fixed(m.key[:])
	if codec.List(c, &m.writes, (*books.Write).Code); len(m.writes) > 0 {
		m.place.Code(c)
	}
}

// decode copies what it keeps. Of a large commit that is only the ids and one record's write, if a record is named.
func (m *commit) decode(encoded []byte, only string) error {
	if only == "" || len(encoded) < pageSize/16 {
		m.size = len(encoded)
		return codec.Decode(bytes.Clone(encoded), m)
	}
	var whole commit
	if err := codec.Decode(encoded, &whole); err != nil {
		return err
	}
	whole.writes = slices.DeleteFunc(whole.writes, func(w books.Write) bool { return !wire.IsOnce(w.Name) && string(w.Name) != only })
	return m.decode(codec.Append(nil, &whole), "")
}

func (m *commit) keys(yield func(string) bool) {
	for i := range m.writes {
		if !yield(string(m.writes[i].Name)) {
			return
		}
	}
	for _, leg := range m.legs {
		if !yield(string(leg[:])) {
			return
		}
	}
}

func (m *commit) has(key string) bool {
	for own := range m.keys {
		if own == key {
			return true
		}
	}
	return false
}

// write returns the commit's write to a record or id, or nil.
func (m *commit) write(name string) *books.Write {
	if i := slices.IndexFunc(m.writes, func(w books.Write) bool { return string(w.Name) == name }); i >= 0 {
		return &m.writes[i]
	}
	return nil
}

func (m *commit) ids() (ids []books.Write) {
	for _, w := range m.writes {
		if wire.IsOnce(w.Name) {
			ids = append(ids, w)
		}
	}
	return ids
}

// heading is what the commits of one batch share.
type heading struct {
	when books.When
	seal books.Seal
}

// Code implements codec.Format.
func (h *heading) Code(c *codec.Coder) {
	h.when.Code(c)
	h.seal.Code(c)
}

// page has its parts still encoded.
type page struct {
	heading []byte
	commits [][]byte
}

// Code implements codec.Format.
func (p *page) Code(c *codec.Coder) {
	c.Bytes(&p.heading)
	c.ByteLists(&p.commits)
}

// appendPage compresses a page's encoding.
func appendPage(pages, encoded []byte) []byte {
	start := len(pages)
	pages = packer.EncodeAll(encoded, append(pages, 0, 0, 0, 0))
	be.PutUint32(pages[start:], uint32(len(pages)-start-4))
	return pages
}

// commitsAt returns those of a page that may have a key, which is all for an empty one, and the offset of the next page.
func (v *volume) commitsAt(at int64, key string) (commits []*commit, next int64, _ error) {
	const usual = 20 << 10 // so that one read gives most pages
	b, err := v.read(at, max(min(usual, v.pageBytes-at), 4), v.pageBytes)
	if err != nil {
		return nil, 0, err
	}
	size := 4 + int64(be.Uint32(b))
	if size > int64(len(b)) {
		if b, err = v.read(at, size, v.pageBytes); err != nil {
			return nil, 0, err
		}
	}
	room := unpacked.Get().(*[]byte)
	defer unpacked.Put(room)
	var p page
	if *room, err = pack.Expand(*room, b[4:size]); err == nil {
		err = codec.Decode(*room, &p)
	}
	h := new(heading)
	if err == nil {
		err = codec.Decode(bytes.Clone(p.heading), h)
	}
	for _, encoded := range p.commits {
		if err == nil && bytes.Contains(encoded, []byte(key)) {
			m := &commit{heading: h}
			commits, err = append(commits, m), m.decode(encoded, v.only)
		}
	}
	if err != nil {
		return nil, 0, v.failed(errDamaged)
	}
	return commits, at + size, nil
}
