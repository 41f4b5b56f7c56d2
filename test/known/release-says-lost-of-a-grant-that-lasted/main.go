// A holder calls Release with seconds of its lease left, and an outage of 6 s delays the answer. It gives ErrLost.
// With CONTROL=1 the outage takes 1 s.
//
// Symptom: ^WRONG: Release was called with .* left, and gave ErrLost
// Seconds: 10
package main

import (
	"context"
	"errors"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	c, outage := rig.Deploy(3, 1), 6*time.Second
	if rig.Control {
		outage = time.Second
	}
	g := rig.Must(rig.Open().Acquire(context.Background(), ll.Exclusive("job")))
	c.Majority().Pause(outage)
	time.Sleep(50 * time.Millisecond)
	left := g.Remaining()
	if left < 2*time.Second {
		rig.Broken("the machine is too slow")
	}
	err := g.Release(context.Background())
	if errors.Is(err, ll.ErrLost) {
		rig.Wrong("Release was called with %.1f s of the grant left, and gave ErrLost", left.Seconds())
	}
	rig.Right("Release gave %v", err)
}
