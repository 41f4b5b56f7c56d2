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
	// One stall makes all the frames in flight late, so it takes more than that.
	heldFor = 200 * time.Millisecond
)

type detour struct {
	lost        time.Duration // to later requests
	lostAt      time.Duration
	span, until time.Duration
	heldSince   time.Duration // see held; zero if the last frame was not
}

// lose begins a detour if one is due. Lead is how much later a request that got ahead of a write was sent.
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

// held notices a leader that sits on the frames of every busy session, so that few are
// overtaken. They spend most of their round unstamped. Overload and distance slow the rest of it too.
func (s *Session) held(unstamped, round time.Duration) {
	switch d := &s.detour; {
	case min(unstamped, round) <= s.file.Tolerance || unstamped < round*3/4:
		d.heldSince = 0
	case d.heldSince == 0:
		d.heldSince = s.now
	case s.now-d.heldSince > heldFor:
		s.lose(0)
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
