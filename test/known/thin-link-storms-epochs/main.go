// Usage: CASE WRITES-A-SECOND BYTES RECORDS SECONDS
// Eight clients hold a lock each, and share the writes and 200 reads a second. Each call has 10 s.
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger"
)

func main() {
	arg := func(i int) float64 { n, _ := strconv.ParseFloat(os.Args[i], 64); return n }
	var clients []*lockledger.Client
	var lost atomic.Int64
	for i := range 8 {
		c, err := lockledger.Open(context.Background(), os.Getenv("LOCKLEDGER_PROFILE"))
		must(err)
		g, err := c.Acquire(context.Background(), lockledger.Exclusive(fmt.Sprint("held", i)))
		must(err)
		go func() { <-g.Lost(); lost.Add(1) }()
		clients = append(clients, c)
	}
	var loads sync.WaitGroup
	loads.Go(func() {
		offer("writes", arg(1), arg(4), func(ctx context.Context, i int) error {
			var puts []lockledger.Step
			for record := range int(arg(3)) {
				puts = append(puts, lockledger.Put(fmt.Sprint(i, "/", record), make([]byte, int(arg(2)))))
			}
			_, err := clients[i%len(clients)].Apply(ctx, puts...)
			return err
		})
	})
	offer("reads", 200, arg(4), func(ctx context.Context, i int) error {
		_, err := clients[i%len(clients)].Get(ctx, "read")
		return err
	})
	loads.Wait()
	fmt.Println("at the end,", lost.Load(), "locks lost")
}

// offer starts calls at a steady rate, and prints how many succeed.
func offer(what string, perSecond, seconds float64, call func(context.Context, int) error) {
	var calls sync.WaitGroup
	var mu sync.Mutex
	took, all, start := []time.Duration{0}, int(perSecond*seconds), time.Now()
	for i := range all {
		time.Sleep(time.Until(start.Add(time.Duration(float64(i) / perSecond * float64(time.Second)))))
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
			defer cancel()
			if began := time.Now(); call(ctx, i) == nil {
				mu.Lock()
				defer mu.Unlock()
				took = append(took, time.Since(began).Round(time.Millisecond))
			}
		})
	}
	calls.Wait()
	slices.Sort(took)
	fmt.Printf("%d of %d %s succeeded: median %v, longest %v\n", len(took)-1, all, what, took[len(took)/2], took[len(took)-1])
}

func must(err error) {
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
}
