package bench

import (
	"slices"

	"github.com/lockledger/lockledger/internal/hugepage"
)

const (
	// A collection scans every worker's stack, and stalls them all while it does.
	// Real clients are separate processes that each scan a few, so the heap gets
	// room in proportion to the workers, and collections get as rare as they get long.
	roomPerWorker = 128 << 10
	maxRoom       = 4 << 30
	// Go clears a whole allocation if any of it was used before, which makes it resident.
	piece = 16 << 20
)

// makeRoom returns ballast that is never touched. The collector waits for as much
// garbage again, which goes where the other half of these pieces were: on huge
// pages, or so wide a heap would cost a page fault for every third grant.
func makeRoom(workers int) [][]byte {
	pieces := make([][]byte, 2*min(int64(workers)*roomPerWorker, maxRoom)/piece)
	for i := range pieces {
		pieces[i] = hugepage.Make[byte](piece)
	}
	return slices.Clone(pieces[len(pieces)/2:])
}
