package through

import (
	"context"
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
// But a slow answer may be a wait for a lock. So only a slow stamp closes the window, or the agent's word that it is overloaded.

const (
	// So many requests may always be under way, and a worker with fewer asks for no stamps.
	leastWindow = 32
	// Without an overload the window is at least this, and twice what is in use.
	usualWindow = 1024
	// A stream with more asks for a stamp this long after the last.
	soundEvery = 10 * time.Millisecond
	// A stamp is slow if it takes this much longer than the quickest.
	slowStamp = 20 * time.Millisecond
	// Refusals end once nothing has shown an overload for this long.
	overloadLasts = time.Second
	// Once a process has more unsent calls than this, each may wait for only a share of its time, since they take memory.
	manyUnsent  = 16 << 10
	shareOfTime = 4
	// A refusal takes a trip, so that no loop can spin on them, but no longer than this.
	longestRefusing = 50 * time.Millisecond
)

var began = time.Now()

// clock takes no system call, unlike that of the leases.
func clock() time.Duration { return time.Since(began) }

// door is a stream's.
type door struct {
	unsent *atomic.Int64 // the process's
	clock  func() time.Duration

	mu       sync.Mutex
	open     int // requests that have been let in, and have no answer
	window   int
	line     []*waiter
	sounding bool          // a goroutine asks for stamps
	due      time.Duration // when it was to ask for the one that it awaits

	quickest, lastTook time.Duration // stamps
	pace               float64       // answers in a nanosecond
	growth             float64       // of the window at the last stamp, as a share
	refusesUntil       time.Duration
	overloadedUntil    time.Duration

	// These are of the last stamp, and since.
	stamped          time.Duration
	mostOpen         int
	came, left, shed int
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
		time.Sleep(pause)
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
		if _, _, err := c.link.Ask(context.Background(), &stream.Call{Kind: stream.Stamp}); c.link.Err() != nil || err != nil {
			c.leave()
			return
		}
		if more = c.door.sounded(clock()); more {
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
	if d.came++; !d.sounding {
		now := d.clock()
		sound, d.sounding, d.due, d.stamped, d.mostOpen, d.left = true, true, now, now, d.open, 0
	}
	if d.open < d.window && len(d.line) == 0 {
		d.open++
		d.mostOpen = max(d.mostOpen, d.open)
		return nil, sound
	}
	w := &waiter{came: d.clock(), told: make(chan bool, 1)}
	if t, bounded := ctx.Deadline(); bounded {
		w.deadline = t.Sub(began)
	}
	d.line = append(d.line, w)
	d.unsent.Add(1)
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
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.line) < leastWindow {
		return 0
	}
	now := d.clock()
	deadline, bounded := ctx.Deadline()
	if !bounded || now >= max(d.overloadedUntil, d.refusesUntil) {
		return 0
	}
	has := deadline.Sub(began) - now
	mayWait, many := has/shareOfTime, d.unsent.Load() > manyUnsent
	if !many {
		mayWait = max(mayWait, has-4*d.trip())
	}
	if d.timeFor(len(d.line)) <= mayWait || !many && now >= d.refusesUntil && now-d.line[0].came <= mayWait/2 {
		return 0
	}
	d.refusesUntil = now + overloadLasts
	return max(min(d.trip(), longestRefusing, has), 1)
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
		late := w.deadline != 0 && now < d.overloadedUntil && w.deadline-now < min(2*d.trip(), now-w.came)
		if w.ended = true; !late {
			d.open++
			d.mostOpen = max(d.mostOpen, d.open)
		}
		d.unsent.Add(-1)
		w.told <- !late
	}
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
func (d *door) sounded(now time.Duration) (more bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	took, passed := now-d.due, float64(max(now-d.stamped, 1))
	if d.quickest == 0 || took < d.quickest || d.mostOpen <= leastWindow { // so few cause no delay
		d.quickest = max(took, 1)
	}
	if pace := float64(d.left) / passed; now >= d.overloadedUntil {
		d.pace = (d.pace + pace) / 2
	} else {
		d.pace += (pace - d.pace) * min(passed/float64(overloadLasts/4), 1)
	}
	dbg.Ms("stamp", took)
	dbg.Note("win", int64(d.window))
	dbg.Note("open", int64(d.open))
	dbg.Note("line", int64(len(d.line)))
	// One slow stamp alone is a pause.
	switch lasting := min(took, d.lastTook) - d.quickest; {
	case lasting > slowStamp:
		d.window = max(int(float64(min(d.window, d.open))*max(float64(slowStamp)/float64(lasting), 0.7)), leastWindow)
		fallthrough
	case d.shed > 0:
		d.overloadedUntil, d.growth = now+overloadLasts, 0
	case took-d.quickest > slowStamp:
	case now >= d.overloadedUntil:
		d.window = max(2*d.mostOpen, d.window-d.window/16, usualWindow)
	case len(d.line) > 0: // ever faster, since the window may be full of waiters for locks
		d.growth = min(d.growth+1.0/32, 1)
		d.window += 1 + int(float64(d.open)*d.growth)
	}
	d.callNext(now)
	d.sounding = d.came > 0 || len(d.line) > 0 || d.window < usualWindow
	d.lastTook, d.due = took, now+soundEvery
	d.stamped, d.mostOpen, d.came, d.left, d.shed = now, d.open, 0, 0, 0
	return d.sounding
}
