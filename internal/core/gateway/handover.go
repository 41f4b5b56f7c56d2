package gateway

import (
	"errors"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// followFile is called after each message from a node. If the uplink has adopted
// a new cluster file, the workers get its hand-over ahead of any reply from the new witnesses.
func (g *Gateway) followFile() {
	old := g.file.Load()
	if old == g.uplink.File() {
		return
	}
	g.file.Store(g.uplink.File())
	g.refiled = true
	void := func(f wire.Frame) bool { return g.void(&f) }
	for _, w := range g.sortedWorkers() {
		if slices.ContainsFunc(w.queue, func(a arrival) bool { return g.void(a.Frame) }) {
			g.hangUp(w)
		} else {
			g.sendHandOver(w, old.Set())
		}
	}
	if slices.ContainsFunc(g.bundles.sent, func(b bundle) bool { return slices.ContainsFunc(b.frames, void) }) {
		g.uplink.Restart(errors.New("the new cluster file does not admit a frame that it carries"))
	}
}

// void reports whether a new file has ended the enrolment in a first frame. The nodes would refuse its bundle, and so all later ones.
func (g *Gateway) void(f *wire.Frame) bool { return f.Start != nil && !g.Screen([]wire.Frame{*f})[0] }

func (g *Gateway) sendHandOver(w *worker, set uint32) {
	if h := g.uplink.HandOver(set); h != nil {
		g.env.Send(w.Peer, h)
	}
}

// HandOver implements core.HandOverKeeper.
func (g *Gateway) HandOver(set uint32) *wire.HandOver { return g.uplink.HandOver(set) }
