// 1,500 jobs on 16 documents of 60 KB are done, and then delivered again. The cluster drops the session. With CONTROL=1 as many new jobs come.
//
// Symptom: ^WRONG: after finished jobs were delivered again, .*(ErrLost|ErrBusy)
// Seconds: 60
package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"sync"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	ctx := context.Background()
	rig.Up("--witnesses", "3")
	client, issued, jobs := rig.Open(), time.Now(), 1500
	var locks []lockledger.Lock
	for n := range 16 {
		name := fmt.Sprint("doc/", n)
		_, err := client.Apply(ctx, lockledger.Put(name, bytes.Repeat([]byte{'x'}, 60_000)))
		rig.Check(err)
		locks = append(locks, lockledger.Exclusive(name))
	}
	deliver := func(batch string) {
		var all sync.WaitGroup
		var mu sync.Mutex
		answers := map[string]int{}
		for n := range jobs {
			all.Go(func() {
				g, err := client.Acquire(rig.Within(time.Minute), append([]lockledger.Lock{lockledger.Once(fmt.Sprint(batch, n)).Issued(issued), lockledger.Exclusive("count")}, locks...)...)
				if err == nil {
					g.Set("count", rig.Raised(g.Value("count")))
					err = g.Commit(ctx)
				}
				mu.Lock()
				defer mu.Unlock()
				answers[rig.Kind(err)]++
			})
		}
		all.Wait()
		log.Printf("batch %s gave %v", batch, answers)
	}
	deliver("a")
	held, err := client.Acquire(ctx, lockledger.Exclusive("unrelated"))
	rig.Check(err)
	session := client.Session()
	if rig.Control {
		deliver("b")
	} else {
		for n := 0; n < 10 && client.Session() == session; n++ { // the order of the releases is chance
			deliver("a")
		}
	}
	time.Sleep(3 * time.Second)
	_, others := rig.Open().TryAcquire(ctx, locks...)
	held.Set("unrelated", []byte("1"))
	err = held.Commit(ctx)
	log.Printf("3 s later, another client's TryAcquire of the documents gave %s; the session was %s, and is %s", rig.Kind(others), session, client.Session())
	if err != nil || others != nil {
		rig.Wrong("after finished jobs were delivered again, the client's commit under an unrelated lock gave %s, and a try for the documents %s", rig.Kind(err), rig.Kind(others))
	}
	rig.Right("the client kept its lock, and the documents are free")
}
