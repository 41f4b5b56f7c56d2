package hold_test

import (
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/hold"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// strained is a witness whose link to the leader always has a backlog.
type strained struct {
	*witness
	named int
}

func (*strained) Backlogged() bool { return true }

func (s *strained) Offer(m *wire.Offers) {
	s.named += len(m.Names)
	s.witness.Offer(m)
}

func TestOnlyALastingBacklogTurnsOffersIntoNamesUntilTheLeaderAsks(t *testing.T) {
	w := &strained{witness: newWitness(t)}
	w.rule = hold.New(w.File, 0, 4, w)
	c := w.Worker(1)
	early, lacked, later := c.Frame(write(1)), c.Frame(write(2)), c.Frame(write(3))
	w.relay(c, early)
	w.now += core.UsualJitter + 1
	if w.relay(c, lacked, later); len(w.offered) != 1 || w.named != 2 {
		t.Fatalf("%d whole offers and %d names", len(w.offered), w.named)
	}
	if w.holds(0, early) || !w.holds(late) {
		t.Error("a named write does not hold batches as another does")
	}
	if w.rule.Asked(lacked.Digest()); len(w.offered) != 3 {
		t.Errorf("the leader is sent %d frames, and has skipped the last for lack of the one before", len(w.offered)-1)
	}
}
