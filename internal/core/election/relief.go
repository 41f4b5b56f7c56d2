package election

import (
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has a standby tried, without blame, when it would clearly do better than a leader that works. That is so
// if the leader's host keeps it waiting, or if it lets reads pass writes by more than the standby's links would.
// Slow links, slow witnesses and load show in neither. models/relief checks the rule, and journal/slow-leader.md has its figures.

const (
	// A round waits about so many times for the leader's host to wake a thread.
	wakesPerRound = 8
	// The leader's host must be this many times as late as the standby's. Two on one busy machine differ by less.
	hostMargin = 4
	// It must stay so for this long, which no single pause explains.
	slowFor = 1500 * time.Millisecond
	// A link's longest trip is remembered for this long, or up to twice that. Stalls that make a habit of overtaking come more often.
	tripSpan = time.Second
	// A trial costs about a tenth of a second, so the next waits this long. That doubles while trials follow each other, up to about an hour.
	firstRest, longestRest = time.Minute, 64 * time.Minute
)

// trials is what the witness knows of its leader's slowness, and when it last acted on it.
type trials struct {
	weighed   time.Duration
	strain    time.Duration // for how long the leader's host has been the slower, less the time for which it has not
	overtakes time.Duration // as given to Weigh
	wishedAt  time.Duration // the last time at which a trial was due, or nearly so
	rest      time.Duration
	restUntil time.Duration
	relieved  *Candidate    // the leader before this epoch, if this is a trial
	regret    time.Duration // like strain, for how long it would have done better
}

// link is the time that a coordinator takes to answer this witness.
type link struct {
	trips   core.Pacer
	last    time.Duration
	longest [2]time.Duration
	span    time.Duration
}

func (l *link) hear(offer *wire.Offer, now time.Duration) {
	asked := time.Duration(offer.Answer)
	if asked <= 0 {
		return
	}
	if now/tripSpan != l.span {
		l.span, l.longest = now/tripSpan, [2]time.Duration{0, l.longest[0]}
	}
	l.trips.Finished(asked, now)
	l.last, l.longest[0] = now-asked, max(l.longest[0], now-asked)
}

// Weigh is called at each step of an open epoch. Overtakes is by how much the leader has
// just let a read pass a write, if it has a delay record for that habit, or else zero.
func (e *Election) Weigh(overtakes time.Duration) {
	t, now := &e.trials, e.view.Now()
	count := func(lasted time.Duration, better func(leader, n int) bool) time.Duration {
		passed := min(now-t.weighed, UpFor)
		if e.standby(better) < 0 {
			passed = -passed
		}
		return min(max(lasted+passed, 0), 2*slowFor) // the room above slowFor lets the witnesses agree though the reports waver
	}
	t.strain, t.regret = count(t.strain, e.hostIsQuicker), count(t.regret, e.didBetter)
	t.weighed, t.overtakes = now, overtakes
	// A witness that is a little behind its peers must rest with them.
	if now >= t.restUntil && t.strain > slowFor/2 || e.relief() >= 0 {
		t.wishedAt = now
	}
}

// Outdone reports whether a standby should be tried.
func (e *Election) Outdone() bool { return e.relief() >= 0 }

// relief returns the standby to try, or -1.
func (e *Election) relief() int {
	t := &e.trials
	if t.regret >= slowFor {
		return e.standby(e.didBetter)
	}
	if t.strain < slowFor && t.overtakes == 0 || e.view.Now() < t.restUntil {
		return -1
	}
	return e.standby(func(leader, n int) bool {
		l := &e.candidates[n].link
		return t.strain >= slowFor && e.hostIsQuicker(leader, n) || t.overtakes > e.file.Tolerance+2*max(l.longest[0], l.longest[1])
	})
}

// standby returns the first coordinator that could take over at once and is better than the leader, or -1.
func (e *Election) standby(better func(leader, n int) bool) int {
	leader := e.leader()
	for _, n := range e.succession {
		if c := &e.candidates[n]; leader >= 0 && n != leader && c.Answer != 0 && better(leader, n) && !c.Cheated && e.upToDate(n) && e.rested(n) && !e.waits(n) {
			return n
		}
	}
	return -1
}

// hostIsQuicker reports whether one coordinator's host would cost a round more than all of the other's trips, to the witnesses and to the clients.
func (e *Election) hostIsQuicker(slow, quick int) bool {
	s, q := &e.candidates[slow], &e.candidates[quick]
	return s.Late/hostMargin > q.Late && s.Late > (e.file.Tolerance+2*q.link.trips.Path())/wakesPerRound
}

// didBetter reports whether a trial has failed, since the new leader's link is much slower under its load than the old leader's host and link together.
func (e *Election) didBetter(leader, n int) bool {
	old := &e.candidates[n]
	cost := e.file.Tolerance + max(old.link.longest[0], old.link.longest[1]) + wakesPerRound*old.Late
	return old == e.trials.relieved && e.view.Now() < e.trials.restUntil && e.candidates[leader].link.last/hostMargin > cost
}

// end follows each epoch. The rest begins whoever leads next, since a few witnesses could have the same leader chosen again.
func (t *trials) end(now time.Duration, leader *Candidate) {
	if t.relieved = nil; now-t.wishedAt < brief && now >= t.restUntil {
		t.relieved = leader
		if now > t.restUntil+t.rest {
			t.rest = 0
		}
		t.rest = min(max(2*t.rest, firstRest), longestRest)
		t.restUntil = now + t.rest
	}
	t.strain, t.regret, t.overtakes = 0, 0, 0
}
