//go:build !purego

package sig

import (
	"crypto/sha256"

	"golang.org/x/sys/cpu"
)

// This file hashes sixteen messages at once, one in each lane of AVX-512.

var hashesWide = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

// All lanes cost as much as about this many blocks in pairs.
const wideCost = 8

// sumSixteen gives the SHA-256 of messages that are padded to so many blocks each, of which most is the largest.
//
//go:noescape
func sumSixteen(sums *[together]Hash, messages *message, blocks *[together]uint32, most int)

// sumWide hashes the first n messages, unless they would leave too many lanes idle.
func sumWide(messages *[together]message, n int) bool {
	var blocks [together]uint32
	var most, all int
	for i := range n {
		b := messages[i].padded / sha256.BlockSize
		blocks[i], most, all = uint32(b), max(most, b), all+b
	}
	if all <= wideCost*most {
		return false
	}
	var sums [together]Hash
	sumSixteen(&sums, &messages[0], &blocks, most)
	for i := range n {
		messages[i].sum.Set(&sums[i])
		messages[i].sum = nil
	}
	return true
}
