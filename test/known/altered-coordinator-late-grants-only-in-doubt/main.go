// Twenty times, one worker holds a record for 100 ms while another waits. It prints how many grants came over 200 ms after the release was answered.
package main

import (
	"context"
	"fmt"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	ctx := context.Background()
	holder, waiter := rig.Worker(), rig.Worker()
	rig.Cheat(true)
	late := 0
	for range 20 {
		g, released := rig.Must(holder.Acquire(ctx, lockledger.Exclusive("balance"))), make(chan time.Time, 1)
		time.AfterFunc(100*time.Millisecond, func() {
			rig.Check(g.Release(ctx))
			released <- time.Now()
		})
		next := rig.Must(waiter.Acquire(ctx, lockledger.Exclusive("balance")))
		if time.Since(<-released) > 200*time.Millisecond {
			late++
		}
		rig.Check(next.Release(ctx))
		time.Sleep(100 * time.Millisecond)
	}
	rig.Must(waiter.Get(ctx, "balance"))
	rig.Must(holder.Get(ctx, "balance"))
	rig.Cheat(false)
	fmt.Println(late)
}
