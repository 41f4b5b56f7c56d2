// An Acquire holds its record in shard 0, and waits in shard 1's queue when that shard dies. It keeps the
// healthy record for as long as it waits. With CONTROL=1 its context ends after 10 s.
//
// Symptom: ^WRONG: the healthy record
// Seconds: 55
package main

import (
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	c := rig.Deploy(3, 2)
	healthy, dead := lockledger.Exclusive(c.In(0, "fees")), lockledger.Exclusive(c.In(1, "acct"))
	rig.Must(rig.Open().Acquire(rig.Within(10*time.Second), dead))
	waiter, wait := rig.Open(), time.Hour
	if rig.Control {
		wait = 10 * time.Second
	}
	go func() { _, _ = waiter.Acquire(rig.Within(wait), healthy, dead) }()
	time.Sleep(3 * time.Second)
	c.Witnesses[1].Kill()
	if _, err := rig.Open().Acquire(rig.Within(45*time.Second), healthy); err != nil {
		rig.Wrong("the healthy record was not free after 45 s: %v", err)
	}
	rig.Right("the healthy record was freed")
}
