package accuse

import "github.com/lockledger/lockledger/internal/protocol/wire"

// This file keeps the loose headers of ended epochs on the disk, or a restart between the
// halves of a fork would hide it. Those of the present epoch are mostly on their way into the log.

type saving struct {
	promise wire.Epoch // at the last look
	owed    bool       // the disk lacks one
	busy    bool
	// waiting has the answers to workers, who forget a header once it is settled. One that is dropped here is asked for again.
	waiting []func()
}

const maxWaiting = 1 << 14

func (a *Accuser) keepLoose(h *wire.Header, p wire.Position) {
	a.saving.owed = a.saving.owed || h.Epoch < a.view.Promise() && !has(a.loose, h)
	a.loose.record(h, p, a.view.Promise())
}

// whenSaved calls then once the disk has h, if h belongs there.
func (a *Accuser) whenSaved(h *wire.Header, then func()) {
	a.Step()
	if s := &a.saving; h.Epoch >= a.view.Promise() || !s.busy || !has(a.loose, h) {
		then()
	} else if len(s.waiting) < maxWaiting {
		s.waiting = append(s.waiting, then)
	}
}

// Step brings the disk up to date.
func (a *Accuser) Step() {
	s, promise := &a.saving, a.view.Promise()
	if s.busy || !s.owed && s.promise == promise {
		return
	}
	for _, t := range a.loose.terms {
		s.owed = s.owed || s.promise <= t.epoch && t.epoch < promise
	}
	if s.promise = promise; !s.owed {
		return
	}
	earlier := s.waiting
	s.owed, s.busy, s.waiting = false, true, nil
	void, led := a.loose.void(promise)
	a.Custody.SaveHeaders(void, led, func() {
		s.busy = false
		if a.Step(); !s.busy { // so those that came meanwhile were in this save too
			earlier, s.waiting = append(earlier, s.waiting...), nil
		}
		for _, then := range earlier {
			then()
		}
	})
}
