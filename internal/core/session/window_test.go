package session

import (
	"testing"
	"time"
)

// windowed returns a session whose full window has had rounds of 10 ms.
func windowed(size, shards int) *Session {
	s := &Session{now: time.Minute, rounds: rounds{base: 10 * time.Millisecond}}
	s.outbox.window, s.outbox.crowded, s.open[reads] = window{size: size, shards: shards}, true, size
	return s
}

// answer certifies frames of so many requests, at even times within a span.
func (s *Session) answer(frames, requests int, round, span time.Duration) {
	for range frames {
		s.now += span / time.Duration(frames)
		s.rounds.note(round, s.now)
		s.fitWindow(requests, round, round)
	}
}

func TestAWindowAmongManyShardsKeepsRoomForAFullFrame(t *testing.T) {
	for shards, want := range map[int]int{1: 16, 4: 64, 64: 128} {
		s := windowed(firstWindow, shards)
		for s.rounds.base == 10*time.Millisecond {
			s.answer(1, 16, time.Second, longRound)
		}
		if size := s.outbox.window.size; size != want {
			t.Errorf("with %d shards, long rounds close it to %d, not %d", shards, size, want)
		}
	}
}

func TestAWindowLosesItsExcessInOneRound(t *testing.T) {
	const round = 500 * time.Millisecond
	s := windowed(1000, 1)
	s.answer(1, 0, round, longRound)
	if s.answer(10, 100, round, 10*longRound); s.outbox.window.size != 130 {
		t.Errorf("a window of %d, want the 130 that take a round of 65 ms", s.outbox.window.size)
	}
}

func TestAWindowTakesOnlyARunOfLongRoundsForAQueue(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		span, failing time.Duration // of the late answers; the time of calls that are failing
		shrinks       bool
	}{
		"a pause, whose answers come together": {span: 40 * ms},
		"a queue":                              {span: 150 * ms, shrinks: true},
		"a pause, while patient calls fail":    {span: 40 * ms, failing: 5 * time.Second},
		"a pause, while hurried calls fail":    {span: 40 * ms, failing: 250 * ms, shrinks: true},
	} {
		s := windowed(1000, 1)
		s.outbox.shedding = shedding{until: time.Hour, upTo: c.failing}
		for range 5 {
			s.answer(10, 100, 150*ms, c.span)
			s.answer(1, 0, 10*ms, 150*ms)
		}
		if size := s.outbox.window.size; size < 1000 != c.shrinks {
			t.Errorf("%s: a window of 1000 has become %d", name, size)
		}
	}
}

func TestAFullWindowGrowsByHalfOfWhatItsRoundsCanSpare(t *testing.T) {
	const ms = time.Millisecond
	for round, want := range map[time.Duration]int{10 * ms: 2000, 25 * ms: 1800, 65 * ms: 1000} {
		s := windowed(1000, 1)
		if s.answer(10, 100, round, round); s.outbox.window.size != want {
			t.Errorf("after a round of %v, a window of %d, want %d", round, s.outbox.window.size, want)
		}
	}
}
