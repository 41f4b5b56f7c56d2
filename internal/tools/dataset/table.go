package dataset

import (
	"bufio"
	"encoding/binary"
	"hash/maphash"
	"io"
	"iter"
	"slices"
)

// Table is a file in which every row is good. It has its own copy of the rows as they were
// checked, so the file is read only once.
type Table struct {
	// Notes tell of what was left out or assumed.
	Notes []string

	count   int
	spool   spool
	scratch []byte
}

// Len counts the rows.
func (t *Table) Len() int { return t.count }

// Rows gives the rows in the file's order. If it ends early, Err says why.
func (t *Table) Rows() iter.Seq[Row] { return t.first(t.count) }

// Err returns the first error in keeping or reading the copy.
func (t *Table) Err() error { return t.spool.err }

// Close frees the copy.
func (t *Table) Close() { t.spool.close() }

func (t *Table) first(n int) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		in := bufio.NewReaderSize(t.spool.from(0), min(int(t.spool.size()), 64<<10))
		for range n {
			if row, _ := t.decode(in); t.Err() != nil || !yield(row) {
				return
			}
		}
	}
}

// A row is kept as its line, its fingerprint, two lengths, its name and its value.
const rowHeader = 8 + 8 + 4 + 4

// keep adds a row, and returns its place.
func (t *Table) keep(row Row, whole uint64) (place int64) {
	b := binary.LittleEndian.AppendUint64(t.scratch[:0], uint64(row.Line))
	b = binary.LittleEndian.AppendUint64(b, whole)
	b = binary.LittleEndian.AppendUint32(b, uint32(len(row.Name)))
	b = binary.LittleEndian.AppendUint32(b, uint32(len(row.Value)))
	t.scratch, place = append(append(b, row.Name...), row.Value...), t.spool.size()
	_, _ = t.spool.Write(t.scratch) // Err has it
	t.count++
	return place
}

func (t *Table) decode(in io.Reader) (row Row, whole uint64) {
	next := func(n int) []byte {
		t.scratch = slices.Grow(t.scratch[:0], n)[:n]
		if _, err := io.ReadFull(in, t.scratch); err != nil {
			t.spool.fail(err)
			clear(t.scratch)
		}
		return t.scratch
	}
	b := next(rowHeader)
	row.Line, whole = int(binary.LittleEndian.Uint64(b)), binary.LittleEndian.Uint64(b[8:])
	name, value := int(binary.LittleEndian.Uint32(b[16:])), int(binary.LittleEndian.Uint32(b[20:]))
	b = next(name + value)
	row.Name, row.Value = string(b[:name]), string(b[name:])
	return row, whole
}

// nameIndex has the place of each row of a table, under its name's hash or the next free key.
type nameIndex map[uint64]int64

// find returns the row with the name and its fingerprint, or else the key for such a row.
func (x nameIndex) find(t *Table, name string) (row Row, whole, key uint64, found bool) {
	for key = maphash.String(printSeed, name); ; key++ {
		place, taken := x[key]
		if !taken || t.Err() != nil {
			return Row{}, 0, key, false
		}
		if row, whole = t.decode(t.spool.from(place)); row.Name == name {
			return row, whole, key, true
		}
	}
}
