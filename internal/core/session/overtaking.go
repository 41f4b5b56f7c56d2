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

// overtaken is wire.Overtaken for a receipt that has just come.
func (s *Session) overtaken(receipt *wire.Item) time.Duration {
	if f := s.frameWith(receipt.Op); f != nil {
		return wire.Overtaken(receipt.After.LatestSend, f.Sent, s.now-f.at)
	}
	return -1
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
	// It counts from the call, since a leader can have a write refused, or keep it waiting in its client.
	unsent := max(cmp.Or(r.made, ticksOf(f.at)).until(f.at), 0)
	trip := evidence.Trip{Called: f.Sent - int64(unsent), Sent: f.Sent, Answered: f.Sent + int64(s.now-f.at)}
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
