package session

import (
	"errors"
	"fmt"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file finds the leader and keeps the link to it. Only witnesses are believed
// about who leads and what to cite, or a coordinator could keep a session busy following it.

const (
	// Coordinators that the session does not follow may have this many bytes of
	// deliveries checked, and one more delivery, between two changes of leader.
	// The leader may have as many refused between two diallings.
	maxStrays  = 1 << 20
	leastStray = 16 << 10 // what a certificate's check is worth
)

var errCrowded = fmt.Errorf("%w: this profile's key has %d sessions, or as many as the witnesses have memory for. "+
	"Each is kept for %v after its last use, so reuse clients",
	ErrDenied, wire.MaxSessions, wire.ForgetAfter)

type link struct {
	leader  int
	epoch   wire.Epoch // that it leads; zero until a witness has named one
	certain wire.Epoch // the latest that witnesses or certificates have shown
	// Witnesses do not tell a crowd that its leader has opened another epoch. claimed is the last that the leader has told
	// of, and unjoined one that witnesses have, for which the leader has not been given everything again.
	claimed, unjoined wire.Epoch
	// linked is false from a break until the leader answers a Hello. Frames would only be lost.
	linked   bool
	greeted  bool          // the leader has answered one
	heard    time.Duration // from the leader
	bypassed int           // deliveries by witnesses since then, for frames that are later
	redialAt time.Duration
	redials  int
	joins    int   // times that it has given a leader everything again
	strays   int   // see maxStrays
	spoilt   int   // likewise, of the leader's
	failed   []int // coordinators, since the standbys were last greeted

	asked   bool // the witnesses, for a batch to cite
	index   uint64
	cited   bool   // index is recent enough for a new session
	settled uint64 // the highest batch that a witness has told of
	prodded uint64 // what that was at the last empty frame
	risen   uint16 // the witnesses that have told of a higher one since

	progress time.Duration // the last certified frame, or the start of waiting for one
}

// unlinked reports whether only the witnesses answer. Once is not enough, since they have a hop less.
func (l *link) unlinked() bool { return l.bypassed > 1 }

func (s *Session) hello() *wire.Hello {
	return &wire.Hello{Session: s.stamp.Session, Acked: s.stamp.Seq, Set: s.file.Set()}
}

// toLeader sends by way of the gateway, if one carries the session.
func (s *Session) toLeader(m wire.Message) {
	if s.link.linked {
		s.env.Send(core.Coordinator(s.link.leader), m)
	} else if g := s.route.carrier; g != nil {
		s.env.Send(g.Peer, m)
	}
}

// greetLeader asks the leader, or the gateway, for the session's parts.
func (s *Session) greetLeader() {
	if s.route.direct {
		s.toLeader(s.hello())
	} else if s.first != nil {
		s.toLeader(&wire.Attach{Opener: *s.first})
	}
}

// reach reports whether frames can be made, and otherwise asks for what is missing.
func (s *Session) reach() bool {
	if l := &s.link; !l.asked && !l.cited {
		l.asked, l.progress, l.redialAt = true, s.now, s.now+redialAfter
		if s.route.surveyedAt = 0; s.route.direct {
			s.ask(s.hello())
		}
	}
	return s.link.cited
}

func (s *Session) awaitsLeader() bool {
	return !s.link.cited && (!s.outbox.empty() || s.connected != nil || s.uplink != nil)
}

// InUse reports whether the session holds or awaits a lock.
func (s *Session) InUse() bool { return s.requests.Len() > 0 }

func (s *Session) busy() bool { return s.requests.Len()+len(s.frames) > 0 }

// Disconnected implements core.Core.
func (s *Session) Disconnected(p core.Peer) {
	if s.stranger(p) {
		return
	}
	if p.Role == core.Via {
		s.wake()
		s.lostGateway(s.route.find(p))
	}
	if p.Role == cluster.Coordinator {
		s.lostCoordinator(p.N)
	}
	if p == core.Coordinator(s.link.leader) {
		s.link.linked = false
	} else if p.Role == cluster.Witness {
		s.relays.witnesses[s.relays.find(p)] = witness{Peer: p}
		s.failIfShutOut()
	}
}

func (s *Session) receiveLead(from core.Peer, m *wire.Lead) {
	l := &s.link
	if !s.route.direct {
		s.receiveInquired(from, m)
		return
	}
	if from.Role != cluster.Witness {
		switch {
		case from.N != l.leader:
		case l.epoch != 0 && (!l.linked || l.unjoined != 0 && m.Epoch == l.unjoined):
			s.rejoin()
		case s.doubts(m.Epoch):
			l.claimed = m.Epoch
			s.ask(s.hello())
		case !l.greeted && len(s.frames) > 0 && s.number == s.lastWrite:
			// A relay may have been answered before this link was up. The next part brings that answer along.
			s.toLeader(s.frame(nil))
		}
		l.greeted = l.greeted || from.N == l.leader
		return
	}
	if !s.inSet(from, m.Epoch) {
		return
	}
	if s.heard(from); s.noteRoom(m) && m.Refused == s.stamp.Session && s.number > 0 {
		s.refused(from.N, m)
	}
	if c := &s.outbox.crowd; m.Swamped && s.uplink == nil {
		c.sessions = max(c.sessions, manySessions)
	}
	if l.settled = max(l.settled, m.Index); m.Index > l.prodded {
		l.risen |= 1 << from.N
	}
	if m.Known && m.Epoch >= l.certain && int(m.Leader) < len(s.file.Coordinators) {
		if l.certain = m.Epoch; m.Epoch > l.epoch {
			s.follow(int(m.Leader), m.Epoch)
		}
	}
	// A witness that is cut off tells of a batch that may be too old to cite. So fewer than a majority do only once the rest are overdue.
	enough := s.relays.answered >= s.file.Shards[s.Shard].Quorum() || s.relays.overdue > 0
	// The late refusal of an earlier session is no greeting: it does not warn a key that is short of sessions.
	if l.asked && !l.cited && l.epoch != 0 && enough && m.Refused == (wire.SessionID{}) {
		l.index, l.cited = l.settled, true
		s.progressed()
	}
}

// doubts reports whether the leader's claim of a further epoch is worth a question to the witnesses. It is not while they have yet to bear out its last.
func (s *Session) doubts(epoch wire.Epoch) bool {
	l := &s.link
	return l.epoch != 0 && epoch > max(l.epoch, l.claimed) && l.claimed <= l.certain && s.busy() && s.uplink == nil
}

// pestered hangs up on a coordinator that does not lead and keeps delivering, and on a leader
// whose deliveries keep failing. Checking all that it sent would delay the true answers.
func (s *Session) pestered(from core.Peer, d *wire.Delivery) bool {
	l := &s.link
	switch {
	case from.Role != cluster.Coordinator, from.N == l.leader && l.spoilt < maxStrays:
		return false
	case from.N == l.leader:
		l.linked = false
	case l.strays < maxStrays:
		l.strays += costOf(d)
		return false
	}
	s.env.Hangup(from)
	return true
}

func costOf(d *wire.Delivery) int { return max(wire.Size(d), leastStray) }

// follow turns to a new epoch's leader. A session with no use for it yet dials it later.
func (s *Session) follow(leader int, epoch wire.Epoch) {
	l := &s.link
	// A session that has asked along with its frames may hear of an epoch that is long open. If they are void after all, the leader says so.
	asked := len(s.frames) > 0 && max(s.relays.askedAt, s.relays.triedAt) >= s.frames[0].at && s.relays.overdue == 0 && l.claimed != epoch
	if l.linked && leader == l.leader && epoch.Set() == l.epoch.Set() && (!s.busy() || asked) && !s.awaitsLeader() && s.uplink == nil {
		if l.epoch = epoch; asked { // the link still works
			l.unjoined = epoch
		}
		return
	}
	if l.epoch == 0 {
		s.greetStandbys(leader)
	} else if leader != l.leader && len(s.file.Coordinators) > linkedCoordinators {
		s.lostCoordinator(l.leader) // it may hang, with its link open
	}
	if leader != l.leader {
		s.rounds.base = 0 // it may be further away
	}
	if s.uplink == nil { // a gateway has the witnesses answer until the new leader does, since a crowd waits behind it
		l.bypassed = 0
	}
	l.leader, l.epoch, l.claimed, l.linked, l.redials, l.strays = leader, epoch, 0, false, 0, 0
	if l.redialAt, l.greeted, l.spoilt = 0, false, 0; s.busy() || s.awaitsLeader() {
		s.rejoin()
		s.showReceipt()
	}
}

// rejoin goes on after a break or a failover. Some frames may be void, and parts
// certified but not delivered; the next part brings those with it.
func (s *Session) rejoin() {
	s.link.linked, s.link.unjoined = true, 0
	s.link.joins++
	if s.resend(); s.busy() {
		s.toLeader(s.frame(nil))
	}
}

// resend gives the leader the unanswered frames. The greeting has it send their answers again too.
func (s *Session) resend() {
	s.greetLeader()
	for _, f := range s.frames {
		s.toLeader(f.Frame)
	}
}

// refused needs f+1, because a witness that lags may not know the session yet.
func (s *Session) refused(witness int, m *wire.Lead) {
	if s.refusals == nil {
		s.refusals = map[int]bool{}
	}
	if s.refusals[witness] = true; len(s.refusals) >= s.file.Shards[s.Shard].Quorum() {
		s.end(m.Revoked, m.Crowded)
	}
}

// end follows the cluster's refusal of the session.
func (s *Session) end(revoked, crowded bool) {
	switch {
	case revoked:
		s.endAll(refusal(wire.Denied))
	case crowded:
		s.endAll(errCrowded)
	default:
		s.restart(errors.New("the cluster has forgotten the session, or dropped it for leaving too much unread"))
	}
}

// endAll starts a new session, and ends every request.
func (s *Session) endAll(why error) {
	s.restart(why)
	// The requests that were waiting are back in the outbox, and a new session would fare no better.
	for _, r := range s.outbox.unsent() {
		r.finish(why)
	}
	s.outbox.sweep()
}

// stepLink dials again what has broken, while the session needs it.
func (s *Session) stepLink() time.Duration {
	l := &s.link
	few := s.relays.up() < s.file.Shards[s.Shard].Quorum()
	if l.linked && !few || !s.busy() && !s.awaitsLeader() {
		return s.never()
	}
	if s.now < l.redialAt {
		return l.redialAt
	}
	if s.now-l.redialAt > Patience {
		l.redials = 0
	}
	l.redialAt, l.redials = s.now+redialAfter<<min(l.redials, 3), l.redials+1
	if !l.linked && l.epoch != 0 {
		l.spoilt = 0
		s.env.Send(core.Coordinator(l.leader), s.hello())
	}
	for _, w := range s.relays.witnesses {
		if few && !w.up {
			s.env.Send(w.Peer, s.hello())
		}
	}
	if few {
		s.searchHandOver()
	}
	return l.redialAt
}

// refuse acts on nothing in a delivery, and asks the witnesses for the truth.
func (s *Session) refuse(from core.Peer, d *wire.Delivery, err error) {
	if from.Role == core.Via {
		s.refuseCarried(from, d, err)
		return
	}
	s.caught(from, d, err)
	if from == core.Coordinator(s.link.leader) {
		s.link.spoilt += costOf(d)
	}
	// Later relays are left to their timer, which also counts towards giving up.
	if s.relays.overdue == 0 && s.now-s.relays.overdueAt >= overdueAfter {
		s.relayOverdue(false)
	}
}

type partialKey struct {
	header sig.Hash
	epoch  wire.Epoch
}

// assemble joins witnesses' deliveries of one batch until they make a certificate.
func (s *Session) assemble(d *wire.Delivery) *wire.Delivery {
	if s.partial == nil || len(s.partial) > 64 {
		s.partial = map[partialKey]*wire.Delivery{}
	}
	key := partialKey{d.Header.Digest(s.file.ID), d.Certificate.Epoch}
	whole := *d
	if before := s.partial[key]; before != nil {
		if len(before.Parts) > len(d.Parts) {
			whole.Parts = before.Parts
		}
		for _, signer := range before.Certificate.Signers {
			whole.Certificate.Add(signer)
		}
	}
	if len(whole.Certificate.Signers) < s.file.Shards[s.Shard].Quorum() || len(whole.Parts) == 0 {
		s.partial[key] = &whole
		return nil
	}
	delete(s.partial, key)
	return &whole
}
