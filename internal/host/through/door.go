package through

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger/internal/base/dbg"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/stream"
)

// This file keeps a program from sending more than it and its agent can finish. Otherwise all calls would
// wait in the stream and for the cores until their deadlines, and the renewals with them. See journal/overload-behind-agents.md.
//
// As in a session, a window bounds the requests under way, a line waits before it, and a call is refused if the line would take its time.
// But a slow answer may be a wait for a lock. So the window goes by a stamp's delay, with what the agent says that it is behind.
//
// Only a stamp ends an overload, and never the clock. In a starved process calls and stamps come seconds apart.

const (
	// So many requests may always be under way, and a worker with fewer asks for no stamps.
	leastWindow = 32
	// Without an overload the window is at least this, and twice what is in use.
	usualWindow = 1024
	// A stream with more asks for a stamp this long after the last.
	soundEvery = 10 * time.Millisecond
	// A delay is more than jitter from this much on.
	leastDelay = 20 * time.Millisecond
	// The window allows a delay of this share of the calls' time, since full rounds are cheaper. Renewals can bear the most.
	shareForDelay = 10
	mostDelay     = 200 * time.Millisecond
	// In an overload the window grows ever faster, and after this long it doubles at each stamp.
	doublesAfter = 320 * time.Millisecond
	// Refusals end once nothing has shown an overload for this long.
	overloadLasts = time.Second
	// Once a process has more unsent calls than this, each may wait for only a share of its time, since they take memory.
	manyUnsent  = 16 << 10
	shareOfTime = 4
	// One refusal in so many pauses, so that no loop can spin on them. If all did, the sleepers' stacks would starve the process.
	pausesOneIn = 8
	// That takes as many trips, but no longer than this.
	longestRefusing = 200 * time.Millisecond
)

var began = time.Now()

// clock takes no system call, unlike that of the leases.
func clock() time.Duration { return time.Since(began) }

// door is a stream's.
type door struct {
	unsent *atomic.Int64 // the process's
	clock  func() time.Duration
	// longestPath bounds the quickest stamp, or a starved process would take its own delay for the path's.
	longestPath time.Duration
	notice      notice

	mu       sync.Mutex
	open     int // requests that have been let in, and have no answer
	window   int
	line     []*waiter
	sounding bool          // a goroutine asks for stamps
	due      time.Duration // when it was to ask for the one that it awaits

	quickest, lastDelay time.Duration // of stamps
	bearable            time.Duration // a delay, on average over the last calls
	pace                float64       // answers in a nanosecond
	growth              float64       // of the window at the last stamp, as a share
	overloaded          bool
	troubled            time.Duration // when a stamp last showed an overload, or followed a refusal

	// These are of the last stamp, and since.
	stamped          time.Duration
	mostOpen         int
	came, left, shed int
}

// notice is the door as new calls see it. It has no lock, since a starved caller could keep that from the stream's reader.
type notice struct {
	wait        atomic.Int64 // in the line, or zero if no call is to be refused
	trip, since atomic.Int64 // since when the oldest has waited
	refusing    atomic.Bool  // it has refused a call in this overload,
	refused     atomic.Bool  // and since the last stamp
}

type waiter struct {
	came, deadline time.Duration
	ended          bool // it has been told, or has given up
	told           chan bool
}

// Refusal is ErrOverloaded for a call that could not finish in time. Ask before anything is spent on it, since refusals can outnumber the other calls ten to one.
func (a *Agents) Refusal(ctx context.Context) error {
	c := a.current.Load()
	if pause := c.door.refusal(ctx); pause > 0 && c.serves() {
		if rand.N(pausesOneIn) == 0 { //nolint:gosec // no secret
			time.Sleep(pause)
		}
		return session.ErrOverloaded
	}
	return nil
}

// admit waits until a request may be sent. Unless it fails, leave must follow.
func (c *conn) admit(ctx context.Context) error {
	w, sound := c.door.enter(ctx)
	if sound {
		go c.sound() //nolint:gosec // it serves all calls
	}
	if w == nil {
		return nil
	}
	err := errMoved
	select {
	case in := <-w.told:
		if in {
			return nil
		}
		return session.ErrOverloaded
	case <-c.left:
	case <-c.link.Stopping():
	case <-ctx.Done():
		err = new(Interrupted)
	}
	c.door.giveUp(w)
	return err
}

// sound asks for stamps for as long as requests come. Its own wait for a core counts as a part of each.
func (c *conn) sound() {
	for more := true; more; {
		stamp, _, err := c.link.Ask(context.Background(), &stream.Call{Kind: stream.Stamp})
		if c.link.Err() != nil || err != nil {
			c.leave()
			return
		}
		if more = c.door.sounded(clock(), time.Duration(stamp.BehindMs)*time.Millisecond); more {
			time.Sleep(soundEvery)
		}
	}
}

// enter lets a request in, or gives it a place in the line. Its caller may have to begin the sounding.
func (d *door) enter(ctx context.Context) (_ *waiter, sound bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.open < leastWindow && len(d.line) == 0 {
		d.open++
		return nil, false
	}
	now, deadline, bearable := d.clock(), time.Duration(0), mostDelay
	if t, bounded := ctx.Deadline(); bounded {
		deadline = t.Sub(began)
		bearable = min(max((deadline-now)/shareForDelay, leastDelay), mostDelay)
	}
	d.bearable += (bearable - d.bearable) / leastWindow
	if d.came++; !d.sounding {
		sound, d.sounding, d.due, d.stamped, d.mostOpen, d.left, d.bearable = true, true, now, now, d.open, 0, bearable
	}
	if d.open < d.window && len(d.line) == 0 {
		d.open++
		d.mostOpen = max(d.mostOpen, d.open)
		return nil, sound
	}
	w := &waiter{came: now, deadline: deadline, told: make(chan bool, 1)}
	d.line = append(d.line, w)
	d.unsent.Add(1)
	d.post()
	return w, sound
}

// trip is how long a request is under way, on average.
func (d *door) trip() time.Duration { return d.timeFor(d.open) }

func (d *door) timeFor(answers int) time.Duration {
	return time.Duration(min(float64(answers)/max(d.pace, 1e-9), float64(time.Hour)))
}

// refusal returns a pause if a call would lose too much of its time in the line. That is only an estimate,
// so the oldest must bear the first refusal out, unless the process has too many to wait for that.
func (d *door) refusal(ctx context.Context) (pause time.Duration) {
	n := &d.notice
	wait := time.Duration(n.wait.Load())
	if wait == 0 {
		return 0
	}
	deadline, bounded := ctx.Deadline()
	if !bounded {
		return 0
	}
	now, trip := d.clock(), time.Duration(n.trip.Load())
	has := deadline.Sub(began) - now
	mayWait, many := has/shareOfTime, d.unsent.Load() > manyUnsent
	if !many {
		mayWait = max(mayWait, has-4*trip)
	}
	if wait <= mayWait || !many && !n.refusing.Load() && now-time.Duration(n.since.Load()) <= mayWait/2 {
		return 0
	}
	if !n.refused.Load() {
		n.refusing.Store(true)
		n.refused.Store(true)
	}
	return max(min(pausesOneIn*trip, longestRefusing, has), 1)
}

// post follows each change of the line.
func (d *door) post() {
	var wait time.Duration
	if d.overloaded && len(d.line) >= leastWindow {
		wait = d.timeFor(len(d.line))
		d.notice.trip.Store(int64(d.trip()))
		d.notice.since.Store(int64(d.line[0].came))
	}
	d.notice.wait.Store(int64(wait))
}

// leave is told that a request has its answer, or was not sent.
func (d *door) leave(overloaded bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.open--; overloaded {
		dbg.Note("shed", 0)
		d.shed++
		d.window = max(min(d.window-1, d.open), leastWindow)
	} else {
		d.left++
	}
	if len(d.line) > 0 {
		d.callNext(d.clock())
	}
}

// callNext fills the window. In an overload it passes over those whose wait has left them no time for a job's two trips.
func (d *door) callNext(now time.Duration) {
	for len(d.line) > 0 && (d.line[0].ended || d.open < d.window) {
		w := d.line[0]
		if d.line[0], d.line = nil, d.line[1:]; w.ended {
			continue
		}
		late := w.deadline != 0 && d.overloaded && w.deadline-now < min(2*d.trip(), now-w.came)
		if w.ended = true; !late {
			d.open++
			d.mostOpen = max(d.mostOpen, d.open)
		}
		d.unsent.Add(-1)
		w.told <- !late
	}
	d.post()
}

func (d *door) giveUp(w *waiter) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !w.ended {
		w.ended = true
		d.unsent.Add(-1)
	} else if <-w.told {
		d.open--
	}
	d.callNext(d.clock())
}

// sounded takes a stamp's answer, and reports whether to ask for another.
func (d *door) sounded(now, behind time.Duration) (more bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	took, passed := now-d.due, max(now-d.stamped, 1)
	if d.quickest == 0 || took < d.quickest || d.mostOpen <= leastWindow { // so few cause no delay
		d.quickest = max(min(took, d.longestPath), 1)
	}
	weight := 0.5
	if d.overloaded {
		weight = min(float64(passed)/float64(overloadLasts/4), 1)
	}
	d.pace += (float64(d.left)/float64(passed) - d.pace) * weight
	delay := took - d.quickest + behind
	lasting := min(delay, d.lastDelay) // one slow stamp alone is a pause
	if d.notice.refused.Swap(false) || lasting > leastDelay || d.shed > 0 {
		d.overloaded, d.troubled = true, now
	} else if now-d.troubled >= overloadLasts && delay <= leastDelay {
		d.overloaded = false
		d.notice.refusing.Store(false)
	}
	dbg.Ms("stamp", took)
	dbg.Ms("behind", behind)
	dbg.Note("win", int64(d.window))
	dbg.Note("open", int64(d.open))
	dbg.Note("line", int64(len(d.line)))
	d.fitWindow(delay, lasting, passed)
	d.callNext(now)
	d.sounding = d.came > 0 || len(d.line) > 0 || d.overloaded && d.open > 0
	d.lastDelay, d.due = delay, now+soundEvery
	d.stamped, d.mostOpen, d.came, d.left, d.shed = now, d.open, 0, 0, 0
	return d.sounding
}

func (d *door) fitWindow(delay, lasting, passed time.Duration) {
	growth := 0.0
	switch {
	case lasting > d.bearable: // by what is open, or each stamp would cut again while one queue drains
		d.window = max(min(int(float64(d.open)*max(float64(d.bearable)/float64(lasting), 0.7)), d.window), leastWindow)
	case d.shed > 0:
	case !d.overloaded && delay <= leastDelay:
		d.window = max(2*d.mostOpen, d.window-d.window/16, usualWindow)
	case len(d.line) == 0:
	case delay <= leastDelay: // ever faster, since the window may be full of waiters for locks
		growth = min(d.growth+float64(passed)/float64(doublesAfter), 1)
		d.window += 1 + int(float64(d.open)*growth)
	case delay < d.bearable: // slowly, since the delay shows only once it has passed
		d.window += 1 + int(float64(d.open)*(1-float64(delay)/float64(d.bearable))*min(float64(passed)/float64(2*d.bearable), 1))
	}
	d.growth = growth
}
