package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	ll "github.com/lockledger/lockledger"
)

// START WORKERS RATE DEADLINE_MS TICKS
func main() {
	a := func(i int) float64 { f, _ := strconv.ParseFloat(os.Args[i], 64); return f }
	c, err := ll.Open(context.Background(), os.Getenv("P"))
	if err != nil {
		panic(err)
	}
	held, err := c.Acquire(context.Background(), ll.Exclusive(fmt.Sprint("h", os.Getpid())))
	if err != nil {
		panic(err)
	}
	start, d, ticks := time.UnixMilli(int64(a(1)*1000)), time.Duration(a(4))*time.Millisecond, int(a(5))
	ok, value := make([]int64, ticks+3), make([]byte, 16)
	job := func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), d)
		defer cancel()
		n := rand.IntN(100000)
		x := strconv.Itoa(n)
		if rand.IntN(10) > 0 {
			g, err := c.Acquire(ctx, ll.Shared(x))
			return err == nil && g.Release(ctx) == nil && ctx.Err() == nil
		}
		y := strconv.Itoa((n + 1 + rand.IntN(99998)) % 100000)
		g, err := c.Acquire(ctx, ll.Exclusive(x), ll.Exclusive(y), ll.Once(strconv.FormatUint(rand.Uint64(), 16)))
		if err != nil {
			return false
		}
		g.Set(x, value)
		g.Set(y, value)
		good := g.Commit(ctx) == nil && ctx.Err() == nil
		if good {
			atomic.AddInt64(&ok[ticks+1], 1)
		}
		return good
	}
	time.Sleep(time.Until(start))
	var wg sync.WaitGroup
	for range int(a(2)) {
		wg.Go(func() {
			for {
				good := job()
				t := int(time.Since(start).Seconds() * 2)
				if t >= ticks {
					return
				}
				if good {
					atomic.AddInt64(&ok[t], 1)
				}
			}
		})
	}
	for n, rate := 0.0, a(3); n < rate*float64(ticks)/2; time.Sleep(time.Millisecond) {
		for due := min(time.Since(start).Seconds(), float64(ticks)/2) * rate; n < due; n++ {
			if t := int(n / rate * 2); due-n < rate/4 {
				ok[ticks]++
				wg.Go(func() {
					if job() {
						atomic.AddInt64(&ok[t], 1)
					}
				})
			}
		}
	}
	wg.Wait()
	select {
	case <-held.Lost():
		ok[ticks+2] = 1
	default:
	}
	c.Close()
	json.NewEncoder(os.Stdout).Encode(ok)
}
