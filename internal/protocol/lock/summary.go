// Package lock holds the lock rules. It is pure and deterministic, and it is
// the only statement of the rules: coordinators and witnesses run them through
// a Queue, and holders check them with Follows.
//
// A request draws the next ticket of each record that it names. Tickets are
// granted in order: a shared one once no earlier exclusive ticket is open, an
// exclusive one once no earlier ticket is.
package lock

import (
	"errors"
	"math"
)

// Mode says whether a ticket may be held together with others.
type Mode uint8

// The modes.
const (
	Shared Mode = iota + 1
	Exclusive
)

// Valid reports whether m is a mode.
func (m Mode) Valid() bool { return m == Shared || m == Exclusive }

func (m Mode) String() string {
	if m == Exclusive {
		return "exclusive"
	}
	return "shared"
}

// Kind is what happened to a ticket.
type Kind uint8

// The kinds of step.
const (
	Queued   Kind = iota + 1 // drawn, and waits
	Taken                    // drawn and granted at once
	Granted                  // granted after waiting
	Released                 // closed by its worker, held or not
	Written                  // closed by its worker, with a new value
	Expired                  // closed because its session fell silent
	Read                     // drawn, granted and closed at once
	Applied                  // likewise, with a new value
)

// Passes reports whether the step draws, grants and closes its ticket at once, as a Get or an Apply of a free record does.
func (k Kind) Passes() bool { return k == Read || k == Applied }

// Writes reports whether the step makes a new version, which may have no value.
func (k Kind) Writes() bool { return k == Written || k == Applied }

// Draws reports whether the step draws a new ticket, and so is a receipt.
func (k Kind) Draws() bool { return k == Queued || k == Taken || k.Passes() }

// Grants reports whether the step makes a holder.
func (k Kind) Grants() bool { return k == Taken || k == Granted || k.Passes() }

// Closes reports whether the step ends a ticket that an earlier one drew.
func (k Kind) Closes() bool { return k >= Released && k <= Expired }

func (k Kind) String() string {
	if k < Queued || k > Applied {
		return "unknown"
	}
	return [...]string{"queued", "taken", "granted", "released", "written", "expired", "read", "applied"}[k-1]
}

// Step is one change to a record's lock.
type Step struct {
	Kind   Kind
	Mode   Mode
	Ticket uint64
}

// Summary is all that is needed to judge a grant, however long the queue.
// Tickets start above zero, so zero means none.
type Summary struct {
	Version         uint64   // rises with each write; zero until the chain's first
	Floor           uint64   // the next write goes above this version, if it is the chain's first or the first since a restore; otherwise zero
	Content         [32]byte // hash of the record's name and value
	Next            uint64   // the ticket that the next request draws
	Oldest          uint64   // oldest open ticket
	OldestExclusive uint64   // oldest open exclusive ticket
	Granted         uint64   // highest ticket granted
	Holders         uint32
	LatestSend      int64 // latest send time of any request so far
}

// The ways in which a step can break the rules.
var (
	ErrConflict   = errors.New("it was granted while a conflicting holder had the lock")
	ErrJumped     = errors.New("it was granted ahead of an earlier request that still waited")
	ErrPassedOver = errors.New("a later request had been granted before it")
	ErrWithheld   = errors.New("it was made to wait for a free lock")
	ErrTicket     = errors.New("its ticket is not one that could take this step")
	ErrSummary    = errors.New("its summary does not follow from the one before")
)

// Holds reports whether an open ticket has been granted.
func (s *Summary) Holds(ticket uint64) bool { return ticket <= s.Granted }

// Free reports whether a new request would be granted at once.
func (s *Summary) Free(m Mode) bool {
	return s.Oldest == 0 || m == Shared && s.OldestExclusive == 0
}

// Blocker returns the oldest open ticket that conflicts with mode m, or zero, and that ticket's mode.
func (s *Summary) Blocker(m Mode) (uint64, Mode) {
	if m == Shared || s.Oldest == s.OldestExclusive {
		return s.OldestExclusive, Exclusive
	}
	return s.Oldest, Shared
}

// MayGrant says why an open ticket may not be granted now, or returns nil.
func (s *Summary) MayGrant(m Mode, ticket uint64) error {
	blocker, _ := s.Blocker(m)
	switch {
	case s.Granted >= ticket:
		return ErrPassedOver
	case m == Exclusive && s.Holders > 0:
		return ErrConflict
	case blocker != 0 && blocker < ticket && s.Holds(blocker):
		return ErrConflict
	case blocker != 0 && blocker < ticket:
		return ErrJumped
	case ticket >= s.Next || s.Oldest == 0 || s.Oldest > ticket || (m == Exclusive) != (s.OldestExclusive == ticket):
		return ErrTicket
	}
	return nil
}

func (s *Summary) draw(m Mode, sent int64) {
	if s.Oldest == 0 {
		s.Oldest = s.Next
	}
	if m == Exclusive && s.OldestExclusive == 0 {
		s.OldestExclusive = s.Next
	}
	s.Next++
	s.LatestSend = max(s.LatestSend, sent)
}

func (s *Summary) grant(ticket uint64) {
	s.Granted = ticket
	s.Holders++
}

// close ends a ticket. The caller says which open tickets are the oldest after it, since only a Queue knows.
func (s *Summary) close(ticket, oldest, oldestExclusive uint64) {
	if s.Holds(ticket) {
		s.Holders--
	}
	if s.Oldest == ticket {
		s.Oldest = oldest
	}
	if s.OldestExclusive == ticket {
		s.OldestExclusive = oldestExclusive
	}
}

// Write records a new value. It goes with closing an exclusive holder's ticket.
func (s *Summary) Write(content [32]byte) {
	s.Version, s.Floor, s.Content = s.NextVersion(), 0, content
}

// NextVersion is the version that a write would make.
func (s *Summary) NextVersion() uint64 { return max(s.Version, s.Floor) + 1 }

// RestoredFloor is above every version of the incarnations before a ticket's. A restore cannot know which
// versions were made after its backup, so each incarnation has 2⁴⁵ of its own.
func RestoredFloor(ticket uint64) uint64 { return ticket >> 48 << 45 }

// Grant takes a step that Grants, whether or not the rules allow it. It leaves Content to the caller.
func (s *Summary) Grant(step Step, sent int64) {
	if step.Kind != Granted {
		s.draw(step.Mode, sent)
	}
	s.admit(step)
}

// admit grants a ticket that has been drawn, and closes it if it Passes. No later one is open then.
func (s *Summary) admit(step Step) {
	s.grant(step.Ticket)
	if step.Kind.Passes() {
		s.close(step.Ticket, 0, 0)
	}
	if step.Kind == Applied {
		s.Write(s.Content)
	}
}

// Crowded reports whether another ticket would be too far from the oldest
// open one for an entry, which gives tickets as 32-bit distances.
func (s *Summary) Crowded() bool { return s.Oldest != 0 && s.Next-s.Oldest >= math.MaxUint32 }

// Follows checks one step from the summaries around it. Two summaries cannot
// show which ticket is oldest after one closes; a Queue that replays the whole
// history can.
func Follows(before Summary, step Step, after *Summary) error {
	s, ticket := &before, step.Ticket
	switch {
	case !step.Mode.Valid() || ticket == 0 || step.Kind == Applied && step.Mode != Exclusive:
		return ErrTicket
	case step.Kind.Draws():
		if ticket != s.Next {
			return ErrTicket
		}
		if step.Kind == Queued && s.Free(step.Mode) {
			return ErrWithheld
		}
		s.draw(step.Mode, after.LatestSend)
	case step.Kind.Closes():
		if s.Oldest == 0 || ticket < s.Oldest || ticket >= s.Next {
			return ErrTicket
		}
		if step.Kind == Written {
			if step.Mode != Exclusive || s.OldestExclusive != ticket || !s.Holds(ticket) {
				return ErrTicket
			}
			s.Write(after.Content)
		}
		s.close(ticket, after.Oldest, after.OldestExclusive)
	case step.Kind != Granted:
		return ErrTicket
	}
	if step.Kind.Grants() {
		if err := s.MayGrant(step.Mode, ticket); err != nil {
			return err
		}
		s.admit(step)
		if step.Kind == Applied {
			s.Content = after.Content
		}
	}
	if before != *after {
		return ErrSummary
	}
	return nil
}
