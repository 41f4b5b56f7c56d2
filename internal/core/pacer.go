package core

import (
	"github.com/lockledger/lockledger/internal/x"
	"time"
)

// Pacer decides when a pipeline takes its next batch or frame. Each costs
// several signatures, so few are in flight and load makes them larger; a long
// network path allows more, or it would sit empty.
type Pacer struct {
	last     time.Duration // when the last one started
	smoothed time.Duration
	// The least round in this span of time and the one before: the path without queues.
	least [2]time.Duration
	span  time.Duration
}

const (
	pacerSpan = 5 * time.Second
	// One more may be in flight for each perPath of the unloaded round.
	perPath = 3 * time.Millisecond
	// With enough waiting, one leaves this often, and up to maxFull are in flight.
	fullEvery = 2 * time.Millisecond
	maxFull   = 10
)

// Started notes that one has left.
func (p *Pacer) Started(now time.Duration) { p.last = now }

// Last is when the latest one left.
func (p *Pacer) Last() time.Duration { return p.last }

// Finished notes that one which left at start has come back.
func (p *Pacer) Finished(start, now time.Duration) {
	round := max(now-start, 1)
	if p.smoothed == 0 {
		p.smoothed, p.least = round, [2]time.Duration{round, round}
	}
	// An outage says nothing about the rounds after it.
	p.smoothed += (min(round, 4*p.smoothed) - p.smoothed) / 8
	if now/pacerSpan != p.span {
		p.span, p.least = now/pacerSpan, [2]time.Duration{round, p.least[0]}
	}
	p.least[0] = min(p.least[0], round)
}

// Round is the usual time for one to come back.
func (p *Pacer) Round() time.Duration { return p.smoothed }

// Due returns when the next may leave, with this many in flight. It is false if
// one has to come back first.
func (p *Pacer) Due(inFlight int) (time.Duration, bool) {
	if inFlight == 0 {
		return 0, true
	}
	depth := 2 + min(min(p.least[0], p.least[1])/perPath, 14)
	return p.last + p.smoothed/depth, inFlight <= int(depth)
}

// DueFull is Due when enough waits to be worth its signatures. Work on a batch
// grows with its size at every stage of a round, so spacing by the round alone
// would feed on itself: longer rounds, larger batches, longer rounds.
func (p *Pacer) DueFull(inFlight int) (time.Duration, bool) {
	t, d := x.ST, x.SD
	if x.Client {
		t, d = x.CT, x.CD
	}
	full := p.last + max(time.Duration(t)*time.Microsecond, p.smoothed/time.Duration(d))
	if due, room := p.Due(inFlight); room {
		return min(due, full), true
	}
	return full, inFlight <= maxFull
}

// DueUrgent brings an answer of Due forward for a release that others wait for:
// a contended record changes hands once a round, and pacing is a third of one.
func (p *Pacer) DueUrgent(due time.Duration, room bool, inFlight int) (time.Duration, bool) {
	if inFlight > maxFull {
		return due, room
	}
	return min(due, p.last+p.smoothed/time.Duration(x.U)), true
}
