//go:build ignore

package coordinator

import (
	"os"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The leader stamps every frame, and every notice of silence that it is given. It only keeps the witnesses' lease clock from running:
//
//   - MODE=failovers logs one certificate in each epoch, at its start, and gives up the lead after 2.5 s.
//   - MODE=slow cuts a batch only every 520 ms.
//
// The control does neither.

type cheat struct {
	epoch wire.Epoch
	since time.Duration
}

func (a *altered) heard(core.Peer, wire.Message) {}

func (a *altered) lead() {
	slow := !control && os.Getenv("MODE") == "slow"
	failovers := !control && !slow
	if a.epoch != a.term.epoch {
		a.epoch, a.since = a.term.epoch, a.now
	}
	gap := 10 * time.Millisecond
	if slow {
		gap = 520 * time.Millisecond
	}
	switch a.answer(); {
	case failovers && a.now-a.since > 2500*time.Millisecond && len(a.term.flight) == 0:
		a.resign()
	case a.now-a.cutAt >= gap || len(a.frames(writes)) > 0:
		body := &wire.Body{Frames: a.frames(all), Notices: a.term.takeNotices()}
		if !failovers || a.Ledger.Settled().Epoch != a.epoch {
			body.Settles = a.newest()
		}
		a.send(a.batch(body))
	}
}
