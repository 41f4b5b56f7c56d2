package lockledger

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/shell"
)

// reading is one moment by Go's clock and by a session's.
type reading struct {
	at  time.Time
	now time.Duration
}

// A session's clock takes two system calls, so calls share a recent reading. Deadlines
// only say when a request is no longer worth sending; no lease depends on them.
var recent atomic.Pointer[reading]

const readEvery = time.Millisecond

func recently() *reading {
	r := recent.Load()
	if r == nil || time.Since(r.at) > readEvery {
		r = &reading{time.Now(), shell.Now()}
		recent.Store(r)
	}
	return r
}

// deadlineOf is by a session's clock, and zero if there is none.
func deadlineOf(ctx context.Context) time.Duration {
	deadline, ok := ctx.Deadline()
	if !ok && patient.Of(ctx) != nil {
		return math.MaxInt64
	} else if !ok {
		return 0
	}
	r := recently()
	return r.now + min(deadline.Sub(r.at), math.MaxInt64/2)
}
