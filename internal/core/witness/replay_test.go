package witness

import (
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A new-view batch raises the promise and drops the round, which must not happen under a replay.
func TestNoNewViewInterruptsAReplay(t *testing.T) {
	for _, c := range []struct {
		epoch          wire.Epoch
		opened, urgent bool
	}{{2, true, true}, {2, false, false}, {3, true, false}} {
		w := &Witness{vote: vote{ViewChange: wire.ViewChange{Epoch: 2}}, epoch: epoch{opened: c.opened}}
		for _, m := range []wire.Message{&wire.Proposed{Proposal: wire.Proposal{Epoch: c.epoch}}, &wire.Completion{Header: wire.Header{Epoch: c.epoch}}} {
			if got := w.ofTheRound(m); got != c.urgent {
				t.Errorf("%+v: urgent is %v for a %T", c, got, m)
			}
		}
	}
	if w := new(Witness); w.ofTheRound(&wire.Status{}) || w.ofTheRound(&wire.Fetched{}) {
		t.Error("gossip and fetched batches can change the promise too")
	}
}
