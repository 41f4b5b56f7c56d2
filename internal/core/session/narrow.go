package session

import (
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The log takes a narrower credential once the session waits for nothing outside it. Locks that are held stay.

// spared is a request that has outlasted the credential which allowed it.
type spared struct {
	number uint64
	under  cluster.Rights
}

// narrow ends the waiting requests that the latest credential does not allow.
func (s *Session) narrow() {
	for _, r := range slices.Clone(s.requests.Sorted()) {
		if r.closing != 0 || r.finished || r.Op.Verb == wire.Try { // a Try never waits, and a probe needs the log's own answer
			continue
		}
		switch err := CheckClaims(s.credentials.latest.Rights, r.Op.Claims); {
		case err == nil:
		case r.Op.Verb.IsJob():
			r.forbidden = true
			s.Release(r) // the answer shows whether it has run
		case !r.granted && !r.recalled:
			s.Withdraw(r, err)
		}
	}
}

// enrol notes that the log has taken a credential.
func (s *Session) enrol(next *cluster.Issued) {
	s.spared = slices.DeleteFunc(s.spared, func(p spared) bool { return s.requests.Get(p.number) == nil })
	for _, r := range s.requests.Sorted() {
		if wire.Outside(next.Rights, r.Op.Claims) != nil {
			s.spared = append(s.spared, spared{r.Op.Number, s.enrolled.Rights})
		}
	}
	s.enrolled = next
}

// sparedOutside reports whether a lock is still held under an earlier credential that some rights do not cover.
func (s *Session) sparedOutside(rights cluster.Rights) bool {
	return slices.ContainsFunc(s.spared, func(p spared) bool { return s.requests.Get(p.number) != nil && !rights.Covers(p.under) })
}
