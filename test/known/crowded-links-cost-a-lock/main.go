// It takes locks with new clients until the nodes have no link for another, and then opens a client with the profile "other".
package main

import (
	"fmt"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	lost, holders := make(chan int), 0
	for i := range 300 {
		c, err := lockledger.Open(rig.Within(3*time.Second), "worker")
		if err != nil {
			break
		}
		g, err := c.Acquire(rig.Within(3*time.Second), lockledger.Exclusive(fmt.Sprint("held/", i)))
		if err != nil {
			break
		}
		holders++
		go func() { <-g.Lost(); lost <- i }()
	}
	other := rig.Must(lockledger.Open(rig.Within(time.Minute), "other"))
	rig.Must(other.Get(rig.Within(time.Minute), "x"))
	select {
	case i := <-lost:
		rig.Wrong("a healthy holder has lost its lock: number %d of %d", i+1, holders)
	case <-time.After(15 * time.Second):
		rig.Right("all %d holders have kept their locks", holders)
	}
}
