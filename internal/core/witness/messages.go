package witness

import (
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file says where each message goes.

// Receive implements core.Core.
func (w *Witness) Receive(from core.Peer, m wire.Message) {
	switch from.Role {
	case cluster.Coordinator:
		w.pulse.Hear(from.N, w.leads(from.N), w.instant())
		w.election.Spoke(from.N)
	case cluster.Witness:
		w.hearClock(from.N, m)
		w.readiness.heard |= 1 << from.N
	}
	if !w.Loading() || whileLoading(m) {
		w.receive(from, m)
	}
}

func (w *Witness) receive(from core.Peer, m wire.Message) {
	if w.Ledger.Busy() && !w.ofTheRound(m) {
		w.WhenIdle(func() { w.receive(from, m) })
		return
	}
	if carried, ok := m.(*wire.Carried); ok && (from.Role == core.Abroad || from.Role == cluster.Witness) {
		w.receiveCarried(from, carried)
		return
	}
	if from.Role == core.Abroad {
		switch m.(type) {
		case *wire.Evidence, *wire.Portion:
			w.receiveEvidence(from, m)
		}
		return
	}
	if from.Role.IsClient() {
		switch m := m.(type) {
		case *wire.Relay:
			if m.Overdue { // its answer needs the ledger, but its writes must not wait for that
				w.WhenIdle(func() { w.desk.Relay(from, m) })
			} else {
				w.desk.Relay(from, m)
			}
			if w.good() && (len(m.Frames) > 0 || m.Confirm > 0) && !w.Ledger.Revoked(from.Key) {
				w.rule.Relay(from, m)
				w.tellKept(m)
			}
			return
		case *wire.Awaited:
			w.desk.Await(from, m)
			return
		case *wire.Plea:
			w.receivePlea(from, m)
			return
		case *wire.Hello: // even a revoked key must make a frame, to be refused
			w.desk.Greet(from)
			return
		}
		if w.Ledger.Revoked(from.Key) {
			w.refuseRevoked(from)
			return
		}
	}
	switch m := m.(type) {
	case *wire.Fetch, *wire.FetchChunk, *wire.FetchSigned, *wire.FetchVoucher, *wire.Query:
		w.receiveRead(from, m)
	case *wire.FetchTimes:
		w.server.Times(from, m)
	case *wire.FetchChanges:
		w.changes.Receive(from, m)
	case *wire.Evidence, *wire.Portion, *wire.FetchPortion, *wire.Custody, *wire.Uncertified, *wire.Notice:
		w.receiveEvidence(from, m)
	default:
		switch from.Role {
		case cluster.Witness:
			w.fromWitness(from, m)
		case cluster.Coordinator:
			w.fromCoordinator(from.N, m)
		default:
			w.env.Hangup(from)
			w.Disconnected(from)
		}
	}
}

// ofTheRound picks the messages that move the next batches on while one is replayed. They need only the ledger's chain.
func (w *Witness) ofTheRound(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Proposed:
		return m.Proposal.Epoch == w.promise() && w.epoch.opened
	case *wire.Completion:
		return m.Header.Epoch == w.promise() && w.epoch.opened
	case *wire.Abridged:
		return m.Proposal.Epoch == w.promise() && w.epoch.opened
	case *wire.Relay, *wire.Awaited, *wire.MACs, *wire.Echo, *wire.Offers, *wire.Copies, *wire.FetchFrame, *wire.Inquiry, *wire.Clearance:
		return true
	}
	return false
}

func (w *Witness) fromWitness(from core.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Status:
		w.receiveStatus(from.N, m)
	case *wire.Echo:
		w.receiveEcho(from.N, m)
	case *wire.Offers:
		w.offerToLeader(m)
	case *wire.Named:
		w.receiveNamed(from, m)
	case *wire.FetchFrame:
		w.sendLarge(from, m.Digest)
	case *wire.Copies:
		w.receiveCopies(m)
	case *wire.Inquiry:
		w.env.Send(from, w.rule.Answer(m))
	case *wire.Clearance:
		w.rule.Cleared(from.N, m)
	case *wire.ViewChange:
		w.collect(from.N, m)
	case *wire.Proposed:
		w.receiveLeaderless(m)
	case *wire.StopSigned:
		w.stopping.signed[from.N] = *m
	case *wire.Sightings:
		w.diary.ReceiveSightings(from, m)
	case *wire.Silences:
		w.leases.Adopt(m.List, w.env.Now())
	default:
		w.Replica.Receive(from, m)
	}
}

func (w *Witness) fromCoordinator(n int, m wire.Message) {
	switch m := m.(type) {
	case *wire.Offer:
		w.election.Hear(n, *m)
	case *wire.MACs:
		w.round.macs = *m
	case *wire.Proposed:
		w.receiveProposed(n, m)
	case *wire.Completion:
		w.receiveCompletion(n, m)
	case *wire.Abridged:
		w.receiveAbridged(n, m)
	case *wire.Copies:
		if w.leads(n) {
			w.receiveCopies(m)
		}
	case *wire.FetchFrame:
		if w.leads(n) {
			w.receiveFetchFrame(core.Coordinator(n), m)
		} else if w.standby(n) && !w.env.Backlogged(core.Coordinator(n)) {
			w.sendLarge(core.Coordinator(n), m.Digest)
		}
	case *wire.Inquiry:
		if w.leads(n) {
			w.offerToLeader(w.rule.Answer(m))
		}
	case *wire.Kept:
		if w.standby(n) {
			w.rule.Outpaced(m.Digest)
		}
	}
}

// leads reports whether the nth coordinator leads, or is to lead, the epoch.
func (w *Witness) leads(n int) bool { return w.File.Coordinators[n].Key == w.epoch.leader.Key }

// Disconnected implements core.Core.
func (w *Witness) Disconnected(p core.Peer) {
	if p.Role == cluster.Coordinator {
		w.election.Lose(p.N)
	} else if p.Role.IsClient() {
		w.WhenIdle(func() { // after its messages that wait
			w.desk.Leave(p)
			w.rule.Leave(p)
		})
	}
}

// toPeers sends m to every other witness.
func (w *Witness) toPeers(m wire.Message) {
	for n := range w.peers {
		if n != w.me {
			w.env.Send(core.Witness(n), m)
		}
	}
}

// toLeader sends m to the coordinator that leads, or is to lead, the epoch. It keeps the count by which that notices lost offers.
func (w *Witness) toLeader(m wire.Message) {
	switch m := m.(type) {
	case *wire.Offers:
		w.epoch.offers++
	case *wire.Countersigned:
		m.Offers = w.epoch.offers
	}
	if n := w.File.Coordinator(w.epoch.leader.Key); n >= 0 {
		w.env.Send(core.Coordinator(n), m)
	}
}
