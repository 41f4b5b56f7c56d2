// A call with no deadline is made 5 s before the end of an outage of 34 s, while another has waited from its start.
// It gives up within seconds. CONTROL=1 leaves the other call out.
//
// Symptom: ^WRONG: a call without a deadline gave up after only
// Seconds: 45
package main

import (
	"context"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	c, client, ctx := rig.Deploy(3, 1), rig.Open(), context.Background()
	rig.Must(client.Apply(ctx, ll.Add("a", 1)))
	time.Sleep(7 * time.Second) // until the client has nothing more to say
	c.Majority().Pause(34 * time.Second)
	time.Sleep(50 * time.Millisecond)
	if !rig.Control {
		go func() { _, _ = client.Get(ctx, "unrelated") }()
	}
	time.Sleep(29 * time.Second)
	began := time.Now()
	_, err := client.Apply(ctx, ll.Add("a", 1))
	took := time.Since(began).Round(time.Millisecond)
	if err != nil && took < 25*time.Second {
		rig.Wrong("a call without a deadline gave up after only %v: %v", took, err)
	}
	rig.Right("the call gave %v after %v", err, took)
}
