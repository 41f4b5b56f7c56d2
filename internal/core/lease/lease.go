// Package lease times sessions' silence for a witness, on clocks that run only while the
// shard works. It signs nothing, but safety rests on it: no session may be found silent early.
package lease

import (
	"container/heap"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/prefetch"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// One step adds at most this to a clock, so an outage costs no session its locks.
	maxPerStep = 150 * time.Millisecond
	scanEvery  = 100 * time.Millisecond
	// After the log has stood still for longer than outageAfter, a live client may need rejoinWithin
	// to be heard, which is more than the shortest lease. TCP repeats a lost dial only after a second.
	outageAfter  = 600 * time.Millisecond
	rejoinWithin = 2 * time.Second
	// The leader chooses how far apart its batches are, and what it leaves unsettled. So one silence is excused only
	// this much of such time, which is as long as one epoch may go on without a certificate.
	maxExcused = 3 * time.Second
	// MaxSilent is the most sessions in a notice. A batch may take a notice of every
	// witness, which must leave room for the rest of its body.
	MaxSilent = wire.MaxBody / 4 / cluster.MaxWitnesses / (len(wire.SessionID{}) + 8)
)

// stepped is a clock that runs only while the shard works, and never faster than real time.
type stepped struct {
	total time.Duration
	last  time.Duration // by Env.Now
}

func (c *stepped) step(now time.Duration) { c.total, c.last = c.reading(now), now }

// reading includes what the next step will add, so a span that starts
// now is never credited with time before now.
func (c *stepped) reading(now time.Duration) time.Duration {
	return c.total + min(now-c.last, maxPerStep)
}

// Ledger is the part of a [ledger.Ledger] that a scan reads.
type Ledger interface {
	Leases(yield func(wire.Silent, time.Duration) bool)
	Current(wire.Silent) bool
	Holds(wire.SessionID) bool
}

// Timers runs in its witness's turn. Each now is by Env.Now.
type Timers struct {
	// grace steps with each certificate in the log.
	grace stepped
	// silence steps with each batch, or a leader could stretch every lease by logging
	// few certificates. It counts only as far as settled: its total at the last of them.
	silence stepped
	settled time.Duration
	scanned time.Duration
	shared  time.Duration
	// unscanned is what the silence clock has gained since the last scan, in any epoch.
	unscanned time.Duration
	// timers has one for each session that holds or waits, and for some that did. So has due, the earliest first.
	timers map[wire.SessionID]*timer
	due    queue
	hints  ledger.Hints[timer]
	// complete is false while the ledger may have sessions whose batches were not seen.
	complete  bool
	restarted bool // until then
	respites  respites
}

// New returns Timers that learn of the ledger's sessions at their first scan.
func New(now time.Duration) *Timers {
	return &Timers{timers: map[wire.SessionID]*timer{}, hints: make(ledger.Hints[timer], 64), respites: respites{until: map[wire.SessionID]time.Duration{}, inherited: now}}
}

// Restarted gives the ledger's sessions time to rejoin, since the restart may have been an outage. What peers have counted is part of it.
func (l *Timers) Restarted() { l.restarted = true }

// Crossed lets the timers go on in the witness's next set, or each change would start a dead holder's lease afresh.
// Sessions get time to find that set, as after an outage.
func (l *Timers) Crossed(now time.Duration) {
	l.RespiteAll(now)
	l.Undone()
	l.spare()
}

// Grace is the clock for what the leader owes.
func (l *Timers) Grace() time.Duration { return l.grace.total }

// Silence is the clock that steps with each batch, settled or not.
func (l *Timers) Silence() time.Duration { return l.silence.total }

// timer times a session's silence. That starts when its frame is found
// in the log, which is after the worker sent the frame and began to count.
type timer struct {
	wire.Silent
	since, lease time.Duration
	look         time.Duration // when it is next looked at, which renewals do not move
	sign         *sign         // the latest, if it is yet to be checked
	proved       uint64        // the last frame that has counted as one
	provedAt     time.Duration
	spared       time.Duration // if set, the silence does not end before this
	least        time.Duration // nor before it has lasted this long
	excused      time.Duration // of this silence: see maxExcused
	asked        time.Duration // of its last plea, by the client's clock
	date
}

// sign is a sign of life: a frame that the log lacks. Its signature is checked only if
// the lease depends on it, since an overloaded shard has thousands of them a second.
type sign struct {
	sig.Statement
	number uint64
	link   int
	at     time.Duration
}

// check starts the silence afresh from the sign, if that is true.
func (t *timer) check() {
	if s := t.sign; s != nil && sig.Verify(s.Key, s.Digest, s.Signature) {
		t.since, t.proved, t.provedAt, t.excused = max(t.since, s.at), s.number, s.at, 0
		t.date = date{}
	}
	t.sign = nil
}

func (t *timer) end() time.Duration { return t.endFrom(t.since) }

// endFrom allows for clocks that differ in rate by 1%.
func (t *timer) endFrom(start time.Duration) time.Duration {
	end := start + t.lease + t.lease/100
	return max(end, t.spared, t.since+t.least)
}

// queue implements heap.Interface.
type queue []*timer

func (h queue) Len() int           { return len(h) }
func (h queue) Less(i, j int) bool { return h[i].look < h[j].look }
func (h queue) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *queue) Push(t any)        { *h = append(*h, t.(*timer)) } //nolint:forcetypeassert // it holds nothing else

func (h *queue) Pop() any {
	t := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return t
}

// found starts a silence, unless it is the one that is being timed.
func (l *Timers) found(silent wire.Silent, lease, now time.Duration, made ledger.Made) {
	if t := l.hinted(&silent.Session); t == nil {
		t = &timer{Silent: silent, since: now, lease: lease, date: date{clock: made.Clock}}
		t.look, l.timers[silent.Session] = t.end(), t
		heap.Push(&l.due, t)
		l.hints.Add(&t.Session, t, len(l.timers))
	} else if t.Silent != silent {
		t.date = t.next(made, now-t.since)
		t.Silent, t.since, t.sign, t.spared, t.least, t.excused = silent, now, nil, 0, 0, 0
	}
}

func (l *Timers) hinted(id *wire.SessionID) *timer {
	cell := l.hints.Of(id)
	if *cell == nil || (*cell).Session != *id {
		*cell = l.timers[*id]
	}
	return *cell
}

// fetch loads the parts' timers together. In a crowd each is a cache miss, and the next replay waits for them.
func (l *Timers) fetch(parts []ledger.Part) {
	var sum byte
	for i := range parts {
		if t := *l.hints.Of(&parts[i].Session); t != nil {
			sum += prefetch.Value(t)
		}
	}
	prefetch.Keep(sum)
}

// Alive starts a silence afresh if f, which came on a link and names the session's signer, has
// a true signature. No frame counts twice, since anyone who has seen one can repeat it.
func (l *Timers) Alive(silent wire.Silent, link int, f *wire.Frame, now time.Duration) {
	t := l.timers[silent.Session]
	if t == nil || t.Silent != silent {
		return
	}
	if t.sign != nil && t.sign.link != link {
		t.check() // or a false sign could take a true one's place
	}
	if f.Number > t.proved && (t.sign == nil || f.Number > t.sign.number) {
		t.sign = &sign{f.Statement(), f.Number, link, l.silence.reading(now)}
	}
}

// Grew is given each batch that enters the log, which settles if it has a new certificate.
func (l *Timers) Grew(now time.Duration, settles bool, parts []ledger.Part) {
	gap := now - l.silence.last
	l.unscanned += min(gap, maxPerStep)
	if l.silence.step(now); gap > outageAfter {
		l.spare()
	} else {
		l.excuse(gap - maxPerStep)
	}
	if settles {
		l.grace.step(now)
		l.settled = l.silence.total
	}
	l.fetch(parts)
	for i := range parts {
		if p := &parts[i]; p.Lease != 0 {
			l.found(wire.Silent{Session: p.Session, Renewed: p.Renewed}, p.Lease, l.silence.total, p.Made)
		}
	}
}

// spare gives each session time to rejoin, once in a silence, so that a run of outages cannot keep a dead one's locks.
func (l *Timers) spare() {
	for _, t := range l.due {
		if t.spared <= t.since {
			t.spared = l.silence.total + rejoinWithin
		}
	}
}

// excuse is given time that the silence clock leaves out, though it was no outage. Silences that have had their fill of that count it.
// One that began within that time counts none, since no gap is as long as maxExcused.
func (l *Timers) excuse(d time.Duration) {
	if d <= 0 {
		return
	}
	moved := false
	for _, t := range l.due {
		if t.excused += d; t.excused > maxExcused {
			over := t.excused - maxExcused
			t.since, t.spared, t.excused, moved = t.since-over, t.spared-over, maxExcused, true
			t.look = min(t.look, t.end())
		}
	}
	if moved {
		heap.Init(&l.due)
		l.scanned = min(l.scanned, l.settled-scanEvery+1) // the next certificate brings a scan, however little it settles
	}
}

// EndEpoch drops the time that the last leader left unsettled.
func (l *Timers) EndEpoch() {
	l.excuse(l.silence.total - l.settled)
	l.silence.total = l.settled
}

// Undone says that the ledger has changed other than by growing.
func (l *Timers) Undone() { l.complete = false }

// ScanDue reports whether enough time has been settled since the last scan. Time that no epoch settles ends silences too: see excuse.
func (l *Timers) ScanDue() bool {
	return l.settled-l.scanned >= scanEvery || l.unscanned >= outageAfter
}

// Scan returns the sessions that have been silent for their lease, in order.
func (l *Timers) Scan(sessions Ledger, now time.Duration) (expired []wire.Silent) {
	l.scanned, l.unscanned = l.settled, 0
	l.respites.sweep(now)
	if !l.complete {
		for silent, lease := range sessions.Leases {
			if l.found(silent, lease, l.silence.reading(now), ledger.Made{}); l.restarted {
				l.timers[silent.Session].least = rejoinWithin
			}
		}
		l.complete, l.restarted = true, false
	}
	for len(l.due) > 0 && l.due[0].look < l.settled {
		t := l.due[0]
		if !sessions.Current(t.Silent) {
			delete(l.timers, t.Session)
			l.hints.Remove(&t.Session, t)
			heap.Pop(&l.due)
			continue
		}
		if t.holdersEnd() < l.settled {
			t.check()
		}
		if t.holdersEnd() < l.settled && !l.respites.cover(t, now) && (t.end() < l.settled || sessions.Holds(t.Session)) {
			expired = append(expired, t.Silent)
		}
		t.look = max(t.holdersEnd(), l.settled)
		heap.Fix(&l.due, 0)
	}
	slices.SortFunc(expired, func(a, b wire.Silent) int { return a.Session.Compare(b.Session) })
	return expired
}
