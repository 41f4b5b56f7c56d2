// Nodes have 128 MiB each. Small records are made and deleted again, 250 at a time, each under a new name.
// The shard ends up full for good, with no record in it. CONTROL=1 uses the same names again.
//
// Symptom: ^WRONG: the shard has been full for 90 s, though all [0-9]+ records were deleted
// Seconds: 110
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	rig.Check(os.Setenv("GOMEMLIMIT", "128MiB"))
	rig.Deploy(3, 1)
	client, ctx := rig.Open(), context.Background()
	for n, progress := 0, time.Now(); n < 300_000; {
		var puts, deletes []ll.Step
		for i := range 250 {
			name := fmt.Sprint("payment/", n+i)
			if rig.Control {
				name = fmt.Sprint("payment/", i)
			}
			puts, deletes = append(puts, ll.Put(name, []byte("pending"))), append(deletes, ll.Delete(name))
		}
		_, err := client.Apply(ctx, puts...)
		if errors.Is(err, ll.ErrFull) {
			if time.Since(progress) > 90*time.Second {
				rig.Wrong("the shard has been full for 90 s, though all %d records were deleted", n)
			}
			time.Sleep(time.Second)
			continue
		}
		rig.Check(err)
		rig.Must(client.Apply(ctx, deletes...))
		n, progress = n+250, time.Now()
	}
	rig.Right("300,000 records came and went")
}
