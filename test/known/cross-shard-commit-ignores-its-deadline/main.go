// Most witnesses pause for 40 s under a Commit across shards, which has 90 s to go and a lease of two minutes.
// It gives up early, by the deadline of its Acquire. CONTROL=1 keeps it within one shard.
//
// Symptom: ^WRONG: Commit gave up after
// Seconds: 45
package main

import (
	"context"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	c := rig.Deploy(3, 2)
	a, b := c.In(0, "a"), c.In(1, "b")
	if rig.Control {
		b = c.In(0, "b")
	}
	g := rig.Must(rig.Open(ll.WithLease(2*time.Minute)).Acquire(context.Background(), ll.Exclusive(a), ll.Exclusive(b)))
	g.Set(a, []byte("1"))
	g.Set(b, []byte("1"))
	c.Majority().Pause(40 * time.Second)
	time.Sleep(200 * time.Millisecond)
	ctx, began := rig.Within(90*time.Second), time.Now()
	err := g.Commit(ctx)
	if err != nil && ctx.Err() == nil {
		rig.Wrong("Commit gave up after %.0f s of its 90: %v", time.Since(began).Seconds(), err)
	}
	rig.Check(err)
	rig.Right("Commit waited out the outage")
}
