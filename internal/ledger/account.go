package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/wire"
)

// This file bounds what all the sessions of one key take. Requests are refused
// first. Where that is not enough, a session is dropped: its parts are freed and
// its frames refused for good. Its locks leave by ordinary expiry, since the
// holder may still trust its lease, and its client goes on in a new session.

const (
	// A key's requests are refused beyond these.
	maxKeyBytes   = 256 << 20
	maxKeyTickets = 1_000_000

	// A key's sessions that are silent may leave this much unread, so the dead cannot
	// keep a restarted worker out. Silence lasts longer than a leader can withhold frames unfound.
	maxSilentBytes = maxKeyBytes / 2
	silentAfter    = int64(3 * time.Second)

	// Values grow while tickets wait, which no refusal can foresee. So a session is dropped
	// when one delivery cannot hold its parts, or when it has more than a little of a key's excess.
	maxUnread     = wire.MaxMessage - 1<<20
	maxKeyBurst   = 4 * maxKeyBytes
	littleUnread  = 1 << 10
	lengthOfAPart = 4 // in a delivery

	// A value up to this size takes less room than the rest of its grant, and the limits on tickets bound it.
	shortValue = 256
)

// account is what one key's sessions take.
type account struct {
	usage
	sessions int
}

type usage struct{ bytes, tickets int }

func (u *usage) replace(was, now usage) {
	u.bytes += now.bytes - was.bytes
	u.tickets += now.tickets - was.tickets
}

func (l *Ledger) addSession(s *session) {
	if s.account = l.accounts[s.key]; s.account == nil {
		s.account = new(account)
		l.accounts[s.key] = s.account
	}
	s.account.sessions++
	s.account.replace(usage{}, s.charged)
	l.sessions[s.stamp.Session] = s
}

func (l *Ledger) removeSession(s *session) {
	delete(l.sessions, s.stamp.Session)
	s.account.replace(s.charged, usage{})
	if s.account.sessions--; s.account.sessions == 0 {
		delete(l.accounts, s.key)
	}
}

// toRead is the size of a delivery of all that s has not acknowledged, with the part in the making.
func (s *session) toRead() int {
	if s.part != nil {
		return s.unread + s.part.Size()
	}
	return s.unread
}

// charge brings s's account up to date, with bytes that its part is about to
// take. That is done for each frame and each part, and not for each grant.
func (s *session) charge(coming int) {
	now := usage{s.toRead() + coming + s.legs, s.tickets}
	s.account.replace(s.charged, now)
	s.charged = now
}

// weigh charges s, which the batch has touched, and reports whether its parts are still kept.
func (s *session) weigh(coming int) bool {
	s.charge(coming)
	if n := s.toRead() + coming; s.dropped || n > maxUnread || n > littleUnread && s.account.bytes > maxKeyBurst {
		s.drop()
	}
	return !s.dropped
}

func (s *session) drop() {
	s.dropped, s.unacked, s.unread = true, nil, 0
	s.charge(0)
}

// dropSilent drops the sessions that have left most unread, until their keys are within maxSilentBytes.
func (l *Ledger) dropSilent() {
	silent := map[*account]int{}
	for _, a := range l.accounts {
		if a.bytes > maxSilentBytes {
			silent[a] = 0
		}
	}
	if len(silent) == 0 {
		return
	}
	var sessions []*session
	for _, s := range l.sessions {
		if _, over := silent[s.account]; over && s.unread > 0 && l.age-s.heard > silentAfter {
			sessions = append(sessions, s)
			silent[s.account] += s.unread
		}
	}
	sessions = slices.DeleteFunc(sessions, func(s *session) bool { return silent[s.account] <= maxSilentBytes })
	slices.SortFunc(sessions, func(a, b *session) int {
		return cmp.Or(cmp.Compare(b.unread, a.unread), cmp.Compare(a.stamp.Session, b.stamp.Session))
	})
	for _, s := range sessions {
		if silent[s.account] > maxSilentBytes {
			silent[s.account] -= s.unread
			l.touch(s)
			s.drop()
		}
	}
}
