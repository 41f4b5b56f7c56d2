//go:build ignore

package coordinator

import (
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The leader keeps each grant to a waiter back for 250 ms after it is certified. Except in the control, it sends a batch in which
// a request queues only to witnesses 0 to 2, and one in which it is granted only to 2 to 4. The others get it from their peers.

type cheat struct {
	waiters map[wire.SessionID]bool // that a batch has granted
	until   map[core.Peer]time.Duration
	kept    []keptDelivery
}

type keptDelivery struct {
	to core.Peer
	*wire.Delivery
}

func (a *altered) heard(core.Peer, wire.Message) {}

func (a *altered) lead() {
	if a.waiters == nil {
		a.waiters, a.until = map[wire.SessionID]bool{}, map[core.Peer]time.Duration{}
	}
	a.certify()
	for i, to := range a.routes.to {
		if r := a.routes.byPeer[to]; r != nil && a.waiters[r.session] {
			delete(a.waiters, r.session)
			a.until[to] = a.now + 250*time.Millisecond
		}
		a.kept = append(a.kept, keptDelivery{to, a.routes.unsigned[i]})
	}
	kept := a.kept
	a.kept, a.routes.to, a.routes.unsigned = nil, nil, nil
	for _, d := range kept {
		if a.now < a.until[d.to] {
			a.kept = append(a.kept, d)
		} else {
			a.routes.to, a.routes.unsigned = append(a.routes.to, d.to), append(a.routes.unsigned, d.Delivery)
		}
	}
	a.deliver()

	frames := a.frames(all)
	if len(frames) == 0 && (len(a.term.flight) > 0 || a.now-a.cutAt < 50*time.Millisecond) {
		return
	}
	f := a.batch(&wire.Body{Settles: a.newest(), Frames: frames})
	var to []int
	for _, step := range a.Ledger.Steps(nil) {
		switch step.Kind {
		case lock.Queued:
			to = []int{0, 1, 2}
		case lock.Granted:
			to, a.waiters[step.Session] = []int{2, 3, 4}, true
		}
	}
	if control {
		to = nil
	}
	a.send(f, to...)
}
