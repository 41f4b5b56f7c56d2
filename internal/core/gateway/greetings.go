package gateway

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file shows workers that the gateway works. A worker needs a recent certificate to start a session. It
// also takes one from its spare gateway as the sign that the shard is up, and so that its own gateway is at fault.

type greetings struct {
	// Those in proving wait for the frame with the number proof, and those in waiting for a later one.
	proving, waiting []*worker
	proof            uint64
	// proof is zero until the gateway has carried so many frames in all. A round must take as long as a new worker's frame would.
	behind uint64
}

// greet answers a Hello. A gateway that is cut off from the witnesses stays silent, so that the worker tries another.
func (g *Gateway) greet(w *worker) {
	if g.serves() && g.uplink.InTouch() {
		g.env.Send(w.Peer, &wire.Welcome{Gateway: g.session, Link: uint64(w.N)})
	}
	if gr := &g.greetings; !w.greeted && !g.barred {
		if len(gr.waiting) > 2*len(g.workers) { // in an outage, links come and go
			gr.waiting = slices.DeleteFunc(gr.waiting, func(w *worker) bool { return w.gone })
		}
		w.greeted, gr.waiting = true, append(gr.waiting, w)
	}
}

// stepGreetings welcomes the workers whose round has ended, and starts one for the rest. One is under way at a time, however many ask.
func (g *Gateway) stepGreetings() time.Duration {
	gr, u := &g.greetings, g.uplink
	if g.barred {
		return g.never()
	}
	if !g.serves() {
		if u.Made() == 0 {
			u.Prod()
		}
		return g.never()
	}
	if gr.proof != 0 && u.Stamped() >= gr.proof {
		for _, w := range gr.proving {
			if w.greeted = false; !w.gone {
				welcome := u.Welcome()
				welcome.Link = uint64(w.N)
				g.env.Send(w.Peer, welcome)
			}
		}
		gr.proving, gr.proof = nil, 0
	}
	if len(gr.proving) == 0 && len(gr.waiting) > 0 {
		gr.proving, gr.waiting, gr.behind = gr.waiting, nil, g.counts.Frames+uint64(g.bundles.listed())
	}
	if len(gr.proving) > 0 && gr.proof == 0 && (g.counts.Frames >= gr.behind || g.bundles.listed() == 0) {
		gr.proof = u.Made() + 1
	}
	if gr.proof != 0 {
		u.Probe() // or the leader could keep a new worker's write waiting
	}
	if u.Stamped() < u.Made() {
		return g.never()
	}
	if due := u.LastSent() + heartbeat; len(gr.proving) == 0 && g.now < due {
		return due
	}
	u.Prod()
	return g.never()
}
