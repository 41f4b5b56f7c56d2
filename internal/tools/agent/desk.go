package agent

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
)

// maxDesks bounds how many goroutines each delivery wakes.
const maxDesks = 8

// desk finishes the calls of some tables in lots, and then gives each of their links all its answers in one write. It never waits for a caller.
type desk struct {
	wake chan struct{}

	mu       sync.Mutex
	notified []*call
	unsent   []*link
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

func (d *desk) post(c *call) { put(d, &d.notified, c) }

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
	clear(last)
	d.mu.Lock()
	defer d.mu.Unlock()
	lot, *list = *list, last[:0]
	return lot
}

func (d *desk) run(done <-chan struct{}) {
	var calls []*call
	var links []*link
	var spare []byte
	for {
		select {
		case <-d.wake:
		case <-done:
			return
		}
		if calls = swap(d, &d.notified, calls); len(calls) > 0 {
			now := readClocks()
			for _, c := range calls {
				c.table.mu.Lock()
				c.look(now)
				c.table.mu.Unlock()
			}
		}
		links = swap(d, &d.unsent, links)
		for _, l := range links {
			spare = l.flush(spare)
		}
	}
}
