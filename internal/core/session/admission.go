package session

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"
)

// This file refuses the calls that an overloaded session could not finish, before they cost anything. Left to wait for their
// deadlines, they would take the process's memory and cores from the calls that can finish, and from the renewals.
//
// No call is refused until one with about as much time has given up unsent or is bound to fail, or the process's unsent calls have grown very many. So a mere pause fails no call.
// Either counts only while answers keep coming. An outage has no answers, so the calls that pile up in one start no refusals.

// ErrOverloaded ends a call that has not been sent, before its deadline.
var ErrOverloaded = fmt.Errorf("lockledger: too many calls wait for this one to finish in time (%w)", context.DeadlineExceeded)

const (
	// Waiting calls take memory, which the collector scans. So once a process has gained more unsent requests than this, a call may wait for only a share of its time.
	manyUnsent  = 16 << 10
	shareOfTime = 4
	// A line's pace is that of about this long. A shorter memory would admit calls in waves.
	paceMemory = time.Second
	// A session goes on refusing until no call has failed for this long.
	shedsFor = time.Second
	// A call with less time starts no refusals, since such calls give up unsent at any load.
	brief = 50 * time.Millisecond
	// A job cannot do with less time than this many rounds: its own two, and as long for its wait and their jitter.
	leastRounds = 4
	// A refusal takes a round, but no longer than this. Or a starved process would keep ever more refused callers as its rounds grew.
	longestRefusing = 50 * time.Millisecond
)

// door is the outbox as callers see it. It has no lock, since a starved caller could keep that from the session.
type door struct {
	round     atomic.Int64 // zero unless the session is saturated or refusing
	fullSince atomic.Int64 // every answer since has found requests waiting for the window, or commits for credit; zero if the last has not
	lines     [2]line
	passing   atomic.Bool // a write is under way, and an earlier read is unsent
	closed    atomic.Bool // the last read was refused
	shedsUpTo atomic.Int64
	refused   atomic.Uint64
	gained    atomic.Int64  // unsent requests beyond the backlog, which are its part of Config.Unsent
	at        time.Duration // the last turn
	backlog   int           // the fewest that have been unsent since answers began to find the window full
}

// fullFor reports whether the window has been full for so long.
func (d *door) fullFor(span, now time.Duration) bool {
	since := time.Duration(d.fullSince.Load())
	return since != 0 && now-since >= span
}

// line is the unsent requests of one class.
type line struct {
	length atomic.Int64 // beyond what the window has room for, with those admitted since the last turn
	window atomic.Int64
	since  atomic.Int64 // when the oldest came
	each   atomic.Int64 // how long one takes to leave
	// Only the session uses these: how many have been framed in what time.
	framed, span float64
}

// tooLong reports whether a new request would wait for longer than it may. That is only an estimate, so the oldest
// must bear it out, unless the process has too many to wait for that. The line always has enough to fill the window again.
func (l *line) tooLong(now, mayWait time.Duration, many bool) bool {
	length, window := l.length.Load(), l.window.Load()
	return length >= window && time.Duration(length*l.each.Load()) > mayWait && (many || now-time.Duration(l.since.Load()) > mayWait/2)
}

// Admit reports whether a new call may submit its request. Any goroutine may call it. If not, the caller
// should wait for pause before it gives ErrOverloaded, so that a loop cannot spin on refusals.
func (s *Session) Admit(op *Op, now, deadline time.Duration) (pause time.Duration, admitted bool) {
	d := &s.outbox.door
	round := time.Duration(d.round.Load())
	if round == 0 || deadline == 0 {
		return 0, true
	}
	if d.refuses(op, now, deadline-now, round, s.Unsent.Load() > manyUnsent) {
		n := d.refused.Add(1)
		if on("e") && n%8 != 0 {
			return 0, false
		}
		return max(min(round, longestRefusing, deadline-now), 1), false
	}
	d.lines[op.class()].length.Add(1)
	d.gained.Add(1)
	s.Unsent.Add(1)
	return 0, true
}

// refuses is given the time that a call has, and whether the process has gained very many unsent.
func (d *door) refuses(op *Op, now, has, round time.Duration, many bool) bool {
	mayWait := has - roundsPerJob*round
	if many {
		mayWait /= shareOfTime
	} else if has > time.Duration(d.shedsUpTo.Load()) {
		return false
	}
	refuse := d.lines[reads].tooLong(now, mayWait, many)
	if op.Exclusive() {
		// Writes pass reads and cost several times as much, so they would take all the capacity unless they are refused as often.
		return refuse && d.closed.Load() && d.passing.Load() || d.lines[writes].tooLong(now, mayWait, many)
	}
	d.closed.Store(refuse)
	return refuse
}

// noteSaturation is given each round, after the window.
func (s *Session) noteSaturation(round time.Duration) {
	o := &s.outbox
	d := &o.door
	if d.fullSince.Load() == 0 {
		o.silence = silence{answered: s.now}
		if d.round.Load() == 0 {
			d.backlog = o.waiting()
		}
	}
	o.silence.end(s.now, s.rounds.lasting())
	o.saturated = s.rounds.queues(min(round, o.pacer.Round())) && (o.saturated || o.crowded && o.window.late) || o.crowded && o.window.contended()
	if o.crowded || len(o.heavy) > 0 {
		d.fullSince.CompareAndSwap(0, int64(s.now))
	} else {
		d.fullSince.Store(0)
	}
}

// silence is the time between answers. An outage that begins while the window is full leaves it full, so only this shows that one.
type silence struct {
	answered      time.Duration // the last answer
	length, ended time.Duration // of the longest, until as much time has passed again
}

// end is given the usual round. Behind a queue that grows, answers can be two of those apart without any outage.
func (q *silence) end(now, round time.Duration) {
	if length := now - q.answered; length > max(2*round, q.length-(now-q.ended)) {
		q.length, q.ended = length, now
	}
	q.answered = now
}

// explains reports whether a call that has waited so long has met a silence of over half that time.
func (q *silence) explains(waited, now time.Duration) bool {
	return now-q.answered > waited/2 || q.length > waited/2 && now-q.ended < waited
}

// shedding says which calls may be refused: those with no more time than others that are failing anyway.
type shedding struct{ until, upTo time.Duration }

func (s *Session) sheds() bool { return s.now < s.outbox.shedding.until }

func (s *Session) mayShed(r *Request) bool {
	return s.sheds() && r.Deadline != 0 && r.Deadline-r.called <= s.outbox.shedding.upTo && !s.Stalled()
}

// failsAt reports whether calls are failing that have no time for rounds so long.
func (s *Session) failsAt(round time.Duration) bool {
	upTo := s.outbox.shedding.upTo
	return s.sheds() && upTo != 0 && upTo < leastRounds*round
}

// gaveUp notes a call that has been given up before it was in a frame.
func (s *Session) gaveUp(r *Request) {
	s.expiredUnsent()
	s.noteFailure(r)
}

// noteFailure is given a call whose time has run out in the outbox. That shows an overload if the window was full for all of its time, and answers kept coming.
func (s *Session) noteFailure(r *Request) {
	if waited := s.waitedAmidAnswers(r); waited >= brief && s.outbox.door.fullFor(waited, s.now) {
		s.shedLike(waited)
	}
}

// foreseeFailure is given the first and last places in each line, at each answer. A request that has no time for those ahead of it and a job's
// two rounds, behind a lasting queue, is as good as failed. Until its deadline showed that, the servers would work only for such requests.
func (s *Session) foreseeFailure(class, place int) {
	o, round := &s.outbox, s.rounds.lasting()
	r, ahead := o.requests[class][place], time.Duration(place/o.window.of(class))*round
	left := r.Deadline - s.now
	if r.finished || r.Deadline == 0 || !s.rounds.queueLasts(s.now) || left >= ahead+2*round {
		return
	}
	// A line whose first has spent most of its time before the window was full has lost that to an outage.
	first, had := s.waitedAmidAnswers(o.requests[class][0]), s.waitedAmidAnswers(r)+max(left, 0)
	if first > max(brief-ahead, 0) && had >= brief && o.door.fullFor(max(brief-ahead, first/2), s.now) {
		s.shedLike(had)
	}
}

// waitedAmidAnswers is how long a call has waited, or zero if an outage explains that.
func (s *Session) waitedAmidAnswers(r *Request) time.Duration {
	waited := r.made.until(s.now)
	if r.Rounds != nil && r.Rounds.Began != 0 {
		waited = s.now - r.Rounds.Began
	}
	if r.made == 0 || s.outbox.silence.explains(waited, s.now) {
		return 0
	}
	return waited
}

// shedLike lets the session refuse calls that have about so much time, or less.
func (s *Session) shedLike(had time.Duration) {
	s.goOnShedding()
	s.outbox.shedding.upTo = max(s.outbox.shedding.upTo, had+had/4)
}

func (s *Session) goOnShedding() {
	if !s.sheds() {
		s.outbox.shedding.upTo = 0
	}
	s.outbox.shedding.until = s.now + shedsFor
}

// stepDoor shows callers the outbox as a turn leaves it. In an outage they wait, since all may be served soon after it.
// A session that is refusing goes on through a short round or a stall, which its own starved process can cause.
func (s *Session) stepDoor() {
	o := &s.outbox
	d := &o.door
	if d.refused.Load() > 0 {
		for range d.refused.Swap(0) {
			s.shed()
		}
	}
	idle := len(s.frames) == 0 && o.empty() && s.now-s.lastPart > o.pacer.Round()
	if idle {
		d.fullSince.Store(0)
	}
	outage := s.Stalled() && !s.sheds()
	if d.backlog = min(d.backlog, o.waiting()); outage {
		d.backlog = o.waiting()
	}
	if on("b") {
		d.backlog, outage = 0, false
		o.saturated = o.saturated || o.waiting() > 2*o.window.size+64
	}
	open := s.closed || outage || idle
	if o.saturated = o.saturated && !open; open || !o.saturated && !s.sheds() {
		if d.round.Load() != 0 {
			d.round.Store(0)
			s.countUnsent(0)
		}
		return
	}
	for class := range o.requests {
		s.showLine(class)
	}
	d.at = s.now
	s.countUnsent(max(o.waiting()-d.backlog, 0))
	if s.sheds() {
		d.shedsUpTo.Store(int64(o.shedding.upTo))
	} else {
		d.shedsUpTo.Store(0)
	}
	d.passing.Store(s.open[writes]+len(o.requests[writes]) > 0 && o.readIsFirst())
	d.round.Store(int64(o.pacer.Round()))
}

func (s *Session) showLine(class int) {
	o := &s.outbox
	l, queue, since := &o.door.lines[class], &o.requests[class], s.now
	for len(*queue) > 0 && (*queue)[0].finished {
		pop(queue)
	}
	if len(*queue) > 0 {
		since = (*queue)[0].called
	}
	l.length.Store(int64(len(*queue) - max(s.room(class), 0)))
	l.window.Store(int64(o.perRound(class)))
	l.since.Store(int64(since))
	passed := float64(s.now - o.door.at)
	kept := math.Exp(-passed / float64(paceMemory))
	if l.framed, l.span = l.framed*kept, l.span*kept+passed; o.door.round.Load() == 0 {
		l.framed, l.span = float64(o.perRound(class)), float64(o.pacer.Round())
	}
	l.each.Store(int64(l.span / max(l.framed, 1)))
}

// perRound is how many requests of a class can be in flight, by the window and the credit.
func (o *outbox) perRound(class int) int {
	most := o.window.of(class)
	if r := o.nextWrite(); class == writes && r != nil && o.credit.price(r) > 0 {
		return min(most, max(o.credit.limit/o.credit.price(r), 1))
	}
	return most
}

func (s *Session) countUnsent(n int) {
	s.Unsent.Add(int64(n) - s.outbox.door.gained.Swap(int64(n)))
}

// shed notes a call that is refused. To an audit it is one that has given up unsent.
func (s *Session) shed() {
	s.expiredUnsent()
	if !s.Stalled() || s.Unsent.Load() > manyUnsent { // or the refusals would keep each other going through an outage
		s.goOnShedding()
	}
	s.rounds.base = min(s.rounds.base, s.outbox.pacer.Path()) // taking the queue for a longer path would have the rest fail too
}
