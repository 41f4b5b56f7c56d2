package witness

import (
	"cmp"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/hold"
	"github.com/lockledger/lockledger/internal/core/lease"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file gives notice of the sessions that package lease finds silent, and sees that the leader heeds it.

// A leader that ignores any notices ignores some of the first, so only these are timed.
const maxTimed = 16

// expiries times the sessions that this witness has told the leader are silent.
type expiries struct {
	since    map[wire.Silent]*debt
	unheeded []ignored // by peer
}

// ignored is a peer's list of sessions that it has long been giving notice of.
type ignored struct {
	silent []wire.Silent
	heard  time.Duration
}

// stepLeases signs a notice for the sessions that have been silent for their lease.
func (w *Witness) stepLeases() {
	w.leases.Settled(w.Ledger.Settled().Index, w.env.Now())
	if !w.leases.ScanDue() {
		return
	}
	silent := w.leases.Scan(w.Ledger, w.env.Now())
	if long := w.leases.Share(w.Ledger); len(long) > 0 && wire.Respites.In(w.Ledger.Rules()) {
		w.toPeers(&wire.Silences{List: long})
	}
	w.expectExpiry(silent)
	// A run that is not good has no marker, and an earlier one could yet resume and deny its notices.
	if len(silent) == 0 || !w.good() {
		return
	}
	w.standing.notices++
	if w.standing.noticedAt = w.env.Now(); !w.mark() {
		return
	}
	notice := &wire.Notice{Shard: w.Shard, Witness: uint8(w.me), Silent: silent[:min(len(silent), lease.MaxSilent)]}
	notice.Signature = w.Member.Key.Sign(notice.Digest(w.File.SetID()))
	w.toLeader(notice)
	w.noticed(notice.Silent)
}

// noticed is given each silence notice. The leader owes an expiry only once it
// has f+1, so a witness that has waited in vain first asks its peers.
func (w *Witness) noticed(silent []wire.Silent) {
	e := &w.expiries
	before, late := e.since, []wire.Silent(nil)
	e.since = map[wire.Silent]*debt{}
	for _, s := range silent[:min(len(silent), maxTimed)] {
		d := cmp.Or(before[s], new(debt))
		e.since[s] = d
		if w.demand(d); w.working() {
			w.couldPay(d, evidence.WithheldExpiry)
		}
		if w.age(d) >= hold.Patience || w.handedOn(d, hold.Patience) {
			late = append(late, s)
		}
	}
	if len(late) == 0 {
		return
	}
	w.toPeers(&wire.Notice{Silent: late})
	for _, s := range late {
		agree := 1
		for _, o := range e.unheeded {
			if w.now-o.heard < upFor && slices.Contains(o.silent, s) {
				agree++
			}
		}
		if agree < w.shard.Quorum() {
			continue
		}
		d := e.since[s]
		particulars := evidence.Particulars{Session: s.Session, Number: s.Renewed, Delay: w.age(d)}
		if particulars.Delay >= hold.Patience {
			w.rule.Ignored(evidence.WithheldExpiry, particulars)
		}
		if w.handedOn(d, hold.Patience) {
			w.recordHandedOn(d, particulars)
		}
	}
}
