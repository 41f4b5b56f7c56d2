// Usage: CASE get|put PREFIX RECORDS BYTES GOROUTINES PAUSE SECONDS
// It writes the records, and then reads or writes all of them in each call. Every second it prints the calls that have ended, and the slowest.
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/lockledger/lockledger"
)

func main() {
	arg := func(i int) int { n, _ := strconv.Atoi(os.Args[i]); return n }
	pause, _ := time.ParseDuration(os.Args[6])
	ctx := context.Background()
	lease, _ := time.ParseDuration(os.Getenv("LEASE")) // with this it also holds a lock
	c, err := lockledger.Open(ctx, os.Getenv("LOCKLEDGER_PROFILE"), lockledger.WithLease(cmp.Or(lease, 5*time.Second)))
	must(err)
	if lease > 0 {
		g, err := c.Acquire(ctx, lockledger.Exclusive(os.Args[2]+"held"))
		must(err)
		go func() { <-g.Lost(); fmt.Fprintln(os.Stderr, "the lock is lost") }()
	}
	var names []string
	var puts []lockledger.Step
	for i := range arg(3) {
		value := make([]byte, arg(4))
		rand.Read(value)
		names = append(names, fmt.Sprint(os.Args[2], i))
		puts = append(puts, lockledger.Put(names[i], value))
		_, err = c.Apply(ctx, puts[i])
		must(err)
	}
	var mu sync.Mutex
	var calls, failed int
	var slowest time.Duration
	for range arg(5) {
		go func() {
			for ; ; time.Sleep(pause) {
				var err error
				began := time.Now()
				if os.Args[1] == "get" {
					_, err = c.Get(ctx, names...)
				} else {
					_, err = c.Apply(ctx, puts...)
				}
				mu.Lock()
				if calls, slowest = calls+1, max(slowest, time.Since(began)); err != nil {
					failed++
				}
				mu.Unlock()
			}
		}()
	}
	for range arg(7) {
		time.Sleep(time.Second)
		mu.Lock()
		fmt.Println(calls, "calls,", failed, "failed, slowest", slowest.Milliseconds(), "ms")
		calls, failed, slowest = 0, 0, 0
		mu.Unlock()
	}
}

func must(err error) {
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
}
