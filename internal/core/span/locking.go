package span

import (
	"errors"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file takes the locks. A request waits in a shard only while it holds all lower ones and nothing in a
// higher one, so requests cannot deadlock. An Acquire also tries every higher shard as soon as its home is asked, which takes
// one round if nothing is in the way. When a leg has to wait, the tries above it are given back, and those shards
// are asked again in order. Each is tried only once, so no request starves. The rules are X1 to X5 in models/early/rules.md.

// verb is what the nth leg asks for, if the request's own verb is the given one.
func (r *Request) verb(n int, verb wire.Verb) wire.Verb {
	switch {
	case n == 0 && r.post != nil:
		return wire.Open
	case verb == wire.Get && (n < len(r.legs)-1 || r.trail != nil):
		return wire.Hold
	case n > 0 && r.pins:
		return verb.Pinning()
	}
	return verb
}

// ask sends the nth leg, and reports whether its session still runs.
func (r *Request) ask(n int, verb wire.Verb) bool {
	l := r.legs[n]
	if l.request.Op.Verb = r.verb(n, verb); n > 0 {
		l.request.Op.Rest, l.rounds.Began = r.homed, r.began
	}
	l.rounds.Called, l.rounds.OfWrite = r.called, r.pins
	if !l.do(l.submit) {
		r.release(session.ErrClosed)
		return false
	}
	l.asked, l.open = true, true
	return true
}

func (l *leg) submit() {
	s := l.session()
	if s.Submit(&l.request); s.Stalled() {
		l.Waits()
	}
}

// nameHome runs in the home's turn, and has the pins that are asked for from now on name this request. Earlier ones may still be reading the last name.
func (r *Request) nameHome(home wire.Ref) {
	r.began, r.called = r.legs[0].rounds.Asked(), max(r.called, r.legs[0].rounds.Called)
	if r.home.Home = home; r.pins {
		r.homed = &wire.Op{Across: &wire.Across{Home: home}}
	}
}

// Numbered implements session.Leg.
func (l *leg) Numbered() {
	r, s := l.whole, l.session()
	if l.n > 0 || r.asks != wire.Acquire {
		return // two Trys at once could each make the other busy
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.phase != acquiring || r.inOrder || !s.PinsMayLead() {
		return
	}
	r.inOrder = true
	r.nameHome(s.Ref(&l.request))
	verb := wire.Try
	if r.post != nil {
		verb = wire.Acquire // its home holds nothing, so the first pin may wait
	}
	for n := 1; n < len(r.legs) && r.ask(n, verb); n++ {
		r.legs[n].tried, verb = true, wire.Try
	}
}

// Waits implements session.Leg.
func (l *leg) Waits() {
	r := l.whole
	r.mu.Lock()
	defer r.mu.Unlock()
	switch l.waited = true; {
	case r.phase != acquiring || l.givenBack:
	case l.n == 0 && r.post != nil && l.session().Stalled():
		// Its pins are in lower shards, and keep their places. But only the home could free a dead worker's, so no more are asked for until it answers.
		r.inOrder = true
	default:
		r.giveBack(l.n + 1)
	}
}

// giveBack releases the tries from the nth leg on, and puts legs that are yet to be asked in their places. Nothing waits for those releases.
func (r *Request) giveBack(n int) {
	r.inOrder = true
	for _, l := range r.legs[min(max(n, r.reached), len(r.legs)):] {
		if !l.tried {
			continue
		}
		l.replace()
		l.do(func() {
			l.session().Unask(&l.request)
			l.session().Release(&l.request)
		})
	}
}

// replace puts a leg that is yet to be asked in l's place.
func (l *leg) replace() {
	next := new(leg)
	next.init(l.whole, l.n, l.shard, l.request.Op.Claims)
	l.givenBack, next.waited, l.whole.legs[l.n] = true, l.waited, next
}

// Granted implements session.Watcher.
func (l *leg) Granted() {
	l.whole.mu.Lock()
	defer l.whole.mu.Unlock()
	if !l.givenBack {
		l.granted()
	}
}

func (l *leg) granted() {
	r, s := l.whole, l.session()
	if !l.wasGranted() {
		l.ref = s.Ref(&l.request)
	}
	l.held, l.latest, r.called = true, s.Latest(), max(r.called, l.rounds.Called)
	if l.opened(); r.phase != acquiring {
		return
	}
	if l.n == 0 && l.ref != r.home.Home {
		r.giveBack(1) // any tries name a request that was not this one
		r.nameHome(l.ref)
	}
	r.advance(l.session().Now())
}

func (l *leg) wasGranted() bool { return l.ref != wire.Ref{} }

// advance asks for the lowest leg that is missing, or else grants the request.
func (r *Request) advance(now time.Duration) {
	for r.reached < len(r.legs) && r.legs[r.reached].wasGranted() {
		r.reached++
	}
	switch {
	case r.reached < len(r.legs):
		if !r.legs[r.reached].asked {
			r.ask(r.reached, r.asks)
		}
	case !r.all(func(l *leg) bool { return l.held }):
	case now >= r.TrustedUntil():
		// The values may not all be of one moment.
		r.release(session.ErrLost)
	default:
		if r.phase, r.granted = held, true; !r.applies {
			r.endCall()
		}
		r.watcher.Granted()
	}
}

// triedInVain reports whether an error only says that a try found its records busy, which the caller is never told.
func (l *leg) triedInVain(err error) bool { return l.tried && errors.Is(err, session.ErrBusy) }

// endedEarly is told of a leg that has ended before the request was granted.
func (l *leg) endedEarly(err error) {
	switch r := l.whole; {
	case err == nil && l.reads():
		l.granted()
	case l.triedInVain(err):
		l.waited = true
		r.giveBack(l.n)
		r.advance(l.session().Now())
	case errors.Is(err, session.ErrFrozen) && l.n > 0 && !l.tried && !r.pins && r.asks != wire.Try && l.request.Op.Verb != wire.HoldOn:
		// A reader's leg names no home, so the shard took it for a new request.
		l.replace()
		r.ask(l.n, wire.HoldOn)
	case err == nil:
		r.release(session.ErrLost)
	default:
		r.release(err)
	}
}

// Recall implements session.Leg.
func (l *leg) Recall() bool {
	l.whole.mu.Lock()
	defer l.whole.mu.Unlock()
	l.held = l.whole.phase != acquiring
	return !l.held
}
