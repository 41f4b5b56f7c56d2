package witness

import (
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// peer is what the witness knows of another. Its own slot stays empty.
type peer struct {
	wire.Status // the last heard
	heard       time.Duration
	run         wire.Run // its line in the roll
	challenge   uint64
	vouched     bool
	inherited   bool          // the marker vouches for run, which counts once this witness has resumed
	progress    wire.Progress // the last heard in good standing
	lastRoom    lastRoom
}

func (w *Witness) up(p *peer) bool { return w.now-p.heard < upFor }

// Hears reports whether the shard's nth witness is this one, or is up.
func (w *Witness) Hears(n int) bool { return n == w.me || w.up(&w.peers[n]) }

// count returns how many other witnesses that were ever heard satisfy f.
func (w *Witness) count(f func(*peer) bool) (n int) {
	for i := range w.peers {
		if p := &w.peers[i]; p.heard != 0 && f(p) {
			n++
		}
	}
	return n
}

// receiveStatus also keeps the roll (rule 12). A run is vouched for only once
// it has answered, in good standing, a challenge drawn after any other run was
// heard; so a delayed message cannot bring a replaced run back.
func (w *Witness) receiveStatus(n int, s *wire.Status) {
	p := &w.peers[n]
	if s.Nonce != p.Nonce || s.Challenge != p.Challenge {
		w.gossipAt = 0
	}
	w.noteHeard(n)
	p.Status, p.heard = *s, w.now
	p.Room = p.lastRoom.update(s, w.now)
	if s.Standing == wire.Good {
		p.progress = wire.Progress{Promise: s.Promise, Tip: s.Tip}
	}
	if s.Saving {
		w.rota.last = n
	}
	w.signatures.strike(func(u *unchecked) bool { return u.checkedBy(s) })
	switch {
	case s.Standing == wire.Resuming:
	case s.Run != p.run:
		p.run, p.vouched, p.inherited, p.challenge, w.gossipAt = s.Run, false, false, w.env.Rand()|1, 0
		w.mark()
	case s.Standing == wire.Good && s.Answer == p.challenge && !p.vouched:
		p.vouched = true
		w.mark()
	}
}

func (w *Witness) roll() []wire.Run {
	roll := make([]wire.Run, len(w.peers))
	for n := range w.peers {
		roll[n] = w.peers[n].run
	}
	roll[w.me] = w.standing.run
	return roll
}

// calm reports whether gossip has nothing to mend.
func (w *Witness) calm() bool {
	tip := w.Ledger.Tip()
	agree := w.count(func(p *peer) bool {
		return w.up(p) && p.vouched && p.Standing == wire.Good && p.Promise == w.promise() && p.PreVote == nil && p.Tip.Index+1 >= tip.Index && p.Tip.Index <= tip.Index+1
	})
	return w.Calm() && !w.awaitsRound() && w.good() && tip.Epoch == w.promise() && w.epoch.preVote == nil && agree == len(w.peers)-1
}

// gossip repeats everything whose loss would otherwise stop the shard.
func (w *Witness) gossip() {
	w.gossipAt = w.now + gossipEvery
	if w.calm() {
		w.gossipAt = w.now + replica.CalmEvery
	}
	status, unchecked := w.news(), append(w.signatures.listed(), w.uncheckedWhileLoading()...)
	for n := range w.peers {
		if p, s := &w.peers[n], status; n != w.me {
			s.Unchecked = unchecked
			s.YourRun, s.Challenge, s.Answer = p.run, p.challenge, p.Challenge
			s.YourNonce, s.Confirmed = p.Nonce, p.vouched && p.Run == p.run
			if p.Standing == wire.Resuming {
				s.YourProgress = new(p.progress)
			}
			w.env.Send(core.Witness(n), &s)
		}
	}
	w.tellCoordinators(status)
	if viewChange := w.disk.vote.ViewChange; w.standing.Standing != wire.Resuming && w.promiseSaved() && viewChange.Epoch > w.disk.tip.Epoch {
		w.sendViewChange(&viewChange)
	}
	w.repeatEcho()
	w.signStop()
}

// news is the part of its status that is the same for every hearer.
func (w *Witness) news() wire.Status {
	viewChange := &w.disk.vote.ViewChange
	status := wire.Status{
		Run: w.standing.run, Standing: w.standing.Standing, Nonce: w.standing.nonce, Wall: w.env.Wall(),
		Promise: viewChange.Epoch, Leader: viewChange.Leader, Tip: w.disk.tip, Asks: w.asks(), Emptied: w.vote.Emptied, Saving: w.Saving(),
	}
	status.Room, status.Sending, status.Horizon = w.judgeRoom(), w.epoch.ahead.sentAt != 0, w.rule.Horizon()
	if w.promiseSaved() {
		status.Leader, status.PreVote = w.epoch.leader, w.epoch.preVote
	}
	return status
}

func (w *Witness) tellCoordinators(status wire.Status) {
	// A leader may hear fewer clocks than this witness, and must still know the time that its batches are held to.
	early, _, _ := w.timeOfDay()
	status.Wall = max(status.Wall, early)
	status.Challenge = uint64(w.instant())
	w.election.ChooseSpares()
	for n := range w.File.Coordinators {
		s := status
		s.Spare, s.Relief = w.election.Candidate(n).Spare, w.election.Relieves(n)
		s.Revoked = w.Ledger.Revoked(w.File.Coordinators[n].Key)
		w.env.Send(core.Coordinator(n), &s)
		if wire.TrialMessage.In(w.File.MaxRules()) {
			w.env.Send(core.Coordinator(n), new(wire.Tried))
		}
	}
}
