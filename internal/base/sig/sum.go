package sig

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
)

const (
	shortBlocks  = 5
	leastPadding = 9 // a 1 bit, and the length in bits
	stateAt      = 4 // in the marshalled hash, whose layout the library keeps compatible

	// MaxShort is the length of the longest message that a Hasher takes.
	MaxShort = shortBlocks*sha256.BlockSize - leastPadding
)

// Sum is sha256.Sum256, and a quarter faster for an input of a few blocks. Sum256 would copy
// its state and feed each block by itself. This pads first, feeds all at once, and reads the state.
func Sum(b []byte) Hash {
	if len(b) > MaxShort {
		return sha256.Sum256(b)
	}
	var room [shortBlocks * sha256.BlockSize]byte
	padded := room[:pad(&room, len(b))]
	copy(padded, b)
	h := sha256.New()
	h.Write(padded)
	state, _ := h.(encoding.BinaryAppender).AppendBinary(room[:0]) // it never fails
	return Hash(state[stateAt:])
}

// pad writes SHA-256's padding for a message that is yet to be put at the start of room. It returns the padded length.
func pad(room *[shortBlocks * sha256.BlockSize]byte, length int) int {
	end := (length + leastPadding + sha256.BlockSize - 1) / sha256.BlockSize * sha256.BlockSize
	*(*[sha256.BlockSize]byte)(room[max(end-sha256.BlockSize-8, 0):]) = [sha256.BlockSize]byte{} // the zeros are within these
	room[length] = 0x80
	binary.BigEndian.PutUint64(room[end-8:], uint64(length)*8)
	return end
}
