package witness

import (
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// epoch is the witness's view of the epoch that it has promised.
type epoch struct {
	leader   wire.Leader
	opened   bool   // leader is the one that opened it, not only the one that the view change names
	hadWhole bool   // the leader has had a whole live snapshot
	hadShare bool   // the leader has had this witness's share of one
	fault    string // a complaint that lasts the epoch: the leader has sent a bad batch
	charge   string // another: there is evidence against it from this epoch
	began    time.Duration
	heard    time.Duration // when the log last grew
	settled  time.Duration // when an owed certificate last entered it
	changing time.Duration // the last time at which some live witness had not yet promised this epoch
	expiry   time.Duration // extra time for the next batch, if it has many locks to expire
	mandate  uint64        // the last batch that the leader is known to have cut before any revocation of its key
	offers   uint64        // messages of offers that the leader has been sent since it opened
	preVote  *wire.Leader
	owed     owed
	ahead    ahead
	// These are for the witness that is to open an epoch with no leader.
	viewChanges [cluster.MaxWitnesses]*wire.ViewChange
	proposed    *wire.Proposed
	// failures counts the epochs in a row that have settled nothing, this one
	// included. Each doubles the time allowed, so that overload does not feed on itself.
	failures int
}

func (w *Witness) stepEpoch() {
	if !w.standing.listed || !w.promiseSaved() || !w.couldOpen() || w.leaderCatchesUp() {
		// No other leader could do better.
		w.epoch.heard, w.epoch.settled = w.now, w.now
	}
	// A view change is made once. Made too early, its roll would spoil a new-view batch that needs all 2f+1.
	if !w.standing.listed || !w.good() && !w.couldOpen() {
		w.epoch.preVote = nil
		return
	}
	w.followPromises()
	w.excuseLeader()
	if !w.promiseSaved() || w.count(func(p *peer) bool { return w.up(p) && p.Promise < w.promise() }) > 0 {
		w.epoch.changing = w.now
	}
	if w.epoch.opened {
		w.election.Weigh(w.rule.Overtakes())
	}
	preVote := w.preVote()
	if (preVote == nil) != (w.epoch.preVote == nil) {
		w.gossipAt = 0
	}
	w.epoch.preVote = preVote
	if leader, ok := w.preVoted(); ok {
		w.raise(w.promise()+1, leader, "f+1 witnesses have pre-voted for it")
	}
}

func (w *Witness) followPromises() {
	for n := range w.peers {
		if p := &w.peers[n]; p.Promise > w.promise() {
			w.raise(p.Promise, p.Leader, "a peer has promised it")
		}
	}
}

func (w *Witness) epochAge() time.Duration { return w.now - w.epoch.began }

// raise promises an epoch and makes its one view change (rules 3 and 4). From here on
// the witness echoes and countersigns nothing in earlier epochs.
func (w *Witness) raise(e wire.Epoch, leader wire.Leader, why string) {
	complaint := w.complaint()
	if complaint == "" && w.anyRejoins() {
		why += ", so that a restarted witness can vote again"
	} else if complaint == "" && w.election.Outdone() {
		why += ", since a standby would be quicker"
	}
	w.env.Log().Info("promised an epoch", "epoch", e, "leader", w.name(leader), "why", why, "complaint", complaint)
	if complaint == fewViewChanges && w.epoch.failures <= 1 {
		w.election.Unelected(w.promise())
	} else if complaint != "" {
		w.election.Blame(w.promise())
	}
	if w.asks() {
		w.askedInVain()
	}
	viewChange := wire.ViewChange{
		Shard: w.Shard, Epoch: e, Witness: uint8(w.me), Leader: leader, Tip: w.End(),
		Good: w.good(), Emptied: w.vote.Emptied, Roll: w.roll(), Order: w.nameOrder(),
	}
	viewChange.Signature = w.Member.Key.Sign(viewChange.Digest(w.File.ID))
	w.vote.ViewChange = viewChange
	w.saveVote()
	w.election.EndEpoch(w.epochAge(), w.epoch.charge != "")
	w.enter(leader, w.epoch.failures+1)
}

func (w *Witness) enter(leader wire.Leader, failures int) {
	w.epoch = epoch{leader: leader, began: w.now, heard: w.now, settled: w.now, changing: w.now, owed: owed{since: w.now}, failures: failures}
	w.pulse.Unsteady(w.now)
	for _, index := range slices.Sorted(maps.Keys(w.round.pending)) {
		w.passOn(w.round.pending[index])
	}
	if b := w.round.lastEcho; b != nil && w.Ledger.Has(b.Position) {
		w.passOn(b)
	}
	w.round.reset()
	w.leases.EndEpoch()
}

// preVote returns who should lead the next epoch, if this one should end (rule 2).
func (w *Witness) preVote() *wire.Leader {
	asked := w.anyRejoins() || w.wantsStop() || w.awaitsFirstEpoch()
	complaint := w.complaint() != ""
	if !w.couldOpen() || w.epochAge() < w.election.Shortest() || !asked && !complaint && !w.split() && !w.election.Misplaced() {
		return nil
	}
	return w.orProposer(w.election.Choose(complaint, w.epoch.failures))
}

// anyRejoins reports whether this witness or a peer needs a new epoch to take part again.
func (w *Witness) anyRejoins() bool {
	return w.asks() || w.count(func(p *peer) bool { return w.up(p) && p.Asks && p.Promise == w.promise() }) > 0
}

// couldOpen reports whether the witnesses that are up could make enough view changes.
func (w *Witness) couldOpen() bool {
	good := w.count(func(p *peer) bool { return w.up(p) && p.Standing == wire.Good })
	emptied := w.count(func(p *peer) bool { return p.Emptied })
	if w.good() {
		good++
	} else if w.vote.Emptied {
		emptied++
	}
	return good >= w.shard.Quorum() || emptied < w.shard.Quorum() &&
		w.count(func(p *peer) bool { return w.up(p) && p.YourRun == w.standing.run && p.Standing != wire.Resuming }) == len(w.peers)-1
}

// split reports whether the view changes of an unopened epoch disagree so far that no
// leader can collect enough, which is not worth a time-out.
func (w *Witness) split() bool {
	if w.epoch.opened || w.count(func(p *peer) bool { return w.up(p) && p.Promise == w.promise() && p.Leader != w.epoch.leader }) == 0 {
		return false
	}
	return 1+w.count(func(p *peer) bool {
		return w.up(p) && (p.Promise != w.promise() || p.Leader == w.epoch.leader)
	}) < w.shard.Quorum()
}

// preVoted returns the leader that most pre-votes name, once f+1 pre-vote to leave the epoch. The present leader wins a tie.
func (w *Witness) preVoted() (leader wire.Leader, ok bool) {
	var preVotes []wire.Leader
	for n := range w.peers {
		if p := &w.peers[n]; n == w.me && w.epoch.preVote != nil && w.promiseSaved() {
			preVotes = append(preVotes, *w.epoch.preVote)
		} else if p.PreVote != nil && w.up(p) && p.Promise == w.promise() {
			preVotes = append(preVotes, *p.PreVote)
		}
	}
	if len(preVotes) < w.shard.Quorum() {
		return leader, false
	}
	votes := map[wire.Leader]int{}
	for _, preVote := range preVotes {
		votes[preVote]++
		if votes[preVote] > votes[leader] {
			leader = preVote
		}
	}
	if votes[w.epoch.leader] == votes[leader] {
		leader = w.epoch.leader // a witness that has just started names whichever it has heard first
	}
	return leader, true
}

// learnLeader notes who opened the promised epoch, which may not be whom this
// witness's view change names.
func (w *Witness) learnLeader(h *wire.Header, viewChanges []wire.ViewChange) {
	e := &w.epoch
	if h.Epoch != w.promise() || e.opened {
		return
	}
	if len(viewChanges) > 0 {
		e.leader = viewChanges[0].Leader
	} else if e.leader.Key != h.Leader {
		e.leader = wire.Leader{Key: h.Leader}
	}
	e.opened, e.offers = true, 0
	w.rule.Opened()
	w.desk.Announce()
}

func (w *Witness) name(l wire.Leader) string {
	if n := w.File.Coordinator(l.Key); n >= 0 {
		return w.File.Coordinators[n].Name
	}
	return ""
}
