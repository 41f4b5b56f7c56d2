// Given READERS RECORDS-PER-COMMIT SECONDS, this has so many loops follow the feed while 256 records of 64 KiB are deleted.
// It prints how many of them have seen the small write that follows, and after how many seconds.
package main

import (
	"fmt"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func arg(i int) int { return rig.Must(strconv.Atoi(os.Args[i])) }

func main() {
	ctx, c := rig.Within(time.Hour), rig.Open()
	apply := func(each int, step func(name string) lockledger.Step) {
		for i := 0; i < 256; i += each {
			var steps []lockledger.Step
			for j := i; j < i+each; j++ {
				steps = append(steps, step(fmt.Sprint("doc/", j)))
			}
			_, err := c.Apply(ctx, steps...)
			rig.Check(err)
		}
	}
	apply(8, func(name string) lockledger.Step { return lockledger.Put(name, make([]byte, 64<<10)) })
	cursor, err := c.Cursor(ctx)
	rig.Check(err)

	var passed atomic.Int32
	following := make(chan struct{})
	for range arg(1) {
		go func() {
			begun := sync.OnceFunc(func() { following <- struct{}{} })
			for commit, err := range c.Changes(ctx, "doc/", cursor, lockledger.WithProgress(time.Hour)) {
				rig.Check(err)
				if begun(); len(commit.Writes) > 0 && commit.Writes[0].Name == "doc/last" {
					passed.Add(1)
					return
				}
			}
		}()
		<-following
	}
	apply(arg(2), func(name string) lockledger.Step { return lockledger.Delete(name) })
	_, err = c.Apply(ctx, lockledger.Put("doc/last", []byte("1")))
	rig.Check(err)
	began := time.Now()
	for int(passed.Load()) < arg(1) && time.Since(began) < time.Duration(arg(3))*time.Second {
		time.Sleep(100 * time.Millisecond)
	}
	fmt.Println(passed.Load(), int(time.Since(began).Seconds()))
}
