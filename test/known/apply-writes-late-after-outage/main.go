// An Apply within one shard waits behind a hold of 75 s, and most witnesses are paused for 65 s of that.
// It then writes, though its limit is 54 s. CONTROL=1 pauses none.
//
// Symptom: ^WRONG: the Apply wrote after
// Seconds: 80
package main

import (
	"context"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	c, ctx := rig.Deploy(3, 1), context.Background()
	client, g := rig.Open(), rig.Must(rig.Open(ll.WithLease(5*time.Minute)).Acquire(ctx, ll.Exclusive("a")))
	if !rig.Control {
		time.AfterFunc(2*time.Second, func() { c.Majority().Pause(65 * time.Second) })
	}
	time.AfterFunc(75*time.Second, func() { rig.Check(g.Release(ctx)) })
	began := time.Now()
	_, err := client.Apply(ctx, ll.Once("job"), ll.Add("a", 1))
	if rig.Must(client.Get(rig.Within(time.Minute), "a"))[0] != nil {
		rig.Wrong("the Apply wrote after %.0f s, and gave %v", time.Since(began).Seconds(), err)
	}
	rig.Right("the Apply wrote nothing, and gave %v", err)
}
