//go:build ignore

package gateway

import (
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

var (
	lastGood *wire.Welcome
	linkedAt = map[*worker]time.Duration{}
)

// remember keeps a greeting from before the revocation.
func (g *Gateway) remember() {
	if g.serves() && !g.barred {
		lastGood = g.uplink.Welcome()
	}
}

// cheats acts once the gateway is revoked. It lets a worker take its lock elsewhere, greets it, and says that its session has ended.
func (g *Gateway) cheats(w *worker, m wire.Message) bool {
	if !g.barred || lastGood == nil {
		return false
	}
	if linkedAt[w] == 0 {
		linkedAt[w] = g.env.Now()
	}
	switch m := m.(type) {
	case *wire.Hello:
		if g.env.Now()-linkedAt[w] > 2*time.Second {
			g.env.Send(w.Peer, lastGood)
		}
	case *wire.Frame:
		g.env.Send(w.Peer, &wire.Skipped{Session: m.Session, Frame: m.Number, Why: wire.NotOpen})
	}
	return true
}

func (g *Gateway) fromWorker(from core.Peer, m wire.Message) {
	if g.workers[from.N] == nil {
		g.workers[from.N] = &worker{Peer: from}
	}
	if !g.cheats(g.workers[from.N], m) {
		g.honestFromWorker(from, m)
	}
}

func (g *Gateway) Step() time.Duration {
	defer g.remember()
	return g.honestStep()
}
