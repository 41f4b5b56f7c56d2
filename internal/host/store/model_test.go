package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/store/memfs"
)

// model is a store that keeps everything and cannot fail.
type model struct {
	vote       []byte
	batches    map[uint64][]byte
	last       uint64
	checkpoint uint64
	chunks     [][]byte
	evidence   [][]byte
}

func (m model) with(c core.Change) model {
	m.batches = maps.Clone(m.batches)
	switch {
	case c.Truncate:
		for ; m.last > c.Index; m.last-- {
			delete(m.batches, m.last)
		}
	case c.Batch != nil:
		m.batches[c.Index], m.last = c.Batch, c.Index
	default:
		m.vote = c.Vote
	}
	return m
}

func equal(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) }

func readCheckpoint(s *Store, index uint64) (chunks [][]byte, err error) {
	for offset := int64(0); ; {
		var chunk []byte
		if chunk, offset, err = s.ReadChunk(index, offset); err != nil {
			return nil, err
		}
		if chunks = append(chunks, chunk); offset == 0 {
			return chunks, nil
		}
	}
}

// read is what Read must return.
func (m model) read(from uint64, maxBytes int) (batches [][]byte) {
	for ; from <= m.last; from++ {
		if maxBytes -= len(m.batches[from]); maxBytes < 0 && batches != nil {
			break
		}
		batches = append(batches, m.batches[from])
	}
	return batches
}

// differs says how s differs from m, if it does.
func (m model) differs(s *Store) error {
	first, last := s.Bounds()
	index, _ := s.Checkpoint()
	if vote := s.Vote(); !bytes.Equal(vote, m.vote) || (vote == nil) != (m.vote == nil) {
		return errors.New("wrong vote")
	}
	if last != m.last || index != m.checkpoint || first > index+1 || last+1-first > uint64(len(m.batches)) {
		return fmt.Errorf("log %d to %d and checkpoint %d, want it to end at %d with checkpoint %d", first, last, index, m.last, m.checkpoint)
	}
	if got, err := s.Read(first, 1<<30); err != nil || !equal(got, m.read(first, 1<<30)) {
		return errors.Join(errors.New("wrong batches"), err)
	}
	if _, err := s.Read(first-1, 1); !errors.Is(err, core.ErrGone) {
		return errors.Join(errors.New("read before the start"), err)
	}
	if got, err := readCheckpoint(s, index); !equal(got, m.chunks) || err != nil && !errors.Is(err, core.ErrGone) {
		return errors.Join(errors.New("wrong checkpoint"), err)
	}
	if got, err := s.Evidence(); err != nil || !equal(got, m.evidence) {
		return errors.Join(errors.New("wrong evidence"), err)
	}
	return nil
}

// world runs a store and its model side by side.
type world struct {
	t     testing.TB
	seed  uint64
	rng   *rand.Rand
	disk  *memfs.Disk
	opts  Options
	now   time.Duration
	store *Store
	model model
	// maybe lists what a failed call may have left, besides model.
	maybe []model
}

func newWorld(t testing.TB, seed uint64) *world {
	w := &world{t: t, seed: seed, rng: rand.New(rand.NewPCG(seed, 1)), disk: memfs.New(seed)}
	w.opts = Options{SegmentBytes: 2 << 10 << w.rng.IntN(5), RetainBytes: 1 << w.rng.IntN(17), Retention: time.Minute}
	w.model.batches = map[uint64][]byte{}
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatalf("seed %d: %v", w.seed, err)
	}
}

func (w *world) open() (err error) {
	w.store, err = Simulate(Machine{Dir: w.disk.Mount(), Now: func() time.Duration { return w.now }, Rand: w.rng.Uint64}, w.opts)
	return err
}

// reopen demands one of the allowed states, and makes it the model.
func (w *world) reopen() {
	w.t.Helper()
	w.must(w.open())
	var err error
	for _, m := range append(w.maybe, w.model) {
		if err = m.differs(w.store); err == nil {
			w.model, w.maybe = m, nil
			break
		}
	}
	w.must(err)
}

// bytes favours a few sizes, so that new records line up with torn ones.
func (w *world) bytes() []byte {
	b := make([]byte, []int{512 - recordHeaderSize, 512 - recordHeaderSize, 1 + w.rng.IntN(40), 1 + w.rng.IntN(6000)}[w.rng.IntN(4)])
	for i := 0; i < len(b); i += 16 {
		b[i] = byte(w.rng.Uint32())
	}
	return b
}

func (w *world) between(low, high uint64) uint64 { return low + w.rng.Uint64N(high-low+1) }

// step makes one random call, and returns the store's error.
func (w *world) step() error {
	w.now += time.Duration(w.rng.Int64N(int64(10 * time.Second)))
	var err error
	switch n := w.rng.IntN(20); {
	case n < 13:
		err = w.write()
	case n < 16:
		if err = w.checkpoint(); errors.Is(err, core.ErrNoRoom) {
			return nil // the store goes on as it was
		}
	case n < 17:
		err = w.changeEvidence()
	default:
		return w.read()
	}
	if err == nil && len(w.maybe) > 0 {
		w.model, w.maybe = w.maybe[len(w.maybe)-1], nil
	}
	return err
}

func (w *world) write() error {
	var changes []core.Change
	m := w.model
	for range 1 + w.rng.IntN(5) {
		c := core.Change{Batch: w.bytes(), Index: m.last + 1}
		switch w.rng.IntN(10) {
		case 0:
			c = core.Change{Vote: w.bytes()}
		case 1:
			c = core.Change{Truncate: true, Index: w.between(m.checkpoint, m.last)}
		}
		m = m.with(c)
		changes, w.maybe = append(changes, c), append(w.maybe, m)
	}
	return w.store.Write(changes)
}

func (w *world) checkpoint() error {
	m, install := w.model, w.rng.IntN(4) == 0
	m.checkpoint, m.chunks = w.between(m.checkpoint, m.last), nil
	if install {
		m.checkpoint += w.rng.Uint64N(5)
		m.last, m.batches = m.checkpoint, map[uint64][]byte{}
	}
	c, err := w.store.NewCheckpoint(m.checkpoint)
	if err != nil {
		return err
	}
	defer c.Abort()
	for range 1 + w.rng.IntN(3) {
		m.chunks = append(m.chunks, w.bytes())
		if err := c.Write(m.chunks[len(m.chunks)-1]); err != nil {
			return err
		}
	}
	switch {
	case w.rng.IntN(8) == 0:
		return nil
	case install:
		w.maybe = []model{m}
		return c.Install()
	case m.checkpoint > w.model.checkpoint || w.model.chunks == nil:
		w.maybe = []model{m}
	}
	return c.Commit()
}

func (w *world) changeEvidence() error {
	n := w.rng.IntN(5)
	m, piece := w.model, []byte{byte(n % 3)}
	same := func(b []byte) bool { return bytes.Equal(b, piece) }
	if n >= 3 {
		m.evidence = slices.DeleteFunc(slices.Clone(m.evidence), same)
		w.maybe = []model{m}
		return w.store.DeleteEvidence(piece)
	}
	if !slices.ContainsFunc(m.evidence, same) {
		m.evidence = append(slices.Clone(m.evidence), piece)
		w.maybe = []model{m}
	}
	return w.store.SaveEvidence(piece)
}

func (w *world) read() error {
	first, last := w.store.Bounds()
	from, maxBytes := w.between(first, last+1), w.rng.IntN(20000)
	want := w.model.read(from, maxBytes)
	got, err := w.store.Read(from, maxBytes)
	if err == nil && !equal(got, want) {
		w.must(fmt.Errorf("Read(%d, %d) returned the wrong batches", from, maxBytes))
	}
	for n := 0; err == nil && n <= min(len(want), 3); n++ {
		if got, err = w.store.ReadTo(from, from+uint64(n)-1, maxBytes); err == nil && !equal(got, want[:n]) {
			w.must(fmt.Errorf("ReadTo did not return the %d batches from %d", n, from))
		}
	}
	return err
}

// run makes up to n calls, and reports whether an injected fault ended them.
func (w *world) run(n int) (faulted bool) {
	w.t.Helper()
	for range n {
		if err := w.step(); err != nil {
			w.mustBeInjected(err)
			if w.store.Write([]core.Change{{Vote: []byte("after a failure")}}) == nil {
				w.must(fmt.Errorf("a Write succeeded after: %w", err))
			}
			return true
		}
	}
	return false
}

func (w *world) mustBeInjected(err error) {
	w.t.Helper()
	if !errors.Is(err, memfs.ErrDown) && !errors.Is(err, memfs.ErrFull) && !errors.Is(err, memfs.ErrSync) {
		w.must(err)
	}
}
