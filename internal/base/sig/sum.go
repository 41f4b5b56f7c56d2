package sig

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"encoding/binary"
)

const (
	shortBlocks  = 5
	leastPadding = 9 // a 1 bit, and the length in bits
	stateAt      = 4 // in the marshalled hash, whose layout the library keeps compatible

	// MaxShort is the length of the longest message that Hasher.Add takes.
	MaxShort = shortBlocks*sha256.BlockSize - leastPadding
)

// Sum and Hasher read the hash from the library's marshalled state. If a release of Go moved it,
// this program would sign wrong hashes and accuse honest nodes, so it refuses to start instead.
func init() {
	if !readsState(stateAt) {
		panic("this release of Go lays out SHA-256's state in a new way: build lockledger with the Go that its go.mod names")
	}
}

// readsState reports whether the hash of a padded message starts at that offset of the marshalled state.
func readsState(offset int) bool {
	var room [sha256.BlockSize]byte
	h := sha256.New()
	h.Write(pad(room[:], 0))
	state, err := h.(encoding.BinaryAppender).AppendBinary(nil)
	want := sha256.Sum256(nil)
	return err == nil && len(state) >= offset && bytes.HasPrefix(state[offset:], want[:])
}

// Sum is sha256.Sum256, and a quarter faster for an input of a few blocks. Sum256 would copy
// its state and feed each block by itself. This pads first, feeds all at once, and reads the state.
func Sum(b []byte) Hash {
	switch {
	case len(b) <= 2*sha256.BlockSize-leastPadding: // clearing more room than that would take a tenth of the time
		var room [2 * sha256.BlockSize]byte
		return sumIn(room[:], b)
	case len(b) <= MaxShort:
		var room [shortBlocks * sha256.BlockSize]byte
		return sumIn(room[:], b)
	}
	return sha256.Sum256(b)
}

// sumIn is given room that is all zeros.
func sumIn(room, b []byte) Hash {
	h := sha256.New()
	h.Write(pad(room, copy(room, b)))
	state, _ := h.(encoding.BinaryAppender).AppendBinary(room[:0]) // it never fails
	return Hash(state[stateAt:])
}

// pad adds SHA-256's padding to a message at the start of room, which has zeros after it.
func pad(room []byte, length int) []byte {
	padded := room[:(length+leastPadding+sha256.BlockSize-1)&^(sha256.BlockSize-1)]
	padded[length] = 0x80
	binary.BigEndian.PutUint64(padded[len(padded)-8:], uint64(length)*8)
	return padded
}
