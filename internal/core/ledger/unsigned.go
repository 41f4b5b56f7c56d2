package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/prefetch"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file limits how late a gateway may hand in a frame. It also replays the frames that gateways carried
// without their worker's signature under rules 3. Those cannot write, nor release a lock that their worker trusts.

// carriage is what is kept of a session that has ever named a gateway.
type carriage struct {
	signed uint64 // the last frame that had a signature
	// A signed frame that acknowledges the part asked was made after the log's age was askedAt. Its own part is asked for next.
	asked   uint64
	askedAt int64
	latches []latch // by ascending request. Those of ended requests go in time, and mean nothing.
}

type latch struct {
	op    uint64
	token wire.Token
}

// vouched reports whether the session's worker has lately shown that it lives.
func (l *Ledger) vouched(s *session) bool {
	return l.age-s.askedAt <= int64(wire.VouchedFor(s.start.Lease))
}

// vouchedInBatch reports whether a frame that the next batch has admitted will show that. If an unsigned
// frame behind that one were skipped, so would be the writes behind it, and reads could pass them with no record.
func (s *session) vouchedInBatch() bool {
	return s.admitted != nil && (s.admitted.Unsigned() || s.admitted.Acked >= s.asked)
}

// timely notes a frame, and reports whether it may renew the lease. A gateway could
// otherwise keep a dead worker's locks, with frames that it has forged or kept back.
func (l *Ledger) timely(s *session, f *wire.Frame) bool {
	if s.asked == 0 && s.via == nil {
		return true
	}
	if !f.Unsigned() {
		if s.signed = f.Number; f.Acked >= s.asked {
			s.asked, s.askedAt = s.stamp.Seq+1, l.ageAt(f.Sent) // since a leader can hold the age back
		}
	}
	if !l.vouched(s) && !l.barred(s) {
		l.answer(s, wire.GuestOp, wire.Late) // or the worker would think that it is evicted
	}
	return l.vouched(s)
}

// Made says when a renewing frame was made. It is zero unless its session has ever named a gateway. No rule reads it.
type Made struct {
	Clock time.Duration // see wire.Timing
	// Proof says that its worker had the answer to the last frame that was a proof.
	Proof bool
}

// takeMade is called once for each part, when that has ended.
func (s *session) takeMade() Made {
	made := Made{s.clock, s.asked == s.stamp.Seq}
	s.clock = 0
	return made
}

// Holds reports whether any of a session's tickets is granted.
func (l *Ledger) Holds(id wire.SessionID) bool {
	l.assertIdle()
	s := l.sessions[id]
	return s != nil && slices.ContainsFunc(s.requests.Sorted(), func(req *request) bool { return req.held > 0 && !req.isOrphan() })
}

// moves returns, for each session with a new frame that names a gateway, the number of the first.
func (l *Ledger) moves(frames []wire.Frame) (moves map[*session]uint64) {
	for _, f := range wire.WithSigned(frames) {
		if f.Via == nil {
			continue
		}
		if s := l.sessions[f.Session]; s != nil && f.Key == s.start.Signer && f.Number > s.stamp.Frame {
			if moves == nil {
				moves = map[*session]uint64{}
			}
			moves[s] = min(cmp.Or(moves[s], f.Number), f.Number)
		}
	}
	return moves
}

// countsUnsigned reports whether a gateway's word will do for a frame in its bundle.
func (l *Ledger) countsUnsigned(f *wire.Frame, s *session, bundle *wire.Frame, moves map[*session]uint64) bool {
	if s == nil || s.via == nil || *s.via != bundle.Session || l.carrier(s) == nil || !l.vouched(s) && !s.vouchedInBatch() {
		return false
	}
	return moves[s] == 0 || f.Number <= moves[s]
}

// harmless reports whether the rules allow these operations without a signature.
func (l *Ledger) harmless(rules uint16, ops []byte) bool {
	for op := &l.op; len(ops) > 0; {
		length := op.ReadUnder(rules, ops)
		if length == 0 || op.NeedsSignature() {
			return false
		}
		ops = ops[length:]
	}
	return runsUnsigned(rules)
}

func runsUnsigned(rules uint16) bool {
	return wire.UnsignedFrames.In(rules) && !wire.SignedFrames.In(rules)
}

// displaced reports whether a worker's own frame shows that the log has a forged one.
func displaced(f *wire.Frame, s *session) bool {
	switch {
	case s == nil || s.asked == 0 || s.signed == s.stamp.Frame || f.Number <= s.signed:
		return false
	case f.Number < s.stamp.Frame:
		return !f.Light
	case f.Number == s.stamp.Frame:
		return f.Digest() != s.stamp.Digest
	}
	return f.Number == s.stamp.Frame+1 && f.Prev != s.stamp.Digest
}

// opTokens returns those of a frame's tokens that its operations take. The last in a frame that
// names a gateway is a LinkToken. It must be no latch, since the gateway chooses half of it.
func opTokens(f *wire.Frame) wire.Tokens {
	if f.Via != nil {
		return f.Tokens[:len(f.Tokens)-len(wire.Token{})]
	}
	return f.Tokens
}

// takeToken gives the last listed operation its token. It keeps a request's latch, and checks an unsigned release's secret.
func (f *framed) takeToken(op *wire.Op, last *listed) {
	if !op.Verb.TakesToken(f.light) {
		return
	}
	s, token := f.session, f.tokens.At(0)
	f.tokens = f.tokens[len(token):]
	switch {
	case op.Verb != wire.Release && last.fate != senseless: // so its number has risen, and no latch is replaced
		s.latches = append(s.latches, latch{op.Number, token})
	case op.Verb == wire.Release && f.unsigned:
		i, found := s.findLatch(op.Number)
		last.unlatches = found && s.latches[i].token == token.Latch()
	}
}

// findLatch tries the last first, since that has been fetched.
func (s *session) findLatch(op uint64) (int, bool) {
	if i := len(s.latches) - 1; i >= 0 && s.latches[i].op == op {
		return i, true
	}
	return slices.BinarySearchFunc(s.latches, op, func(k latch, op uint64) int { return cmp.Compare(k.op, op) })
}

// fetchLatches loads the last latch, and the place of the next.
func (s *session) fetchLatches() byte {
	room, n := s.latches[:cap(s.latches)], len(s.latches)
	if len(room) == 0 {
		return 0
	}
	return byte(room[max(n-1, 0)].op) + prefetch.Value(&room[min(n, len(room)-1)])
}

// openLatches returns a new list, since an undo may need the old one.
func (s *session) openLatches() []latch {
	return slices.DeleteFunc(slices.Clone(s.latches), func(k latch) bool { return s.requests.Get(k.op) == nil })
}

// trimLatches drops those of ended requests, once they are most.
func (s *session) trimLatches() {
	const few = 8
	if len(s.latches) > 2*s.requests.Len()+few {
		open := s.openLatches()
		s.latches = append(make([]latch, 0, 2*(len(open)+few)), open...)
	}
}

func (it *item) codeCarriage(c *codec.Coder) {
	s := it.session
	if c.Require(s != nil, "latches without a session"); s == nil {
		return
	}
	codec.U64(c, &s.signed)
	codec.U64(c, &s.asked)
	codec.U64(c, &s.askedAt)
	latches := s.openLatches()
	codec.List(c, &latches, func(k *latch, c *codec.Coder) {
		codec.U64(c, &k.op)
		c.Fixed(k.token[:])
	})
	if c.Reading() {
		s.latches = latches
	}
}
