// Holds a lock, and writes three times.
package main

import (
	"context"
	"fmt"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	client, ctx, records := rig.Open(), context.Background(), 16
	if rig.Control {
		records = 4
	}
	held := rig.Must(client.Acquire(ctx, ll.Exclusive("held")))
	var puts []ll.Step
	for i := range records {
		puts = append(puts, ll.Put(fmt.Sprint("big/", i), make([]byte, ll.MaxValue)))
	}
	time.Sleep(700 * time.Millisecond)
	began := time.Now()
	for range 3 {
		rig.Must(client.Apply(ctx, puts...))
	}
	took := time.Since(began).Round(time.Millisecond)
	if time.Sleep(3 * time.Second); held.Remaining() == 0 {
		rig.Wrong("the lock was lost during three writes of %d KiB, which took %v", records*64, took)
	}
	rig.Right("the lock was kept; three writes of %d KiB took %v", records*64, took)
}
