package agent

import (
	"context"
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
)

// desk finishes the calls of some tables in lots, and then gives each of their links all its answers in one write. It never waits for a caller.
type desk struct {
	wake    chan struct{}
	flushed []*link // these two are only room
	spare   []byte

	mu            sync.Mutex
	writes, reads []*call // that have been notified
	unsent        []*link
}

type desks struct {
	all  []desk
	last atomic.Uint32
	stop context.CancelFunc
}

func (ds *desks) start() {
	var running context.Context
	running, ds.stop = context.WithCancel(context.Background())
	ds.all = make([]desk, min(runtime.GOMAXPROCS(0), maxDesks))
	for i := range ds.all {
		ds.all[i].wake = make(chan struct{}, 1)
		go ds.all[i].run(running.Done())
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
	d.mu.Lock()
	*list = append(*list, item)
	first := len(*list) == 1
	d.mu.Unlock()
	if first {
		signal(d.wake)
	}
}

// swap returns a list, and leaves the last lot's room in its place.
func swap[T any](d *desk, list *[]T, last []T) (lot []T) {
	d.mu.Lock()
	defer d.mu.Unlock()
	lot, *list = *list, last[:0]
	return lot
}

func (d *desk) run(done <-chan struct{}) {
	var writes, reads []*call
	for {
		select {
		case <-d.wake:
		case <-done:
			return
		}
		// Others wait for a writer, so it goes first.
		writes, reads = swap(d, &d.writes, writes), swap(d, &d.reads, reads)
		d.finish(writes)
		d.finish(reads)
		d.flush()
		clear(writes)
		clear(reads)
	}
}

func (d *desk) finish(calls []*call) {
	for lot := range slices.Chunk(calls, callsPerWrite) {
		now := readClocks()
		for _, c := range lot {
			c.table.mu.Lock()
			c.look(now)
			c.table.mu.Unlock()
		}
		if len(lot) == callsPerWrite {
			d.flush()
		}
	}
}

func (d *desk) flush() {
	d.flushed = swap(d, &d.unsent, d.flushed)
	for _, l := range d.flushed {
		d.spare = l.flush(d.spare)
	}
	clear(d.flushed)
}
