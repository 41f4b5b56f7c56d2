package members

import (
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// env counts the work that runs beside the core, since a core can be replaced only when there is none.
type env struct {
	core.Env
	jobs       int
	forget     func(client core.Peer)
	sentParcel func(*wire.Carried)

	// Jobs are timed in laps, so that none has to read the clock. A lap lasts until the jobs that were under way at its start have ended.
	lap, earlierJobs    int
	lapBegan, lapBefore time.Duration
}

func (e *env) nextLap() {
	if e.earlierJobs == 0 {
		e.lap, e.earlierJobs, e.lapBegan, e.lapBefore = e.lap+1, e.jobs, e.Now(), e.lapBegan
	}
}

// keepsUp reports whether all the jobs that had begun by a time have ended, and no later one hangs.
func (e *env) keepsUp(since time.Duration) bool {
	return e.lapBefore > since && e.Now()-e.lapBegan < hungAfter
}

func (e *env) Go(work, done func())      { e.Env.Go(work, e.counted(done)) }
func (e *env) Compute(work, done func()) { e.Env.Compute(work, e.counted(done)) }

func (e *env) counted(done func()) func() {
	e.jobs++
	lap := e.lap
	return func() {
		if lap != e.lap {
			e.earlierJobs--
		}
		if e.jobs--; done != nil {
			done()
		}
	}
}

// Hangup forgets a client, since no Disconnected follows.
func (e *env) Hangup(p core.Peer) {
	e.forget(p)
	e.Env.Hangup(p)
}

func (e *env) Send(to core.Peer, m wire.Message) {
	e.Env.Send(to, m)
	if parcel, ok := m.(*wire.Carried); ok && to.Role == core.Abroad {
		e.sentParcel(parcel)
	}
}
