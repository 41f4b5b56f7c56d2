// A program starts calls faster than its one core can run them, so its client's own goroutines wait behind them for a lease.
// A lock that it holds is lost. With CONTROL=1 it has no more than 1,000 calls under way.
//
// Symptom: ^WRONG: the lock was lost
// Seconds: 25
// Pinned: 1
package main

import (
	"context"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	rig.Up("--witnesses", "3")
	client := rig.Open(lockledger.WithLease(2 * time.Second))
	held := rig.Must(client.Acquire(context.Background(), lockledger.Exclusive("books")))
	calls := make(chan struct{}, 50_000)
	if rig.Control {
		calls = make(chan struct{}, 1000)
	}
	for range 100 {
		go func() {
			for {
				calls <- struct{}{}
				go func() {
					for began := time.Now(); time.Since(began) < 100*time.Microsecond; {
						continue // the program's own work on a job
					}
					ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
					defer cancel()
					_, _ = client.Get(ctx, "rate") // most are bound to fail
					<-calls
				}()
			}
		}()
	}
	select {
	case <-held.Lost():
		rig.Wrong("the lock was lost, with %d calls under way", len(calls))
	case <-time.After(15 * time.Second):
		rig.Right("the lock was kept")
	}
}
