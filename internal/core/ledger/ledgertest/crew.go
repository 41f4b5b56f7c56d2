package ledgertest

import (
	"sync"
	"sync/atomic"
)

// Crew is a ledger.Crew that changes the number of lanes with each batch, however small, and runs them on goroutines.
type Crew struct{ batches atomic.Int32 }

// Lanes implements ledger.Crew.
func (c *Crew) Lanes(int) int { return 1 + int(c.batches.Add(1))%4 }

// Each implements ledger.Crew.
func (*Crew) Each(n int, do func(int)) {
	var running sync.WaitGroup
	for i := range n {
		running.Go(func() { do(i) })
	}
	running.Wait()
}
