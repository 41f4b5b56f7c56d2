// An Apply across shards waits behind a hold of 65 s, and then writes, though its limit is 54 s.
// CONTROL=1 keeps it within one shard.
//
// Symptom: ^WRONG: the Apply wrote after
// Seconds: 70
package main

import (
	"context"
	"errors"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	c, ctx := rig.Deploy(3, 2), context.Background()
	held, other := c.In(0, "held"), c.In(1, "other")
	if rig.Control {
		other = c.In(0, "other")
	}
	client, g := rig.Open(), rig.Must(rig.Open(ll.WithLease(time.Minute)).Acquire(ctx, ll.Exclusive(held)))
	time.AfterFunc(65*time.Second, func() { rig.Check(g.Release(ctx)) })
	began := time.Now()
	_, err := client.Apply(ctx, ll.Add(held, 1), ll.Add(other, 1), ll.Once("job"))
	if rig.Must(client.Get(ctx, other))[0] != nil {
		rig.Wrong("the Apply wrote after %.0f s, and gave %v", time.Since(began).Seconds(), err)
	}
	if !errors.Is(err, ll.ErrUnavailable) {
		rig.Broken("the Apply gave %v", err)
	}
	rig.Right("the Apply wrote nothing, and gave ErrUnavailable")
}
