package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lockledger/lockledger/internal/core"
)

func FuzzDecodeRecord(f *testing.F) {
	f.Add(record{kind: kindBatch, synced: 32, index: 9, body: []byte("batch")}.append(nil, 7, 64), uint64(7), int64(64))
	f.Add(fileHeader{1, 2}.encode(), uint64(0), int64(0))
	f.Fuzz(func(t *testing.T, b []byte, salt uint64, offset int64) {
		if h, err := decodeFileHeader("f", b); err == nil && !bytes.HasPrefix(b, h.encodeAs(le.Uint32(b[len(magic):]))) {
			t.Fatal("the header encodes differently")
		}
		r, ok := decodeRecord(b, salt, offset)
		if !ok {
			return
		}
		if !bytes.HasPrefix(b, r.append(nil, salt, offset)) {
			t.Fatal("the record encodes differently")
		}
		_, otherFile := decodeRecord(b, salt+1, offset)
		if _, otherPlace := decodeRecord(b, salt, offset+1); otherFile || otherPlace {
			t.Fatal("the record is valid elsewhere")
		}
	})
}

// FuzzOpen gets past the checksums: each three bytes of the input become a
// record's kind, index and length.
func FuzzOpen(f *testing.F) {
	f.Add([]byte{1, 0, startSize, 3, 1, 9, 3, 2, 0, 4, 1, 0, 2, 0, 5, 3, 2, 1})
	f.Add([]byte{1, 0, startSize + 1, 6, 0, checkpointRefSize, 5, 0, checkpointRefSize})
	f.Fuzz(func(t *testing.T, script []byte) {
		h := fileHeader{number: 1, salt: 7}
		file := h.encode()
		for ; len(script) >= 3; script = script[3:] {
			r := record{kind: kind(script[0] % 9), index: uint64(int8(script[1])), body: make([]byte, script[2])}
			file = r.append(file, h.salt, int64(len(file)))
		}
		w := newWorld(t, 1)
		out, err := w.disk.Mount().Create(fileName(segmentPrefix, 1))
		check(t, err)
		_, err = out.WriteAt(file, 0)
		check(t, err)
		if err = w.open(); errors.Is(err, core.ErrDamaged) {
			return
		}
		check(t, err)
		first, last := w.store.Bounds()
		if got, err := w.store.Read(first, 1<<30); err != nil || uint64(len(got)) != last+1-first {
			t.Fatalf("read %d of batches %d to %d: %v", len(got), first, last, err)
		}
	})
}
