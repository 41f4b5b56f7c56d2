//go:build !purego

package sig

import (
	"crypto/sha256"

	"golang.org/x/sys/cpu"
)

// This file hashes sixteen messages at once, one in each lane of AVX-512. See journal/replay-in-a-burst.md.

var hashesWide = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

// All lanes cost as much as about this many blocks in pairs.
const wideCost = 8

// sumSixteen gives the SHA-256 of messages that their tails pad to so many blocks each. It reads the most blocks of all.
//
//go:noescape
func sumSixteen(sums *[together]Hash, messages *[together]*byte, blocks *[together]uint32, most int, tails *tails)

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
	var rooms [together]*byte
	for i := range rooms {
		rooms[i] = &messages[i].room[0]
	}
	sumSixteen(&sums, &rooms, &blocks, most, &noTails)
	for i := range n {
		messages[i].sum.Set(&sums[i])
		messages[i].sum = nil
	}
	return true
}

// sumWideInPlace hashes the first messages, and returns the rest.
func sumWideInPlace(messages []InPlace) []InPlace {
	var sums [together]Hash
	var places [together]*byte
	n := min(len(messages), together)
	for i := range places {
		places[i] = &messages[min(i, n-1)].Bytes[0]
	}
	sumSixteen(&sums, &places, &[together]uint32{2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2}, 2, &inPlace)
	for i := range n {
		messages[i].Sum.Set(&sums[i])
	}
	return messages[n:]
}
