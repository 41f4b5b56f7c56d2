package agent

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// maxDesks bounds how many goroutines each delivery wakes.
	maxDesks = 8
	// With proofs, more answers than this would outgrow the processor's cache before they were written.
	callsPerWrite = 128
	// Another clerk is woken only for this many calls, since that costs as much as a few of them.
	callsPerClerk = 24
)

// desk finishes the calls of some tables in lots, and then gives each of their links all its answers in one write. It never waits for a caller.
type desk struct {
	office *desks

	// Under the office's mutex.
	work
	due bool // it is in the queue, or a clerk is at it
}

// work is what a desk has been given.
type work struct {
	writes, reads []*call // that have been notified
	unsent        []*link
}

func (w *work) size() int { return len(w.writes) + len(w.reads) + len(w.unsent) }

// desks are served by clerks, which are goroutines. One is enough for a few calls at any number of desks.
type desks struct {
	all  []desk
	last atomic.Uint32
	wake chan struct{} // has an item for each clerk that is to start

	mu      sync.Mutex
	queue   []*desk
	waiting int // items of work that no clerk has taken
	busy    int // clerks
	stopped bool
}

func (ds *desks) start() {
	ds.all = make([]desk, min(runtime.GOMAXPROCS(0), maxDesks))
	ds.wake = make(chan struct{}, len(ds.all))
	for i := range ds.all {
		ds.all[i].office = ds
		go func() {
			for c := new(clerk); ; c.serve(ds) {
				if _, open := <-ds.wake; !open {
					return
				}
			}
		}()
	}
}

func (ds *desks) stop() {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if !ds.stopped {
		ds.stopped = true
		close(ds.wake)
	}
}

func (ds *desks) next() *desk { return &ds.all[int(ds.last.Add(1))%len(ds.all)] }

func (d *desk) post(c *call) {
	if c.writes {
		put(d, &d.writes, c)
	} else {
		put(d, &d.reads, c)
	}
}

func (d *desk) send(l *link) { put(d, &d.unsent, l) }

func put[T any](d *desk, list *[]T, item T) {
	ds := d.office
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if *list = append(*list, item); !d.due {
		d.due, ds.queue = true, append(ds.queue, d)
	}
	if ds.waiting++; len(ds.queue) > 0 && ds.busy < len(ds.all) && ds.waiting > ds.busy*callsPerClerk && !ds.stopped {
		ds.busy++
		ds.wake <- struct{}{}
	}
}

// clerk has only room.
type clerk struct {
	work
	spare []byte
}

// serve returns once no desk is in the queue.
func (c *clerk) serve(ds *desks) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for len(ds.queue) > 0 {
		d := ds.queue[0]
		ds.queue = slices.Delete(ds.queue, 0, 1)
		ds.waiting -= len(d.writes) + len(d.reads)
		c.writes, d.writes = d.writes, c.writes[:0]
		c.reads, d.reads = d.reads, c.reads[:0]
		ds.mu.Unlock()
		// Others wait for a writer, so it goes first.
		c.finish(d, c.writes)
		c.finish(d, c.reads)
		c.flush(d)
		ds.mu.Lock()
		if d.due = d.size() > 0; d.due {
			ds.queue = append(ds.queue, d)
		}
	}
	ds.busy--
}

func (c *clerk) finish(d *desk, calls []*call) {
	for lot := range slices.Chunk(calls, callsPerWrite) {
		now := readClocks()
		for _, k := range lot {
			k.table.mu.Lock()
			k.look(now)
			k.table.mu.Unlock()
		}
		if len(lot) == callsPerWrite {
			c.flush(d)
		}
	}
	clear(calls)
}

func (c *clerk) flush(d *desk) {
	d.office.mu.Lock()
	d.office.waiting -= len(d.unsent)
	c.unsent, d.unsent = d.unsent, c.unsent[:0]
	d.office.mu.Unlock()
	for _, l := range c.unsent {
		c.spare = l.flush(c.spare)
	}
	clear(c.unsent)
}
