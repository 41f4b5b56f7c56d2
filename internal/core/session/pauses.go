package session

import (
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file reports the delays that are the bank's own, so that no audit counts them against the provider.

// watch finds the times in which the process did not run. Nothing shows when a pause began, so each counts from the turn before it.
type watch struct {
	ran, due time.Duration // the last turn, and when the next is due at the latest; zero if nothing is being timed
	last     wire.Pause
}

// wake reads the clock at the start of a turn.
func (s *Session) wake() {
	w, t, allowed := &s.timing.watch, &s.timing.next, workerWatch
	if s.now = s.env.Now(); s.uplink != nil {
		allowed = gatewayWatch
	}
	if w.due != 0 && s.now-max(w.due, w.ran) > min(max(w.due-w.ran, allowed), pausedAfter) {
		w.last = wire.Pause{From: w.ran, To: s.now}
		if n := len(t.Pauses); n < wire.MaxPauses {
			t.Pauses = append(t.Pauses, w.last)
		} else {
			t.Pauses[n-1].To = s.now
		}
	}
	w.ran = s.now
}

// sleep is given Step's deadline, and returns the one to use.
func (s *Session) sleep(until time.Duration) time.Duration {
	timed := s.requests.Len() > 0 || len(s.frames) > 0
	if s.uplink != nil && (timed || s.now-s.outbox.pacer.Last() < carriesFor) {
		timed, until = true, min(until, s.now+gatewayWatch)
	} else if len(s.frames) > 0 && s.now < s.frames[0].at+workerWatch {
		until = min(until, s.frames[0].at+workerWatch)
	}
	if s.timing.watch.due = 0; timed {
		s.timing.watch.due = until
	}
	return until
}

// running takes the last pause off a round.
func (s *Session) running(round Interval) Interval {
	round.To -= s.timing.watch.last.Overlap(round.From, round.To)
	return round
}

// Passed notes that workers are being handed replies under a batch's certificate.
func (u *Uplink) Passed(batch uint64) {
	u.wake()
	u.notePass(batch)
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

// rebase makes the times of Pauses and Passed count from the session's first frame.
func (t *timing) rebase() {
	for i, p := range t.next.Pauses {
		t.next.Pauses[i] = wire.Pause{From: p.From - t.zero, To: p.To - t.zero}
	}
	for i := range t.next.Passed {
		t.next.Passed[i].At -= t.zero
	}
}
