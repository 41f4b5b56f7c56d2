// "hold" takes a lock with the default lease of 5 s, and dies. "wait" waits up to 40 s for that lock, while another worker reads another record.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	ctx := context.Background()
	if os.Args[1] == "hold" {
		rig.Must(rig.Worker().Acquire(ctx, lockledger.Exclusive("held")))
		rig.Cheat(true)
		os.Exit(0)
	}
	began, waiter, reader := time.Now(), rig.Worker(), rig.Worker()
	limited, cancel := context.WithTimeout(ctx, 40*time.Second)
	var err error
	go func() {
		_, err = waiter.Acquire(limited, lockledger.Exclusive("held"))
		cancel()
	}()
	var slowest time.Duration
	for ; limited.Err() == nil; time.Sleep(50 * time.Millisecond) {
		called := time.Now()
		rig.Must(reader.Get(ctx, "balance"))
		slowest = max(slowest, time.Since(called))
	}
	time.Sleep(50 * time.Millisecond)
	fmt.Fprintln(os.Stderr, "the waiter ended with:", err)
	fmt.Println(int(time.Since(began).Seconds()), slowest.Milliseconds())
}
