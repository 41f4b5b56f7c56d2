// Shard 1 is down, and new clients want only a record of shard 0. About half of them cannot open.
// CONTROL=1 leaves the shard up.
//
// Symptom: ^WRONG: [0-9]+ of 24 clients could not open
// Seconds: 20
package main

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	c, old := rig.Deploy(3, 2), rig.Open()
	name := c.In(0, "acct")
	rig.Must(old.Apply(rig.Within(10*time.Second), ll.Put(name, []byte("100"))))
	if !rig.Control {
		c.Witnesses[1].Kill()
	}
	time.Sleep(time.Second)
	var failed atomic.Int64
	var all sync.WaitGroup
	for range 24 {
		all.Go(func() {
			client, err := ll.Open(context.Background(), "worker", rig.Quiet)
			if err != nil {
				failed.Add(1)
				rig.Say("%v", err)
				return
			}
			rig.Must(client.Get(rig.Within(10*time.Second), name))
		})
	}
	all.Wait()
	rig.Must(old.Get(rig.Within(5*time.Second), name))
	if failed.Load() > 0 {
		rig.Wrong("%d of 24 clients could not open, though their record's shard serves", failed.Load())
	}
	rig.Right("every new client read the record")
}
