package witness

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A batch leaves out gateways' bundles, and may win the race against the relay of one. So it waits a moment, before the leader is asked for all of it.

const (
	relayWait = 5 * time.Millisecond
	// No more batches wait, and none that is longer.
	maxUnrelayed, maxUnrelayedBytes = 16, 1 << 20
)

// unrelayed is a batch that waits, with all that the leader has sent about it.
type unrelayed struct {
	*wire.Abridged
	from       int
	macs       wire.MACs
	completion *wire.Completion
	until      time.Duration
}

// awaitRelay reports whether a batch that lacks a frame is to wait for it.
func (w *Witness) awaitRelay(from int, m *wire.Abridged) bool {
	waits := w.rule.HasGateways() && len(w.epoch.unrelayed) < maxUnrelayed && wire.Size(m) <= maxUnrelayedBytes
	if waits {
		w.epoch.unrelayed = append(w.epoch.unrelayed, unrelayed{Abridged: m, from: from, macs: w.round.macs, until: w.instant() + relayWait})
	}
	return waits
}

// keepCompletion keeps a header for as long as its proposal waits.
func (w *Witness) keepCompletion(from int, m *wire.Completion) {
	for i := range w.epoch.unrelayed {
		if u := &w.epoch.unrelayed[i]; u.from == from && u.Proposal.Index == m.Header.Index {
			u.completion = m
		}
	}
}

// stepUnrelayed takes the batches whose relays have come, and asks for those that have waited in vain.
func (w *Witness) stepUnrelayed() {
	waiting := w.epoch.unrelayed
	w.epoch.unrelayed = nil
	waiting = slices.DeleteFunc(waiting, func(u unrelayed) bool {
		next := w.round.macs
		w.round.macs = u.macs
		lacks := w.restore(u.from, u.Abridged)
		w.round.macs = next
		switch {
		case lacks != nil && w.now < u.until:
			return false
		case lacks != nil:
			w.toLeader(lacks)
		case u.completion != nil && w.ofTheRound(u.completion):
			w.receiveCompletion(u.from, u.completion)
		}
		return true
	})
	w.epoch.unrelayed = waiting
}
