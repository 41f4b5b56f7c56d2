package session

import "time"

// A session dials a standby again at its first work once this long has passed, and up to four times as long.
// Thousands lose it at once, and should not all return at once.
const regreetAfter = time.Second

// lostCoordinator is told of a broken link or a failed dial. A leader that has failed returns as a standby.
func (s *Session) lostCoordinator() {
	if s.regreetAt == 0 {
		s.regreetAt = s.env.Now() + regreetAfter + time.Duration(uint64(s.short)%uint64(3*regreetAfter))
	}
}

// regreet needs no timer, since a session that is busy takes turns.
func (s *Session) regreet() {
	if s.regreetAt != 0 && s.now >= s.regreetAt && s.busy() {
		s.regreetAt = 0
		s.greetStandbys(s.link.leader)
	}
}
