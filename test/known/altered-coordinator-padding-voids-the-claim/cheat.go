//go:build ignore

package coordinator

import (
	"os"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The leader stamps every frame 100 ms late. Except in the control, it also pads the log every 1.5 s:
//
//   - PAD=batches cuts 200 empty batches, and sends the first of them 280 ms after the others.
//   - PAD=frames fills one batch with copies of a frame that the log already has, and sends no MACs for them.

type cheat struct {
	padAt time.Duration
	kept  *flight
	old   *wire.Frame
}

func (a *altered) heard(core.Peer, wire.Message) {}

func (a *altered) lead() {
	a.answer()
	switch {
	case a.kept != nil:
		if a.now-a.cutAt > 280*time.Millisecond {
			a.send(a.kept)
			a.kept = nil
		}
	case !control && a.now >= a.padAt && len(a.term.flight) == 0 && a.old != nil:
		if a.padAt = a.now + 1500*time.Millisecond; os.Getenv("PAD") == "frames" {
			a.send(a.batch(&wire.Body{Settles: a.newest(), Frames: slices.Repeat([]wire.Frame{*a.old}, 25000)}))
			return
		}
		a.kept = a.batch(&wire.Body{Settles: a.newest()})
		for range 200 {
			a.send(a.batch(new(wire.Body)))
		}
	case a.now-a.cutAt >= 10*time.Millisecond && len(a.term.flight) < 8:
		frames := a.frames(func(p *pooled) bool { return a.now-p.came > 100*time.Millisecond })
		if len(frames) > 0 {
			a.old = &frames[0]
		}
		a.send(a.batch(&wire.Body{Settles: a.newest(), Frames: frames}))
	}
}
