// Writes the records with the argument "fill", and otherwise reads them for 25 s while it holds a lock.
package main

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	client, ctx, readers := rig.Open(), context.Background(), 100
	if rig.Control {
		readers = 4
	}
	if os.Args[1] == "fill" {
		for i := range readers {
			rig.Must(client.Apply(ctx, ll.Put(fmt.Sprint("big/", i), make([]byte, ll.MaxValue))))
		}
		return
	}
	g := rig.Must(client.Acquire(ctx, ll.Exclusive("held")))
	var done, failed atomic.Int64
	for i := range readers {
		go func() {
			for {
				if _, err := client.Get(rig.Within(10*time.Second), fmt.Sprint("big/", i)); err == nil {
					done.Add(1)
				} else {
					failed.Add(1)
				}
			}
		}()
	}
	time.Sleep(25 * time.Second)
	verdict, lost := rig.Right, g.Remaining() == 0
	if lost || failed.Load() > 0 {
		verdict = rig.Wrong
	}
	verdict("%d readers got %d MiB of the 298 that the link carries; %d calls failed; lock lost: %v", readers, done.Load()/16, failed.Load(), lost)
}
