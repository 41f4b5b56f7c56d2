// A worker behind the gateway makes three reads, 20 ms apart, and does so 20 times. It prints how many took over 80 ms.
package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	ctx := context.Background()
	c := rig.Must(lockledger.Open(ctx, "c/worker", lockledger.WithGateways(strings.TrimSpace(string(rig.Must(os.ReadFile("c/gateways")))))))
	rig.Must(c.Get(ctx, "balance"))
	rig.Cheat(true)
	var late atomic.Int32
	read := func() {
		began := time.Now()
		if rig.Must(c.Get(ctx, "balance")); time.Since(began) > 80*time.Millisecond {
			late.Add(1)
		}
		fmt.Fprint(os.Stderr, time.Since(began).Round(time.Millisecond), " ")
	}
	for range 20 {
		var three sync.WaitGroup
		for range 3 {
			three.Go(read)
			time.Sleep(20 * time.Millisecond)
		}
		three.Wait()
		time.Sleep(100 * time.Millisecond)
	}
	rig.Cheat(false)
	rig.Must(c.Get(ctx, "balance"))
	rig.Check(c.Close())
	fmt.Fprintln(os.Stderr)
	fmt.Println(late.Load())
}
