package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantErr(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

func open(t testing.TB, dir string, opts Options) *Store {
	t.Helper()
	s, err := Open(dir, opts)
	check(t, err)
	t.Cleanup(func() { check(t, s.Close()) })
	return s
}

// batch returns n bytes that only this index has.
func batch(index uint64, n int) []byte { return bytes.Repeat(le.AppendUint64(nil, index), n/8) }

func appendBatches(t testing.TB, s *Store, count, size int) {
	t.Helper()
	for range count {
		_, last := s.Bounds()
		check(t, s.Write([]core.Change{{Batch: batch(last+1, size), Index: last + 1}}))
	}
}

func commit(t testing.TB, s *Store, index uint64, chunks ...[]byte) {
	t.Helper()
	w, err := s.NewCheckpoint(index)
	check(t, err)
	for _, chunk := range chunks {
		check(t, w.Write(chunk))
	}
	check(t, w.Commit())
}

// filled returns a closed store with one of everything, and its contents.
func filled(t *testing.T) (dir string, m model) {
	t.Helper()
	dir = filepath.Join(t.TempDir(), "not", "yet")
	s := open(t, dir, Options{})
	check(t, model{}.differs(s))
	m = model{batches: map[uint64][]byte{}, checkpoint: 1, evidence: [][]byte{[]byte("proof")}}
	m.chunks = [][]byte{batch(7, 700<<10), batch(8, 80)}
	for _, c := range []core.Change{{Vote: []byte("the vote")}, {Batch: batch(1, 80), Index: 1}, {Batch: batch(2, 1<<20), Index: 2}} {
		check(t, s.Write([]core.Change{c}))
		m = m.with(c)
	}
	commit(t, s, 1, m.chunks...)
	check(t, s.SaveEvidence(m.evidence[0]))
	check(t, s.Close())
	return dir, m
}

// edit changes the first file that starts with prefix.
func edit(t *testing.T, dir, prefix string, change func([]byte)) {
	t.Helper()
	names, err := filepath.Glob(filepath.Join(dir, prefix+"*"))
	check(t, err)
	b, err := os.ReadFile(names[0])
	check(t, err)
	change(b)
	check(t, os.WriteFile(names[0], b, 0o600))
}

func TestReopen(t *testing.T) {
	dir, m := filled(t)
	s := open(t, dir, Options{})
	check(t, m.differs(s))
	_, err := Open(dir, Options{})
	wantErr(t, err, vfs.ErrInUse)
	wantErr(t, SetAside(dir), vfs.ErrInUse)
	check(t, s.Close())
	wantErr(t, s.Write([]core.Change{{Vote: []byte("late")}}), ErrClosed)
}

func TestEmptyStoreIsSmall(t *testing.T) {
	used, free, err := open(t, t.TempDir(), Options{}).Usage()
	if err != nil || used != firstSegmentBytes+endFileSize || free <= 0 {
		t.Fatalf("Usage() = %d, %d, %v", used, free, err)
	}
}

func TestSetAside(t *testing.T) {
	for _, prefix := range []string{segmentPrefix, checkpointPrefix, evidencePrefix} {
		t.Run(prefix, func(t *testing.T) {
			dir, m := filled(t)
			edit(t, dir, prefix, func(b []byte) { b[fileHeaderSize+recordHeaderSize] ^= 1 })
			_, err := Open(dir, Options{})
			wantErr(t, err, core.ErrDamaged)
			check(t, SetAside(dir))
			if prefix == evidencePrefix {
				m.evidence = nil
			}
			check(t, model{evidence: m.evidence}.differs(open(t, dir, Options{})))
			if kept, _ := filepath.Glob(filepath.Join(dir, "damaged-*", prefix+"*")); len(kept) == 0 {
				t.Fatal("the damaged file was not kept")
			}
		})
	}
}

func TestUnknownVersionIsNotDamage(t *testing.T) {
	for _, prefix := range []string{segmentPrefix, checkpointPrefix, evidencePrefix} {
		dir, _ := filled(t)
		edit(t, dir, segmentPrefix, func(b []byte) { b[20]++ }) // damage must not hide it
		edit(t, dir, prefix, func(b []byte) { b[len(magic)], b[fileHeaderSize-1] = version+1, ^b[fileHeaderSize-1] })
		_, err := Open(dir, Options{})
		if !errors.Is(err, ErrVersion) || errors.Is(err, core.ErrDamaged) {
			t.Fatalf("%s: %v", prefix, err)
		}
		wantErr(t, SetAside(dir), ErrVersion)
	}
}

func TestDamageWhileOpen(t *testing.T) {
	dir, _ := filled(t)
	s := open(t, dir, Options{})
	edit(t, dir, segmentPrefix, func(b []byte) { b[bytes.Index(b, batch(1, 80))] ^= 1 })
	edit(t, dir, checkpointPrefix, func(b []byte) { b[1000] ^= 1 })
	_, err := s.Read(1, 1)
	wantErr(t, err, core.ErrDamaged)
	_, _, err = s.ReadChunk(1, 0)
	wantErr(t, err, core.ErrDamaged)
	for _, offset := range []int64{-1, 5, 1 << 60} {
		_, _, err = s.ReadChunk(1, offset)
		wantErr(t, err, core.ErrGone)
	}
}

// Readers race with writes, truncations, checkpoints and the reuse of segments.
func TestConcurrentUse(t *testing.T) {
	const size = 3000
	s := open(t, t.TempDir(), Options{SegmentBytes: 16 << 10, RetainBytes: 1})
	var (
		done          atomic.Bool
		reads, chunks atomic.Int64
		readers       sync.WaitGroup
	)
	defer readers.Wait()
	defer done.Store(true)
	loop := func(do func() error) {
		readers.Go(func() {
			for !done.Load() {
				if err := do(); err != nil && !errors.Is(err, core.ErrGone) {
					t.Error(err)
					return
				}
			}
		})
	}
	loop(func() error {
		first, _ := s.Bounds()
		got, err := s.Read(first, 10*size)
		for i, b := range got {
			if reads.Add(1); !bytes.Equal(b, batch(first+uint64(i), size)) {
				return errors.New("wrong batch")
			}
		}
		return err
	})
	loop(func() error {
		index, _ := s.Checkpoint()
		got, err := readCheckpoint(s, index)
		if err == nil {
			if chunks.Add(1); !equal(got, [][]byte{batch(index, size), batch(index, 8)}) {
				return errors.New("wrong checkpoint")
			}
		}
		return err
	})
	for rounds := 0; !t.Failed(); rounds++ {
		if first, _ := s.Bounds(); rounds >= 30 && first > 1 && reads.Load() > 0 && chunks.Load() > 0 {
			break
		}
		appendBatches(t, s, 10, size)
		_, last := s.Bounds()
		check(t, s.Write([]core.Change{{Truncate: true, Index: last - 2}}))
		commit(t, s, last-3, batch(last-3, size), batch(last-3, 8))
	}
}
