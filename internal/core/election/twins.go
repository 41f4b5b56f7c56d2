package election

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file notices that two processes run with one coordinator's key. Each has its own boot number, and a process
// that has ended never speaks again. So a number that returns after another has replaced it shows two that are running.

const (
	// So many replaced processes are remembered, in case there are more than two.
	rememberedBoots = 4
	// A coordinator counts as running twice for this long after a process has returned, since nothing says when one ends.
	twinFor = 10 * time.Second
)

type twins struct {
	replaced [rememberedBoots]wire.Run // the latest first
	until    time.Duration
}

// hear is given the boot numbers of the last offer and of a new one.
func (t *twins) hear(was, is wire.Run, now time.Duration) {
	if was == is || was == 0 {
		return
	}
	if slices.Contains(t.replaced[:], is) {
		t.until = now + twinFor
	}
	copy(t.replaced[1:], t.replaced[:])
	t.replaced[0] = was
}

// RunsTwice reports whether two processes have lately taken turns to speak as the nth coordinator.
func (e *Election) RunsTwice(n int) bool { return e.view.Now() < e.candidates[n].twins.until }
