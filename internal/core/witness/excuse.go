package witness

import (
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps a leader from being blamed for the witnesses' own slowness. Any other
// leader would wait for the same witnesses, after a change that costs several rounds.

// expectExpiry gives the leader time for the sessions that this witness has just found silent.
func (w *Witness) expectExpiry(silent []wire.Silent) {
	tickets := 0
	for _, s := range silent {
		tickets += w.Ledger.Open(s.Session)
	}
	w.epoch.expiry = min(time.Duration(tickets)*expiryPerTicket, longestExpiry)
}

// blame is the time that can count against the leader.
type blame struct {
	from   time.Duration // the end of the last outage
	until  time.Duration // the witness has stored all that the leader had sent it by then
	outage bool
	// The foremost peer had stored this batch at chasedAt.
	chased   wire.Position
	chasedAt time.Duration
}

// followPeers moves blame.until. When a batch came says little by itself, since it may have spent seconds
// in the queue of a thin link. So the witness must also have stored all that its peers had by then.
// That includes peers that have fallen silent, as they do on such a link. A log that grows soon passes theirs.
func (w *Witness) followPeers() {
	b, tip := &w.blame, w.Ledger.Tip()
	foremost := tip
	for i := range w.peers {
		if p := &w.peers[i]; p.Tip.Rank(foremost) > 0 {
			foremost = p.Tip
		}
	}
	switch {
	case foremost == tip:
		b.until = w.now
	case b.chased.Rank(tip) <= 0:
		b.until = b.chasedAt
	default:
		return
	}
	b.chased, b.chasedAt = foremost, w.now
	if next := w.round.pending[tip.Index+1]; next != nil && next.came != 0 && (next.barred == 0 || w.echoed(next)) {
		b.until = min(b.until, next.came)
	}
}

// excuseOutage restarts all that the leader owes while the witness hears too few peers for a certificate, and then
// until it hears the leader, since links return one by one. A leader can begin no outage, and prolong one only by silence.
func (w *Witness) excuseOutage(leaderAnswers bool) {
	b := &w.blame
	if !b.outage && w.couldOpen() {
		return
	}
	w.rule.Excuse()
	b.from, b.outage = w.now, !w.couldOpen() || !leaderAnswers
	if !b.outage {
		w.rule.Resend()
	}
}

// owed is the batch whose certificate the leader should put in the log next.
type owed struct {
	wire.Position
	since time.Duration
}

// credit restarts the leader's clocks for a batch. Only the owed certificate
// counts, or a leader could go on for minutes with older ones.
func (w *Witness) credit(settles bool) {
	e, settled := &w.epoch, w.Ledger.Settled()
	e.heard = w.now
	if !settles {
		return
	}
	if settled.Index >= e.owed.Index {
		e.settled = w.now
	}
	if settled.Epoch == w.promise() {
		e.failures = 0
	}
}

func (w *Witness) excuseLeader() {
	e, tip := &w.epoch, w.Ledger.Tip()
	if e.owed.Epoch < tip.Epoch || e.owed.Index <= w.Ledger.Settled().Index && e.owed.Position != tip {
		e.owed = owed{tip, w.now}
	}
	recent := w.now-e.owed.since < excuseLimit
	if w.round.busy() || w.disk.writing != nil || w.keepsBatchWaiting() || recent && w.quorumLacks(tip) {
		e.heard = w.now
	}
	if recent && w.quorumLacks(e.owed.Position) {
		e.settled = w.now
	}
}

// keepsBatchWaiting reports whether the leader has sent the next batch in full, and it waits for this witness's disk.
func (w *Witness) keepsBatchWaiting() bool {
	next := w.round.pending[w.Ledger.Tip().Index+1]
	return next != nil && next.came != 0 && !w.Ledger.Busy() && w.Congested()
}

// quorumLacks reports whether f+1 witnesses in good standing are up, but have
// yet to save the promise and, if p is of this epoch, a log as long.
func (w *Witness) quorumLacks(p wire.Position) bool {
	able := func(q *peer) bool { return w.up(q) && q.Standing == wire.Good }
	has := func(promise wire.Epoch, tip wire.Position) bool {
		return promise == w.promise() && (p.Epoch < promise || tip.Index >= p.Index)
	}
	up, done := w.count(able), w.count(func(q *peer) bool { return able(q) && has(q.Promise, q.Tip) })
	if w.good() {
		up++
		if has(w.disk.vote.ViewChange.Epoch, w.disk.tip) {
			done++
		}
	}
	return up >= w.shard.Quorum() && done < w.shard.Quorum()
}

// checksFrom reports whether a batch that came by then is still being checked, or only
// waits for its turn. It may hold the certificate that seems to be late.
func (w *Witness) checksFrom(then time.Duration) bool {
	for _, b := range w.round.pending {
		if b.came != 0 && b.came <= then && (b.checks > 0 || !b.refused && b.Header.Prev == w.Ledger.Tip().Hash && w.echoed(b)) {
			return true
		}
	}
	return false
}
