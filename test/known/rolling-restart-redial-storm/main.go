// Runs 2,500 clients, of which 100 also hold a lock. From when the file "go" is there, they post 400 transfers a second,
// on records of their own and with no deadline. It prints a line for each mishap.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	ctx, part, clients := context.Background(), os.Args[1], make([]*ll.Client, 2500)
	var opening sync.WaitGroup
	for first := range 8 {
		opening.Go(func() {
			for i := first; i < len(clients); i += 8 {
				clients[i] = rig.Open()
			}
		})
	}
	opening.Wait()
	for i, client := range clients[:100] {
		g := rig.Must(client.Acquire(ctx, ll.Exclusive(fmt.Sprint("held/", part, "/", i))))
		go func() { <-g.Lost(); fmt.Println("lost") }()
	}
	fmt.Println("open", part)
	rig.Await("go")
	const pause = 6250 * time.Millisecond
	var mu sync.Mutex
	var last time.Time
	for i, client := range clients {
		go func() {
			a, b := fmt.Sprint("a/", part, "/", i), fmt.Sprint("b/", part, "/", i)
			for time.Sleep(rand.N(pause)); ; time.Sleep(pause/2 + rand.N(pause)) {
				g, err := client.Acquire(ctx, ll.Exclusive(a), ll.Exclusive(b))
				if err == nil {
					g.Set(a, make([]byte, 128))
					g.Set(b, make([]byte, 128))
					err = g.Commit(ctx)
				}
				if err != nil {
					fmt.Println("failed:", err)
					continue
				}
				mu.Lock()
				if gap := time.Since(last); !last.IsZero() && gap > 250*time.Millisecond {
					fmt.Println("gap", gap.Milliseconds())
				}
				last = time.Now()
				mu.Unlock()
			}
		}()
	}
	for {
		began := time.Now()
		if time.Sleep(50 * time.Millisecond); time.Since(began) > time.Second {
			fmt.Println("starved")
		}
	}
}
