// Opens 2,500 clients and reads once with each. It then makes the file "opened" with its number, and waits.
package main

import (
	"os"
	"sync"
	"time"

	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	var all sync.WaitGroup
	for range 4 {
		all.Go(func() {
			for range 625 {
				c := rig.Open()
				if rig.Must(c.Get(rig.Within(10*time.Second), "rates")); rig.Control {
					c.Close()
				}
			}
		})
	}
	all.Wait()
	rig.Check(os.WriteFile("opened"+os.Args[1], nil, 0o600))
	time.Sleep(time.Hour)
}
