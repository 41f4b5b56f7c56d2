package witness

import (
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/hold"
	"github.com/lockledger/lockledger/internal/protocol/verify"
)

// This file decides when a witness gives up on its leader. A complaint leads at most to a pre-vote, so a wrong one costs only time.

const fewViewChanges = "it has too few view changes"

// BadBatch is the complaint of a witness that has refused its leader's batch.
const BadBatch = "it sent a batch that fails its checks"

// complaint says what is wrong with the epoch's leader, if anything. An empty case excuses it.
// The limits double with each further epoch in a row that has failed, up to eightfold.
func (w *Witness) complaint() string {
	e, patience := &w.epoch, min(max(w.epoch.failures-1, 0), 3)
	n := w.File.Coordinator(e.leader.Key)
	switch {
	case w.Loading(): // it does not listen to the leader
	case e.fault != "":
		return e.fault
	case e.charge != "" && w.election.Deposes(w.epochAge()):
		return e.charge
	case proposerOf(e.leader) >= 0 && w.now-e.heard <= silenceLimit<<patience:
	case n < 0:
		return "there is none"
	case w.Ledger.Revoked(e.leader.Key):
		return "its key is revoked"
	case w.election.Candidate(n).Boot == 0 && w.now < w.started+upFor/2:
		// The witness has only just started, and the leader may be dialling it.
	case w.election.Candidate(n).Heard == 0:
		return "its link is down"
	case e.leader.Boot != 0 && w.election.Candidate(n).Boot != e.leader.Boot:
		return "it has restarted"
	case !e.opened && w.election.Candidate(n).Elected < w.promise() && w.election.Candidate(n).Heard-e.changing > unelectedLimit<<min(patience, 2):
		return fewViewChanges
	case w.lostBase():
		return "its first batch follows one that has since been undone"
	case w.stuckOnDate():
		return "its batch is too early or too late for a credential's expiry"
	case w.stuckOnBar():
		return "it puts a request far ahead of a write"
	case w.stopped(n):
		return "it has stopped"
	case w.now-e.heard > silenceLimit<<patience+e.expiry:
		return "it is silent"
	case w.settlesNothing(0, unsettledLimit<<patience):
		return "it settles nothing"
	case e.opened && w.round.pinch.since != 0 && w.settlesNothing(w.round.pinch.since, hold.Patience<<patience):
		return "it settles nothing, and requests are refused for that"
	case e.opened:
		return w.rule.Complaint()
	}
	return ""
}

// lostBase reports whether the witness can never reach the batch on which the epoch was opened. After its view change it has
// fetched a later branch from a peer that had no vote, and only a peer that had stored the new epoch could lead it back.
func (w *Witness) lostBase() bool {
	b, tip := w.round.newView, w.Ledger.Tip()
	if b == nil || tip.Epoch >= w.promise() || w.now-b.proposedAt < upFor {
		return false
	}
	base := verify.Highest(b.Parsed.ViewChanges).Tip
	return tip.Rank(base) > 0 && !w.Ledger.Has(base) && w.count(func(p *peer) bool { return w.up(p) && p.Tip.Epoch >= w.promise() }) == 0
}

func (w *Witness) leaderCatchesUp() bool {
	if w.epoch.opened {
		return false
	}
	return w.election.LeaderCatchesUp(w.epochAge(), w.vote.ViewChange.Tip, w.StateSize())
}

func (w *Witness) stepPulse() {
	switch n := w.File.Coordinator(w.epoch.leader.Key); {
	case n < 0 || !w.epoch.opened || w.epoch.failures > 0 || w.Idle():
		w.pulse.Unsteady(w.now)
	case w.stopped(n):
		w.pulse.Suspect(n)
	}
}

// stopped reports whether the leader has said nothing at all for too long, while a coordinator that could take over is heard.
func (w *Witness) stopped(n int) bool {
	silence, tooLong := w.pulse.Silence(n, w.epoch.expiry, w.now)
	tooLong = tooLong || silence > changeSilence+w.epoch.expiry && w.epoch.failures <= 1 && w.inChange()
	return tooLong && w.election.RelievesSince(n, w.now-silence+silence/2) && !w.Arriving(core.Coordinator(n))
}
