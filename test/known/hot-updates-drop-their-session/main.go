// 15,000 Updates of a client with early commits queue for a document of 60 KB, and each raises a counter beside it. The cluster drops the session. With
// CONTROL=1 the document is small.
//
// Symptom: ^WRONG: on a healthy cluster 15000 Updates gave .*(ErrUnknownOutcome|ErrLost)
// Seconds: 40
// Pinned: 4
package main

import (
	"bytes"
	"context"
	"log"
	"sync"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	calls, size := 15_000, 60_000
	if rig.Control {
		size = 100
	}
	ctx := context.Background()
	rig.Up()
	client, other := rig.Open(lockledger.WithEarlyCommits()), rig.Open()
	_, err := other.Apply(ctx, lockledger.Put("doc", bytes.Repeat([]byte{'x'}, size)), lockledger.Add("count", 0))
	rig.Check(err)
	unrelated, err := client.Acquire(ctx, lockledger.Exclusive("unrelated"))
	rig.Check(err)
	locks := []lockledger.Lock{lockledger.Exclusive("doc"), lockledger.Exclusive("count")}
	call := func() error {
		return client.Update(ctx, func(tx *lockledger.Tx) error {
			tx.Set("count", rig.Raised(tx.Value("count")))
			return nil
		}, locks...)
	}
	began := time.Now()
	for wave := 1; wave <= 8 && time.Since(began) < time.Minute; wave++ {
		held, err := other.Acquire(ctx, locks...)
		rig.Check(err)
		var wg sync.WaitGroup
		var mu sync.Mutex
		got := map[string]int{}
		for range calls {
			wg.Go(func() {
				err := call()
				mu.Lock()
				defer mu.Unlock()
				got[rig.Kind(err)]++
			})
		}
		time.Sleep(time.Second)
		rig.Check(held.Release(ctx))
		wg.Wait()
		log.Printf("wave %d: %v", wave, got)
		if unrelated.Remaining() == 0 || got["nil"] != calls {
			rig.Wrong("on a healthy cluster %d Updates gave %v, and the client's unrelated lock %s", calls, got, rig.Kind(unrelated.Release(rig.Within(10*time.Second))))
		}
	}
	rig.Right("every call succeeded, and the unrelated lock lasted")
}
