// A transfer across shards joins a queue while a shard is full, and gets its turn 5 s after the shard has reopened.
// It gives ErrFull. With CONTROL=1 it joins only once there is room.
//
// Symptom: ^WRONG: a transfer that ran 5 s after the shard had reopened gave ErrFull
// Seconds: 30
package main

import (
	"context"
	"errors"
	"os"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	rig.Check(os.Setenv("GOMEMLIMIT", "128MiB"))
	c, client := rig.Deploy(3, 2), rig.Open()
	apply := func(steps ...ll.Step) error {
		_, err := client.Apply(rig.Within(50*time.Second), steps...)
		return err
	}
	payer, payee := c.In(0, "payer"), c.In(1, "payee")
	rig.Check(apply(ll.Add(payer, 100), ll.Add(payee, 9)))
	filled := 0
	for ; ; filled++ {
		err := apply(ll.Put(c.In(1, "big/%d", filled), make([]byte, 60000)))
		if errors.Is(err, ll.ErrFull) {
			break
		}
		rig.Check(err)
	}
	empty := func() {
		for i := range filled {
			rig.Check(apply(ll.Delete(c.In(1, "big/%d", i))))
		}
		for apply(ll.Add(c.In(1, "probe"), 1)) != nil {
			time.Sleep(100 * time.Millisecond)
		}
	}
	if rig.Control {
		empty()
	}
	held, done := rig.Must(rig.Open().Acquire(context.Background(), ll.Exclusive(payee))), make(chan error, 1)
	go func() { done <- apply(ll.Add(payer, -1), ll.Add(payee, 1000)) }()
	time.Sleep(time.Second)
	if !rig.Control {
		empty()
	}
	time.Sleep(5 * time.Second)
	if len(done) > 0 {
		rig.Broken("the transfer did not wait: %v", <-done)
	}
	rig.Check(held.Release(context.Background()))
	err := <-done
	if errors.Is(err, ll.ErrFull) {
		rig.Wrong("a transfer that ran 5 s after the shard had reopened gave ErrFull")
	}
	rig.Check(err)
	rig.Right("the transfer was saved")
}
