package witness

import (
	"cmp"
	"errors"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file lets package members end a witness, and begin one in the next set on the same replica.

// Crossing says how a witness comes to its set.
type Crossing struct {
	// Good says that the stop lists this process, which is then in good standing at once.
	Good bool
	// Vouched is the operator's word that the disk was current, so that the key has signed nothing in this set.
	Vouched bool
	// Leader made the stop. It is the first choice, since the clients have links to it.
	Leader sig.PublicKey
	// Last is this process's witness of the set before, or nil. The log must not have grown since it retired.
	Last *Witness
}

// VoteAt returns the vote of a witness that has promised an epoch without a view change.
func VoteAt(epoch wire.Epoch, emptied bool) []byte {
	return codec.Append(nil, &vote{ViewChange: wire.ViewChange{Epoch: epoch}, Emptied: emptied})
}

// ReadVote returns a disk's promise, and whether the disk counts as emptied.
func ReadVote(store core.Store) (promise wire.Epoch, emptied bool, _ error) {
	v, err := loadVote(store)
	return v.ViewChange.Epoch, v.Emptied, err
}

// Emptied reports whether the witness has lost its disk, and not been in good standing since.
func (w *Witness) Emptied() bool { return w.vote.Emptied }

// Current reports whether it has loaded its state, and is in good standing.
func (w *Witness) Current() bool { return !w.Loading() && w.good() }

// Cross makes a witness of a replica whose disk has all of its log, and a promise in the set of its file.
func Cross(r *replica.Replica, c Crossing) (*Witness, error) {
	w, err := newWitness(r)
	if err != nil {
		return nil, err
	}
	w.epoch.leader.Key, w.standing.crossed = c.Leader, c.Good
	w.standing.vouched, w.standing.late = c.Vouched, c.Vouched
	if last := c.Last; last != nil {
		w.now, w.started, w.signatures, w.carrier = last.now, last.now, last.signatures, last.carrier
		w.diary.Diary, w.leases = last.diary.Diary, last.leases
		return w, w.loadEvidence()
	}
	// A learner checks no signatures, so its checkpoint says nothing about those.
	first, _ := r.Store.Bounds()
	return w, errors.Join(w.loadEvidence(), w.listUnchecked(first-1))
}

// beginGood starts the first run of this key in its set, with the stop's roll.
func (w *Witness) beginGood() {
	clear(w.peers)
	w.inheritRoll(w.Seats.runs)
	w.takeOver(true)
	w.standing = standing{run: cmp.Or(w.Seats.run(w.me), w.newRun()), listed: true}
	w.setStanding(wire.Good)
	w.mark()
}

// awaitsFirstEpoch reports whether the witness should pre-vote because its set has had no epoch. It first waits to hear the last leader.
func (w *Witness) awaitsFirstEpoch() bool {
	if set := w.File.Set(); set == 0 || w.promise() != cluster.FirstEpoch(set) {
		return false
	}
	n := w.File.Coordinator(w.epoch.leader.Key)
	return n >= 0 && w.election.Answers(n)
}

// Retire ends the work of a witness that takes no more steps. It must be called when none of its jobs runs, and may begin more.
func (w *Witness) Retire() {
	if w.round.replaying != nil { // it waits for a header
		w.Ledger.Abort()
		w.round.replaying = nil
		w.Resume()
	}
	w.custody.Step()
	w.flush()
}

// Lend answers a request for the log or the state from a node that only the order lists.
func (w *Witness) Lend(to core.Peer, m wire.Message) {
	if !w.Loading() || whileLoading(m) {
		w.WhenIdle(func() { w.lend(to, m) })
	}
}

// retry takes up a request that has waited, by the way that it first came. The rest of the witness knows only the nodes of its file.
func (w *Witness) retry(from core.Peer, m wire.Message) {
	if from.Role == cluster.Coordinator && from.N >= len(w.File.Coordinators) || from.Role == cluster.Witness && from.N >= len(w.shard.Witnesses) {
		w.Lend(from, m)
	} else {
		w.receive(from, m)
	}
}
