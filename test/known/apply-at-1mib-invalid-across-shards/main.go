// An Apply puts exactly 1 MiB and adds to a counter in another shard. It is called invalid.
// CONTROL=1 has the counter in the same shard.
//
// Symptom: ^WRONG: the Apply gave ErrInvalid
// Seconds: 5
// Deterministic: yes
package main

import (
	"errors"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	c := rig.Deploy(3, 2)
	steps := []ll.Step{ll.Add(c.In(1, "counter"), 1)}
	if rig.Control {
		steps[0] = ll.Add(c.In(0, "counter"), 1)
	}
	for i := range 16 {
		steps = append(steps, ll.Put(c.In(0, "document/%d", i), make([]byte, 64<<10)))
	}
	switch _, err := rig.Open().Apply(rig.Within(20*time.Second), steps...); {
	case errors.Is(err, ll.ErrInvalid):
		rig.Wrong("the Apply gave ErrInvalid: %v", err)
	case !errors.Is(err, ll.ErrTooLarge):
		rig.Check(err)
	}
	rig.Right("the Apply was saved, or refused as too large")
}
