package dataset

import (
	"sync"
	"time"
)

const (
	// This keeps a few MiB in flight, which fills batches without starving other clients.
	mostInFlight = 32
	// A request that takes longer shows a full link, on which the lease's renewals wait as long.
	quick = time.Second
)

// pace has as many requests in flight as end quickly, so that it fits any link.
type pace struct {
	turns chan struct{}
	mu    sync.Mutex
	limit int
}

func newPace() *pace {
	p := &pace{turns: make(chan struct{}, mostInFlight), limit: 1}
	p.turns <- struct{}{}
	return p
}

func (p *pace) begin() { <-p.turns }

// end follows each begin.
func (p *pace) end(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	before := p.limit
	if took < quick {
		p.limit = min(before+1, mostInFlight)
	} else {
		p.limit = max(before-1, 1)
	}
	for range 1 + p.limit - before {
		p.turns <- struct{}{}
	}
}
