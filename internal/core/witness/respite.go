package witness

import (
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file answers holders' pleas, also during a hand-over (rules 10 and 11 of models/members/rules.md).

// Beyond so many respites that wait, holders must plead again.
const maxWithheld = 1 << 16

type withheld struct {
	to core.Peer
	wire.Respite
}

func (w *Witness) receivePlea(from core.Peer, m *wire.Plea) {
	stalled := func(within time.Duration) bool { return w.rule.Stalled(from, within) }
	switch s := &w.stopping; {
	case !w.desk.Plead(m, stalled) || !w.mark():
	case !w.hasOwnStop():
		w.env.Send(from, &m.Respite)
	case len(s.withheld) < maxWithheld: // the next set knows nothing of this respite, and may have begun
		s.withheld = append(s.withheld, withheld{from, m.Respite})
	}
}

// Withheld returns a function that sends the respites that have waited since the last call, or nil if there are none.
// It may be called only once the next set is known not to have begun before now.
func (w *Witness) Withheld() (send func()) {
	respites := w.stopping.withheld
	if w.stopping.withheld = nil; respites == nil {
		return nil
	}
	return func() {
		for _, r := range respites {
			w.env.Send(r.to, &r.Respite)
		}
	}
}

// OwnStop returns the view changes of this set's stop, if the saved log has that.
func (w *Witness) OwnStop() []wire.ViewChange {
	if w.Ledger.Busy() || !w.hasOwnStop() || w.savedStop() == nil {
		return nil
	}
	return w.stopping.batch.Parsed.ViewChanges
}

// keepLastSetsWord has every session spared until this set has a batch, since the last one may give respites for so long.
func (w *Witness) keepLastSetsWord() {
	s, unbegun := &w.stopping, w.hasStop() && !w.hasOwnStop()
	if unbegun || s.sparesAll {
		w.leases.RespiteAll(w.env.Now())
	}
	s.sparesAll = unbegun
}
