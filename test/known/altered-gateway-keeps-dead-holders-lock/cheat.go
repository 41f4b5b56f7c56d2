//go:build ignore

package gateway

import (
	"os"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Once the file "begin" exists, the gateway renews its worker's lease with frames of its own for as long as they count.
// It keeps the worker's requests for respites, and then hands those in one by one.
var (
	victim          *worker
	last            *wire.Frame
	pleas           [][]*wire.Plea
	signedAt, dueAt time.Duration
	begun           bool
)

func (g *Gateway) cheats(w *worker, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Frame:
		if begun {
			return true
		}
		if victim, last = w, m; !m.Unsigned() {
			signedAt = g.env.Now()
		}
		_, err := os.Stat("begin")
		begun, dueAt = err == nil, g.env.Now()+time.Second/2
	case *wire.Plea:
		if m.Witness == 0 {
			pleas = append(pleas, nil)
		}
		pleas[len(pleas)-1] = append(pleas[len(pleas)-1], m)
		return true
	}
	return false
}

func (g *Gateway) stepCheat() time.Duration {
	switch {
	case !begun || g.now < dueAt:
	case g.now < signedAt+4500*time.Millisecond:
		f := last.Next()
		f.Light, f.Sent, f.Acked = true, time.Now().UnixNano(), last.Acked
		f.Tokens = f.Tokens.With(wire.Token{1})
		f.Rehash()
		g.bundles.enqueue(&worker{gone: true}, arrival{Frame: &f, at: g.now})
		if last, dueAt = &f, g.now+time.Second/2; dueAt >= signedAt+4500*time.Millisecond {
			dueAt = g.now + 4*time.Second
		}
	case len(pleas) > 0:
		for _, m := range pleas[0] {
			g.env.Send(core.Witness(int(m.Witness)), m)
		}
		pleas, dueAt = pleas[1:], g.now+4500*time.Millisecond
	}
	return g.now + 50*time.Millisecond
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
	g.now = g.env.Now()
	return min(g.stepCheat(), g.honestStep())
}

func (g *Gateway) pass(session wire.SessionID, m wire.Message) {
	if !begun {
		g.honestPass(session, m)
	}
}
