// For 30 s, a worker reads a record of shard 0, with a deadline of 1 s. It prints in how many of those seconds a read was answered.
package main

import (
	"context"
	"fmt"
	"time"

	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	ctx := context.Background()
	reader, name := rig.Worker(), "a"
	for reader.ShardOf(name) != reader.Shard(0) {
		name += "a"
	}
	rig.Must(reader.Get(ctx, name))
	rig.Cheat(true)
	time.Sleep(2 * time.Second)
	served := 0
	for range 30 {
		second, cancel := context.WithTimeout(ctx, time.Second)
		if _, err := reader.Get(second, name); err == nil {
			served++
		}
		<-second.Done()
		cancel()
	}
	fmt.Println(served)
}
