package wire

import (
	"crypto/sha256"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// Under rules 3, a light frame counts without a signature, in a bundle of the gateway that its session has named.
// That gateway could forge one, so later rules skip it and no client makes one.

// A Token is a latch, a latch's secret, or bytes that no rule reads.
type Token [16]byte

// MaxTokens is the most in a frame. A signature costs less than more of them would.
const MaxTokens = 64

// Latch returns the latch that a secret opens.
func (secret Token) Latch() Token {
	const domain = "lockledger/3/latch"
	var b [len(domain) + len(secret)]byte
	copy(b[copy(b[:], domain):], secret[:])
	sum := sha256.Sum256(b[:])
	return Token(sum[:])
}

// Tokens are those of one frame, end to end. Each operation that TakesToken has the next, while any is left.
type Tokens []byte

// Len counts them.
func (t Tokens) Len() int { return len(t) / len(Token{}) }

// At returns the ith.
func (t Tokens) At(i int) Token { return Token(t[i*len(Token{}):]) }

// With appends one.
func (t Tokens) With(token Token) Tokens { return append(t, token[:]...) }

// TakesToken reports whether an operation has one: a latch for a request, and in a light frame a secret for a release.
func (v Verb) TakesToken(light bool) bool {
	return v == Acquire || v == Try || v == Hold || light && v == Release
}

// NeedsSignature reports whether an unsigned frame with this operation is skipped.
func (op *Op) NeedsSignature() bool {
	switch op.Verb {
	case Acquire, Try, Get, Hold:
		return IsOnce(op.Claims[0].Name) // or a gateway could add attempts to a job's exhibit
	default:
		return op.Verb != Release
	}
}

// Unsigned reports whether f is a light frame that has no signature.
func (f *Frame) Unsigned() bool { return f.Light && f.Signature == sig.Signature{} }

// VouchedFor is how long, in the log's age, a signed frame shows that a worker behind a gateway lives.
func VouchedFor(lease time.Duration) time.Duration { return min(lease, 10*time.Second) }

// LinkToken ends the tokens of a frame that names a gateway. It shows an audit whether the worker has dialled again.
func LinkToken(link uint64) (t Token) {
	be.PutUint64(t[:], link)
	return t
}

// codeTokens is a part of head. It returns what is left of the layout.
func (f *Frame) codeTokens(c *codec.Coder, layout uint8) uint8 {
	if layout&withTokens == 0 {
		return layout
	}
	c.Bytes((*[]byte)(&f.Tokens))
	c.Require(len(f.Tokens)%len(Token{}) == 0 && f.Tokens.Len() >= 1 && f.Tokens.Len() <= MaxTokens, "not a list of tokens")
	if f.Light {
		c.Require(f.Number > 1, "a light first frame")
		return plainLayout
	}
	return layout - withTokens
}

func (f *Frame) codeSignature(c *codec.Coder) {
	signed := !f.Unsigned()
	if f.Light {
		c.Bool(&signed)
	}
	if signed {
		c.Fixed(f.Signature[:])
		c.Require(!f.Unsigned(), "a blank signature")
	}
}
