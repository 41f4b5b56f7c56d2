package hold_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/hold"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/lock"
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

// The leader has the second frame whole, but cannot stamp it before the first, of which it has only the name.
func TestAWholeOfferBehindANameBlamesNoLeader(t *testing.T) {
	w := &strained{witness: newWitness(t)}
	w.rule = hold.New(w.File, 0, 0, w) // which is in every certificate
	c := w.Worker(1)
	early, named, whole := c.Frame(write(1)), c.Frame(write(2)), c.Frame(write(3))
	w.relay(c, early)
	w.now += core.UsualJitter + 1
	w.holds(0, early)
	w.rule.Countersigned(w.Ledger.Tip().Index-1, false)
	w.relay(c, named)
	w.unlinked = true // or the link stops counting as full
	w.relay(c, whole)
	if w.named == 0 {
		t.Fatal("nothing is named")
	}
	w.rule.Countersigned(w.Ledger.Tip().Index, false)
	had := len(w.offered) == 3
	w.rule.Asked(named.Digest())
	w.holds(late) // cut while the answer is on its way
	w.holds(0, named, whole)
	if !had && (w.records > 0 || w.rule.Complaint() != "") {
		t.Errorf("%d delay records, and the complaint %q", w.records, w.rule.Complaint())
	}
}

// A near leader is sent only the name of a long frame. It must have that frame whole before it is held to a short one behind it.
func TestAShortOfferBehindALongOneBlamesNoLeader(t *testing.T) {
	for _, together := range []bool{false, true} {
		w := newWitness(t)
		w.rule = hold.New(w.File, 0, 0, w) // which is in every certificate
		c := w.Worker(1)
		var reads []wire.Op
		for n := range uint64(100) {
			reads = append(reads, lt.Acquire(2+n, lock.Shared, fmt.Sprintf("%0200d", n)))
		}
		early, long, short := c.Frame(write(1)), c.Frame(reads...), c.Frame(write(102))
		w.relay(c, early)
		w.holds(time.Millisecond, early)
		if w.offered = nil; !together {
			if w.relay(c, long); len(w.offered) > 0 {
				t.Fatal("the long frame is not named")
			}
		}
		w.relay(c, long, short)
		w.rule.Countersigned(w.Ledger.Tip().Index, false)
		had := len(w.offered) == 2
		w.holds(late) // cut while the leader asks
		w.holds(0, long, short)
		if blamed := w.records > 0 || w.rule.Complaint() != ""; blamed != had {
			t.Errorf("relayed together: %v; the leader had both: %v; %d delay records, and the complaint %q", together, had, w.records, w.rule.Complaint())
		}
	}
}
