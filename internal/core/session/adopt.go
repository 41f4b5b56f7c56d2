package session

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file follows the shard from one cluster file to the next. The session goes on as after a failover, with all its locks.

// Without a majority of witnesses, the session asks the coordinators for a hand-over at every so many redials.
const redialsPerSearch = 4

var errRetired = fmt.Errorf("%w: %w", ErrDenied, cluster.ErrRetired)

// refuseIfRetired ends the requests of a client that no node will admit again.
func (s *Session) refuseIfRetired() {
	if s.retired != nil {
		for _, r := range s.outbox.unsent() {
			r.finish(s.retired)
		}
		s.outbox.sweep()
	}
}

// failIfShutOut is for a client that has missed the hand-over which retires its certificate or its release, and can no longer get a link to ask for it.
// That has no proof, so it only ends the calls that are waiting. For a certificate, the shard must have served it before.
func (s *Session) failIfShutOut() {
	if s.route.carrier != nil || s.ShutOut == nil {
		return
	}
	why := s.ShutOut()
	if served := s.stamp.Frame > 0 && s.enrolled.Credential == s.Member.Current().Credential; why == nil || !served && errors.Is(why, cluster.ErrRetired) {
		return
	}
	s.wake()
	for _, r := range s.calls() {
		if !r.granted || r.closing != 0 {
			s.fail(r, fmt.Errorf("%w: %w", ErrDenied, why))
		}
	}
}

// retiredBy returns an error if a file has rules that the client does not know, or accepts none of its certificates.
func (s *Session) retiredBy(f *cluster.File) error {
	if err := f.CheckRules(); err != nil {
		return fmt.Errorf("%w: %w", ErrDenied, err)
	} else if !f.Enrolled(s.credentials.latest.Credential) && !f.Enrolled(s.Member.Current().Credential) {
		return errRetired
	}
	return nil
}

// File is the cluster file that the session trusts in its shard.
func (s *Session) File() *cluster.File { return s.file }

// inSet reports whether a message's epoch is of the trusted set. Whoever cites a later one is asked for the hand-over.
func (s *Session) inSet(from core.Peer, e wire.Epoch) bool {
	if e.Set() > s.file.Set() {
		s.env.Send(from, &wire.FetchHandOver{Set: s.file.Set()})
	}
	return e.Set() == s.file.Set()
}

// searchHandOver is for a session whose witnesses may all have been replaced. Any node can give the
// hand-over, so it asks those of a later file that the client has from another shard, or else the coordinators.
func (s *Session) searchHandOver() {
	fetch := &wire.FetchHandOver{Set: s.file.Set()}
	if newest := s.Member.Newest().File; newest.Set() > fetch.Set {
		s.retired = s.retiredBy(newest)
		roster := core.NewRoster(s.file, s.Shard, s.Member.Credential.Key)
		roster.Add(newest, s.Shard, s.Member.Credential.Key)
		var peers []core.Peer
		for _, w := range newest.Shards[s.Shard].Witnesses {
			peer, _ := roster.Peer(w.Key)
			roster.Witnesses[peer.N], peers = w, append(peers, peer)
		}
		s.env.SetRoster(roster)
		for _, peer := range peers {
			s.env.Send(peer, fetch)
		}
	} else if s.link.redials%redialsPerSearch == 0 {
		for n := range s.file.Coordinators {
			s.env.Send(core.Coordinator(n), fetch)
		}
	}
}

// stranger reports whether p is a witness that only a later file lists.
func (s *Session) stranger(p core.Peer) bool {
	return p.Role == cluster.Witness && p.N >= len(s.relays.witnesses)
}

func (s *Session) receiveHandOver(from core.Peer, h *wire.HandOver) {
	if c := &s.courier; c.pupil != nil && from.Role == cluster.Witness && h.Header.Epoch.Set() == c.set {
		s.env.Send(*c.pupil, h)
		c.pupil = nil
	}
	ends, current := h.Header.Epoch.Set(), s.inSet(from, h.Header.Epoch)
	if !current && !verify.Skips(s.file, s.Shard, h) && (s.uplink == nil || !s.uplink.wants(ends) || s.file.OfSet(ends) == nil) {
		return
	}
	next, err := verify.HandOver(s.file.OfSet(ends), s.Shard, h)
	if err != nil {
		s.env.Log().Warn("refused a hand-over", "from", from.N, "err", err)
		s.env.Hangup(from)
		s.Disconnected(from)
		return
	}
	if s.uplink != nil {
		s.uplink.keep(h, next)
	}
	if !current && !verify.MaySkip(s.Member, s.file, next, from.Role) {
		return
	}
	s.adopt(next)
	s.courier.last = h
	s.Member.Adopt(s.Shard, next)
	member := s.Member
	s.env.Go(func() { err = member.SaveTrust() }, func() {
		if s.Adopted != nil {
			s.Adopted(next, err)
		}
	})
}

// courier brings hand-overs to nodes that hear of them from no other node. Those check them.
type courier struct {
	last   *wire.HandOver // that the session has adopted
	showAt map[core.Peer]time.Duration
	// The node that waits for an earlier one, if any, and the set that it is in.
	pupil *core.Peer
	set   uint32
}

func (s *Session) showHandOver(to core.Peer, ends uint32) {
	c := &s.courier
	if to.Role == core.Via || ends >= s.file.Set() || s.now < c.showAt[to] {
		return
	}
	if c.showAt == nil {
		c.showAt = map[core.Peer]time.Duration{}
	}
	// A gateway is asked at each of its workers' pleas. A coordinator may ask only to fill the client's link, and no lock waits for it.
	if c.showAt[to] = s.now + redialAfter; to.Role == cluster.Coordinator {
		c.showAt[to] = s.now + regreetAfter
	}
	if c.last != nil && c.last.Header.Epoch.Set() == ends {
		s.env.Send(to, c.last)
		return
	}
	c.pupil, c.set = &to, ends
	for _, w := range s.relays.witnesses {
		if w.up {
			s.env.Send(w.Peer, &wire.FetchHandOver{Set: ends})
		}
	}
}

// adopt forgets all that goes by a server's position, and asks the new witnesses who leads.
func (s *Session) adopt(next *cluster.File) {
	s.file, s.courier = next, courier{}
	s.credentials.offered = nil // it may be the new owner's
	s.noteRenewal()
	if s.retired = s.retiredBy(next); s.retired != nil || s.enrolled != nil && !next.Enrolled(s.enrolled.Credential) {
		defer s.restart(cmp.Or(s.retired, errRetired))
	}
	s.env.SetRoster(core.NewRoster(next, s.Shard, s.Member.Credential.Key))
	s.relays = relays{witnesses: witnessesOf(&next.Shards[s.Shard], s.short), queue: s.relays.queue, overdueAt: s.relays.overdueAt, overdue: s.relays.overdue}
	l := &s.link
	l.leader, l.epoch, l.certain, l.linked = 0, 0, cluster.FirstEpoch(next.Set()), false
	l.failed, l.risen, l.redials, l.redialAt = nil, 0, 0, s.now+redialAfter
	s.partial, s.refusals = nil, nil
	for _, list := range [][]*owed{s.evidence.pieces.owed, s.evidence.headers.owed} {
		for _, o := range list {
			o.settled = 0
		}
	}
	// The old set gave its word before it stopped, and the new one times each silence
	// from after that. So none of its witnesses signs a notice while that word lasts.
	for n := range s.respites.until {
		s.respites.until[n], s.respites.notices[n] = s.trustUntil+s.margin(), 0
	}
	s.respites.pleaded = 0
	if s.route.direct {
		s.ask(s.hello())
	} else {
		s.route.surveyedAt = 0 // the gateways' certificates can be checked now
		s.fetchMissed()
	}
}
