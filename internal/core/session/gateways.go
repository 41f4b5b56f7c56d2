package session

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file picks the gateway that carries a worker's frames. The worker keeps a link to one more as a spare. It moves when its
// carrier's link breaks or falls silent, or when the spare completes a round and the carrier does not. So a failover moves nobody.
// No worker is told of a revocation. But a revoked gateway completes no round, so requests go only to one that has just shown one.

// The carrier and one spare.
const linkedGateways = 2

// gateway is the link to one.
type gateway struct {
	core.Peer
	session wire.SessionID // zero until it has answered on this link
	key     sig.PublicKey  // likewise
	rights  cluster.Rights // likewise
	link    uint64         // its number for the link
	askedAt time.Duration  // of the first Hello that it has not answered, or zero
	down    bool           // it has not answered since its link broke or fell silent
	retryAt time.Duration  // one that is down is not greeted again before this
	known   uint64         // the session's last certified batch, at the last Hello
}

func (g *gateway) linked() bool { return g.session != wire.SessionID{} }
func (g *gateway) usable() bool { return g.linked() && !g.down }

// route is how the session's frames reach the leader: directly, by a carrier, or not at all while it looks for one.
type route struct {
	gateways []*gateway // in the order of preference, which is random, so that workers spread evenly
	carrier  *gateway
	direct   bool
	widened  bool // pleas have opened links that the session has no other use for
	returned bool // its last move was from the direct route, to whichever gateway answered first
	movedAt  time.Duration
	moves    int // for lack of an answer, since the last certified frame

	surveyedAt time.Duration // zero makes the next survey due as soon as it is needed
	surveys    int           // since the last certified frame
	// rival has completed a round while the frame with the number doubted was waiting, which has until moveAt.
	rival   *gateway
	moveAt  time.Duration
	doubted uint64

	// When the carrier last passed on a wire.Coming, and when a long reply was last seen to be on its way.
	comingAt, flowedAt time.Duration

	inquiry  inquiry
	returnAt time.Duration // after a feigned outage, a session that is served stays direct until then
}

func newRoute(env core.Env, gateways int) route {
	r := route{direct: gateways == 0}
	for n := range gateways {
		r.gateways = slices.Insert(r.gateways, int(env.Rand()%uint64(n+1)), &gateway{Peer: core.Gateway(n)})
	}
	return r
}

func (r *route) find(p core.Peer) *gateway {
	return r.gateways[slices.IndexFunc(r.gateways, func(g *gateway) bool { return g.N == p.N })]
}

// demote puts a gateway last, so that the session does not return to it while it has another.
func (r *route) demote(g *gateway) {
	r.gateways = append(slices.DeleteFunc(r.gateways, func(other *gateway) bool { return other == g }), g)
}

// settled reports whether the session has the carrier and the spare that it prefers, and no other link.
func (r *route) settled() bool {
	for i, g := range r.gateways {
		if g.usable() != (i < linkedGateways) {
			return false
		}
	}
	return r.carrier == r.gateways[0] && !r.widened
}

var errNoGateway = fmt.Errorf("%w directly, and nor does any gateway", ErrUnavailable)

// unavailable is the error of a call that has waited in vain.
func (s *Session) unavailable() error {
	if len(s.route.gateways) > 0 && s.route.carrier == nil {
		return errNoGateway
	}
	return ErrUnavailable
}

// Carrier returns the position of the gateway that carries the session's frames, or -1 if none does.
func (s *Session) Carrier() int {
	if s.route.carrier == nil {
		return -1
	}
	return s.route.carrier.N
}

func (s *Session) stepRoute() time.Duration {
	if len(s.route.gateways) == 0 {
		return s.never()
	}
	s.noteFlow()
	return min(s.stepWaiter(), s.stepRival(), s.stepSurvey(), s.stepSilence(), s.stepInquiry())
}

// stepWaiter renews early while a request waits for its turn. Only an unanswered frame shows that its grant is with a gateway that hangs.
func (s *Session) stepWaiter() time.Duration {
	if s.route.carrier == nil || len(s.frames) > 0 || s.requests.Len() == 0 {
		return s.never()
	}
	if due := s.outbox.pacer.Last() + silentAfter; s.now < due {
		return due
	}
	if slices.ContainsFunc(s.requests.Sorted(), func(r *Request) bool { return !r.allHeld() }) {
		s.prod()
	}
	return s.never()
}

// doubtAt is when the session needs a better route than it has, unless a frame is certified first.
func (s *Session) doubtAt() time.Duration {
	r := &s.route
	switch {
	case s.awaitsLeader() || r.carrier == nil && !r.direct && s.busy():
		return s.now
	case len(s.frames) > 0:
		// A round that is no slower than the last few casts no doubt on the gateway, and a crowd's questions would slow the next.
		return max(s.frames[0].at, r.movedAt, r.flowedAt) + max(doubtAfter, min(2*s.rounds.lasting(), s.renewEvery()))
	}
	return s.never()
}

// stepSurvey greets gateways while the session waits, at doubling intervals. A session that is served but not settled does
// so at its first work after a few seconds, since thousands lose a gateway at once and should not all dial at once.
func (s *Session) stepSurvey() time.Duration {
	r := &s.route
	due := s.doubtAt()
	calm := s.now < due
	if r.surveyedAt != 0 {
		due = max(due, r.surveyedAt+doubtAfter<<min(max(r.surveys, 1), 4))
	}
	if s.now < due && (!calm || s.now < max(r.surveyedAt, r.movedAt, r.returnAt)+s.regreetPause() || !s.busy() || r.settled()) {
		return due
	}
	r.surveyedAt, r.surveys = s.now, r.surveys+1
	// A slow answer may mean overload, which a handshake would add to. So a session that has a carrier mends its other links later.
	mend := calm || r.carrier == nil || s.relays.overdue > 0
	wanted := linkedGateways + s.relays.overdue/4 // both may answer and carry nothing
	if calm && r.widened && !r.direct {
		r.widened = false
		s.leaveServers()
	}
	for _, g := range r.gateways {
		switch g.known = s.header.Index; {
		case wanted == 0 && g != r.carrier:
			if calm {
				s.env.Hangup(g.Peer)
				*g = gateway{Peer: g.Peer}
			}
		case !g.down:
			s.env.Send(g.Peer, s.hello())
			wanted, g.askedAt = max(wanted-1, 0), cmp.Or(g.askedAt, s.now)
		case mend && s.now >= g.retryAt:
			s.env.Send(g.Peer, s.hello())
			g.retryAt = s.now + silentAfter
		}
	}
	return s.now
}

// downAfter is how long a gateway may be silent before the session dials others in its place. Two that
// are silent together are more likely overloaded than hung, so they get as long as a holder can spare.
func (s *Session) downAfter(g *gateway) time.Duration {
	if g.linked() && !slices.ContainsFunc(s.route.gateways, func(other *gateway) bool { return other != g && other.linked() }) {
		return silentAfter
	}
	return max(2*s.renewEvery(), silentAfter)
}

func (s *Session) stepSilence() time.Duration {
	next := s.never()
	for _, g := range s.route.gateways {
		if g.askedAt == 0 {
			continue
		}
		due := g.askedAt + s.downAfter(g)
		if next = min(next, max(due, s.now)); s.now > due+doubtAfter {
			g.askedAt = s.now // this process has been held up, and may not have read the answer
		} else if s.now >= due {
			s.gatewayDown(g)
		}
	}
	return next
}

// stepRival moves to a gateway that has shown the shard to work. If only the carrier has, the leader is keeping the answer back.
func (s *Session) stepRival() time.Duration {
	r := &s.route
	if r.rival == nil || s.stamp.Frame >= r.doubted || !r.rival.usable() || r.carrier == nil {
		r.rival = nil
		return s.never()
	}
	if s.now < r.moveAt {
		return r.moveAt
	}
	if r.moves++; r.rival == r.carrier {
		r.rival, r.movedAt = nil, s.now
		s.awaitPart()
		return s.now
	}
	if r.carrier.askedAt == 0 {
		r.demote(r.carrier) // it answers, and does not carry
	}
	s.moveTo(r.rival, true)
	return s.now
}

// noteRival is told of a round that has ended while the oldest frame was in doubt. The longer rounds
// take, the more they vary. And each move in vain doubles the wait, so that a long reply can arrive.
func (s *Session) noteRival(g *gateway) {
	r := &s.route
	if r.rival == nil {
		r.moveAt, r.doubted = s.now+doubtAfter<<min(r.moves, 8)+min(2*(s.now-s.doubtAt()), s.renewEvery()), s.frames[0].Number
	}
	if r.rival == nil || r.rival == r.carrier {
		r.rival = g
	}
}

// lostGateway is told of a broken link or a failed dial.
func (s *Session) lostGateway(g *gateway) {
	g.session = wire.SessionID{}
	s.gatewayDown(g)
}

// gatewayDown looks for another gateway, or else goes direct.
func (s *Session) gatewayDown(g *gateway) {
	r := &s.route
	if g.askedAt = 0; g.down {
		return
	}
	if g.down = true; g == r.carrier {
		r.carrier = nil
	}
	if !r.direct && !slices.ContainsFunc(r.gateways, func(g *gateway) bool { return !g.down }) {
		s.goDirect()
	}
	if s.now >= s.doubtAt() || r.carrier == nil && !r.direct {
		r.surveyedAt, r.surveys = 0, 0
	} else if r.carrier != nil {
		r.surveyedAt = s.now
	}
}

func (s *Session) receiveWelcome(g *gateway, key sig.PublicKey, m *wire.Welcome) {
	r, certified := &s.route, len(m.Certificate.Signers) > 0 && s.inSet(g.Peer, m.Certificate.Epoch)
	if g == r.carrier || r.carrier == r.gateways[0] {
		certified = certified && (!s.link.cited || s.now >= s.doubtAt()) // otherwise it could change nothing, and is not worth a check
	}
	misnamed := m.Gateway == (wire.SessionID{}) || g.linked() && m.Gateway != g.session // an honest one's links end with its session
	if misnamed || !s.mayUse(g) || certified && (m.Header.Shard != s.Shard || verify.Chain(s.file, []wire.Header{m.Header}, &m.Certificate) != nil) {
		s.shun(g)
		return
	}
	g.session, g.key, g.link, g.askedAt, g.down = m.Gateway, key, m.Link, 0, false
	fresh := certified && m.Header.Index > cmp.Or(g.known, s.header.Index)
	switch {
	case r.direct && !certified && s.relays.up() >= s.file.Shards[s.Shard].Quorum():
		return
	case r.carrier == nil && (fresh || s.stamp.Frame == 0): // a knock has no request
		s.moveTo(g, false)
	case !fresh:
	case len(s.frames) > 0 && s.now >= s.doubtAt():
		if m.Header.Index > s.header.Index {
			s.noteRival(g)
		}
	case len(s.frames) > 0 && s.frames[0].at <= r.movedAt && !r.returned: // or the one that it has left could take it back before each answer
	case slices.Index(r.gateways, g) < slices.Index(r.gateways, r.carrier):
		s.moveTo(g, false) // or a gateway that has restarted would stay idle
	}
	if certified {
		s.shown(m.Header.Index)
	}
}

// shun leaves a gateway that has sent something false, or that only another can confirm.
func (s *Session) shun(g *gateway) {
	s.env.Hangup(g.Peer)
	s.route.demote(g)
	g.retryAt = s.now + silentAfter
	s.lostGateway(g)
}
