package session

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

func on(c string) bool { return strings.Contains(variant, c) }

var variant = os.Getenv("V")

func (r *Request) IsFramed() bool { return r.framed }

var Tracing atomic.Int64
var traced atomic.Pointer[Session]
var tracedAt time.Duration
var tracedOp, tracedF uint64

func (s *Session) trial() {
	if Tracing.Load() == 0 {
		return
	}
	if s.requests.Len() > 200 || Tracing.Load() == 1 {
		traced.CompareAndSwap(nil, s)
	}
	if since := time.Now().UnixNano() - Tracing.Load(); traced.Load() != s || s.now-tracedAt < 500*time.Millisecond+time.Duration(since/4e9*1e12*min(Tracing.Load()-1, 1)) {
		return
	}
	o, w := &s.outbox, [2]int{}
	for _, r := range s.requests.Sorted() {
		if r.Op.queued && !r.allHeld() {
			w[r.Op.class()]++
		}
	}
	if Tracing.Load() == 1 {
		fmt.Printf("S %d w%d r%d base%d o%v u%d/%d q%d/%d f%d F%d sat%v shed%v c%.2f\n", s.now.Milliseconds(), o.window.size, o.pacer.Round().Milliseconds(), s.rounds.base.Milliseconds(), s.open, len(o.requests[0]), len(o.requests[1]), w[0], w[1], s.lastOp-tracedOp, s.number, o.saturated, s.sheds(), o.window.waited)
		tracedAt, tracedOp = s.now-400*time.Millisecond, s.lastOp
		return
	}
	fmt.Printf("T %d w%d r%d/%d u%d/%d q%d/%d f%d F%d\n", (time.Now().UnixNano()-Tracing.Load())/1e8, o.window.size, o.pacer.Round().Milliseconds(), s.rounds.base.Milliseconds(), len(o.requests[0]), len(o.requests[1]), w[0], w[1], s.lastOp-tracedOp, s.number-tracedF)
	tracedF = s.number
	tracedAt, tracedOp = s.now, s.lastOp
}
