package witness

import (
	"github.com/lockledger/lockledger/internal/base/spike"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file joins the witness to package hold.

// ruled is the witness as a hold.Rule sees it.
type ruled struct{ w *Witness }

func (r ruled) Now() time.Duration { return r.w.instant() }
func (r ruled) Wall() int64        { return r.w.env.Wall() }

// Offer sends large frames as names, in a message of their own.
func (r ruled) Offer(m *wire.Offers) {
	w, all := r.w, len(m.Frames)
	if spike.G.On() {
		return
	}
	spike.Tick(4, 1)
	spike.Tick(5, int64(all))
	m.Frames = slices.DeleteFunc(m.Frames, func(f wire.Frame) bool { return f.Large(len(w.peers)) })
	if len(m.Frames)+len(m.Names) > 0 {
		w.offerToLeader(m)
	}
	if len(m.Frames) > 0 && r.CutOff() { // or its offers would hold its countersignatures for good
		r.Detour(m)
	}
	if len(m.Frames) < all && w.epoch.opened {
		named := w.rule.Named()
		w.offerToLeader(named)
		w.toPeers(named)
	}
}

func (w *Witness) offerToLeader(m wire.Message) {
	if !w.Ledger.Revoked(w.epoch.leader.Key) {
		w.toLeader(m)
	}
}

func (r ruled) Go(work, done func())  { r.w.prompt.Go(work, done) }
func (r ruled) Detour(m *wire.Offers) { r.w.toPeers(m) }

func (r ruled) Backlogged() bool {
	n := r.w.File.Coordinator(r.w.epoch.leader.Key)
	return n >= 0 && r.w.env.Backlogged(core.Coordinator(n))
}

func (r ruled) CutOff() bool {
	w := r.w
	return !w.leaderAnswers() && w.epoch.opened && w.now-w.epoch.heard < upFor/2
}

func (r ruled) Horizon(n int) (horizon int64, votes bool) {
	w := r.w
	if n == w.me {
		return w.rule.Horizon(), true
	}
	p := &w.peers[n]
	return p.Horizon, w.up(p) && p.Standing == wire.Good
}

func (r ruled) Inquire(n int, m *wire.Inquiry) {
	if n != r.w.me {
		r.w.env.Send(core.Witness(n), m)
	}
}

func (r ruled) Confirm(client core.Peer, m *wire.Stamped) { r.w.env.Send(client, m) }

func (r ruled) Hangup(client core.Peer) {
	r.w.env.Hangup(client)
	r.w.desk.Leave(client)
}

func (r ruled) Record(charge evidence.Charge, particulars evidence.Particulars, offer *evidence.Offer) {
	w := r.w
	accusation := w.againstLeader(charge)
	if particulars.Header != nil {
		accusation = evidence.Against(particulars.Header, charge)
	}
	w.recordDelay(accusation, particulars, offer)
}

func (w *Witness) againstLeader(charge evidence.Charge) evidence.Accusation {
	return evidence.Accusation{Charge: charge, Shard: w.Shard, Epoch: w.promise(), Accused: w.epoch.leader.Key}
}

func (w *Witness) recordDelay(accusation evidence.Accusation, particulars evidence.Particulars, offer *evidence.Offer) {
	if v, err := evidence.Make(w.File, evidence.NewDelay(w.Member, accusation, particulars, offer)); err == nil {
		w.custody.Keep(v)
	}
}

// instant is now, with the time since the step began. The tolerance is shorter than a replay can be.
func (w *Witness) instant() time.Duration { return w.now + min(w.env.Now()-w.stepped, maxStep) }

// offer goes on during a replay, so that no relay waits for one.
func (w *Witness) offer() {
	if !w.Ledger.Busy() {
		w.rule.Look(w.Ledger)
	}
	w.rule.Offer()
}

// stepBy turns a wait into Step's deadline. That is sooner if an offer must be sent.
func (w *Witness) stepBy(wait time.Duration) time.Duration {
	if w.standing.Standing == wire.Resuming {
		return w.stepped + wait // it offers nothing
	}
	for _, g := range w.round.gapped {
		if g.copies == nil {
			wait = min(wait, g.askAt-w.now)
		}
	}
	return w.stepped + max(w.rule.Due(w.now+wait)-w.now, 0)
}

// held reports whether b's countersignature must wait. An empty new-view batch waits for no settlement, since its leader has no other
// certificate to log. Nor does it wait for an offer if the rules allow no batch after it.
func (w *Witness) held(b *pending) bool {
	o := w.round.newView
	newView := o != nil && o.Position == b.Position && o.Parsed.Load() == 0
	stuck := newView && w.Ledger.Tip().Index-w.Ledger.Settled().Index >= wire.MaxUnsettled
	return !stuck && w.rule.Holds(b.fixed, newView) || !newView && w.round.pinch.holds(b)
}

// leaderAnswers goes by any message, since a leader can send batches and leave out its heartbeat.
func (w *Witness) leaderAnswers() bool {
	n := w.File.Coordinator(w.epoch.leader.Key)
	return n >= 0 && w.election.Speaks(n)
}

// judge times a leader that is up, as far as the witness has stored what came from it.
func (w *Witness) judge() {
	answers := w.leaderAnswers()
	if w.excuseOutage(answers); !w.epoch.opened || w.hasStop() {
		return
	}
	if w.rule.JudgeReach(); !answers {
		return
	}
	if w.rule.Travels(w.feedsLeader()) {
		w.epoch.heard, w.epoch.settled = w.now, w.now // no batch can be certified meanwhile, so the leader soon cuts no more
	}
	if w.nameToStandbys(); w.rule.Awaits() {
		w.epoch.heard = w.now
	}
	w.followPeers()
	w.rule.Judge(w.blame.until)
}
