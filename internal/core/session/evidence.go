package session

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file makes evidence of what a session refuses, and hands it to the witnesses.

const (
	// A session makes at most this many reports for each epoch that it knows of,
	// since a cheat can name any epoch that it likes.
	reportsPerEpoch    = 32
	maxUnsettledPieces = 16
)

type evidenceState struct {
	epoch    wire.Epoch
	made     map[evidence.Accusation]bool // since epoch began
	pieces   handover                     // strongest first
	headers  handover                     // oldest first
	receipts receipts

	overtakings overtakings
	// partsNotBefore is a witnesses' time before which neither the part that is being read nor any later one was certified.
	partsNotBefore int64
}

// handover is what the witnesses are owed. The first is offered again and again, until f+1 have settled it.
type handover struct {
	owed    []*owed
	offerAt time.Duration
}

type owed struct {
	*evidence.Verdict // unless it is a header
	offer             wire.Message
	hash              sig.Hash
	settled           uint16      // witnesses
	carriers          []core.Peer // the gateways that have taken it
}

func (o *owed) isProof() bool { return o.Verdict != nil && o.Kind == evidence.KindProof }

func (o *owed) isFor(p core.Peer) bool {
	return p.Role == cluster.Witness || p.Role == core.Via && o.isProof()
}

func (h *handover) find(hash sig.Hash) int {
	return slices.IndexFunc(h.owed, func(o *owed) bool { return o.hash == hash })
}

func (e *evidenceState) handedOver() bool { return len(e.pieces.owed)+len(e.headers.owed) == 0 }

// novel reports whether the accusation is worth a piece, and counts it as made.
func (s *Session) novel(accusation evidence.Accusation) bool {
	e := &s.evidence
	if e.made == nil || e.epoch != s.link.certain {
		e.epoch, e.made = s.link.certain, map[evidence.Accusation]bool{}
	}
	// Reports leave room for proofs, or a cheat could first use up the allowance.
	if s.Observer || e.made[accusation] || len(e.made) >= reportsPerEpoch*accusation.Charge.Kind().Strength() {
		return false
	}
	e.made[accusation] = true
	return true
}

// prove reports whether the exhibit is a proof, and files it.
func (s *Session) prove(exhibit evidence.Exhibit) bool {
	v, err := evidence.Make(s.file, exhibit)
	if err == nil && s.novel(v.Accusation) {
		s.submit(v)
	}
	return err == nil
}

func (s *Session) report(accusation evidence.Accusation, particulars evidence.Particulars, d *wire.Delivery) {
	if !s.novel(accusation) {
		return
	}
	particulars.Session = s.stamp.Session
	if v, err := evidence.Make(s.file, evidence.NewReport(s.Member, accusation, particulars, d)); err == nil {
		s.submit(v)
	}
}

func (s *Session) submit(v *evidence.Verdict) {
	if s.Evidence != nil {
		s.Evidence(v)
	}
	if s.route.carrier != nil && v.Charge == evidence.VoidReceipt {
		return // or each honest failover would have a crowd of workers dial the witnesses
	}
	// An honest failover can void a large receipt, whose report is not worth the links' time.
	if e, hash := &s.evidence.pieces, (&wire.Evidence{Piece: v.Piece}).Hash(); v.Deposes || wire.Whole(v.Piece) {
		// An offer is small, so thousands of workers with one story cost a witness little.
		e.owed = append(e.owed, &owed{Verdict: v, hash: hash, offer: &wire.Custody{Step: wire.Offered, Piece: hash, Slot: v.Slot()}})
		slices.SortStableFunc(e.owed, func(a, b *owed) int {
			return cmp.Or(b.Kind.Strength()-a.Kind.Strength(), len(a.carriers)-len(b.carriers))
		})
		e.owed, e.offerAt = e.owed[:min(len(e.owed), maxUnsettledPieces)], 0
	}
}

// offerToGateways offers each the first proof that it has yet to take, since the worker may have no route to the witnesses.
// The spare gets it too, since the carrier may be in league with the leader.
func (s *Session) offerToGateways(e *handover) {
	for _, g := range s.route.gateways {
		if i := slices.IndexFunc(e.owed, func(o *owed) bool { return o.isProof() && !slices.Contains(o.carriers, g.Peer) }); i >= 0 && g.linked() {
			s.env.Send(g.Peer, e.owed[i].offer)
		}
	}
}

// show has the witnesses compare a header with theirs. Any two sets of f+1 share a witness, where a fork's two halves meet.
func (s *Session) show(h *wire.Header) {
	if s.route.carrier != nil && h.Epoch != s.header.Epoch {
		return // as for a void receipt's report, above
	}
	e, hash := &s.evidence.headers, h.Digest(s.file.ID)
	if len(e.owed) < 2*maxReceipts && e.find(hash) < 0 {
		e.owed = append(e.owed, &owed{hash: hash, offer: &wire.Uncertified{Header: *h}})
	}
}

// caught is given every delivery that fails a check.
func (s *Session) caught(from core.Peer, d *wire.Delivery, fault error) {
	s.env.Log().Warn("refused a delivery", "from", from.N, "batch", d.Header.Index, "err", fault)
	if s.prove(&evidence.BadDelivery{Delivery: *d}) {
		return
	}
	accusation := evidence.Accusation{Charge: evidence.BadReply, Shard: s.Shard, Epoch: s.link.certain, Accused: d.Header.Leader}
	if from.Role == cluster.Coordinator {
		accusation.Accused = s.file.Coordinators[from.N].Key
	}
	switch {
	case errors.Is(fault, ErrGap):
		accusation.Charge, accusation.Epoch = evidence.KeptBack, d.Header.Epoch
	case errors.Is(fault, ErrForked), errors.Is(fault, ErrUnasked), errors.Is(fault, ErrNotAsked):
		accusation.Charge, accusation.Epoch = evidence.WrongReply, d.Header.Epoch
		s.show(&d.Header)
	case from.Role == core.Via: // which could have made it out of an honest leader's words
		accusation.Charge, accusation.Accused = evidence.BadGateway, from.Key
	}
	var particulars evidence.Particulars
	if bad, ok := errors.AsType[*verify.EntryError](fault); ok {
		particulars.Record, particulars.Number = bad.Name, bad.Ticket
	}
	s.report(accusation, particulars, d)
}

// receiveAboutEvidence reports whether the message was one for this file. Witnesses and gateways send the same.
func (s *Session) receiveAboutEvidence(from core.Peer, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Custody:
		s.receiveCustody(from, m)
	case *wire.FetchPortion:
		s.servePortion(from, m)
	default:
		return false
	}
	return true
}

func (s *Session) receiveCustody(from core.Peer, m *wire.Custody) {
	for _, e := range []*handover{&s.evidence.pieces, &s.evidence.headers} {
		switch i := e.find(m.Piece); {
		case i < 0 || !e.owed[i].isFor(from):
		case m.Step == wire.Wanted && e.owed[i].Verdict != nil:
			s.env.Send(from, wire.Hand(e.owed[i].Piece, m.Piece))
		case m.Step == wire.Settled && from.Role == core.Via:
			if o, g := e.owed[i], s.route.find(from); !slices.Contains(o.carriers, g.Peer) {
				o.carriers, e.offerAt = append(o.carriers, g.Peer), 0
			}
		case m.Step == wire.Settled:
			// The witnesses spread it, and one of any f+1 will be up.
			if e.owed[i].settled |= 1 << from.N; bits.OnesCount16(e.owed[i].settled) >= s.file.Shards[s.Shard].Quorum() {
				e.owed, e.offerAt = slices.Delete(e.owed, i, i+1), 0
			}
		}
	}
}

func (s *Session) servePortion(from core.Peer, m *wire.FetchPortion) {
	e := &s.evidence.pieces
	if i := e.find(m.Piece); i >= 0 && e.owed[i].isFor(from) {
		s.env.Send(from, m.From(e.owed[i].Piece))
	}
}

func (s *Session) stepEvidence() time.Duration {
	return min(s.stepHandover(&s.evidence.pieces), s.stepHandover(&s.evidence.headers), s.stepOvertakings())
}

func (s *Session) stepHandover(e *handover) time.Duration {
	if len(e.owed) == 0 {
		return s.never()
	}
	if s.now >= e.offerAt {
		e.offerAt = s.now + offerEvery
		s.offerToGateways(e)
		for n := range s.file.Shards[s.Shard].Witnesses {
			if first := e.owed[0]; first.settled&(1<<n) == 0 {
				s.env.Send(core.Witness(n), first.offer)
			}
		}
	}
	return e.offerAt
}
