package session

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The first two of a shard's succession that are up lead it and stand by.
const linkedCoordinators = 2

// greetStandbys opens the links that a failover will need. Thousands of handshakes at that moment would take seconds.
func (s *Session) greetStandbys(leader int) {
	up, failed := 0, s.link.failed
	s.link.failed = nil
	for _, n := range s.file.Succession(s.Shard) {
		if n != leader {
			s.greetStandby(n)
		}
		if n == leader || !slices.Contains(failed, n) {
			up++
		}
		if up == linkedCoordinators {
			break
		}
	}
}

// greetStandby counts a standby as lost until it answers, if another could take its place, since one that hangs keeps its links.
// So it is asked again and again. Only a leader answers a greeting, but any coordinator answers a query.
func (s *Session) greetStandby(n int) {
	s.env.Send(core.Coordinator(n), s.hello())
	if len(s.file.Coordinators) > linkedCoordinators {
		s.env.Send(core.Coordinator(n), &wire.Query{})
		s.lostCoordinator(n)
	}
}

func (s *Session) standbyAnswered(from core.Peer) {
	s.link.failed = slices.DeleteFunc(s.link.failed, func(n int) bool { return from == core.Coordinator(n) })
}

// lostCoordinator is told of a broken link or a failed dial. A leader that has failed returns as a standby.
func (s *Session) lostCoordinator(n int) {
	if !slices.Contains(s.link.failed, n) {
		s.link.failed = append(s.link.failed, n)
	}
	if s.regreetAt == 0 {
		s.regreetAt = s.env.Now() + s.regreetPause()
	}
}

func (s *Session) regreetPause() time.Duration {
	return regreetAfter + time.Duration(uint64(s.short)%uint64(3*regreetAfter))
}

// regreet needs no timer, since a session that is busy takes turns.
func (s *Session) regreet() {
	if s.regreetAt != 0 && s.now >= s.regreetAt && s.busy() {
		s.regreetAt = 0
		s.greetStandbys(s.link.leader)
	}
}
