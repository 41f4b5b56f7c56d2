package hold_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/hold"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const grace = 1500 * time.Microsecond

func (w *witness) relayFresh(c *lt.Client, f wire.Frame) {
	from := core.Peer{Role: c.Member.Credential.Role, N: int(c.Short), Key: c.Member.Credential.Key}
	w.rule.Relay(from, &wire.Relay{Hello: wire.Hello{Session: c.ID}, Opener: c.First.Opener(), Frames: []wire.Frame{f}, Fresh: true})
	w.step()
}

func TestAFreshWriteIsOfferedAfterTheGraceAndHoldsFromItsArrival(t *testing.T) {
	w := newWitness(t)
	c := w.Worker(1)
	if w.relayFresh(c, c.Frame(write(1))); len(w.offered) > 0 || w.rule.Due(2*w.now) != w.now+grace {
		t.Error("the offer does not wait for the grace")
	}
	if w.holds(grace); len(w.offered) != 1 {
		t.Errorf("%d offers after the grace", len(w.offered))
	}
	if got := []bool{w.holds(late - 1 - grace), w.holds(1)}; !slices.Equal(got, []bool{false, true}) {
		t.Errorf("in time and late: %v", got)
	}
}

func TestAnOfferTakesAlongTheFramesBeforeIt(t *testing.T) {
	w := newWitness(t)
	c := w.Worker(1)
	first, second := c.Frame(write(1)), c.Frame(write(2))
	w.relayFresh(c, first)
	if w.relay(c, second); len(w.offered) != 2 || len(w.Stamp(w.offered...).Result.Frames) != 2 {
		t.Errorf("the leader cannot stamp both from %d offers", len(w.offered))
	}
}

// The leader shows the write in a batch that can never be stored.
func TestABatchThatOnlyShowsAWriteSparesTheLeaderNeitherHoldNorBlame(t *testing.T) {
	w := newWitness(t)
	c := w.Worker(1)
	f := c.Frame(write(1))
	w.relayFresh(c, f)
	w.rule.Brought([]wire.Frame{f})
	if w.holds(late - 1); len(w.offered) > 0 {
		t.Error("it is offered though a batch has brought it")
	}
	if !w.holds(1) || len(w.offered) != 1 {
		t.Errorf("a late batch is not held, or is followed by %d offers", len(w.offered))
	}
	sent := w.now
	w.holds(late)
	if w.rule.Judge(sent + hold.Patience); w.rule.Complaint() != "" {
		t.Error("blame counts from before the offer was sent")
	}
	if w.rule.Judge(sent + hold.Patience + time.Millisecond); w.rule.Complaint() == "" {
		t.Error("the leader may ignore it for ever")
	}
}

// A batch that has come puts off the check of a late offer's signature.
func TestAFalseRelayThatABatchShowsBlamesNobody(t *testing.T) {
	w := newWitness(t)
	c := w.Worker(1)
	f := c.Frame(write(1))
	f.Signature[0] ^= 1
	w.relayFresh(c, f)
	w.rule.Brought([]wire.Frame{f})
	if w.holds(late); !w.holds(late) || w.hungUp {
		t.Fatal("its signature is checked at once")
	}
	w.now += 2 * hold.Patience
	if w.rule.Judge(w.now); w.rule.Complaint() != "" || w.records > 0 || w.rule.Neglected() {
		t.Error("the leader is blamed for it")
	}
	if w.holds(0) || !w.hungUp {
		t.Error("it goes on holding batches")
	}
}
