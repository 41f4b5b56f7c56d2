package session

import (
	"time"

	"github.com/lockledger/lockledger/internal/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/sig"
	"github.com/lockledger/lockledger/internal/wire"
)

const (
	// A frame takes operations up to about this size, and one more.
	frameBytes = 64 << 10
	// This many operations are worth a frame of their own.
	fullFrame = 8
	// No operations are framed while this much is uncertified, so an appeal fits one message.
	maxUncertified = 2 << 20
)

type outbox struct {
	ops    []queued
	urgent bool // ops has a release that others wait for
	pacer  core.Pacer
	buf    []byte
	op     wire.Op
	// changed is scratch space for accept.
	changed []*Request
}

// queued is a request's operation, or its release or commit.
type queued struct {
	request *Request
	closing bool
}

type sentFrame struct {
	*wire.Frame
	at   time.Duration // when it was first sent, which is what a lease counts from
	wall int64
}

// stepOutbox sends the next frame when the pacer allows, or when the lease needs one.
func (s *Session) stepOutbox() time.Duration {
	o := &s.outbox
	idle := len(o.ops) == 0 && !s.across.due(s.now)
	if idle && s.requests.Len() == 0 {
		return s.never()
	}
	if !s.reach() {
		return s.never()
	}
	due, room := o.pacer.Due(len(s.frames))
	if len(o.ops) >= fullFrame {
		due, room = o.pacer.DueFull(len(s.frames))
	}
	if o.urgent {
		due, room = o.pacer.DueUrgent(due, room, len(s.frames))
	}
	if idle || !room || !s.mayPack() {
		if due = o.pacer.Last() + s.renewEvery(); len(s.heldBack) > 0 && len(s.frames) == 0 && s.stamp.Renewed == s.stamp.Frame {
			due = 0
		}
		if s.now >= due {
			s.prod()
			due = s.now + s.renewEvery()
		}
		return due
	}
	if due = min(due, o.pacer.Last()+s.renewEvery()); s.now < due {
		return due
	}
	if ops := s.pack(); len(ops) > 0 {
		s.send(s.frame(ops))
	}
	return s.now
}

func (s *Session) mayPack() bool { return s.bytes < maxUncertified && !s.clock.behind(s) }

// pack encodes the oldest queued operations.
func (s *Session) pack() []byte {
	o := &s.outbox
	n := 0
	o.buf = codec.Append(o.buf[:0], codec.Func(func(c *codec.Coder) {
		s.across.pack(c, &o.op)
		for ; n < len(o.ops) && len(c.Rest()) < frameBytes; n++ {
			if op := s.operation(o.ops[n]); op != nil {
				op.Code(c)
			}
		}
	}))
	rest := copy(o.ops, o.ops[n:])
	clear(o.ops[rest:])
	o.ops = o.ops[:rest]
	return append([]byte(nil), o.buf...)
}

func (s *Session) operation(q queued) *wire.Op {
	r := q.request
	if !q.closing {
		if r.finished {
			return nil
		}
		s.lastOp++
		r.Op.Number, r.framed = s.lastOp, true
		s.requests.Put(s.lastOp, r)
		return &r.Op
	}
	if s.requests.Get(r.Op.Number) != r {
		return nil
	}
	if r.closing == wire.Commit && (r.lost || r.finished) && !r.isPin() {
		r.closing, r.writes = wire.Release, nil
		r.finish(ErrLost)
	}
	r.sent = true
	s.outbox.op = wire.Op{Verb: r.closing, Number: r.Op.Number, Writes: r.writes}
	if r.closing == wire.Commit && r.Op.Across != nil && !r.isPin() {
		s.outbox.op.Verb, s.outbox.op.Across = wire.Decide, r.Op.Across
	}
	return &s.outbox.op
}

// frame signs the session's next frame and keeps it until it is certified.
func (s *Session) frame(ops []byte) *wire.Frame {
	s.number++
	credential, wall := &s.Member.Credential, s.env.Wall()
	f := &wire.Frame{
		Shard: s.Shard, Session: s.stamp.Session, Key: credential.Key, Number: s.number,
		Sent: wall + s.clock.offset, Acked: s.stamp.Seq, Ops: ops,
	}
	if n := len(s.frames); n > 0 {
		f.Sent = max(f.Sent, s.frames[n-1].Sent) // or they would sort out of order in one batch
	} else {
		s.link.progress = s.now
	}
	if f.Number == 1 {
		f.Start = &wire.Start{Cited: s.link.index, Lease: s.Lease, Role: credential.Role, Enrolment: credential.Signature}
	}
	f.Signature = s.Member.Key.Sign(f.Digest(s.file.ID))
	s.frames, s.bytes = append(s.frames, sentFrame{f, s.now, wall}), s.bytes+f.Size()
	s.outbox.pacer.Started(s.now)
	return f
}

// send passes a new frame to the leader, with its MACs.
func (s *Session) send(f *wire.Frame) {
	witnesses, claim := s.file.Shards[s.Shard].Witnesses, f.Claim(s.file.ID)
	macs := &wire.MACs{For: f.Number, List: make([]sig.MAC, len(witnesses))}
	for n := range witnesses {
		macs.List[n] = s.Member.Key.MAC(witnesses[n].Key, &claim)
	}
	macs.Urgent, s.outbox.urgent = s.outbox.urgent, false
	s.toLeader(macs)
	s.toLeader(f)
}
