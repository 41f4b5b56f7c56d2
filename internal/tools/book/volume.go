// Package book keeps every commit of an archive's log with its proof, and finds those of a record or a Once id.
//
// A shard's book is a directory of volumes. Each is an immutable file with the commits of consecutive batches:
//
//	pages    each a length and a zstd frame, with some commits of one batch and its certificate
//	table    12 bytes for each key and page: 56 bits of the key's hash, and the page's offset, ascending
//	buckets  where the entries start for each value of the hash's first bits, and their checksum
//	pins     what other shards may yet decide, after the last batch
//	footer
//
// A key is a record's name, an id's, or the digest that ties a transfer's pin to its home.
// Log that has no volume is replayed into one that has only the commits which were asked for, so all answers come the same way.
package book

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"os"
	"sort"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/tools/archive"
)

const (
	magic                 = "lockledger/2/book\n"
	entrySize, bucketSize = 12, 12
	// A bucket has about so many entries, and one read gives them all.
	perBucket = 128
)

var (
	be         = binary.BigEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("it is damaged")
	footerSize = int64(len(codec.Append(nil, new(footer))) + crc32.Size)
)

// footer describes a volume.
type footer struct {
	cluster sig.Hash
	shard   uint16
	archive.Batches
	// level counts the merges that made it.
	level uint8
	// times bound those of all its batches. End is the earliest time of the last, whose mark is tip.
	times books.When
	end   int64
	tip   feed.Mark

	pageBytes, entries, pinBytes int64
	pinSum                       uint32
}

// Code implements codec.Format.
func (f *footer) Code(c *codec.Coder) {
	start := []byte(magic)
	c.Fixed(start)
	c.Require(string(start) == magic, "not a volume of this release's book")
	c.Fixed(f.cluster[:])
	codec.U16(c, &f.shard)
	codec.U64(c, &f.First)
	codec.U64(c, &f.Last)
	codec.U8(c, &f.level)
	f.times.Code(c)
	f.tip.Code(c)
	for _, n := range []*int64{&f.end, &f.pageBytes, &f.entries, &f.pinBytes} {
		codec.U64(c, n)
	}
	codec.U32(c, &f.pinSum)
}

func (f *footer) bucketBits() int  { return bits.Len64(uint64(f.entries / perBucket)) }
func (f *footer) bucketsAt() int64 { return f.pageBytes + f.entries*entrySize }

// pinsAt follows the buckets and the end of the last.
func (f *footer) pinsAt() int64 { return f.bucketsAt() + bucketSize<<f.bucketBits() + 8 }
func (f *footer) size() int64   { return f.pinsAt() + f.pinBytes + footerSize }

// entry says that a page may have a key.
type entry struct {
	hash uint64 // whose last byte is zero
	page int64
}

func hashOf(key string) uint64 {
	sum := sha256.Sum256([]byte(key))
	return be.Uint64(sum[:]) &^ 0xff
}

func (e entry) compare(o entry) int {
	return cmp.Or(cmp.Compare(e.hash, o.hash), cmp.Compare(e.page, o.page))
}

func (e entry) append(b []byte) []byte {
	return be.AppendUint32(be.AppendUint64(b, e.hash|uint64(e.page>>32)), uint32(e.page))
}

func entryAt(b []byte) entry {
	return entry{be.Uint64(b) &^ 0xff, int64(b[7])<<32 | int64(be.Uint32(b[8:]))}
}

// bucketSum is never that of bytes which were lost to zeros.
func bucketSum(bucket uint64, entries []byte) uint32 {
	return crc32.Update(uint32(bucket)+1, castagnoli, entries)
}

// pin is a request that is open after a volume's last batch, and whose writes may be dated before that.
type pin struct {
	leg   feed.Digest
	since int64 // zero if unknown
	names [][]byte
}

type pins []pin

// Code implements codec.Format.
func (all *pins) Code(c *codec.Coder) {
	codec.List(c, all, func(p *pin, c *codec.Coder) {
		c.Fixed(p.leg[:])
		codec.U64(c, &p.since)
		c.ByteLists(&p.names)
	})
}

// volume is one that is open.
type volume struct {
	footer
	name string
	data io.ReaderAt
	// asked are the batches that its reader wants, which are fewer if it is a merge of the volume that was listed.
	asked archive.Batches
	// booked is false for a replay's, which has only the commits that were asked for.
	booked bool
	only   string // as in its Reader
}

func openVolume(path string) (*volume, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	size, err := file.Seek(0, io.SeekEnd)
	var v *volume
	if err == nil {
		v, err = readVolume(path, file, size)
	}
	if err != nil {
		file.Close()
	}
	return v, err
}

func readVolume(name string, data io.ReaderAt, size int64) (*volume, error) {
	v := &volume{name: name, data: data}
	b, err := v.read(size-footerSize, footerSize, size)
	if err != nil {
		return nil, err
	}
	b, sum := b[:len(b)-crc32.Size], be.Uint32(b[len(b)-crc32.Size:])
	if crc32.Checksum(b, castagnoli) != sum {
		return nil, v.failed(errDamaged)
	} else if err := codec.Decode(b, &v.footer); err != nil {
		return nil, v.failed(err)
	} else if min(v.pageBytes, v.entries, v.pinBytes) < 0 || max(v.pageBytes, v.entries, v.pinBytes) > size || v.size() != size {
		return nil, v.failed(errDamaged)
	}
	v.asked = v.Batches
	return v, nil
}

func (v *volume) close() {
	if file, ok := v.data.(io.Closer); ok {
		file.Close()
	}
}

func (v *volume) failed(err error) error {
	return fmt.Errorf("%s: %w; once it is deleted, its log is replayed in its place", v.name, err)
}

// read returns n bytes, which must end by a limit.
func (v *volume) read(at, n, limit int64) ([]byte, error) {
	if at < 0 || n < 0 || n > limit-at {
		return nil, v.failed(errDamaged)
	}
	b := make([]byte, n)
	if _, err := v.data.ReadAt(b, at); err != nil && n > 0 {
		return nil, v.failed(err)
	}
	return b, nil
}

// bucket returns the entries of one.
func (v *volume) bucket(n uint64) ([]byte, error) {
	bounds, err := v.read(v.bucketsAt()+int64(n)*bucketSize, bucketSize+8, v.pinsAt())
	if err != nil {
		return nil, err
	}
	from, to := int64(be.Uint64(bounds)), int64(be.Uint64(bounds[bucketSize:]))
	entries, err := v.read(v.pageBytes+from*entrySize, (to-from)*entrySize, v.bucketsAt())
	if err == nil && (bucketSum(n, entries) != be.Uint32(bounds[8:]) || len(entries)%entrySize != 0) {
		return nil, v.failed(errDamaged)
	}
	return entries, err
}

// pagesOf returns the offsets of the pages that may have a key, ascending.
func (v *volume) pagesOf(key string) (pages []int64, _ error) {
	hash := hashOf(key)
	entries, err := v.bucket(hash >> (64 - v.bucketBits()))
	if err != nil {
		return nil, err
	}
	first := sort.Search(len(entries)/entrySize, func(i int) bool { return entryAt(entries[i*entrySize:]).hash >= hash })
	for entries = entries[first*entrySize:]; len(entries) > 0 && entryAt(entries).hash == hash; entries = entries[entrySize:] {
		pages = append(pages, entryAt(entries).page)
	}
	return pages, nil
}

func (v *volume) openPins() (open pins, _ error) {
	b, err := v.read(v.pinsAt(), v.pinBytes, v.size())
	if err != nil {
		return nil, err
	} else if crc32.Checksum(b, castagnoli) != v.pinSum || codec.Decode(b, &open) != nil {
		return nil, v.failed(errDamaged)
	}
	return open, nil
}

// finish writes all that follows a volume's pages. The footer must count the entries, which come in order.
func finish(out io.Writer, f *footer, entries func(yield func(entry) bool), open pins) (err error) {
	var bucket, buckets []byte
	var written int64
	// closeUpTo ends the buckets before one.
	closeUpTo := func(next uint64) {
		for n := uint64(len(buckets) / bucketSize); n < next && err == nil; n++ {
			buckets = be.AppendUint32(be.AppendUint64(buckets, uint64(written)), bucketSum(n, bucket))
			_, err = out.Write(bucket)
			written, bucket = written+int64(len(bucket)/entrySize), bucket[:0]
		}
	}
	for e := range entries {
		if closeUpTo(e.hash >> (64 - f.bucketBits())); err != nil {
			return err
		}
		bucket = e.append(bucket)
	}
	if closeUpTo(1 << f.bucketBits()); err != nil {
		return err
	} else if written != f.entries {
		return fmt.Errorf("a table has %d of its %d entries", written, f.entries)
	}
	encoded := codec.Append(nil, &open)
	f.pinBytes, f.pinSum = int64(len(encoded)), crc32.Checksum(encoded, castagnoli)
	rest := codec.Append(append(be.AppendUint64(buckets, uint64(written)), encoded...), f)
	_, err = out.Write(be.AppendUint32(rest, crc32.Checksum(rest[len(rest)-int(footerSize)+crc32.Size:], castagnoli)))
	return err
}
