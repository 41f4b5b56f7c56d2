package hold

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
)

// This file follows an offer from epoch to epoch, since the provider can end an epoch whenever it likes.
// It only has records signed. If an old debt cost a leader its epoch, each successor would fall at once.

// HandedOn is how many epochs must end with a debt unpaid before their leaders get a record. An honest crash ends one.
const HandedOn = 2

// arrears is the leaders that have gone on without an offer.
type arrears struct {
	since   time.Duration // when it began to count against the first of them
	wall    int64
	present passing   // in this epoch
	earlier []passing // the latest of each coordinator
	epochs  int       // that those stand for
}

func (a *arrears) pass(o *relay, b *replica.Batch) {
	if a.since == 0 {
		a.since, a.wall = o.since, o.wall
	}
	if a.present.last == nil {
		a.present.first = b.Position.Index
	}
	a.present.last = &b.Header
}

// handOn closes the last leader's account of an offer that it has left open.
func (r *Rule) handOn(o *relay) {
	if !o.open {
		return
	}
	r.recordHeld(o)
	a := &o.arrears
	if p := a.present; p.last != nil {
		p.last, p.record, p.lead = new(*p.last), o.passed.record, o.passed.lead // a copy, which keeps no batch in memory
		a.earlier = append(slices.DeleteFunc(a.earlier, func(e passing) bool { return e.last.Leader == p.last.Leader }), p)
		a.present = passing{}
		a.epochs++
	}
	if a.epochs >= HandedOn && o.checked && o.stampable() && r.witness.Now()-a.since > o.patience() && r.genuine(o) {
		for i := range a.earlier {
			r.record(evidence.WithheldFrame, o, &a.earlier[i], a.since, a.wall)
		}
		a.earlier = nil
	}
}
