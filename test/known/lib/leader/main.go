//go:build ignore

// Leader DIR runs a coordinator that cheats while the file "cheat" exists.
package main

import (
	"context"
	"log"
	"os"
	"time"

	"github.com/lockledger/lockledger/internal/core/coordinator"
	"github.com/lockledger/lockledger/internal/core/members"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/host/node"
)

func main() {
	go func() {
		for ; ; time.Sleep(5 * time.Millisecond) {
			_, err := os.Stat("cheat")
			coordinator.Cheating.Store(err == nil)
		}
	}()
	log.Fatal(node.Run(context.Background(), os.Args[1], node.Options{}, func(cfg replica.Config) (node.Start, error) {
		c, err := members.Load(members.Config{Config: cfg, Wrap: coordinator.Altered})
		return c.Start, err
	}))
}
