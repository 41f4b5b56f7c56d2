//go:build ignore

package coordinator

import (
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The leader stamps and answers every frame at once. But it logs a certificate only every 2.7 s, and then the oldest
// that the witnesses accept: that of its tip at the last time. In the control it logs the newest in every batch.

type cheat struct {
	owed      uint64
	hoarded   *wire.Settlement
	settledAt time.Duration
}

func (a *altered) heard(core.Peer, wire.Message) {}

func (a *altered) lead() {
	for _, f := range a.term.flight {
		if f.position.Index >= a.owed && a.hoarded == nil && len(f.certificate.Signers) >= a.shard.Quorum() {
			a.hoarded = &wire.Settlement{Position: f.position, Certificate: f.certificate}
		}
	}
	a.answer()
	if a.now-a.cutAt < 8*time.Millisecond || len(a.term.flight) > 2 && len(a.frames(writes)) == 0 {
		return
	}
	body := &wire.Body{Frames: a.frames(all)}
	if control {
		body.Settles = a.newest()
	} else if a.hoarded != nil && a.now-a.settledAt > 2700*time.Millisecond {
		body.Settles, a.hoarded, a.settledAt, a.owed = a.hoarded, nil, a.now, a.Ledger.Tip().Index+1
	}
	a.send(a.batch(body))
}
