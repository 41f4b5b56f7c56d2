// A worker reads for 15 s, and leaves the cheat running. It prints the time that it spent in calls of over 500 ms.
package main

import (
	"context"
	"fmt"
	"time"

	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	ctx := context.Background()
	reader := rig.Worker()
	rig.Cheat(true)
	time.Sleep(time.Second)
	limited, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	var stalled time.Duration
	for ; limited.Err() == nil; time.Sleep(5 * time.Millisecond) {
		began := time.Now()
		if _, _ = reader.Get(limited, "balance"); time.Since(began) > 500*time.Millisecond {
			stalled += time.Since(began)
		}
	}
	fmt.Println(stalled.Milliseconds())
}
