// Usage: apply|commit GOROUTINES RECORDS CALLS. It holds a lock while each goroutine writes RECORDS values of 64 KB, CALLS times.
package main

import (
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	arg := func(i int) int { return rig.Must(strconv.Atoi(os.Args[i])) }
	c, ctx, value := rig.Open(), rig.Within(90*time.Second), make([]byte, 64000)
	held := rig.Must(c.Acquire(ctx, lockledger.Exclusive("held")))
	write := func(who int) error {
		var steps []lockledger.Step
		var locks []lockledger.Lock
		for i := range arg(3) {
			name := fmt.Sprint(who, "/", i)
			steps, locks = append(steps, lockledger.Put(name, value)), append(locks, lockledger.Exclusive(name))
		}
		if os.Args[1] == "apply" {
			_, err := c.Apply(ctx, steps...)
			return err
		}
		g, err := c.Acquire(ctx, locks...)
		if err != nil {
			return err
		}
		for i := range locks {
			g.Set(fmt.Sprint(who, "/", i), value)
		}
		return g.Commit(ctx)
	}
	began, outcomes, lost := time.Now(), map[string]int{}, make(chan time.Duration, 1)
	go func() { <-held.Lost(); lost <- time.Since(began) }()
	var wg sync.WaitGroup
	var mu sync.Mutex
	for who := range arg(2) {
		wg.Go(func() {
			for range arg(4) {
				err := write(who)
				mu.Lock()
				outcomes[fmt.Sprint(err)]++
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	select {
	case after := <-lost:
		rig.Wrong("the lock was lost after %.1f s; the writes took %.1f s: %v", after.Seconds(), time.Since(began).Seconds(), outcomes)
	default:
		rig.Right("the lock was kept for %.1f s: %v", time.Since(began).Seconds(), outcomes)
	}
}
