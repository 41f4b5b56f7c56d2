// Writes about 750 KB a second through one client, and small values through another, for 15 s.
package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	large, small, end := rig.Open(), rig.Open(), time.Now().Add(15*time.Second)
	var all sync.WaitGroup
	var slowest [5]time.Duration
	for i := range slowest {
		client, size, pause := large, 20000, 100*time.Millisecond
		if i == 0 {
			client, size, pause = small, 10, 10*time.Millisecond
		}
		all.Go(func() {
			for ; time.Now().Before(end); time.Sleep(pause) {
				began := time.Now()
				rig.Must(client.Apply(context.Background(), ll.Put(fmt.Sprint("record/", i), make([]byte, size))))
				slowest[i] = max(slowest[i], time.Since(began))
			}
		})
	}
	all.Wait()
	fmt.Println("the slowest calls took", slowest)
}
