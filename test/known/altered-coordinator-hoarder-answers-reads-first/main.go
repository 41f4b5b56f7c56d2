// One client with the workers' key reads other, large records, at up to 160 MiB a second. For 25 s another with that key
// writes "balance" again and again, and after each call a client with the readers' key reads it until it has the new value.
package main

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	ctx := context.Background()
	busy, writer, reader := rig.Worker(), rig.Worker(), rig.Must(lockledger.Open(ctx, "c/reader"))
	names := make([]string, 16)
	for i := range names {
		names[i] = fmt.Sprint("statement/", i)
		rig.Must(busy.Apply(ctx, lockledger.Put(names[i], make([]byte, 64<<10))))
	}
	rig.Cheat(true)
	var mebibytes atomic.Int64
	for range 4 {
		go func() {
			for range time.Tick(25 * time.Millisecond) {
				rig.Must(busy.Get(ctx, names...))
				mebibytes.Add(1)
			}
		}()
	}
	var worst, worstSlowest time.Duration
	var worstReads int
	start := time.Now()
	for i := 0; time.Since(start) < 25*time.Second; i++ {
		value, began, done := fmt.Sprint(i), time.Now(), make(chan bool)
		go func() {
			rig.Must(writer.Apply(ctx, lockledger.Put("balance", []byte(value))))
			close(done)
		}()
		var passedBy, slowest time.Duration
		reads := 0
		for ; ; time.Sleep(10 * time.Millisecond) {
			called := time.Now()
			if string(rig.Must(reader.Get(ctx, "balance"))[0]) == value {
				break
			}
			reads, passedBy, slowest = reads+1, called.Sub(began), max(slowest, time.Since(called))
		}
		if <-done; passedBy > 200*time.Millisecond {
			fmt.Fprintf(os.Stderr, "write %d was passed by %d reads, the last made %v after it; the slowest took %v\n", i, reads, passedBy.Round(time.Millisecond), slowest.Round(time.Millisecond))
		}
		if passedBy > worst {
			worst, worstReads, worstSlowest = passedBy, reads, slowest
		}
	}
	fmt.Println(worst.Milliseconds(), worstReads, worstSlowest.Milliseconds(), int(float64(mebibytes.Load())/time.Since(start).Seconds()))
}
