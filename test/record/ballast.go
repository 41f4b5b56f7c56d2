package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	ll "github.com/lockledger/lockledger"
)

// shiftBallast fills a shard with records that no rule looks at, leaves it full for some seconds and makes room again, until the load stops.
// Each of the first two shards has a fee account, so a credit meets a full shard at its home and away from it.
func (l *loader) shiftBallast() {
	c, native := l.clients[0].Load().caller.(goCaller)
	value := make([]byte, 64<<10)
	for native && !l.stop.Load() {
		tag := l.tags[rand.IntN(2)%len(l.tags)]
		write := func(n int, change func(name string) ll.Change) error {
			ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
			defer cancel()
			var changes []ll.Step
			for i := range 4 {
				changes = append(changes, change(fmt.Sprintf("drill/ballast/%d/{t%d}", 4*n+i, tag)))
			}
			_, err := c.Apply(ctx, changes...)
			return err
		}
		written := 0
		for !l.stop.Load() && !errors.Is(write(written, func(name string) ll.Change { return ll.Put(name, value) }), ll.ErrFull) {
			written++
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Second + rand.N(3*time.Second))
		for n := range written + 1 {
			_ = write(n, ll.Delete) // what is left only fills the shard sooner next time
		}
	}
}
