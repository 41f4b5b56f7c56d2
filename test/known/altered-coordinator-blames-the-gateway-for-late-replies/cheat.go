//go:build ignore

package coordinator

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The leader stamps every bundle at once, and gives the gateway its own answer. It keeps the workers' replies back for 160 ms.
// Except in the control, it then sends only the second of them. The worker sees a gap, asks again, and gets them all.

type cheat struct {
	kept   []bulk
	keptAt time.Duration
}

func (a *altered) heard(core.Peer, wire.Message) {}

func (a *altered) lead() {
	asks := false
	for _, f := range a.term.flight {
		if len(f.certificate.Signers) < a.shard.Quorum() {
			break
		}
		asks = asks || slices.ContainsFunc(f.result.Frames, func(f wire.Frame) bool { return !f.IsBundle() && len(f.Ops) > 0 })
	}
	if a.certify(); asks && len(a.kept) == 0 {
		a.keptAt = a.now
	}
	if asks || len(a.kept) > 0 {
		a.kept, a.routes.bulks = append(a.kept, a.routes.bulks...), nil
	}
	if len(a.kept) > 0 && a.now-a.keptAt > 160*time.Millisecond {
		if a.routes.bulks = a.kept; !control && len(a.kept) > 1 {
			a.routes.bulks = a.kept[1:2]
		}
		a.kept = nil
	}
	a.deliver()
	if frames := a.frames(all); len(frames) > 0 || a.now-a.cutAt >= 20*time.Millisecond && len(a.term.flight) == 0 {
		a.send(a.batch(&wire.Body{Settles: a.newest(), Frames: frames}))
	}
}
