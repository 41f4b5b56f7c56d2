package ledger

import (
	"math"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file bars the sessions whose credentials have expired, by the log's time of day or the batch's own date.

// Dating is what a batch has assumed about the time of day. The rules cannot check that, so the witnesses do.
// Both are expiries of credentials or deadlines of writes, in Unix nanoseconds, or zero for none.
type Dating struct {
	Serves int64 // the earliest among those that it has served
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

func (l *Ledger) outlived(s *session) bool { return l.expired(s.rights) }

// pastExpiry is outlived for a session that has a frame in the batch, and so has been asked that.
func (l *Ledger) pastExpiry(s *session) bool {
	return !s.rights.IsZero() && s.rights.ExpiredAt(max(l.clock.today(), l.work.date))
}

// serve notes that the batch does something for a session whose rights are limited.
func (l *Ledger) serve(s *session) {
	expires, d := s.rights.Expires(), &l.work.dating
	if expires == 0 || l.barred(s) || l.outlived(s) {
		return
	}
	if l.nextExpiry = min(l.nextExpiry, expires); d.Serves == 0 || expires < d.Serves {
		d.Serves = expires
	}
}

// renewFirst runs the Renews of sessions that the batch would otherwise bar. Each is run again in its turn, and answered then.
func (l *Ledger) renewFirst(frames []wire.Frame, sessions []*session) {
	if !wire.RenewalsKeepLocks.In(l.rules) {
		return
	}
	for i, s := range sessions {
		f := &frames[i]
		if s == nil || !l.pastExpiry(s) || l.barred(s) || f.Unsigned() || f.IsBundle() {
			continue
		}
		for ops, op := f.Ops, &l.op; len(ops) > 0; {
			length := op.ReadUnder(l.rules, ops)
			if length == 0 {
				break
			}
			if ops = ops[length:]; op.Verb == wire.Renew {
				l.touch(s)
				l.renew(s, op.Renewal)
			}
		}
	}
}

// mayYetRenew reports whether an expired session is left unbarred, since it has locks to lose and a Renew may be on its way.
// Meanwhile it gets no ticket, commits nothing, and does not renew its lease.
func (l *Ledger) mayYetRenew(s *session) bool {
	return wire.RenewalsKeepLocks.In(l.rules) && s.requests.Len() > 0 && s.rights.Expires() == s.start.Rights.Expires()
}

// barExpired bars a session at its first frame after its expiry. Before batches had dates, the time that the client had signed counted too.
func (l *Ledger) barExpired(s *session, f *wire.Frame) {
	admitted := !wire.DatedExpiry.In(l.rules) && !f.Unsigned() && s.start.Rights.ExpiredAt(f.Sent)
	if !l.barred(s) && (admitted || l.outlived(s) && !l.mayYetRenew(s) || l.keepsForfeit(s)) {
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

// dismissUnentitled ends the waiting requests that an expiry or a narrower credential has ruled out, before the batch can grant any.
func (l *Ledger) dismissUnentitled() {
	if !wire.DatedExpiry.In(l.rules) {
		return
	}
	if max(l.clock.today(), l.work.date) >= l.nextExpiry {
		l.findExpired()
	}
	var ended []*request
	for _, s := range l.work.expired {
		why := wire.Expired
		if l.barred(s) {
			why = wire.Denied
		}
		for _, req := range s.requests.Sorted() {
			if !req.isLock() {
				ended = append(ended, l.turnAway(req, why))
			}
		}
	}
	for _, s := range l.work.narrowed {
		ended = append(ended, l.endOutside(s)...)
	}
	l.work.expired, l.work.narrowed = nil, nil
	for _, req := range ended {
		l.wake(req)
	}
}

// findExpired finds the expired sessions that have requests, even silent ones. It looks through all sessions, so it also notes when it is next needed.
func (l *Ledger) findExpired() {
	was, found := l.nextExpiry, map[*session]bool{}
	l.onUndo(func() { l.nextExpiry = was })
	l.nextExpiry = math.MaxInt64
	for _, s := range l.sessions {
		switch expires := s.rights.Expires(); {
		case expires == 0 || l.barred(s):
		case expires > max(l.clock.today(), l.work.date):
			l.nextExpiry = min(l.nextExpiry, expires)
		case s.requests.Len() > 0 && l.outlived(s):
			found[s] = true
		}
	}
	for _, s := range byID(found) {
		if l.mayYetRenew(s) {
			l.work.expired = append(l.work.expired, s)
		} else {
			l.endCredential(s)
		}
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
