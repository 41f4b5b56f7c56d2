package session

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"time"
)

var Tracing atomic.Int64
var traced atomic.Pointer[Session]
var tracedAt time.Duration
var tracedOp uint64

func (s *Session) trial() {
	if Tracing.Load() == 0 {
		return
	}
	if s.requests.Len() > 200 {
		traced.CompareAndSwap(nil, s)
	}
	if traced.Load() != s || s.now-tracedAt < 250*time.Millisecond {
		return
	}
	o, w := &s.outbox, [2]int{}
	for _, r := range s.requests.Sorted() {
		if r.Op.queued && !r.allHeld() {
			w[r.Op.class()]++
		}
	}
	fmt.Printf("T %d w%d r%d u%d/%d q%d/%d f%d g%d\n", (time.Now().UnixNano()-Tracing.Load())/1e8, o.window.size, o.pacer.Round().Milliseconds(), len(o.requests[0]), len(o.requests[1]), w[0], w[1], s.lastOp-tracedOp, runtime.NumGoroutine()/1000)
	tracedAt, tracedOp = s.now, s.lastOp
}
