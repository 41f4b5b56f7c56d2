package session

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file is a worker's side of the link to the gateway that carries it. The gateway finds the leader and relays
// to the witnesses, so the worker does neither. It believes only signatures and MACs, and a second opinion that its session has ended.

// naming is what the session's frames have said about where its parts should go.
type naming struct {
	rename   bool   // the next frame says it again, which also brings every unacknowledged part
	namedIn  uint64 // the last frame that did
	knocked  uint64 // the last frame that was made before any was certified
	awaited  uint64 // the last frame whose part the witnesses were asked for
	resentAt time.Duration
	// The last gateway that has said that the session cannot go on, and the frame that was then the oldest.
	refuser   sig.PublicKey
	refusedIn uint64
	heldAt    time.Duration // since when grants have been held back, or zero
	longRoute bool          // see thinLeases
	tooOld    uint64        // the last frame that has renewed nothing because of its age
}

// name has a new frame say where the parts should go, if they may be going elsewhere.
func (s *Session) name(f *wire.Frame) {
	if len(s.route.gateways) == 0 {
		return
	}
	if s.stamp.Frame == 0 {
		s.knocked = f.Number
	}
	if s.rename || f.Number == 1 {
		if f.Via = new(wire.SessionID); s.route.carrier != nil {
			*f.Via, f.Tokens = s.route.carrier.session, f.Tokens.With(wire.LinkToken(s.route.carrier.link))
		}
		s.rename, s.namedIn = false, f.Number
	}
}

// unvouched takes the log's word that a part's frames were too old to renew the lease.
func (s *Session) unvouched(it Certified) {
	var stamp wire.Stamp
	_ = codec.Decode(it.delivery.Parts[it.part][:wire.StampSize], &stamp) // as the delivery's check has
	s.tooOld = stamp.Frame
}

// inCrowd reports whether a late answer is more likely queued than lost. A carried
// session assumes so, since its gateway sends frames again, and stepRival notices the rest.
func (s *Session) inCrowd() bool { return s.route.carrier != nil || s.outbox.crowd.large() }

// knocking reports whether requests must wait for the session's start. The log may skip
// a carried first frame for lack of room, and a leader could then drop a write behind it without blame.
func (s *Session) knocking() bool {
	return len(s.route.gateways) > 0 && s.stamp.Frame < max(s.knocked, 1)
}

// moveTo gives a gateway every uncertified frame, and then one that names it. If the
// move is for lack of an answer, the leader may be the cause, so the witnesses are asked for that too.
func (s *Session) moveTo(g *gateway, overdue bool) {
	r := &s.route
	if r.direct {
		s.leaveServers()
	} else if r.carrier != g && s.first != nil {
		s.toLeader(new(wire.Attach)) // its link stays, as the spare
	}
	r.carrier, r.direct, r.returned, r.movedAt, r.rival = g, false, r.direct, s.now, nil
	s.rename, s.partial, s.link.greeted = true, nil, true
	if s.resend(); overdue {
		s.awaitPart()
	} else if s.busy() {
		s.prod()
	}
}

// goDirect turns to the servers themselves. The leader gets the uncertified frames once the witnesses have named it.
func (s *Session) goDirect() {
	s.env.Log().Warn("no gateway answers, so the session goes direct")
	s.route.direct, s.route.movedAt, s.rename, s.partial = true, s.now, true, nil
	s.link.greeted, s.link.redialAt = false, 0
	s.relays.asked(s.now)
}

// leaveServers closes the links of a session that was direct, and forgets who leads.
func (s *Session) leaveServers() {
	for i, w := range s.relays.witnesses {
		s.env.Hangup(w.Peer)
		s.relays.witnesses[i] = witness{Peer: w.Peer}
	}
	for n := range s.file.Coordinators {
		s.env.Hangup(core.Coordinator(n))
	}
	l := &s.link
	l.epoch, l.linked, l.bypassed, l.failed, s.regreetAt, s.relays.queue = 0, false, 0, nil, 0, queue{}
}

// shown is given a batch whose certificate the session has checked. It is the only kind that a carried session cites.
func (s *Session) shown(index uint64) {
	l := &s.link
	if l.settled = max(l.settled, index); index > l.prodded {
		l.risen = math.MaxUint16
	}
	if l.asked && !l.cited {
		l.index, l.cited = s.newest(), true
		s.progressed()
	}
}

// awaitPart sends a new frame, whose part the gateway is to fetch from the witnesses too.
func (s *Session) awaitPart() {
	if s.number > 0 && !s.deaf() {
		s.awaited = s.number + 1
		await := wire.Await{Hello: *s.hello(), Frame: s.awaited}
		if s.flowing() {
			await.Limit = limitOf(max(smallCopy, s.carried()))
		}
		s.toLeader(&wire.Awaited{List: []wire.Await{await}})
		s.prod()
	}
}

// awaitKnock has the witnesses answer the frames that a write waits behind, or the leader could delay it for free.
func (s *Session) awaitKnock() {
	if s.route.carrier != nil && len(s.outbox.requests[writes]) > 0 && len(s.frames) > 0 && s.awaited < s.frames[0].Number && s.unsure() {
		s.awaitPart()
	}
}

// fetchMissed has the leader send the unacknowledged parts again.
func (s *Session) fetchMissed() {
	if s.rename = true; s.busy() {
		s.prod()
	}
}

func (s *Session) fromGateway(from core.Peer, m wire.Message) {
	g := s.route.find(from)
	switch m := m.(type) {
	case *wire.Welcome:
		g.rights = from.Rights
		s.receiveWelcome(g, from.Key, m)
	case *wire.Respite:
		s.receiveRespite(m)
	}
	if g != s.route.carrier {
		return
	}
	switch m := m.(type) {
	case *wire.Delivery:
		s.receiveCarried(from, m)
	case *wire.Receipt:
		s.receiveReceipt(from, (*wire.Delivery)(m))
	case *wire.Skipped:
		s.receiveSkipped(m)
	case *wire.Coming:
		s.route.comingAt = s.now
	case *wire.Rejoined:
		if s.mayRepair() {
			s.fetchMissed()
		}
	}
}

// receiveCarried takes a leader's delivery, or an unsigned one that must be a single witness's.
// Joining long lists of signers could take longer than a lease, whose end no holder would hear of meanwhile.
func (s *Session) receiveCarried(from core.Peer, d *wire.Delivery) {
	if d.Signature != (sig.Signature{}) {
		s.receiveDelivery(from, d)
	} else if len(d.Certificate.Signers) != 1 {
		s.refuseCarried(from, d, verify.ErrCertificate)
	} else if whole := s.assemble(d); whole != nil {
		s.receiveDelivery(from, whole)
	}
}

// mayRepair limits how often a gateway's word makes the session send. A frame's being overdue repairs the rest.
func (s *Session) mayRepair() bool {
	if s.resentAt != 0 && s.now-s.resentAt < redialAfter {
		return false
	}
	s.resentAt = s.now
	return true
}

// receiveSkipped heeds a refusal only of the oldest frame, since the others may have been refused for lack of that one.
func (s *Session) receiveSkipped(m *wire.Skipped) {
	if m.Session != s.stamp.Session || len(s.frames) == 0 || m.Frame < s.frames[0].Number {
		return
	}
	switch {
	case m.Why == wire.Busy || m.Frame > s.frames[0].Number && m.Why != wire.Denied:
		if s.rename = true; s.mayRepair() {
			s.resend()
		}
	case m.Why == wire.Overloaded && s.relays.overdue == 0: // room comes back by the second, so a knock has until then
	case !s.believes(m.Why):
		s.refuser, s.refusedIn = s.route.carrier.key, s.frames[0].Number
		s.shun(s.route.carrier)
	case m.Why == wire.Denied:
		s.endAll(hearsay(refusal(wire.Denied)))
	case m.Why == wire.NotOpen:
		s.end(false, false)
	default:
		s.endAll(hearsay(errCrowded))
	}
	if r := &s.route; s.number == 0 { // the session has ended on the gateway's word alone, so the next tries the spare
		r.demote(r.carrier)
		r.carrier = r.gateways[slices.IndexFunc(r.gateways, (*gateway).usable)]
	}
}

// believes reports whether the carrier's word may end the session. It may have been revoked, so whatever a caller
// would notice takes a second gateway's word. The same one's does if no other route has served, unless a lock is at stake.
func (s *Session) believes(why wire.Answer) bool {
	unnoticed := s.requests.Len() == 0 && why == wire.NotOpen
	return unnoticed || s.refusedIn == s.frames[0].Number && (s.refuser != s.route.carrier.key || !s.holdsLock())
}

// hearsay quotes a gateway's reason. That may be false, so the error claims only that the session is not served.
func hearsay(reason error) error {
	return fmt.Errorf("%w: its gateway says %q", ErrUnavailable, reason.Error())
}

// refuseCarried is refuse for a gateway's delivery. A gap is nobody's fault, since the missing part may have gone to another gateway.
func (s *Session) refuseCarried(from core.Peer, d *wire.Delivery, err error) {
	switch {
	case !errors.Is(err, ErrGap):
		if s.caught(from, d, err); !verify.Delivered(s.file, d) || d.Header.Shard != s.Shard {
			s.shun(s.route.find(from))
		} else if s.mayRepair() {
			s.awaitPart()
		}
	case s.mayRepair():
		s.fetchMissed()
	default:
		s.rename = true
	}
}

// behindGateway is the earliest time for a frame without a write, or zero. An overloaded gateway passes each worker's frames
// one by one, and a renewal cannot pass those before it. So the longer they wait, the fewer are made.
func (s *Session) behindGateway() time.Duration {
	if s.route.carrier == nil || len(s.frames) == 0 {
		return 0
	}
	last := s.outbox.pacer.Last()
	if waited := last - s.frames[0].at; waited > overdueAfter {
		return last + waited
	}
	return 0
}
