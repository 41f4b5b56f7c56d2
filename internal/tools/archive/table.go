package archive

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"github.com/lockledger/lockledger/internal/base/durable"
)

// A table of jobs has 8-byte slots, of which about half are zero, and is probed linearly. For each block of slots it also holds a seal,
// which is a hash of the keys that belong there. So a look-up can tell a key that was never there from one that is lost.
// A table with seals has an odd number of slots. Those of releases up to 0.6.0 have an even number, and no seals.

const (
	slotBytes  = 8
	blockSlots = 64
	keyBit     = 1 << 63 // is set in a key, and clear in a seal
)

var errBadTable = errors.New("it is damaged")

func sealOf(file, slots, block, sum uint64) uint64 {
	id := []byte("seal")
	for _, n := range []uint64{slots, block, sum} {
		id = binary.BigEndian.AppendUint64(id, n)
	}
	return jobKey(file, id)&^keyBit | 1
}

func saveJobs(path string, file uint64, keys []uint64) (size int64, _ error) {
	slots := uint64(2*(len(keys)+len(keys)/(blockSlots/2)+1) + 1)
	table, sums := make([]byte, slots*slotBytes), make([]uint64, (slots+blockSlots-1)/blockSlots)
	insert := func(key uint64) (isNew bool) {
		for i := key % slots; ; i = (i + 1) % slots {
			if held := binary.BigEndian.Uint64(table[i*slotBytes:]); held == 0 || held == key {
				binary.BigEndian.PutUint64(table[i*slotBytes:], key)
				return held == 0
			}
		}
	}
	for _, key := range keys {
		if insert(key) {
			sums[key%slots/blockSlots] += key
		}
	}
	for block, sum := range sums {
		insert(sealOf(file, slots, uint64(block), sum))
	}
	return int64(len(table)), durable.WriteFile(path, table, 0o600)
}

// lookUp reports whether a table has the key. It gives errBadTable if the key's block does not match its seal.
// Without seals it notices only a block that is all zero, or has a key out of place.
func lookUp(table io.ReaderAt, size int64, file, key uint64) (bool, error) {
	slots := uint64(size / slotBytes)
	if slots == 0 {
		return false, errBadTable
	}
	block := key % slots / blockSlots
	start := int64(block * blockSlots * slotBytes)
	from := bufio.NewReaderSize(io.MultiReader(io.NewSectionReader(table, start, int64(slots*slotBytes)-start), io.NewSectionReader(table, 0, start)), 2*blockSlots*slotBytes)
	var slot [slotBytes]byte
	var sum uint64
	empty, misplaced := true, false
	filled := slots // how many slots just before this one may be filled
	for n := range slots {
		if _, err := io.ReadFull(from, slot[:]); err != nil {
			return false, err
		}
		held := binary.BigEndian.Uint64(slot[:])
		if held == key {
			return true, nil
		} else if held == 0 {
			if filled = 0; n >= blockSlots-1 { // no key of the block lies beyond
				break
			}
			continue
		}
		misplaced = misplaced || held&keyBit == 0 || (block*blockSlots+n+slots-held%slots)%slots > filled
		empty, filled = false, filled+1
		if held&keyBit != 0 && held%slots/blockSlots == block {
			sum += held
		}
	}
	if slots%2 == 0 && !empty && !misplaced {
		return false, nil
	}
	if sealed, err := probe(table, size, sealOf(file, slots, block, sum)); sealed || err != nil {
		return false, err
	}
	return false, errBadTable
}

func probe(table io.ReaderAt, size int64, key uint64) (bool, error) {
	slots := uint64(size / slotBytes)
	var slot [slotBytes]byte
	for n := range slots {
		if _, err := table.ReadAt(slot[:], int64((key%slots+n)%slots*slotBytes)); err != nil {
			return false, err
		}
		if held := binary.BigEndian.Uint64(slot[:]); held == 0 || held == key {
			return held == key, nil
		}
	}
	return false, errBadTable
}
