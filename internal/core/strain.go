package core

import "time"

// A link counts as full for this long after a backlog. Its sender then saves bytes, so the backlog goes, and only a new one can show that the saving is still needed.
const fullFor = 5 * time.Second

// ShortTrip is the longest round trip that is worth risking on a link with room, to save a copy of a frame.
const ShortTrip = perPath

// LongFrame is the size of operations from which a copy for each witness can take longer than a ShortTrip, even on a link with room.
const LongFrame = 16 << 10

// Strain tells a link that cannot carry its load from one that is busy for an instant.
type Strain struct{ since, until time.Duration }

// Full is told whether the link is backlogged now. It reports whether a backlog has lately
// outlasted a round trip and the usual jitter, in which case it is cheaper to risk one more trip than to send needless bytes.
func (s *Strain) Full(now time.Duration, backlogged bool, trip time.Duration) bool {
	switch {
	case !backlogged:
		s.since = 0
	case s.since == 0:
		s.since = now
	case now-s.since > max(trip, UsualJitter):
		s.until = now + fullFor
	}
	return s.Lately(now)
}

// Lately is Full without a new look.
func (s *Strain) Lately(now time.Duration) bool { return now < s.until }

// Suspect reports whether the last look found a backlog. The more looks follow, the less can two busy instants pass for a lasting one.
func (s *Strain) Suspect() bool { return s.since != 0 }
