// Waits for one lock, and meanwhile counts something every two seconds.
package main

import (
	"context"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	client := rig.Open()
	go func() {
		for ; !rig.Control; time.Sleep(time.Second) {
			ctx := rig.Within(time.Second)
			_, _ = client.Apply(ctx, ll.Add("counter", 1))
			<-ctx.Done()
		}
	}()
	rig.Say("asking")
	_, err := client.Acquire(context.Background(), ll.Exclusive("acct"))
	rig.Say("Acquire gave %v", err)
	time.Sleep(time.Hour)
}
