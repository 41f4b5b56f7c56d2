// Offers 4,000 jobs a second, of which one in ten writes. It makes the file "warm" after 4 s, and judges the next 12.
package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func job(client *ll.Client) error {
	ctx, i, write := rig.Within(time.Second), rand.IntN(3_000_000), rand.IntN(10) == 0
	a, b := fmt.Sprint("acct/", i), fmt.Sprint("acct/", i+1)
	locks := []ll.Lock{ll.Shared(a)}
	if write {
		locks = []ll.Lock{ll.Exclusive(a), ll.Exclusive(b)}
	}
	g, err := client.Acquire(ctx, locks...)
	if err != nil {
		return err
	}
	if !write {
		return g.Release(ctx)
	}
	g.Set(a, make([]byte, 128))
	g.Set(b, make([]byte, 128))
	return g.Commit(ctx)
}

func main() {
	client := rig.Open()
	var failed atomic.Int64
	go func() {
		for began, n := time.Now(), 0; ; time.Sleep(time.Millisecond) {
			for ; n < int(time.Since(began).Seconds()*4000); n++ {
				go func() {
					if job(client) != nil {
						failed.Add(1)
					}
				}()
			}
		}
	}()
	time.Sleep(4 * time.Second)
	if failed.Load() > 0 {
		rig.Broken("%d calls failed before the fault", failed.Load())
	}
	rig.Check(os.WriteFile("warm", nil, 0o600))
	time.Sleep(12 * time.Second)
	if failed.Load() >= 100 {
		rig.Wrong("%d of 48,000 calls failed, though a majority was up", failed.Load())
	}
	rig.Right("%d of 48,000 calls failed", failed.Load())
}
