// Keeps writing eight records, so that the archive always has new log to fetch.
package main

import (
	"context"
	"fmt"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	for n := range 8 {
		go func() {
			for c := rig.Open(); ; time.Sleep(10 * time.Millisecond) {
				rig.Must(c.Apply(context.Background(), lockledger.Add(fmt.Sprint("account/", n), 1)))
			}
		}()
	}
	time.Sleep(time.Hour)
}
