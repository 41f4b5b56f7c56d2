package store

import (
	"crypto/subtle"
	"errors"
	"slices"
)

// A segment's slots hold a second copy of each of its last two writes, so that a bad sector there costs no refill,
// and a sector that has lost its flush, and is still blank, does not pass for a tear.
// A write that is bad in the log alone is taken from its copy, whether it was torn or damaged.
//
// The slots are a record early in the segment, so a file that is cut short loses the log before it
// loses them. They take turns, so one of them is whole after any power cut.

const (
	// maxSlotBytes is the size from which a copy takes longer than a second sync.
	maxSlotBytes = 256 << 10
	// slotsAfter is how much log a segment has before its slots. A store that seldom writes needs none.
	slotsAfter = 2 * blockSize
)

// slots says where a segment's two slots are. Each is a run of whole blocks.
type slots struct {
	at   [2]int64 // at[0] has the newer copy
	size int64
}

// slotsOf returns the slots that record r reserves, if it is at offset.
func slotsOf(r record, offset int64) slots {
	from := roundUp(offset + recordHeaderSize)
	size := max(offset+r.size()-from, 0) / 2
	return slots{[2]int64{from, from + size}, size}
}

// reserveSlots returns a record that gives g, which has none, slots at offset, if it should get them there.
func reserveSlots(g *segment, offset int64) (record, bool) {
	size := min(g.size/8/blockSize*blockSize, maxSlotBytes)
	r := record{kind: kindSlots, reserved: roundUp(offset+recordHeaderSize) + 2*size - offset - recordHeaderSize}
	return r, size > 0 && offset >= slotsAfter && offset+r.size() <= g.size
}

// appendCopy appends the blocks of the slot at offset, with a copy of the write that goes at g.end.
func appendCopy(b []byte, g *segment, write []byte, offset int64) []byte {
	start := len(b)
	b = append(append(b, zeros[:recordHeaderSize]...), write...)
	body := b[start+recordHeaderSize:]
	invert(body)
	r := record{kind: kindCopy, synced: g.end, body: body}
	return g.padded(r.append(b[:start], g.salt, offset), offset+r.size())
}

var ones = slices.Repeat([]byte{0xff}, blockSize)

// invert flips every bit of a copy, so that no search of the file finds a record in it.
func invert(b []byte) {
	for len(b) > 0 {
		b = b[subtle.XORBytes(b, b, ones):]
	}
}

// writeCopy puts a write into the older slot of g, if it fits.
func (s *Store) writeCopy(g *segment, write []byte) (fits bool, err error) {
	if recordHeaderSize+int64(len(write)) > g.slots.size {
		return false, nil
	}
	at := &g.slots.at
	at[0], at[1] = at[1], at[0]
	s.copy = appendCopy(s.copy[:0], g, write, at[0])
	_, err = g.file.WriteAt(s.copy, at[0])
	return true, err
}

// patch is bytes that belong at an offset of a segment.
type patch struct {
	segment string
	offset  int64
	bytes   []byte
}

func (p patch) end() int64 { return p.offset + int64(len(p.bytes)) }

// copies returns the whole copies in the slots, given the bytes of their segment.
func (sl slots) copies(segment string, buf []byte, salt uint64) (whole []patch) {
	for _, at := range sl.at {
		if r, ok := decodeRecord(buf[min(at, int64(len(buf))):], salt, at); ok && r.kind == kindCopy && r.synced >= 0 {
			write := slices.Clone(r.body)
			invert(write)
			whole = append(whole, patch{segment, r.synced, write})
		}
	}
	return whole
}

// repair durably writes a copy back to its place in the log.
func (s *Store) repair(p patch) error {
	f, err := s.dir.Open(p.segment)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(p.bytes, p.offset); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}
