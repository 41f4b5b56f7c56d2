//go:build ignore

package coordinator

import (
	"os"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The leader stamps every read 100 ms late. Once the file "pad" exists it is prompt, and ten times a second it puts
// 4 MiB of copies of the largest frame that it has stamped into a batch. The rules skip them. The control adds none.

type cheat struct {
	largest wire.Frame
	padAt   time.Duration
}

func (a *altered) heard(core.Peer, wire.Message) {}

func (a *altered) lead() {
	if a.answer(); a.now-a.cutAt < 10*time.Millisecond || len(a.term.flight) > 0 && len(a.frames(writes)) == 0 {
		return
	}
	_, err := os.Stat("pad")
	pads := err == nil
	frames := a.frames(func(p *pooled) bool { return pads || writes(p) || a.now-p.came > 100*time.Millisecond })
	for _, f := range frames {
		if f.Size() > a.largest.Size() {
			a.largest = f
		}
	}
	if pads && !control && a.now >= a.padAt && len(frames) == 0 {
		frames, a.padAt = slices.Repeat([]wire.Frame{a.largest}, 4<<20/a.largest.Size()), a.now+100*time.Millisecond
	}
	a.send(a.batch(&wire.Body{Settles: a.newest(), Frames: frames}))
}
