package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file shows that the process was running while it waited for replies, so that no claim charges its own stalls to the provider.

// A session remembers at most so many of its own laps, for the rounds of calls across shards.
const keptLaps = 96

type watch struct {
	ran   time.Duration // the last turn
	every time.Duration // how soon that asked for the next, or zero if no reply was awaited
	// queued is how often to look while a request waits in a queue, or else zero. That was last checked at queuedAt.
	queued, queuedAt time.Duration
	unsent, unkept   wire.Doubt // since the last lap for a frame, and the last in kept
	lappedAt         time.Duration
	kept             wire.Laps
	awayFrom, awayTo time.Duration // the last stretch in which the session was cut off, or its own links lagged
}

// wake reads the clock at the start of a turn.
func (s *Session) wake() {
	w := &s.timing.watch
	if s.now = s.env.Now(); w.every != 0 {
		d := core.Slept(s.now-w.ran, w.every)
		if s.cutOff() { // which may have begun at any time since the last sign of a network
			d = w.away(min(w.ran, max(s.link.heard, s.relays.queue.ended)), s.now)
		} else if since, lagged := s.laggedSince(w.ran); lagged {
			d = w.away(since, s.now)
		}
		w.unsent.Add(d)
		w.unkept.Add(d)
	}
	if w.ran = s.now; len(w.kept) == 0 || s.now >= w.kept[len(w.kept)-1].At+waiterWatch {
		core.AddLap(&w.kept, wire.Lap{At: s.now, Doubt: w.unkept}, keptLaps)
		w.unkept = wire.Doubt{}
	}
}

// away returns what a stretch that ends now adds to those that have been counted. It may begin before the last.
func (w *watch) away(from, now time.Duration) wire.Doubt {
	if from > w.awayTo {
		w.awayFrom, w.awayTo = from, from
	}
	counted := w.awayTo - w.awayFrom
	w.awayFrom, w.awayTo = min(w.awayFrom, from), now
	return wire.Doubt{Away: now - w.awayFrom - counted}
}

// cutOff reports whether the witnesses are as silent as the leader. No provider can bring that about.
func (s *Session) cutOff() bool {
	asked := s.relays.queue.since
	return asked != 0 && s.now-asked > doubtAfter && s.link.heard < s.relays.askedAt
}

// sleep is given Step's deadline, and returns the one to use.
func (s *Session) sleep(until time.Duration) time.Duration {
	w := &s.timing.watch
	if w.every = s.watchEvery(); w.every == 0 {
		return until
	}
	return min(until, s.now+w.every)
}

func (s *Session) watchEvery() time.Duration {
	w := &s.timing.watch
	switch {
	case s.uplink != nil && (len(s.frames) > 0 || s.now-s.outbox.pacer.Last() < carriesFor):
		return waiterWatch
	case len(s.frames) > 0 && s.outbox.crowd.large():
		return min(max(crowdWatch, (s.now-s.frames[0].at)/8), longestWatch)
	case len(s.frames) > 0:
		return min(max(frameWatch, (s.now-s.frames[0].at)/8), longestWatch)
	case w.queued != 0 && s.now-w.queuedAt > longestWatch:
		if w.queuedAt = s.now; !slices.ContainsFunc(s.requests.Sorted(), func(r *Request) bool { return !r.granted }) {
			w.queued = 0
		}
	}
	return w.queued
}

// watchQueue is given the receipt of a ticket that has to wait. The further back it is, the less often it looks, so that a long queue costs little.
func (s *Session) watchQueue(receipt *wire.Item) {
	s.outbox.window.queued++
	w, ahead := &s.timing.watch, min(receipt.Ticket-receipt.After.Oldest, uint64(longestWatch/watchPerTicket))
	w.queued = min(cmp.Or(w.queued, longestWatch), waiterWatch+time.Duration(ahead)*watchPerTicket)
}

// lap closes a stretch of time for the next frame.
func (s *Session) lap() {
	w, t := &s.timing.watch, &s.timing.next
	if n := len(t.Laps); n == wire.MaxLaps {
		w.unsent.Add(t.Laps[n-1].Doubt)
		t.Laps = t.Laps[:n-1]
	}
	t.Laps = append(t.Laps, wire.Lap{At: s.now, Doubt: w.unsent})
	w.unsent, w.lappedAt = wire.Doubt{}, s.now
}

// interval returns a round of a call across shards. It vouches for no time before the round's frame.
func (s *Session) interval(n *Rounds, from, framed, to time.Duration) Interval {
	w := &s.timing.watch
	round := Interval{From: from, To: to, Doubt: to - from, Shard: s.Shard, session: n.session, op: n.op}
	if from <= framed && framed <= to {
		d := w.kept.Between(framed, to)
		d.Add(w.unkept)
		round.Doubt, round.Carried = framed-from+d.Round(), len(s.route.gateways) > 0
	}
	return round
}

// Passed notes that workers are being handed replies under a batch's certificate.
func (u *Uplink) Passed(batch uint64) {
	u.wake()
	u.notePass(batch)
}

// In an outage links come and go, and no frame reports them.
const keptStays = 1 << 14

// Left notes that a worker has left, which had been attached since a time.
func (u *Uplink) Left(worker wire.SessionID, since time.Duration, part uint64) {
	if t := &u.timing; len(t.next.Stays) < keptStays {
		u.wake()
		t.next.Stays = append(t.next.Stays, wire.Stay{Session: worker.Tag(), From: since - t.zero, To: u.now - t.zero, Part: part})
	}
}

// Step is that of any session, and reports the workers that have left.
func (u *Uplink) Step() time.Duration { return min(u.reportStays(u.env.Now()), u.Session.Step()) }

// reportStays gets them into the log ahead of their workers' own reports, and returns when it is next due. Witnesses hold batches for those frames.
func (u *Uplink) reportStays(now time.Duration) time.Duration {
	if due := u.LastSent() + bundleGap; len(u.timing.next.Stays) > 0 && now < due {
		return due
	}
	for len(u.timing.next.Stays) > 0 && len(u.frames) < maxBundles/2 {
		u.wake()
		u.send(nil)
		u.lastWrite = u.number
	}
	return now + time.Hour
}

// notePass is also given the gateway's own replies, which show when each bundle was answered.
func (s *Session) notePass(batch uint64) {
	t := &s.timing.next
	if n := len(t.Passed); n > 0 && t.Passed[n-1].Batch == batch {
		t.Passed[n-1].At = s.now
	} else if n < wire.MaxPassed {
		t.Passed = append(t.Passed, wire.Pass{Batch: batch, At: s.now})
	}
}

// rebase makes the times of Laps and Passed count from the session's first frame.
func (t *timing) rebase() {
	for i := range t.next.Laps {
		t.next.Laps[i].At -= t.zero
	}
	for i := range t.next.Passed {
		t.next.Passed[i].At -= t.zero
	}
}
