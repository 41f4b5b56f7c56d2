package lockledger

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A select on a call's context and its event is the largest cost of a busy client. So such a client's calls first doze:
// they wait for the event alone, and one timer looks at all their contexts. The timer only rouses a call, which then
// waits in the usual way. journal/client-waits.md has the figures.

const (
	// The timer looks this often, so a call that dozes notices this much later that it is cancelled.
	watchEvery = 10 * time.Millisecond
	// A call is roused after so many looks, so that a long wait costs nothing.
	maxLooks = 25
	// A client is busy if so many waits begin within watchEvery.
	busyWaits = 64
)

// A bell is borrowed for one doze. Whoever takes it from the grant rings it, once.
var bells = sync.Pool{New: func() any { return new(sync.Cond) }}

// doze reports whether the next event came before the call was roused. It waits only if the
// client is busy, and for at most half of the time to the context's deadline, which so is met exactly.
func (g *Grant) doze(ctx context.Context) (heard bool) {
	d := dozer{grant: g, done: ctx.Done(), number: g.dozes.Load(), looks: maxLooks}
	if deadline, ok := ctx.Deadline(); ok {
		d.looks = int32(min(max(time.Until(deadline)/2/watchEvery, 0), maxLooks))
	}
	if d.looks == 0 || !g.client.watch.admit(d) {
		return false
	}
	g.mu.Lock()
	if g.unheard == 0 {
		bell, _ := bells.Get().(*sync.Cond)
		bell.L, g.bell = &g.mu, bell
		bell.Wait()
		bell.L = nil
		bells.Put(bell)
	}
	if heard = g.unheard > 0; heard {
		g.unheard--
	}
	g.mu.Unlock()
	g.dozes.Add(1)
	return heard
}

// rouse ends the grant's doze, if it has one. A doze that has yet to begin is roused at the next look.
func (g *Grant) rouse() {
	g.mu.Lock()
	bell := g.bell
	g.bell = nil
	g.mu.Unlock()
	if bell != nil {
		bell.Signal()
	}
}

// dozer is one doze of a grant.
type dozer struct {
	grant  *Grant
	done   <-chan struct{}
	number uint32 // the grant's dozes before it
	looks  int32  // that are left
}

func (d dozer) over() bool { return d.grant.dozes.Load() != d.number }

// look rouses a call whose context has ended, or that has dozed for long enough.
func (d *dozer) look() {
	select {
	case <-d.done:
	default:
		if d.looks--; d.looks > 0 {
			return
		}
	}
	d.grant.rouse()
}

// watch has a client's dozers. Its timer is apart from the sessions, which a coordinator can keep busy.
type watch struct {
	mu      sync.Mutex
	waits   uint
	counted time.Time // when waits was last a multiple of busyWaits
	busy    bool
	running bool    // the timer is set, or its function is running
	fresh   []dozer // since the last look
	dozers  []dozer // only the timer's function touches these
}

// admit counts a wait, and reports whether it may doze.
func (w *watch) admit(d dozer) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.waits++; w.waits%busyWaits == 0 {
		now := time.Now()
		w.busy, w.counted = now.Sub(w.counted) < watchEvery, now
	}
	if !w.busy {
		return false
	}
	if w.fresh = append(w.fresh, d); !w.running {
		w.running = true
		time.AfterFunc(watchEvery, w.look)
	}
	return true
}

func (w *watch) look() {
	w.mu.Lock()
	w.dozers = append(w.dozers, w.fresh...)
	clear(w.fresh)
	w.fresh = w.fresh[:0]
	w.mu.Unlock()
	w.dozers = slices.DeleteFunc(w.dozers, dozer.over)
	for i := range w.dozers {
		w.dozers[i].look()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.running = len(w.dozers)+len(w.fresh) > 0; w.running {
		time.AfterFunc(watchEvery, w.look)
	} else {
		w.busy = false
	}
}
