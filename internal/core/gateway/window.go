package gateway

import "time"

// Nothing can pass a bundle that has left. So under overload requests wait here, where renewals, releases and pleas can pass them.

const (
	leastWindow, firstWindow = 4 << 10, 64 << 10
	// About 64 writes always fit.
	leastWrites = 24 << 10
)

// window limits the requests in uncertified bundles.
type window struct {
	open  [classes]int // bytes in those
	best  [2]int
	span  time.Duration
	path  time.Duration // a round without queues
	moved time.Duration // when a bundle was last certified
}

func (w *window) all() int { return w.open[upkeep] + w.open[writes] + w.open[reads] }

// hasRoom counts only writes against writes, so that no reads keep one from the witnesses.
// Upkeep has a window too, since every worker may be pleading, and the pleas wait behind all that has left.
func (w *window) hasRoom(c class) bool {
	size := max(w.best[0], w.best[1])
	if size == 0 {
		size = firstWindow
	}
	return c == upkeep && w.open[upkeep] < size || c == writes && w.open[writes] < max(size, leastWrites) || w.all() < size
}

// certified is given a bundle's round, and the shortest of late.
func (w *window) certified(b *bundle, now, path time.Duration) {
	for c, bytes := range b.bytes {
		w.open[c] -= bytes
	}
	w.moved = now
	// In a lasting overload even the shortest round has the window's own queue in it, and the window would grow without end.
	if w.path == 0 || path < w.path || b.ahead < leastWindow {
		w.path = path
	}
	if now/windowSpan != w.span {
		w.span, w.best = now/windowSpan, [2]int{leastWindow, w.best[0]}
	}
	w.best[0] = max(w.best[0], int(time.Duration(b.behind)*(windowTime+2*w.path)/max(now-b.at, 1)))
}
