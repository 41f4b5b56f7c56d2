package session

import (
	"time"

	"github.com/lockledger/lockledger/internal/wire"
)

// This file answers being overtaken. A slow link and a leader that sits on the
// session's frames look alike, and the same thing helps against both: for a
// while, frames that are not certified soon also go round by the witnesses.

const (
	// A detour lasts twice as long as the one before, so that a bad moment costs
	// little and a cheat gains little from each return to the direct link.
	firstDetour   = 2 * time.Second
	longestDetour = time.Minute
	forgiveAfter  = 10 * time.Minute
	// A session with one request first loses this much in all. Such sessions come in
	// thousands, and witnesses can compare their writes with their other frames.
	loneLoss = 1500 * time.Millisecond
)

type detour struct {
	lost        time.Duration // to later requests
	lostAt      time.Duration
	span, until time.Duration
}

// lose is told of each write that a request sent more than the tolerance later got ahead of.
func (s *Session) lose(lead time.Duration) {
	d := &s.detour
	if s.now-d.lostAt > forgiveAfter {
		*d = detour{}
	}
	d.lost, d.lostAt = d.lost+lead, s.now
	if s.now >= d.until && (s.requests.Len() > 1 || d.lost >= loneLoss) {
		d.span = min(max(2*d.span, firstDetour), longestDetour)
		d.until = s.now + d.span
	}
}

// stepDetour sends each frame round at most once, and none while the leader answers in time.
func (s *Session) stepDetour() time.Duration {
	d := &s.detour
	if s.now >= d.until {
		return s.never()
	}
	unsent := s.frames
	for len(unsent) > 0 && unsent[0].Number <= s.detoured {
		unsent = unsent[1:]
	}
	if len(unsent) == 0 {
		return s.never()
	}
	if due := unsent[0].at + s.file.Tolerance/2; s.now < due {
		return due
	}
	m := new(wire.Detour)
	for _, f := range unsent {
		m.Frames = append(m.Frames, *f.Frame)
	}
	s.detoured = s.number
	s.toWitnesses(m)
	return s.never()
}
