// A worker writes one value of 32 KiB, and reads for 8 s. It prints the period.
package main

import (
	"context"
	"fmt"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	ctx := context.Background()
	c := rig.Worker()
	rig.Cheat(true)
	rig.Must(c.Apply(ctx, lockledger.Put("statement", make([]byte, 32<<10))))
	from := time.Now().UTC()
	for time.Since(from) < 8*time.Second {
		rig.Must(c.Get(ctx, "balance"))
	}
	rig.Check(c.Close())
	fmt.Println(from.Format(time.RFC3339), time.Now().UTC().Format(time.RFC3339))
}
