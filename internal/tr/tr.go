package tr

import (
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"
)

type ev struct {
	s string
	i uint64
	t int64
}

var mu sync.Mutex
var evs []ev

func At(s string, i uint64, t int64) { mu.Lock(); evs = append(evs, ev{s, i, t}); mu.Unlock() }
func T(s string, i uint64)           { At(s, i, time.Now().UnixNano()) }
func init() {
	go func() {
		f, _ := os.Create(fmt.Sprint("/dev/shm/lltrace/", os.Getpid()))
		var b []byte
		var e []ev
		for {
			time.Sleep(300 * time.Millisecond)
			mu.Lock()
			e, evs = evs, e[:0]
			mu.Unlock()
			b = b[:0]
			for _, x := range e {
				b = append(append(b, x.s...), ' ')
				b = append(strconv.AppendUint(b, x.i, 10), ' ')
				b = append(strconv.AppendInt(b, x.t, 10), '\n')
			}
			f.Write(b)
		}
	}()
}
