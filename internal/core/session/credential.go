package session

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file hands the log a renewed credential, which keeps the session's locks, and words the refusals that a credential causes.

var (
	errExpired = fmt.Errorf("%w: %w", ErrDenied, cluster.ErrExpired)
	// ErrForbidden is the ErrDenied of a name outside the key's prefixes.
	ErrForbidden = fmt.Errorf("%w", ErrDenied)
	errReplaced  = fmt.Errorf("%w: this key has a newer certificate, which does not allow that", ErrForbidden)
)

// credentials are the client's. The log's enrolment says which of them a session has.
type credentials struct {
	offered  *cluster.Issued // the member's last renewal that the session has looked at
	latest   *cluster.Issued // the last that the shard's cluster file accepts
	early    bool            // offered is from an owner whom the shard's file does not know yet
	shown    uint64          // when the last narrower one that the shard has been given was issued
	renewing bool
	retryAt  time.Duration
}

// enrolment is a session's credential, as the log has it.
type enrolment struct {
	enrolled *cluster.Issued // nil before the first frame
	expired  bool            // and so the session is barred

	forfeits []forfeit
}

func (s *Session) whyBarred() error {
	if s.expired {
		return errExpired
	}
	return refusal(wire.Denied)
}

// lacksCredential reports whether the client can do nothing until it is given a new one.
func (s *Session) lacksCredential() bool {
	return s.expired && s.credentials.latest == s.enrolled
}

// CheckClaims refuses claims that some rights do not allow.
func CheckClaims(rights cluster.Rights, claims []wire.Claim) error {
	c := wire.Outside(rights, claims)
	switch {
	case c == nil:
		return nil
	case wire.IsOnce(c.Name):
		return fmt.Errorf("%w: %w", ErrForbidden, rights.RefuseWrite(fmt.Sprintf("the Once id %q", wire.UserName(c.Name))))
	case c.Writes():
		return fmt.Errorf("%w: %w", ErrForbidden, rights.RefuseWrite(fmt.Sprintf("%q", c.Name)))
	}
	return fmt.Errorf("%w: %w", ErrForbidden, rights.RefuseRead(fmt.Sprintf("%q", c.Name)))
}

// Expired reports whether the log has barred the session for its credential's expiry. A renewed one starts another session.
func (s *Session) Expired() bool { return s.expired }

// noteRenewal takes up the member's latest certificate, unless that is from an owner whom the shard does not know yet.
func (s *Session) noteRenewal() {
	c := &s.credentials
	offered := s.Member.Renewed()
	if offered == c.offered {
		return
	}
	c.offered = offered
	current := s.Member.Current()
	if c.early = !s.file.Enrolled(current.Credential); !c.early && (current.Credential != c.latest.Credential || current.Badge != c.latest.Badge) {
		c.latest, c.retryAt, s.retired = &current, 0, s.retiredBy(s.file)
	}
	for _, g := range s.route.gateways {
		if g.linked() && !s.mayUse(g) {
			s.env.Hangup(g.Peer)
			g.session = wire.SessionID{}
			defer s.gatewayDown(g) // only once the session cannot move to another of them
		}
	}
}

// mayUse reports whether a gateway has the right to see all that the session may send it.
// The session may still be under a wider credential than the latest, and the log goes by that one.
func (s *Session) mayUse(g *gateway) bool {
	covers := func(c *cluster.Issued) bool { return c == nil || g.rights.Covers(c.Rights) }
	return g.rights.IsZero() || covers(s.credentials.latest) && covers(s.enrolled) && !s.forfeitOutside(g.rights) && !g.rights.ExpiredAt(s.certifiedAt)
}

func (s *Session) stepCredential() time.Duration {
	c := &s.credentials
	s.releaseForfeits()
	if s.noteRenewal(); c.early && s.retired == nil && s.now >= c.retryAt { // an idle or expired session would never hear of that owner
		c.retryAt = s.now + renewAgainAfter
		if fetch := (&wire.FetchHandOver{Set: s.file.Set()}); s.route.carrier != nil {
			s.toLeader(fetch)
		} else {
			s.toWitnesses(fetch)
		}
	}
	switch {
	case s.lacksCredential():
		for _, r := range s.outbox.unsent() {
			r.finish(errExpired)
		}
		s.outbox.sweep()
	case s.closed:
	case s.enrolled == nil:
		// Nobody may have handed a narrower certificate in, and the wider one would then still work in a shard that the client never uses.
		if serial := c.latest.Rights.Serial(); serial.Narrows() && serial.Issued > c.shown && !c.renewing {
			c.shown = serial.Issued
			s.askRenewal()
		}
	case s.expired:
		s.restart(errExpired)
		return s.now
	case c.latest == s.enrolled || c.renewing:
	case s.now < c.retryAt:
		return c.retryAt
	default:
		s.askRenewal()
	}
	return s.never()
}

func (s *Session) askRenewal() {
	r := &renewal{session: s}
	r.Op.Verb, r.Watcher, s.credentials.renewing = wire.Renew, r, true
	if s.Submit(&r.Request); s.credentials.latest.Rights.Serial().Narrows() && s.Narrowed != nil {
		s.Narrowed()
	}
}

// renewal is a Renew, and its watcher.
type renewal struct {
	Request
	session *Session
	to      *cluster.Issued // once it is in a frame
}

// choose takes the credential as the Renew is framed. An older one would replace that of a session which has begun since.
func (r *renewal) choose() *wire.Renewal {
	r.to = r.session.credentials.latest
	return &wire.Renewal{Role: r.to.Role, Rights: r.to.Rights, Enrolment: r.to.Signature, Badge: r.to.Badge}
}

func (*renewal) Granted() {}
func (*renewal) Lost()    {}

func (r *renewal) Ended(err error) {
	s, c := r.session, &r.session.credentials
	if s.Shown != nil {
		s.Shown()
	}
	switch c.renewing = false; {
	case err == nil:
		s.enrolled = r.to
	case errors.Is(err, ErrDenied) && !s.expired && s.enrolled != nil && c.latest == r.to:
		c.latest = s.enrolled // the new one has expired already, or the session is evicted
	case s.enrolled == nil && errors.Is(err, ErrUnavailable):
		c.shown = 0 // it has waited in vain, and was never sent
	default:
		c.retryAt = s.now + renewAgainAfter
	}
}

// answeredRights deals with the refusal of a request or a commit for its session's credential, and reports whether it has.
func (s *Session) answeredRights(r *Request, answer wire.Answer) bool {
	drawn := len(r.Records) > 0 && r.Records[0].Ticket != 0
	if answer == wire.Expired && (drawn || r.closing != 0) {
		if drawn && r.sent && r.closing == wire.Commit && s.awaitsRenewal() {
			r.sent = false
			s.outbox.close(r)
			return true
		}
		r.finish(errExpired) // the rest is as for any refusal
	}
	barred := answer == wire.Denied && s.expired && len(r.Records) > 0
	if answer != wire.Forbidden && answer != wire.Expired && !barred || drawn || r.closing != 0 {
		return false
	}
	s.requests.Delete(r.Op.Number)
	s.refusedRights(r, answer)
	return true
}

// awaitsRenewal reports whether the client has a credential that the log has yet to take.
func (s *Session) awaitsRenewal() bool {
	s.noteRenewal()
	return s.credentials.latest != s.enrolled && !s.closed
}

// refusedRights ends a request that has no ticket left. If a renewal is about to allow it, it is sent again instead.
func (s *Session) refusedRights(r *Request, answer wire.Answer) {
	if r.closing == 0 && s.awaitsRenewal() && (answer != wire.Forbidden || wire.Outside(s.credentials.latest.Rights, r.Op.Claims) == nil) {
		s.resubmit(r)
	} else {
		r.finish(s.whyRefused(r, answer))
	}
}

func (s *Session) whyRefused(r *Request, answer wire.Answer) error {
	if answer != wire.Forbidden {
		return errExpired
	}
	return cmp.Or(CheckClaims(s.credentials.latest.Rights, r.Op.Claims), errReplaced)
}
