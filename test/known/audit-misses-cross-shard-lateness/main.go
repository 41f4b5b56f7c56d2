// Makes 100 transfers, one after another, and prints the microseconds that the fastest took.
package main

import (
	"context"
	"fmt"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	client := rig.Open()
	defer client.Close()
	c, fastest := rig.Cluster{Witnesses: make([]rig.Nodes, 4)}, time.Hour
	for i := range 100 {
		var steps []ll.Step
		for shard, amount := range []int64{-3, 1, 1, 1} {
			name := c.In(shard, "acct/%d", i) // new ones each time, so nothing waits for a lock
			if rig.Control {
				name = "{bank}" + name
			}
			steps = append(steps, ll.Add(name, amount))
		}
		began := time.Now()
		rig.Must(client.Apply(context.Background(), steps...))
		fastest = min(fastest, time.Since(began))
		time.Sleep(30 * time.Millisecond)
	}
	fmt.Println(fastest.Microseconds())
}
