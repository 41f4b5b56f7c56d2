// A worker reads for 18 s. It prints the period from 4 s to 14 s, its calls in that, and how many of them took over 50 ms.
package main

import (
	"context"
	"fmt"
	"time"

	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	ctx := context.Background()
	reader := rig.Worker()
	rig.Cheat(true)
	from := time.Now().Add(4 * time.Second).Truncate(time.Second).UTC()
	to, calls, late := from.Add(10*time.Second), 0, 0
	for time.Since(to) < 4*time.Second {
		began := time.Now()
		if rig.Must(reader.Get(ctx, "balance")); began.After(from) && began.Before(to) {
			if calls++; time.Since(began) > 50*time.Millisecond {
				late++
			}
		}
	}
	rig.Check(reader.Close())
	rig.Cheat(false)
	fmt.Println(from.Format(time.RFC3339), to.Format(time.RFC3339), calls, late)
}
