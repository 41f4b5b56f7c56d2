package ledger

import (
	"math"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file bars the sessions whose credentials have expired, by the log's time of day or the batch's own date.

// Dating is what a batch has assumed about the time of day. The rules cannot check that, so the witnesses do.
// Both are expiries, in Unix nanoseconds, or zero for none.
type Dating struct {
	Serves int64 // the earliest among the credentials that it has served
	Ends   int64 // the latest among those that have expired only by the batch's date
}

// expired reports whether the log's time of day or the batch's date has reached an expiry.
func (l *Ledger) expired(r cluster.Rights) bool {
	if r.ExpiredAt(l.clock.today()) {
		return true
	}
	if !r.ExpiredAt(l.work.date) {
		return false
	}
	l.work.dating.Ends = max(l.work.dating.Ends, r.Expires())
	return true
}

func (l *Ledger) outlived(s *session) bool { return l.expired(s.start.Rights) }

// serve notes that the batch does something for a session whose rights are limited.
func (l *Ledger) serve(s *session) {
	expires, d := s.start.Rights.Expires(), &l.work.dating
	if expires == 0 || l.barred(s) || l.outlived(s) {
		return
	}
	if l.nextExpiry = min(l.nextExpiry, expires); d.Serves == 0 || expires < d.Serves {
		d.Serves = expires
	}
}

// barExpired bars a session at its first frame after its expiry. The time that the client has signed counts too.
func (l *Ledger) barExpired(s *session, f *wire.Frame) {
	if !l.barred(s) && (!f.Unsigned() && s.start.Rights.ExpiredAt(f.Sent) || l.outlived(s)) {
		l.endCredential(s)
	}
	l.serve(s)
}

// endCredential bars a session as an eviction would. That is for good, since its cites
// stop counting, and its client would not repeat them if a renewal brought it back.
func (l *Ledger) endCredential(s *session) {
	l.answer(s, wire.GuestOp, wire.Expired)
	s.evicted, l.work.expired = true, append(l.work.expired, s)
}

// dismissExpired ends the waiting requests of expired sessions, before the batch can grant any. A silent one's end too.
func (l *lane) dismissExpired() {
	if !wire.DatedExpiry.In(l.rules) {
		return
	}
	if max(l.clock.today(), l.work.date) >= l.nextExpiry {
		l.findExpired()
	}
	l.dismiss(l.work.expired)
	l.work.expired = nil
}

// findExpired bars the expired sessions that have requests. It looks through all sessions, so it also notes when it is next needed.
func (l *Ledger) findExpired() {
	was, found := l.nextExpiry, map[*session]bool{}
	l.onUndo(func() { l.nextExpiry = was })
	l.nextExpiry = math.MaxInt64
	for _, s := range l.sessions {
		switch expires := s.start.Rights.Expires(); {
		case expires == 0 || l.barred(s):
		case expires > max(l.clock.today(), l.work.date):
			l.nextExpiry = min(l.nextExpiry, expires)
		case s.requests.Len() > 0 && l.outlived(s):
			found[s] = true
		}
	}
	for _, s := range byID(found) {
		l.endCredential(s)
	}
}

// endDating returns what the batch has assumed. One that brings nothing has no date, and only carries on with what earlier ones brought.
func (l *Ledger) endDating() Dating {
	d := l.work.dating
	if l.work.journal.load == 0 {
		d.Serves = 0
	}
	l.work.date, l.work.dating = 0, Dating{}
	return d
}
