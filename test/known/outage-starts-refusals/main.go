// Under a light load with deadlines of 1 s, every witness is paused for 1.5 s. The client then refuses calls as if it were overloaded.
// With CONTROL=1 the pause takes 300 ms.
//
// Symptom: ^WRONG: [0-9]+ calls were refused
// Seconds: 20
package main

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	rig.Up("--witnesses", "3", "--shards", "2")
	client, pause := rig.Open(), 1500*time.Millisecond
	if rig.Control {
		pause = 300 * time.Millisecond
	}
	time.AfterFunc(time.Second, func() {
		rig.Signal("w*", syscall.SIGSTOP)
		time.Sleep(pause)
		rig.Signal("w*", syscall.SIGCONT)
	})
	var calls sync.WaitGroup
	var refused atomic.Int64
	from := time.Now()
	for i := range 5000 {
		time.Sleep(time.Until(from.Add(time.Duration(i) * time.Millisecond)))
		calls.Go(func() {
			_, err := client.Apply(rig.Within(time.Second), lockledger.Add(fmt.Sprint("a/", i), 1), lockledger.Add(fmt.Sprint("b/", i), 1))
			if err != nil && strings.Contains(err.Error(), "too many calls") {
				refused.Add(1)
			}
		})
	}
	if calls.Wait(); refused.Load() > 0 {
		rig.Wrong("%d calls were refused", refused.Load())
	}
	rig.Right("no call was refused")
}
