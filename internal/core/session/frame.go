package session

import (
	"encoding/binary"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

type sentFrame struct {
	*wire.Frame
	at       time.Duration // when it was made, which a lease counts from. It may have left later
	wall     int64
	lastOp   uint64
	requests [2]int // by class
	among    int    // the requests in flight as it left, with its own
	leadsOn  bool   // a write waits for the answer to one of its reads
	records  int    // of its wide requests
	// The credit that it still takes, and all that was taken when it left.
	values, ahead int
}

// frame signs the session's next frame and keeps it until it is certified.
func (s *Session) frame(ops []byte) *wire.Frame { return s.frameOf(ops, nil) }

// frameOf makes the frame a bundle if it is given others to carry.
func (s *Session) frameOf(ops []byte, carried []wire.Frame) *wire.Frame {
	s.number, s.unacked = s.number+1, 0
	timed := &timedFrame{Frame: s.next}
	f, wall := &timed.Frame, s.env.Wall()
	f.Number, f.Sent, f.Acked, f.Ops = s.number, wall+s.clock.offset, s.stamp.Seq, ops
	if carried != nil {
		f.Carry(carried)
	}
	s.name(f)
	s.time(timed)
	if n := len(s.frames); n > 0 {
		f.Sent = max(f.Sent, s.frames[n-1].Sent) // or they would sort out of order in one batch
	} else {
		s.link.progress = s.now
	}
	if s.number == 1 {
		s.start(f)
	} else {
		f.Sign(s.Signer)
	}
	s.next = f.Next()
	s.frames, s.bytes = append(s.frames, sentFrame{Frame: f, at: s.now, wall: wall, lastOp: s.lastOp}), s.bytes+f.Size()
	s.outbox.pacer.Started(s.now)
	return f
}

// start makes f the first frame, which gives the session its id.
func (s *Session) start(f *wire.Frame) {
	if s.Signer == nil {
		s.Signer = sig.NewPrivateKey(s.drawSeed())
	}
	credential := s.credentials.latest
	s.enrolled = credential
	f.Shard, f.Start = s.Shard, &wire.Start{
		Cluster: s.file.ID, Short: s.short,
		Cited: s.link.index, Lease: s.Lease, Role: credential.Role, Rights: credential.Rights, Enrolment: credential.Signature,
	}
	if badge := credential.Badge; badge.Name+badge.Label != "" {
		f.Badge = &badge
	}
	f.SignFirst(s.Member.Key, s.Signer)
	s.stamp.Session, s.first = f.Session, new(f.Opener())
	s.greetLeader()
}

func (s *Session) drawSeed() (seed [32]byte) {
	for i := 0; i < len(seed); i += 8 {
		binary.LittleEndian.PutUint64(seed[i:], s.env.Rand())
	}
	return seed
}

// macs tells each witness that f is the session's own.
func (s *Session) macs(f *wire.Frame) *wire.MACs {
	key, statement, witnesses := s.Signer, f.Statement(), s.file.Shards[s.Shard].Witnesses
	if f.Number == 1 {
		key = s.Member.Key
	}
	macs := &wire.MACs{For: f.Number, List: make([]sig.MAC, len(witnesses))}
	for n := range witnesses {
		macs.List[n] = key.MAC(witnesses[n].Key, &statement)
	}
	if f.Cosigned() {
		co := f.Costatement()
		for n := range witnesses {
			macs.List[n] = macs.List[n].And(s.Signer.MAC(witnesses[n].Key, &co))
		}
	}
	return macs
}

// sendEmpty sends a renewal or a report. In a crowd those are a third of the frames, and without MACs every witness would check each in the round.
// A first frame has none, nor has one behind gateways, since the secrets would cost more than the checks that they save.
func (s *Session) sendEmpty() {
	f := s.frame(nil)
	if s.route.direct && s.lastOp > 0 {
		macs := s.macs(f)
		macs.Receipts = s.wanting.count > 0
		s.toLeader(macs)
	}
	s.toLeader(f)
}

// own reports whether a stamp names one of the frames that the session has made, and none that is older than the last stamp's.
func (s *Session) own(stamp *wire.Stamp) bool {
	if stamp.Frame == s.stamp.Frame {
		return stamp.Digest == s.stamp.Digest
	}
	i := stamp.Frame - s.stamp.Frame - 1
	return stamp.Frame > s.stamp.Frame && i < uint64(len(s.frames)) && stamp.Digest == s.frames[i].Digest()
}
