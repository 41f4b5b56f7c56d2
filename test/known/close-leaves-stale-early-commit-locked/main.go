// Given PROFILE and first or second, this waits for SIGUSR1. The first then sends a write, and dies.
// The second calls Update, and closes its client half a second later. Its lease is a minute.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/lockledger/lockledger"
)

func main() {
	ctx, begin := context.Background(), make(chan os.Signal, 1)
	signal.Notify(begin, syscall.SIGUSR1)
	c, err := lockledger.Open(ctx, os.Args[1], lockledger.WithLease(time.Minute), lockledger.WithEarlyCommits())
	if err == nil {
		_, err = c.Get(ctx, "acct/1")
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("ready")
	<-begin
	if os.Args[2] == "first" {
		time.AfterFunc(40*time.Millisecond, func() { os.Exit(0) })
		_, _ = c.Apply(ctx, lockledger.Add("acct/1", 100))
		return
	}
	time.Sleep(5 * time.Millisecond)
	time.AfterFunc(500*time.Millisecond, func() { c.Close() })
	err = c.Update(ctx, func(tx *lockledger.Tx) error {
		fmt.Printf("ran on %s\n", tx.Value("acct/1"))
		tx.Set("acct/1", append(tx.Value("acct/1"), '0'))
		return nil
	}, lockledger.Exclusive("acct/1"))
	c.Close()
	fmt.Println("closed; Update gave:", err)
}
