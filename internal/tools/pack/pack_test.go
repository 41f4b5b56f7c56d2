package pack

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var records = []string{"first", "", "third"}

func sample(tb testing.TB) []byte {
	tb.Helper()
	path := filepath.Join(tb.TempDir(), "file")
	w, err := Create(path, "test")
	for i := 0; err == nil && i < len(records); i++ {
		err = w.Add([]byte(records[i]))
	}
	if _, early := os.Stat(path); err != nil || early == nil {
		tb.Fatalf("before Commit: %v; the file exists: %v", err, early == nil)
	}
	sum, err := w.Commit()
	b, _ := os.ReadFile(path)
	if err != nil || !bytes.HasSuffix(b, sum[:]) {
		tb.Fatalf("Commit gave %v, %v", sum, err)
	}
	return b
}

func readAll(b []byte) (all []string, _ error) {
	r, err := NewReader(bytes.NewReader(b), "test")
	for err == nil {
		var record []byte
		if record, err = r.Next(); errors.Is(err, io.EOF) {
			return all, nil
		}
		all = append(all, string(record))
	}
	return nil, err
}

func TestOnlyAWholeFileIsRead(t *testing.T) {
	b := sample(t)
	if got, err := readAll(b); err != nil || !slices.Equal(got, records) {
		t.Fatalf("read %q, %v", got, err)
	}
	for i := range b {
		if _, err := readAll(b[:i]); err == nil || i >= len(magic(Version, "test")) && !errors.Is(err, ErrTruncated) {
			t.Errorf("cut at %d: %v", i, err)
		}
		changed := slices.Clone(b)
		changed[i] ^= 4
		if _, err := readAll(changed); err == nil {
			t.Errorf("a change in byte %d went unnoticed", i)
		}
	}
	if _, err := readAll(append(slices.Clone(b), 0)); !errors.Is(err, ErrDamaged) {
		t.Errorf("with a byte more: %v", err)
	}
	if _, err := readAll(bytes.Replace(b, []byte("/2/"), []byte("/4/"), 1)); err == nil || !strings.Contains(err.Error(), "reads up to version 3") {
		t.Errorf("in a later version: %v", err)
	}
}

func FuzzReader(f *testing.F) {
	f.Add(sample(f))
	f.Fuzz(func(t *testing.T, b []byte) {
		all, err := readAll(b)
		if size := len(magic(Version, "test")) + len(strings.Join(all, "")) + 8*len(all) + 36; err == nil && size != len(b) {
			t.Fatalf("%d bytes gave records that take %d", len(b), size)
		}
	})
}
