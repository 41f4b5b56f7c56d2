// Calls across shards wait behind another client's hold, and their client is closed. Some end with ErrLost.
// CONTROL=1 keeps each within one shard.
//
// Symptom: ^WRONG: Close ended [0-9]+ of 200 waiting calls with ErrLost
// Seconds: 10
package main

import (
	"context"
	"errors"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	c, ctx, far := rig.Deploy(3, 2), context.Background(), 1
	if rig.Control {
		far = 0
	}
	holder, lost := rig.Open(ll.WithLease(time.Minute)), 0
	for round := range 5 {
		client, answers := rig.Open(ll.WithLease(time.Minute)), make(chan error)
		for i := range 20 {
			held, free := c.In(i%2, "held/%d/%d", round, i), c.In((i+far)%2, "free/%d/%d", round, i)
			rig.Must(holder.Acquire(ctx, ll.Exclusive(held)))
			go func() { _, err := client.Get(ctx, held, free); answers <- err }()
			go func() { _, err := client.Acquire(ctx, ll.Exclusive(held), ll.Shared(free)); answers <- err }()
		}
		time.Sleep(time.Second)
		client.Close()
		for range 40 {
			switch err := <-answers; {
			case errors.Is(err, ll.ErrClosed):
			case errors.Is(err, ll.ErrLost):
				lost++
			default:
				rig.Broken("a call ended with %v", err)
			}
		}
	}
	if lost > 0 {
		rig.Wrong("Close ended %d of 200 waiting calls with ErrLost", lost)
	}
	rig.Right("every waiting call ended with ErrClosed")
}
