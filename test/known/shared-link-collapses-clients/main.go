// Has 40 workers each hold a lock and read a record for 15 s, once the file "go" is there.
package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	const workers, size = 40, 12000
	var clients [workers]*ll.Client
	var grants [workers]*ll.Grant
	for i := range workers {
		if clients[i] = clients[0]; i == 0 || !rig.Control {
			clients[i] = rig.Open()
		}
		rig.Must(clients[i].Apply(context.Background(), ll.Put(fmt.Sprint("record/", i), make([]byte, size))))
		grants[i] = rig.Must(clients[i].Acquire(context.Background(), ll.Exclusive(fmt.Sprint("held/", i))))
	}
	rig.Check(os.WriteFile("ready", nil, 0o600))
	rig.Await("go")
	var done, failed atomic.Int64
	var all sync.WaitGroup
	end := time.Now().Add(15 * time.Second)
	for i := range workers {
		all.Go(func() {
			for time.Now().Before(end) {
				if _, err := clients[i].Get(rig.Within(10*time.Second), fmt.Sprint("record/", i)); err == nil {
					done.Add(1)
				} else {
					failed.Add(1)
				}
			}
		})
	}
	all.Wait()
	verdict, lost := rig.Right, 0
	for _, g := range grants {
		if g.Remaining() == 0 {
			lost++
			verdict = rig.Wrong
		}
	}
	verdict("%d of %d locks lost; %d reads, of about 1,100 that the link carries; %d failed", lost, workers, done.Load(), failed.Load())
}
