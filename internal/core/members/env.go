package members

import (
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// env counts the work that runs beside the core, since a core can be replaced only when there is none.
type env struct {
	core.Env
	jobs    int
	clients map[core.Peer]wire.Hello
}

func (e *env) Go(work, done func())      { e.Env.Go(work, e.counted(done)) }
func (e *env) Compute(work, done func()) { e.Env.Compute(work, e.counted(done)) }

func (e *env) counted(done func()) func() {
	e.jobs++
	return func() {
		if e.jobs--; done != nil {
			done()
		}
	}
}

// Hangup forgets a client, since no Disconnected follows.
func (e *env) Hangup(p core.Peer) {
	delete(e.clients, p)
	e.Env.Hangup(p)
}
