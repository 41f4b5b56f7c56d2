package span

import (
	"cmp"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file adds up the rounds of each call, for its home to report to an audit.

// call is the one that the caller is in, if it is open. An Apply is one from its first lock to its home's commit.
type call struct {
	open      bool
	kind      wire.CallKind
	led       bool // an end has its operation
	left      bool // the caller has stopped waiting
	concluded bool // the caller of an Apply will make no other attempt
	rounds    []session.Interval
}

func (c *call) add(rounds ...session.Interval) { c.rounds = append(c.rounds, rounds...) }

// sum counts the time in which any round was under way. They overlap when legs begin or end together, and when a lease runs out during one.
// Rounds that all began before any of them ended count as one, with the greatest of their doubts.
func (c *call) sum() wire.Call {
	slices.SortFunc(c.rounds, func(a, b session.Interval) int { return cmp.Compare(a.From, b.From) })
	sum := wire.Call{Kind: c.kind}
	var counted, firstEnd, doubt time.Duration
	for _, round := range c.rounds {
		if round.To <= round.From {
			continue
		} else if round.From >= firstEnd {
			sum.Rounds, firstEnd, doubt = sum.Rounds+1, round.To, 0
		}
		sum.Took += max(0, round.To-max(round.From, counted))
		sum.Doubt += max(0, round.Doubt-doubt)
		counted, firstEnd, doubt = max(counted, round.To), min(firstEnd, round.To), max(doubt, round.Doubt)
	}
	return sum
}

// opened adds a leg's first round, in its turn.
func (l *leg) opened() {
	if !l.timed {
		l.timed = true
		l.whole.call.add(l.session().Opening(&l.request))
	}
}

// closed adds a leg's last round, in its turn.
func (l *leg) closed() {
	l.opened()
	r := l.whole
	if asked := r.phase == closing || r.phase == deciding && l.n == 0; asked && !r.call.left && !r.ended {
		r.call.add(l.session().Closing(&l.request))
	}
}

// beginEnd starts the caller's Commit or Release of a grant.
func (r *Request) beginEnd() {
	if !r.call.open && r.asks != wire.Get {
		r.call = call{open: true, kind: wire.CallEnd, rounds: r.call.rounds[:0]}
	}
}

// closingRound is what a leg's last step is to the call.
func (l *leg) closingRound() wire.Round {
	if r := l.whole; l.n == 0 && r.call.open && r.call.kind == wire.CallEnd && !r.call.led {
		r.call.led = true
		return wire.Leading
	}
	return wire.Following
}

// endCall must come before the caller hears, since that may close the client.
func (r *Request) endCall() {
	if c := &r.call; c.open && (!r.applies || c.concluded) {
		sum := c.sum()
		r.report(sum)
		r.reportRounds(sum)
	}
}

// reportRounds picks the longest carried rounds that do not overlap, so that a claim can add up what the provider took of each.
func (r *Request) reportRounds(sum wire.Call) {
	var lead session.Interval
	var others, picked []session.Interval
	for _, round := range r.call.rounds { // sum has sorted them, and the last attempt leads
		if round.Leads {
			lead = round
		} else if round.Carried && round.To > round.From {
			others = append(others, round)
		}
	}
	if !lead.Carried {
		return
	}
	slices.SortStableFunc(others, func(a, b session.Interval) int { return cmp.Compare(b.To-b.From, a.To-a.From) })
	for _, round := range others {
		if !slices.ContainsFunc(picked, round.Overlaps) {
			picked = append(picked, round)
			r.reportRound(round, lead, sum)
		}
	}
}

func (r *Request) reportRound(round, lead session.Interval, sum wire.Call) {
	r.sessions.Do(round.Shard, func() { r.sessions.Session(round.Shard).ReportRound(round, lead, sum) })
}

func (r *Request) report(sum wire.Call) {
	home := r.legs[0]
	r.call.open = false
	home.do(func() { home.session().Report(&home.request, sum) })
}

// Again returns the Rounds for the call's next attempt, whose records of overtaking then count from the same moment.
func (r *Request) Again() *session.Rounds {
	r.mu.Lock()
	defer r.mu.Unlock()
	return &session.Rounds{Called: r.called}
}

// Conclude must be given all the attempts at an Apply before it returns. They are one call, which the last one reports.
func Conclude(attempts []*Request) {
	var earlier []session.Interval
	for n, r := range attempts {
		r.mu.Lock()
		if n < len(attempts)-1 {
			earlier = append(earlier, r.call.rounds...)
			r.report(wire.Call{Kind: wire.CallRepeated})
		} else {
			r.call.add(earlier...)
			if r.call.concluded = true; r.committed || r.answered || r.isOver() {
				r.endCall()
			}
		}
		r.mu.Unlock()
	}
}
