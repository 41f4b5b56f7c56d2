package gateway

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps workers' frames until a bundle takes them. Workers take turns, a frame each, so one that sends much waits alone.

var (
	// A worker's further frames wait while it has this much in uncertified bundles.
	maxCarried = load{frames: 64, bytes: 256 << 10}
	// An honest worker never has this much waiting, even if it has sent everything twice.
	maxQueued = load{frames: 1024, bytes: wire.MaxClientMessage}
)

// Once this many bytes wait in all, a worker that has more than its share of them loses its link.
const maxQueuedByAll = 256 << 20

// A frame is bulky if it is long, or if it has operations and its worker has just had a very long reply.
const (
	bulkyFrame = 256 << 10
	bulkyReply = 4 << 20
	// So many of the worker's frames with operations count as bulky after such a reply.
	bulkyAfterReply = 4
)

// A class is a line in which workers wait. A bundle takes from the first three in this order.
type class int

const (
	upkeep class = iota // frames that ask for no lock, and all those of a holder whose lease is in danger
	writes
	reads
	bulky // All workers share the links to the nodes, so only one of these is uncertified at a time.
	classes
)

type load struct{ frames, bytes int }

func (l *load) add(f *wire.Frame)    { l.frames, l.bytes = l.frames+1, l.bytes+f.Size() }
func (l *load) remove(f *wire.Frame) { l.frames, l.bytes = l.frames-1, l.bytes-f.Size() }

func (l *load) below(limit load) bool { return l.frames < limit.frames && l.bytes < limit.bytes }

// arrival is a frame that has passed Screen, with what its worker sent ahead of it.
type arrival struct {
	*wire.Frame
	macs  *wire.MACs
	await *wire.Await
	at    time.Duration
	class class // unless it is bulky
}

type turns struct {
	lines   [classes][]turn
	waiting [classes]int // the turns in each that are not void
	queued  load         // by all workers
	// stuck is set when a frame has to wait for a bundle to be certified.
	stuck bool
	op    wire.Op // scratch space
}

// A turn is void unless it is its worker's latest.
type turn struct {
	*worker
	number int
}

// classOf counts a first frame as a write, since one may wait behind it.
func (t *turns) classOf(f *wire.Frame) class {
	if f.Start != nil {
		return writes
	}
	c := upkeep
	_ = t.op.ReadEach(f.Ops, func() bool { // the rules run nothing after a broken operation either
		if t.op.Verb == wire.Open || slices.ContainsFunc(t.op.Claims, func(c wire.Claim) bool { return c.Mode == lock.Exclusive }) {
			c = writes
		} else if len(t.op.Claims) > 0 || t.op.Verb == wire.Peek || t.op.Verb == wire.IsOpen {
			c = reads
		}
		return c != writes
	})
	return c
}

func (t *turns) enqueue(w *worker, a arrival) {
	a.class = t.classOf(a.Frame)
	w.queue = append(w.queue, a)
	w.queued.add(a.Frame)
	if t.queued.add(a.Frame); a.class == writes {
		t.promote(w, writes)
	} else {
		t.list(w)
	}
}

// promote gives all of a worker's waiting frames at least this class, since none can pass those before it.
func (t *turns) promote(w *worker, to class) {
	for i := range w.queue {
		w.queue[i].class = min(w.queue[i].class, to)
	}
	t.list(w)
}

// list gives a worker a turn in the line of its next frame, if it can use one and has none there.
func (t *turns) list(w *worker) {
	if len(w.queue) == 0 {
		return
	}
	if !w.carried.below(maxCarried) {
		t.stuck = true
		return
	}
	next := w.queue[0]
	if next.Size() >= bulkyFrame || w.bulkyLeft > 0 && len(next.Ops) > 0 {
		next.class = bulky
	}
	if w.listed && w.class == next.class {
		return
	}
	t.unlist(w)
	w.listed, w.class = true, next.class
	t.lines[w.class], t.waiting[w.class] = append(t.lines[w.class], turn{w, w.turns}), t.waiting[w.class]+1
}

func (t *turns) unlist(w *worker) {
	if w.listed {
		w.listed, w.turns = false, w.turns+1
		t.waiting[w.class]--
		t.first(w.class)
	}
}

// first returns the worker whose turn it is in a line, or nil.
func (t *turns) first(c class) *worker {
	for line := &t.lines[c]; len(*line) > 0; (*line)[0], *line = (turn{}), (*line)[1:] {
		if next := (*line)[0]; next.number == next.turns {
			return next.worker
		}
	}
	return nil
}

// next takes a worker's next frame.
func (t *turns) next(w *worker) arrival {
	a := w.queue[0]
	if t.unlist(w); len(a.Ops) > 0 {
		w.bulkyLeft = max(w.bulkyLeft-1, 0)
	}
	w.queue = slices.Delete(w.queue, 0, 1)
	w.queued.remove(a.Frame)
	t.queued.remove(a.Frame)
	w.carried.add(a.Frame)
	t.list(w)
	return a
}

// listed counts the workers that have a turn.
func (t *turns) listed() int {
	return t.waiting[upkeep] + t.waiting[writes] + t.waiting[reads] + t.waiting[bulky]
}

func (t *turns) overfull(w *worker) bool {
	return !w.queued.below(maxQueued) || t.queued.bytes > maxQueuedByAll && w.queued.bytes >= maxQueuedByAll/max(t.listed(), 1)
}

// dropQueue also removes the void turns once they are most, since in an outage links come and go.
func (t *turns) dropQueue(w *worker) {
	t.queued = load{t.queued.frames - w.queued.frames, t.queued.bytes - w.queued.bytes}
	w.queue, w.queued = nil, load{}
	t.unlist(w)
	for c, line := range t.lines {
		if len(line) > 2*t.waiting[c] {
			t.lines[c] = slices.DeleteFunc(line, func(u turn) bool { return u.number != u.turns })
		}
	}
}
