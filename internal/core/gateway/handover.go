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
	// The new file may end an enrolment. The nodes would refuse a bundle with such a first frame, and so all later ones.
	void := func(frames ...wire.Frame) bool { return slices.Contains(g.Screen(frames), false) }
	for _, w := range g.sortedWorkers() {
		if slices.ContainsFunc(w.queue, func(a arrival) bool { return a.Start != nil && void(*a.Frame) }) {
			g.hangUp(w)
		} else {
			g.sendHandOver(w, old.Set())
		}
	}
	if slices.ContainsFunc(g.bundles.sent, func(b bundle) bool { return void(b.frames...) }) {
		g.uplink.Restart(errors.New("the new cluster file does not admit a frame that it carries"))
	}
}

func (g *Gateway) sendHandOver(w *worker, set uint32) {
	if h := g.uplink.HandOver(set); h != nil {
		g.env.Send(w.Peer, h)
	}
}
