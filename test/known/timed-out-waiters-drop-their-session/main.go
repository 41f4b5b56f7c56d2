// 1,000 calls of one client take turns on 16 documents of 60 KB, which nobody changes. Most time out together, and the cluster drops the
// session. With CLOSE=1 they have no deadline, and the client closes. With CONTROL=1 the documents are small.
//
// Symptom: ^WRONG: 4 s after all calls had ended on a healthy cluster
// Seconds: 30
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	calls, records, size, closes := 1000, 16, 60_000, os.Getenv("CLOSE") == "1"
	if rig.Control {
		size = 100
	}
	ctx := context.Background()
	rig.Up()
	client, other := rig.Open(lockledger.WithLease(20*time.Second)), rig.Open()
	var locks []lockledger.Lock
	for i := range records {
		name := fmt.Sprint("doc/", i)
		_, err := other.Apply(ctx, lockledger.Put(name, bytes.Repeat([]byte{'x'}, size)))
		rig.Check(err)
		locks = append(locks, lockledger.Exclusive(name))
	}
	unrelated, err := client.Acquire(ctx, lockledger.Exclusive("unrelated"))
	rig.Check(err)
	session := client.Session()
	for wave := 1; wave <= 8; wave++ {
		var wg sync.WaitGroup
		var mu sync.Mutex
		got := map[string]int{}
		for range calls {
			wg.Go(func() {
				ctx := ctx
				if !closes {
					ctx = rig.Within(2 * time.Second)
				}
				g, err := client.Acquire(ctx, locks...)
				if err == nil {
					select { // its work
					case <-time.After(20 * time.Millisecond):
					case <-ctx.Done():
					}
					err = g.Release(ctx)
				}
				mu.Lock()
				defer mu.Unlock()
				got[rig.Kind(err)]++
			})
		}
		if closes {
			time.Sleep(2 * time.Second)
			client.Close()
		}
		wg.Wait()
		time.Sleep(4 * time.Second)
		g, err := other.TryAcquire(rig.Within(10*time.Second), locks...)
		log.Printf("wave %d: %v; another client's try: %s; session %s, at first %s", wave, got, rig.Kind(err), client.Session(), session)
		if lost := !closes && unrelated.Remaining() == 0; lost || errors.Is(err, lockledger.ErrBusy) {
			rig.Wrong("4 s after all calls had ended on a healthy cluster, another client's try gave %s, and the unrelated lock %s", rig.Kind(err), rig.Kind(unrelated.Release(rig.Within(10*time.Second))))
		}
		rig.Check(err)
		rig.Check(g.Release(ctx))
		if closes {
			break
		}
	}
	rig.Right("the calls that gave up left nothing held, and cost no other lock")
}
