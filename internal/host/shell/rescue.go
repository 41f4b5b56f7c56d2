package shell

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// This file keeps the leases of a program that has seconds of goroutines waiting to run. A goroutine that the network
// wakes joins the end of Go's queue, and only one that a timer wakes runs next. So timers wake rescuers, which read
// a client's links and take its turn in the place of those that wait. See journal/starved-holder.md.

const (
	// A rescue takes three looks, and a lease that needs one lasts for about twelve.
	looksPerLease = 20
	// Another timer can push a rescuer to the queue's end too. The next tick then goes to another.
	rescuerCount = 16
)

// Lessee is a client's core. A rescuer may take its turn.
type Lessee interface {
	// TrustedUntil is when its locks are lost, by Now, unless they are renewed. Any goroutine may call it.
	TrustedUntil() time.Duration
}

// rescuers serve all clients, since it is the process that starves.
var rescuers rescueCrew

type rescueCrew struct {
	mu      sync.Mutex
	clients map[*Loop]Lessee
	every   time.Duration
	ticker  *time.Ticker
	stop    chan struct{}
	queued  atomic.Bool // a goroutine that was sent to the end of Go's queue is still there
}

// watch starts the crew for the first client. The last one's leave ends it.
func (c *rescueCrew) watch(l *Loop, core Lessee) (leave func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if every := l.shell.Lease / looksPerLease; len(c.clients) == 0 {
		c.clients, c.every, c.ticker, c.stop = map[*Loop]Lessee{}, every, time.NewTicker(every), make(chan struct{})
		for range rescuerCount {
			go c.serve(c.ticker.C, c.stop)
		}
	} else if every < c.every {
		c.every = every
		c.ticker.Reset(every)
	}
	c.clients[l] = core
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if delete(c.clients, l); len(c.clients) == 0 {
			c.ticker.Stop()
			close(c.stop)
		}
	}
}

func (c *rescueCrew) serve(ticks <-chan time.Time, stop <-chan struct{}) {
	for {
		select {
		case <-ticks:
		case <-stop:
			return
		}
		if late := c.late(); len(late) > 0 && c.starved() {
			for _, l := range late {
				l.rescue()
			}
		}
	}
}

// late lists the clients that have missed a renewal. One is sent at least every fifth of the lease, and trusted for nine tenths.
func (c *rescueCrew) late() (late []*Loop) {
	now := Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for l, core := range c.clients {
		if left := core.TrustedUntil() - now; left > 0 && left < l.shell.Lease*2/3 {
			late = append(late, l)
		}
	}
	return late
}

// starved tells a long queue from an outage, in which a rescue would only cost thousands of clients their time.
func (c *rescueCrew) starved() bool {
	if c.queued.Swap(true) {
		return true
	}
	go func() {
		runtime.Gosched()
		c.queued.Store(false)
	}()
	return false
}

// rescue does what the loop's goroutines are waiting to do. It leaves alone whatever one of them has begun.
func (l *Loop) rescue() {
	links := l.shared.list()
	for _, k := range links {
		if k.reading.TryLock() {
			k.readNow()
			k.reading.Unlock()
		}
	}
	if l.inbox.seize() {
		l.visit()
	}
	for _, k := range links {
		k.flush()
	}
}

// sharedLinks are those that rescuers may read.
type sharedLinks struct {
	mu    sync.Mutex
	links []*link
}

func (s *sharedLinks) list() []*link {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.links)
}

func (s *sharedLinks) add(k *link) (remove func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.links = append(s.links, k)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.links = slices.DeleteFunc(s.links, func(other *link) bool { return other == k })
	}
}

// readShared is read for a link to a server. It waits outside TLS, whose lock would keep rescuers out.
func (k *link) readShared() {
	defer k.loop.shared.add(k)()
	try := func(uintptr) bool {
		k.reading.Lock()
		defer k.reading.Unlock()
		return k.readNow()
	}
	for k.ctx.Err() == nil {
		if err := k.conn.socket.raw.Read(try); err != nil {
			k.cancel(err)
		}
	}
}

// readNow brings the core what has come, and reports whether anything had. The caller holds reading.
func (k *link) readNow() bool {
	if k.ctx.Err() != nil {
		return true
	}
	var err error
	k.lot, err = k.gather(k.lot[:0], readAheadBytes, false)
	c, dry := k.conn, errors.Is(err, errDry)
	if c.socket.took {
		k.noteArriving(c.receiving.midway() || len(k.lot) == 0)
	}
	if k.loop.bring(k.lot); !dry {
		k.cancel(err)
	}
	return c.socket.took || !dry
}
