package witness

import (
	"time"

	"github.com/lockledger/lockledger/internal/core/hold"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file times what leaders owe, other than the frames of package hold. Each leader gets its own
// time before it loses its epoch. But the provider can end epochs at will, so records go by the whole wait.

type debt struct {
	began time.Duration
	// The leader of this epoch has owed it since these times.
	epoch     wire.Epoch
	at, grace time.Duration
	// debtors are the latest leaders that could have paid, and have no record for it yet.
	debtors []evidence.Accusation
}

// demand has the present leader owe d, unless it does already.
func (w *Witness) demand(d *debt) {
	if d.began == 0 {
		d.began = w.now
	}
	if d.epoch != w.promise() {
		d.epoch, d.at, d.grace = w.promise(), w.now, w.leases.Grace()
	}
}

// age is for how long the present leader has owed d. It counts only time in which the shard has worked, and no further than the witness has followed it.
func (w *Witness) age(d *debt) time.Duration {
	return min(w.leases.Grace()-d.grace, w.blamedSince(d.at))
}

func (w *Witness) blamedSince(then time.Duration) time.Duration {
	return w.blame.until - max(then, w.blame.from)
}

// couldPay lists the present leader among d's debtors.
func (w *Witness) couldPay(d *debt, charge evidence.Charge) {
	if n := len(d.debtors); n == 0 || d.debtors[n-1].Epoch != w.promise() {
		d.debtors = append(d.debtors[max(n-hold.HandedOn, 0):], w.againstLeader(charge))
	}
}

// handedOn reports whether one leader after another has left d to the next, for longer than any one may.
func (w *Witness) handedOn(d *debt, patience time.Duration) bool {
	return len(d.debtors) > hold.HandedOn && w.blamedSince(d.began) > patience
}

// recordHandedOn signs a delay record against each of d's debtors but the last, which may yet pay.
func (w *Witness) recordHandedOn(d *debt, particulars evidence.Particulars) {
	particulars.Delay = w.blamedSince(d.began)
	for ; len(d.debtors) > 1; d.debtors = d.debtors[1:] {
		w.recordDelay(d.debtors[0], particulars, nil)
	}
}

// working reports whether the log has a certificate from this epoch, since an honest leader takes no notice or parcel before that.
// A leader that logs none is not spared once it has had frames countersigned.
func (w *Witness) working() bool {
	return w.Ledger.Settled().Epoch == w.promise() || w.round.servedIn == w.promise()
}
