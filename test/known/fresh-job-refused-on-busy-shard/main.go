// Other workers' jobs: 500 a second, each with an id of its own.
package main

import (
	"context"
	"fmt"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	c := rig.Open()
	for i := 0; ; i++ {
		time.Sleep(20 * time.Millisecond)
		for k := range 10 {
			go func() {
				_, _ = c.Apply(context.Background(), lockledger.Once(fmt.Sprint(i, "/", k)), lockledger.Add(fmt.Sprint("b", k), 1))
			}()
		}
	}
}
