// Usage: MIB CLIENTS GOROUTINES RECORDS CALLS. It writes MIB of records of 64 KiB, and makes the file "filled". Once there is a file "go",
// each goroutine of each client overwrites RECORDS of them, CALLS times. It prints the outcomes, and makes the file "done".
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	arg := func(i int) int { return rig.Must(strconv.Atoi(os.Args[i])) }
	mib, clients, each, records, calls := arg(1), arg(2), arg(3), arg(4), arg(5)
	value := make([]byte, 64<<10)
	write := func(c *lockledger.Client, first, n int) error {
		var steps []lockledger.Step
		for i := range n {
			steps = append(steps, lockledger.Put(fmt.Sprint("doc/", (first+i)%(mib*16)), value))
		}
		ctx, cancel := context.WithTimeout(context.Background(), 50*time.Second)
		defer cancel()
		_, err := c.Apply(ctx, steps...)
		return err
	}
	c := rig.Open()
	for i := range mib {
		rig.Check(write(c, i*16, 16))
	}
	var all []*lockledger.Client
	for range clients {
		all = append(all, rig.Open())
		rig.Must(all[len(all)-1].Get(rig.Within(20*time.Second), "x"))
	}
	rig.Check(os.WriteFile("filled", nil, 0o600))
	rig.Await("go")
	var wg sync.WaitGroup
	var mu sync.Mutex
	outcomes, began := map[string]int{}, time.Now()
	for _, c := range all {
		for range each {
			wg.Go(func() {
				for range calls {
					err := write(c, rand.N(mib*16/records)*records, records)
					mu.Lock()
					outcomes[fmt.Sprint(err)]++
					mu.Unlock()
				}
			})
		}
	}
	wg.Wait()
	fmt.Println(time.Since(began), outcomes)
	rig.Check(os.WriteFile("done", nil, 0o600))
}
