// Package pack is the file format of backups and archives:
//
//	"lockledger/" version "/" kind "\n"
//	for each record: 32-bit length, bytes, CRC-32C of the bytes
//	0xffffffff, SHA-256 of all that comes before it
//
// Integers are big-endian. The CRC finds damage before a record is used; the
// hash shows that the file is whole, and names it. In version 3, the bytes of each record are a zstd frame, as Expand takes it.
package pack

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"math"
	"os"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
)

const (
	family = "lockledger/"
	// Version is that of the files which are written. Those of version 1 differ only in what their records hold.
	Version = 2
	// Compressed is Version with compressed records.
	Compressed = 3
	end        = math.MaxUint32
)

// Reasons for refusing a file.
var (
	ErrTruncated = errors.New("the file is cut short")
	ErrDamaged   = errors.New("the file is damaged: a checksum does not match")
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Writer keeps one encoder. One that all shared would take turns among a history of 8 MB for each core, all of them cold.
var packers = sync.Pool{New: func() any { return newPacker() }}

// newPacker cannot fail with these options. The record's own checksum covers a frame.
func newPacker() *zstd.Encoder {
	packer, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithZeroFrames(true), zstd.WithEncoderConcurrency(1))
	return packer
}

func magic(version int, kind string) string { return fmt.Sprintf("%s%d/%s\n", family, version, kind) }

// Writer makes a file, which appears under its name only once it is whole.
type Writer struct {
	// Size is that of the records as they are stored.
	Size   int64
	packer *zstd.Encoder // nil unless it compresses
	packed []byte
	file   *durable.File
	out    *bufio.Writer
	hash   hash.Hash
}

// Create starts a file for its owner's eyes only, since it will hold values.
func Create(path, kind string) (*Writer, error) { return create(path, kind, Version) }

// CreateCompressed is Create for a file that 0.5.0 and earlier cannot read.
func CreateCompressed(path, kind string) (*Writer, error) { return create(path, kind, Compressed) }

func create(path, kind string, version int) (*Writer, error) {
	file, err := durable.Create(path)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, hash: sha256.New()}
	if version == Compressed {
		w.packer, _ = packers.Get().(*zstd.Encoder)
	}
	w.out = bufio.NewWriterSize(io.MultiWriter(file, w.hash), 1<<20)
	_, err = w.out.WriteString(magic(version, kind))
	return w, err
}

// CreateNew is Create for a file that replaces no other.
func CreateNew(path, kind string) (*Writer, error) {
	w, err := Create(path, kind)
	if err == nil {
		w.file.Exclusive = true
	}
	return w, err
}

// Add appends a record.
func (w *Writer) Add(record []byte) error {
	if w.packer != nil && len(record) < end {
		w.packed = w.packer.EncodeAll(record, w.packed[:0])
		record = w.packed
	}
	if len(record) >= end {
		return errors.New("a record of 4 GiB or more")
	}
	w.Size += int64(len(record))
	// A bufio.Writer repeats its first error.
	_ = binary.Write(w.out, binary.BigEndian, uint32(len(record)))
	_, _ = w.out.Write(record)
	return binary.Write(w.out, binary.BigEndian, crc32.Checksum(record, castagnoli))
}

// Commit makes the file durable, and returns its hash.
func (w *Writer) Commit() (sum sig.Hash, err error) {
	defer w.Abort()
	_ = binary.Write(w.out, binary.BigEndian, uint32(end))
	if err := w.out.Flush(); err != nil {
		return sum, err
	}
	if _, err := w.file.Write(w.hash.Sum(sum[:0])); err != nil {
		return sum, err
	}
	return sum, w.file.Commit()
}

// Abort discards the file, unless it has been committed.
func (w *Writer) Abort() {
	if w.file.Abort(); w.packer != nil {
		packers.Put(w.packer)
		w.packer = nil
	}
}

// Reader reads records. Only io.EOF from Next shows that they were all there.
type Reader struct {
	Version int
	Sum     sig.Hash // set at io.EOF
	in      *bufio.Reader
	hash    hash.Hash
}

// NewReader checks that in starts a file of this kind.
func NewReader(in io.Reader, kind string) (*Reader, error) {
	r := &Reader{in: bufio.NewReaderSize(in, 1<<20), hash: sha256.New()}
	start, err := r.in.Peek(64)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	line, _, _ := strings.Cut(string(start), "\n")
	for r.Version = 1; r.Version <= Compressed; r.Version++ {
		if line+"\n" == magic(r.Version, kind) {
			_, err = r.take(len(line) + 1)
			return r, err
		}
	}
	if strings.HasPrefix(line, family) && strings.HasSuffix(line, "/"+kind) {
		return nil, fmt.Errorf("the file has the format %q, and this program reads up to version %d", line, Compressed)
	}
	return nil, fmt.Errorf("not a lockledger %s", kind)
}

// take grows its buffer only as bytes arrive, so a damaged length allocates little.
func (r *Reader) take(n int) ([]byte, error) {
	b := bytes.NewBuffer(make([]byte, 0, min(n, 2<<20)+bytes.MinRead))
	if _, err := io.CopyN(b, r.in, int64(n)); errors.Is(err, io.EOF) {
		return nil, ErrTruncated
	} else if err != nil {
		return nil, err
	}
	r.hash.Write(b.Bytes())
	return b.Bytes(), nil
}

// Next returns the next record, which the caller may keep.
func (r *Reader) Next() ([]byte, error) {
	b, err := r.take(4)
	if err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(b)
	if size == end {
		return nil, r.finish()
	}
	if b, err = r.take(int(size) + 4); err != nil {
		return nil, err
	}
	if crc32.Checksum(b[:size], castagnoli) != binary.BigEndian.Uint32(b[size:]) {
		return nil, ErrDamaged
	}
	if r.Version == Compressed {
		return Expand(nil, b[:size])
	}
	return b[:size:size], nil
}

func (r *Reader) finish() error {
	r.hash.Sum(r.Sum[:0])
	stored, err := r.take(len(r.Sum))
	if err != nil {
		return err
	}
	if _, err = r.in.ReadByte(); err == nil || sig.Hash(stored) != r.Sum {
		return ErrDamaged
	}
	return err
}

// VersionOf returns the version of the file at path.
func VersionOf(path, kind string) (int, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	r, err := NewReader(file, kind)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	return r.Version, nil
}

// Read calls each for every record of the file at path, and returns the file's hash.
func Read(path, kind string, each func(record []byte) error) (sig.Hash, error) {
	file, err := os.Open(path)
	if err != nil {
		return sig.Hash{}, err
	}
	defer file.Close()
	r, err := NewReader(file, kind)
	for err == nil {
		var record []byte
		if record, err = r.Next(); errors.Is(err, io.EOF) {
			return r.Sum, nil
		} else if err == nil {
			err = each(record)
		}
	}
	return sig.Hash{}, fmt.Errorf("%s: %w", path, err)
}
