// An add holds its record in shard 0, and is first in the queue for one in shard 1, ahead of a Go call. Shard 1 is down
// for 40 s, and the Go call is then served first. With CONTROL=1 it is down for 10 s.
//
// Symptom: ^WRONG: the later call was served first
// Seconds: 60
package main

import (
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	c := rig.Deploy(3, 2)
	healthy, dead, ctx := c.In(0, "fees"), c.In(1, "acct"), rig.Within(2*time.Minute)
	held := rig.Must(rig.Open(lockledger.WithLease(5*time.Minute)).Acquire(ctx, lockledger.Exclusive(dead)))
	go func() { rig.Must(rig.Run("add", healthy, "1", dead, "1")) }()
	time.Sleep(3 * time.Second)
	later := make(chan []byte)
	go func() { later <- rig.Must(rig.Open().Get(ctx, dead))[0] }()
	time.Sleep(3 * time.Second)

	outage := 40 * time.Second
	if rig.Control {
		outage = 10 * time.Second
	}
	c.Witnesses[1].Kill()
	time.Sleep(outage)
	c.Witnesses[1].Start()
	c.AwaitServing()
	time.Sleep(3 * time.Second)
	rig.Check(held.Release(ctx))
	if <-later == nil {
		rig.Wrong("the later call was served first")
	}
	rig.Right("add kept its place")
}
