package session

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps a holder's lease while no renewal is certified, as when a new leader must first copy the shard.
// An expiry takes f+1 notices, so there is none while f+1 witnesses cannot have signed one.

type respites struct {
	renewed time.Duration // when the last certified renewal was made
	pleaded time.Duration
	asked   time.Duration // when the last plea for a lock was sent
	// By witness: it signs no notice that could count before this, nor within a lease of renewed.
	until [cluster.MaxWitnesses]time.Duration
	// By witness: the Notices of the last respite that counted, or zero.
	notices [cluster.MaxWitnesses]uint64
}

// stepPlea asks every witness for a respite, once a renewal is missing and a respite would outlast the lease.
func (s *Session) stepPlea() time.Duration {
	r := &s.respites
	if s.requests.Len() == 0 || s.now >= s.trustUntil && (len(s.heldBack) == 0 || !s.queuesWithLocks()) && !s.queuesWithTickets() {
		return s.never()
	}
	due := max(r.renewed+max(2*s.renewEvery(), s.Lease-wire.RespiteFor(s.Lease)), r.pleaded+s.renewEvery())
	if s.now < due {
		return due
	}
	// Respites keep all of a session's locks, so those that it has given up must not wait until it hears again.
	// Not before it lives on them: the frame would renew a lease that is about to be lost.
	if s.deaf() && s.now < s.trustUntil && s.trustUntil+s.margin() > r.renewed+s.Lease {
		s.sendReleases()
	}
	holds := s.now < s.trustUntil && (s.holdsBack() || slices.ContainsFunc(s.requests.Sorted(), (*Request).needsRespite)) ||
		(s.now < s.trustUntil || len(s.heldBack) > 0) && s.queuesWithLocks()
	if r.pleaded = s.now; holds || s.queuesWithTickets() {
		closes := s.lastClose
		if s.outbox.hasRelease() {
			closes = s.number + 1
		}
		if s.leaving() {
			closes = 0 // the releases are not lost, but only behind other bytes
		}
		if !holds {
			closes = wire.OnlyWaits
		}
		// Keeping a lock must not wait for the choice of a gateway.
		everyWay := holds && r.asked > r.renewed && s.respiteEnd() < r.asked+wire.RespiteFor(s.Lease)
		if holds { // a gateway may drop the others
			r.asked = s.now
		}
		for n, w := range s.file.Shards[s.Shard].Witnesses {
			m := &wire.Plea{Respite: wire.Respite{Session: s.stamp.Session, Witness: uint8(n), Asked: s.now}, Closes: closes, Batch: s.header.Index, Since: s.now - r.renewed}
			m.MAC = s.Signer.MAC(w.Key, m.Statement(s.file.ID, s.Signer.Public()))
			s.sendPlea(m, everyWay)
		}
	}
	return s.now + s.renewEvery()
}

// queuesWithLocks reports whether a gateway may be keeping a frame that a lock depends on: its commit or release,
// or the renewal that its grant is held back for. A plea lets that pass the queue, and keeps the lock until then.
func (s *Session) queuesWithLocks() bool {
	return s.route.carrier != nil && !s.deaf() &&
		(len(s.heldBack) > 0 || slices.ContainsFunc(s.requests.Sorted(), func(r *Request) bool { return r.granted && !r.lost }))
}

// queuesWithTickets reports whether a waiter's place, or a commit that has left, depends on frames that wait at a gateway.
// A direct session's relays show the witnesses that it lives. A carried one has only its pleas.
func (s *Session) queuesWithTickets() bool {
	return s.route.carrier != nil && len(s.frames) > 0 && slices.ContainsFunc(s.requests.Sorted(), func(r *Request) bool {
		return len(r.Records) > 0 && r.Records[0].Ticket != 0 && !r.lost && (r.closing == 0 || r.closing == wire.Commit)
	})
}

// sendPlea uses the session's route, or else every gateway and the witness itself. A crowd must not dial them all in each outage.
func (s *Session) sendPlea(m *wire.Plea, everyWay bool) {
	r := &s.route
	everyWay = everyWay || !r.direct && !slices.ContainsFunc(r.gateways, (*gateway).usable)
	if r.widened = r.widened || everyWay; r.direct || everyWay {
		s.env.Send(core.Witness(int(m.Witness)), m)
	}
	for _, g := range r.gateways {
		if everyWay || g == r.carrier || r.carrier == nil && g.usable() {
			s.env.Send(g.Peer, m)
		}
	}
}

// respiteEnd is when the respites of a quorum no longer all last.
func (s *Session) respiteEnd() time.Duration {
	shard := &s.file.Shards[s.Shard]
	ends := slices.Sorted(slices.Values(s.respites.until[:len(shard.Witnesses)]))
	return ends[len(ends)-shard.Quorum()]
}

func (r *Request) needsRespite() bool {
	return r.holds() && (r.closing == 0 || r.closing == wire.Commit)
}

// receiveRespite counts one only if it arrives before its witness can have signed a notice,
// or that has signed none since then, or since a respite that counted.
func (s *Session) receiveRespite(m *wire.Respite) {
	r, shard := &s.respites, &s.file.Shards[s.Shard]
	if int(m.Witness) >= len(shard.Witnesses) || m.Session != s.stamp.Session || !s.Signer.Told(m.Statement(s.file.SetID(), shard.Witnesses[m.Witness].Key), m.MAC) {
		return
	}
	unchanged := m.Notices != 0 && m.Notices == r.notices[m.Witness]
	noticedBy := s.now - m.SinceNotice + m.SinceNotice/50 // twice the 1% by which clocks may differ
	if !unchanged && noticedBy >= max(r.until[m.Witness], r.renewed+s.Lease) {
		return
	}
	r.notices[m.Witness] = m.Notices
	r.until[m.Witness] = max(r.until[m.Witness], m.Asked+wire.RespiteFor(s.Lease))
	if s.now < s.trustUntil { // a lease that has run out stays lost
		s.trustTo(s.respiteEnd())
	}
	if s.holdsBack() && s.leaseIsAmple() {
		s.tellWithHeldBack(nil)
	}
}
