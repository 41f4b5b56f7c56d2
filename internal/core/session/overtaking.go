package session

import (
	"bytes"
	"cmp"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file records the writes that the log has behind a request which was sent more than the tolerance later.

// overtakings gathers those of one second.
type overtakings struct {
	// A write that may have been overtaken must not stand in for one that was.
	exact, bounded worstOvertaking
	due            time.Duration // zero if there is none
}

type worstOvertaking struct {
	receipt Source
	name    []byte
	trip    evidence.Trip
	lead    time.Duration
	count   uint32
}

// frameWith returns the frame of an operation whose answer has just come, or nil.
func (s *Session) frameWith(op uint64) *sentFrame {
	for i := range s.frames {
		if s.frames[i].lastOp >= op {
			return &s.frames[i]
		}
	}
	return nil
}

// overtaken is Record.Overtaken for a receipt that has just come. A later round of a write across shards counts from its call.
func (s *Session) overtaken(r *Request, receipt *wire.Item) time.Duration {
	f := s.frameWith(receipt.Op)
	if f == nil {
		return -1
	}
	if r.Rounds != nil && r.Rounds.Began != 0 && receipt.Mode == lock.Exclusive {
		if lead, exact := s.trip(r, f).Lead(receipt); exact {
			return lead
		} else if lead > s.file.Tolerance {
			return -1
		}
	}
	return wire.Overtaken(receipt.After.LatestSend, f.Sent, s.now-f.at)
}

// trip counts from the call, since a leader can have a write refused, keep it waiting in its client, or be slow to answer its earlier rounds.
func (s *Session) trip(r *Request, f *sentFrame) evidence.Trip {
	unsent := cmp.Or(r.made, ticksOf(f.at)).until(f.at)
	if r.Rounds != nil && r.Rounds.Called != 0 {
		unsent = f.at - r.Rounds.Called
	}
	return evidence.Trip{Called: f.Sent - int64(max(unsent, 0)), Sent: f.Sent, Answered: f.Sent + int64(s.now-f.at)}
}

// noteQueued is given the receipt of each ticket that waits.
func (r *Request) noteQueued(receipt Source) {
	if n := r.Rounds; n != nil && n.queuedAt == 0 {
		n.queuedAt = receipt.delivery.Certificate.Time()
	}
}

// dateParts is called before the last part of a delivery is read. The certificate can be from long after any earlier part,
// or after this one if it is of a later epoch. The leader can also serve a signer late, so only the earliest counts.
func (s *Session) dateParts(d *wire.Delivery) {
	if d.Certificate.Epoch == d.Header.Epoch {
		s.evidence.partsNotBefore = d.Certificate.Time()
	}
}

// noteWaited is called at a request's last grant. It takes off only the wait that the witnesses' clocks show, so that a late reply does not pass for a holder.
func (s *Session) noteWaited(r *Request) {
	if n := r.Rounds; n != nil && n.queuedAt != 0 {
		waited := max(time.Duration(s.evidence.partsNotBefore-n.queuedAt), 0)
		n.Called, n.queuedAt = n.Called+min(waited, s.now-n.Called), 0
	}
}

// noteOvertaking is given each item that note has accepted.
func (s *Session) noteOvertaking(receipt Certified) {
	if receipt.Answer != 0 || receipt.Mode != lock.Exclusive || !receipt.Kind.Draws() || s.Overtaken == nil {
		return
	}
	r, f := s.requests.Get(receipt.Op), s.frameWith(receipt.Op)
	if r == nil || f == nil {
		return
	}
	trip := s.trip(r, f)
	lead, exact := trip.Lead(receipt.Item)
	if lead <= s.file.Tolerance {
		return
	}
	o := &s.evidence.overtakings
	worst := &o.bounded
	if exact {
		worst = &o.exact
	}
	if worst.count++; lead > worst.lead {
		*worst = worstOvertaking{receipt.Source, bytes.Clone(receipt.Name), trip, lead, worst.count}
	}
	o.due = cmp.Or(o.due, s.now+gatherOvertakings)
}

func (s *Session) stepOvertakings() time.Duration {
	if due := s.evidence.overtakings.due; due != 0 && s.now >= due {
		s.recordOvertakings()
	}
	return cmp.Or(s.evidence.overtakings.due, s.never())
}

func (s *Session) recordOvertakings() {
	o := s.evidence.overtakings
	s.evidence.overtakings = overtakings{}
	for _, worst := range []worstOvertaking{o.exact, o.bounded} {
		if worst.count == 0 {
			continue
		}
		e := &evidence.Overtaking{Receipt: new(Prover).show(worst.receipt), Trip: worst.trip, Count: worst.count}
		e.Receipt.Content = wire.Content{Name: worst.name}
		e.Sign(s.Member)
		if v, err := evidence.Make(s.file, e); err != nil {
			s.env.Log().Warn("cannot record an overtaken write", "by", worst.lead, "err", err)
		} else {
			s.Overtaken(v)
		}
	}
}
