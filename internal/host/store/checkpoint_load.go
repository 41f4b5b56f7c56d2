package store

import (
	"cmp"
	"io"
	"runtime"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/lockledger/lockledger/internal/base/ahead"
)

// This file reads a whole checkpoint at a start. The node serves nothing meanwhile, and one thread would take a second for every 2 GB.

// mostReaders together outrun the loader, and any disk.
const mostReaders = 8

func (s *Store) readers() int {
	if s.readsAhead() == 0 {
		return 1
	}
	return min(runtime.GOMAXPROCS(0), mostReaders)
}

// verify finds the chunks by their headers, and then checks them.
func (c *checkpoint) verify(f io.ReaderAt, threads int) error {
	header := make([]byte, recordHeaderSize)
	for offset := int64(0); offset < c.size; {
		size, err := c.sizeOfRecord(f, header, offset, c.size)
		if err != nil {
			return err
		}
		c.offsets, offset = append(c.offsets, offset), offset+size
	}
	chunks, failures := c.ranges(), make([]error, threads)
	ahead.Each(threads, threads, func(n int) {
		var room chunkRoom
		for _, at := range chunks[len(chunks)*n/threads : len(chunks)*(n+1)/threads] {
			if _, failures[n] = room.read(c, f, at, false); failures[n] != nil {
				return
			}
		}
	})
	return cmp.Or(failures...)
}

func (c *checkpoint) ranges() []chunkRange {
	all, end := make([]chunkRange, len(c.offsets)), c.size
	for n, start := range slices.Backward(c.offsets) {
		all[n], end = chunkRange{start, end}, start
	}
	return all
}

// chunkRoom is memory that serves one chunk after another.
type chunkRoom struct{ stored, unpacked []byte }

func (m *chunkRoom) read(c *checkpoint, f io.ReaderAt, at chunkRange, packed bool) ([]byte, error) {
	size := int(at.end - at.start)
	m.stored = slices.Grow(m.stored[:0], size)
	chunk, err := c.readChunk(f, m.stored[:size], at.start)
	if err != nil || !packed {
		return chunk, err
	}
	m.unpacked, err = s2.Decode(m.unpacked[:cap(m.unpacked)], chunk)
	return m.unpacked, err
}

// chunkGroup is some chunks in a row. Two take turns, so that one is read while the other is in use.
type chunkGroup struct {
	rooms    []chunkRoom
	chunks   [][]byte
	failures []error
}

// ReadState implements core.Store.
func (s *Store) ReadState(index uint64, atOnce int, take func(chunks [][]byte) error) error {
	c, done, err := s.useSupplements(index)
	if err != nil {
		return err
	}
	defer done()
	f, err := s.dir.Open(c.name())
	if err != nil {
		return err
	}
	defer f.Close()
	all := append(c.ranges(), c.supplements.chunks...)
	var firsts []int
	for first := 0; first < len(all); first += atOnce {
		firsts = append(firsts, first)
	}
	var groups [2]chunkGroup
	for n := range groups {
		groups[n].rooms = make([]chunkRoom, atOnce)
	}
	for _, g := range ahead.Map(firsts, min(s.readsAhead(), 1), func(first int) *chunkGroup {
		g, count := &groups[first/atOnce%2], min(atOnce, len(all)-first)
		g.chunks, g.failures = make([][]byte, count), make([]error, count)
		ahead.Each(count, s.readers(), func(n int) {
			g.chunks[n], g.failures[n] = g.rooms[n].read(c, f, all[first+n], first+n >= len(c.offsets))
		})
		return g
	}) {
		if err := cmp.Or(g.failures...); err != nil {
			return err
		} else if err := take(g.chunks); err != nil {
			return err
		}
	}
	return nil
}
