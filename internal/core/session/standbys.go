package session

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
)

// The first two of a shard's succession that are up lead it and stand by.
const linkedCoordinators = 2

// A session dials a standby again at its first work once this long has passed, and up to four times as long.
// Thousands lose it at once, and should not all return at once.
const regreetAfter = time.Second

// greetStandbys opens the links that a failover will need. Thousands of handshakes at that moment would take seconds.
func (s *Session) greetStandbys(leader int) {
	up := 0
	for _, n := range s.file.Succession(s.Shard) {
		if n != leader {
			s.env.Send(core.Coordinator(n), s.hello())
		}
		if n == leader || !slices.Contains(s.link.failed, n) {
			up++
		}
		if up == linkedCoordinators {
			break
		}
	}
	s.link.failed = nil
}

// lostCoordinator is told of a broken link or a failed dial. A leader that has failed returns as a standby.
func (s *Session) lostCoordinator(n int) {
	if !slices.Contains(s.link.failed, n) {
		s.link.failed = append(s.link.failed, n)
	}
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
