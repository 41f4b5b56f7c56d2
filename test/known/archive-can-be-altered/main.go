// One worker fills 80 MiB of log, waits for the file "go", and then writes acct/1.
package main

import (
	"context"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	client, ctx := rig.Open(), context.Background()
	defer client.Close()
	for range 1280 {
		rig.Must(client.Apply(ctx, ll.Put("filler", make([]byte, ll.MaxValue))))
	}
	rig.Await("go")
	rig.Must(client.Apply(ctx, ll.Add("acct/1", -1000000)))
}
