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

func (w *witness) relayAged(c *lt.Client, f wire.Frame, age time.Duration) {
	from := core.Peer{Role: c.Member.Credential.Role, N: int(c.Short), Key: c.Member.Credential.Key}
	w.rule.Relay(from, &wire.Relay{Hello: wire.Hello{Session: c.ID}, Opener: c.First.Opener(), Frames: []wire.Frame{f}, Ages: []time.Duration{age}})
	w.step()
}

func TestAnAgeCountsAgainstTheToleranceUpToTheGrace(t *testing.T) {
	for stated, counted := range map[time.Duration]time.Duration{-time.Hour: 0, 0: 0, time.Millisecond: time.Millisecond, time.Hour: grace} {
		w := newWitness(t)
		c := w.Worker(1)
		w.relayAged(c, c.Frame(write(1)), stated)
		if waits := grace - counted; waits > 0 && (len(w.offered) > 0 || w.rule.Due(2*w.now) != w.now+waits) {
			t.Errorf("at an age of %v, it does not wait %v for the offer", stated, waits)
		}
		if w.holds(grace - counted); len(w.offered) != 1 {
			t.Errorf("at an age of %v, %d offers after the grace", stated, len(w.offered))
		}
		if got := []bool{w.holds(late - 1 - grace), w.holds(1)}; !slices.Equal(got, []bool{false, true}) {
			t.Errorf("at an age of %v, in time and late: %v", stated, got)
		}
	}
}

func TestAnOlderWriteHoldsBatchesThoughItCameLater(t *testing.T) {
	w := newWitness(t)
	c, other := w.Worker(1), w.Worker(2)
	w.relayAged(c, c.Frame(write(1)), 0)
	if w.relayAged(other, other.Frame(write(1)), grace); len(w.offered) != 1 || !w.holds(late-grace) {
		t.Errorf("it holds nothing, or %d offers were sent", len(w.offered))
	}
}

func TestAnOfferTakesAlongTheFramesBeforeIt(t *testing.T) {
	w := newWitness(t)
	c := w.Worker(1)
	first, second := c.Frame(write(1)), c.Frame(write(2))
	w.relayAged(c, first, 0)
	if w.relayAged(c, second, grace); len(w.offered) != 2 || len(w.Stamp(w.offered...).Result.Frames) != 2 {
		t.Errorf("the leader cannot stamp both from %d offers", len(w.offered))
	}
}

// The leader shows the write in a batch that can never be stored.
func TestABatchThatOnlyShowsAWriteSparesTheLeaderNeitherHoldNorBlame(t *testing.T) {
	w := newWitness(t)
	c := w.Worker(1)
	f := c.Frame(write(1))
	w.relayAged(c, f, 0)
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
