// Thirty clients with a lease of 1 s wait for a record, and every packet is dropped for about 2.3 s.
// Some lose their places. CONTROL=1 makes outages as long by killing every node, so that no packet is lost.
//
// Symptom: ^WRONG: [0-9]+ live waiters lost their places
// Seconds: 100
package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func nft(rules string) { rig.Check(exec.Command("nft", rules).Run()) }

func main() {
	c, holder, ctx := rig.Deploy(3, 1), rig.Open(ll.WithLease(5*time.Minute)), context.Background()
	for round := range 12 {
		name, outage := fmt.Sprint("r", round), time.Duration(2200+round%4*50)*time.Millisecond
		g := rig.Must(holder.Acquire(ctx, ll.Exclusive(name)))
		var all sync.WaitGroup
		var lost atomic.Int64
		for range 30 {
			waiter := rig.Open(ll.WithLease(time.Second))
			all.Go(func() {
				defer waiter.Close()
				if _, err := waiter.Acquire(ctx, ll.Exclusive(name)); errors.Is(err, ll.ErrLost) {
					lost.Add(1)
				} else {
					rig.Check(err)
				}
			})
			time.Sleep(7 * time.Millisecond)
		}
		time.Sleep(1500 * time.Millisecond)
		if lost.Load() > 0 {
			rig.Broken("waiters failed before the outage")
		}
		if rig.Control {
			c.All().Kill()
			time.Sleep(outage)
			c.All().Start()
		} else {
			nft("table ip t { chain i { type filter hook input priority 0; drop; }; }")
			time.Sleep(outage)
			nft("delete table ip t")
		}
		time.Sleep(4 * time.Second)
		rig.Check(g.Release(ctx))
		all.Wait()
		if lost.Load() > 0 {
			rig.Wrong("%d live waiters lost their places in an outage of %v", lost.Load(), outage)
		}
	}
	rig.Right("every waiter kept its place")
}
