package session

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file lets a carried session leave out the signature of a frame that only asks for locks and releases them.
// Each request brings a latch, whose secret the session keeps until it releases. Its gateway can forge such a frame, which ends the session.

// light is what a carried session keeps for that.
type light struct {
	seed      sig.Hash       // of its secrets and nonces; zero until it needs one
	unlatched uint64         // the last request that has gone without a latch
	signBy    time.Duration  // a frame from then on is signed
	tooOld    uint64         // the last frame that has renewed nothing because of its age
	reread    wire.Op        // scratch space
	named     []namedGateway // the one that the certified log names, and any since
}

// namedGateway could forge the frames after the one that has named it. It has no link if that named none.
type namedGateway struct {
	link  *gateway
	key   sig.PublicKey
	frame uint64
}

// The kinds of token that come from the seed.
const (
	secretOfRequest = iota
	nonceOfFrame
)

// token returns bytes that nobody can foresee, even from all the other tokens.
func (s *Session) token(kind byte, number uint64) wire.Token {
	if s.seed == (sig.Hash{}) {
		s.seed = s.drawSeed()
	}
	var room [len(s.seed) + 9]byte
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(append(append(room[:0], s.seed[:]...), kind), number))
	return wire.Token(sum[:])
}

// lighten gives a new frame its tokens, and makes it light if it can be.
func (s *Session) lighten(f *wire.Frame) {
	carrier := s.route.carrier
	if carrier == nil {
		s.unlatched = s.lastOp
		return
	}
	// A session's last frame is signed, since an audit believes no timing without that.
	f.Light = s.now < s.signBy && s.stamp.Frame >= s.namedIn && s.requests.Len() > 0 && !s.needsSignature(f.Ops)
	if f.Tokens = s.tokensOf(f); f.Tokens.Len() >= wire.MaxTokens {
		f.Tokens, f.Light, s.unlatched = nil, false, s.lastOp
	}
	if f.Via != nil {
		f.Tokens = f.Tokens.With(wire.LinkToken(carrier.link))
	} else if f.Light && len(f.Tokens) == 0 {
		// Or the gateway could guess the frame, and have it stamped before the lease that it renews begins here.
		f.Tokens = f.Tokens.With(s.token(nonceOfFrame, f.Number))
	}
	if !f.Light {
		s.signBy = s.now + min(signEvery, wire.VouchedFor(s.Lease)*3/5)
	}
}

// needsSignature also reports true for the release of a request that has no latch.
func (s *Session) needsSignature(ops []byte) (needs bool) {
	op := &s.reread
	_ = op.ReadEach(ops, func() bool { // the session has encoded them
		r := s.requests.Get(op.Number)
		needs = op.NeedsSignature() || op.Verb == wire.Release && (op.Number <= s.unlatched || r == nil || !r.Op.Verb.TakesToken(false))
		return !needs
	})
	return needs
}

func (s *Session) tokensOf(f *wire.Frame) (tokens wire.Tokens) {
	op := &s.reread
	_ = op.ReadEach(f.Ops, func() bool {
		if op.Verb.TakesToken(f.Light) {
			token := s.token(secretOfRequest, op.Number)
			if op.Verb != wire.Release {
				token = token.Latch()
			}
			tokens = tokens.With(token)
		}
		return tokens.Len() < wire.MaxTokens
	})
	return tokens
}

// signAll signs the uncertified frames, so that they count by any way. The next one is signed too.
func (s *Session) signAll() {
	s.signBy = 0
	for i := range s.frames {
		if f := &s.frames[i]; f.Unsigned() {
			f.Frame = new(*f.Frame) // a link may still be sending it
			f.Sign(s.Signer)
		}
	}
}

// unvouched takes the log's word that a part's frames were too old to renew the lease.
func (s *Session) unvouched(it Certified) {
	var stamp wire.Stamp
	_ = codec.Decode(it.delivery.Parts[it.part][:wire.StampSize], &stamp) // as the delivery's check has
	s.tooOld, s.signBy = stamp.Frame, 0
}

// noteNamed is told of each frame that names a gateway, or none.
func (s *Session) noteNamed(frame uint64) {
	s.forgetNamed()
	named := namedGateway{link: s.route.carrier, frame: frame}
	if named.link != nil {
		named.key = named.link.key
	}
	s.named = append(s.named, named)
}

func (s *Session) forgetNamed() {
	for len(s.named) > 1 && s.named[1].frame <= s.stamp.Frame {
		s.named = s.named[1:]
	}
}

var errForged = errors.New("a gateway has put a frame into the log in the session's name")

// forged reports whether a gateway can have caused a certified stamp that is not the session's own. It then starts a new session.
// It reports the gateway, unless it has named several that could have.
func (s *Session) forged(d *wire.Delivery, stamp *wire.Stamp) bool {
	if len(s.named) == 0 || stamp.Frame <= s.stamp.Frame || s.own(stamp) {
		return false
	}
	s.forgetNamed()
	suspects := slices.DeleteFunc(slices.Clone(s.named), func(n namedGateway) bool { return n.link == nil || n.frame >= stamp.Frame })
	if len(suspects) == 0 {
		return false
	}
	if first := suspects[0]; !slices.ContainsFunc(suspects, func(n namedGateway) bool { return n.key != first.key }) {
		s.report(evidence.Accusation{Charge: evidence.BadGateway, Shard: s.Shard, Epoch: d.Header.Epoch, Accused: first.key}, evidence.Particulars{}, d)
		defer s.shun(first.link)
	}
	s.restart(errForged)
	return true
}
