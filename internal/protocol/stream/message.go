// Package stream has the messages between an agent and its callers, which docs/stream.md describes.
package stream

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
)

const (
	// Version is the only one so far. New kinds and options do not change it, since an agent refuses those that it does not know.
	Version = 1
	// MaxCall is the length of a caller's longest message. It has room for the largest commit, even as JSON with every byte escaped.
	MaxCall = 8 << 20
	// MaxText is the most bytes that a text can have.
	MaxText = math.MaxUint16
	// MaxList is the most items that a list can have.
	MaxList = math.MaxUint16

	lengthSize = 4
	headSize   = 1 + 4
	noValue    = math.MaxUint32
)

// Kind tells messages apart.
type Kind uint8

// A caller sends these.
const (
	Hello Kind = iota + 1
	Acquire
	Release
	Commit
	MarkDone
	MarkFailed
	Renew
	Get
	Apply
	CallOff
	Stamp
	Other
	Cancel
	HandOver
	Drop
)

// The agent sends these.
const (
	Done Kind = iota + 128
	Failed
	Lost
	Stopping
)

var callNames = [...]string{
	Hello: "Hello", Acquire: "Acquire", Release: "Release", Commit: "Commit", MarkDone: "MarkDone", MarkFailed: "MarkFailed",
	Renew: "Renew", Get: "Get", Apply: "Apply", CallOff: "CallOff", Stamp: "Stamp", Other: "Other", Cancel: "Cancel",
	HandOver: "HandOver", Drop: "Drop",
}

// IsCall reports whether this version knows the kind as a caller's.
func (k Kind) IsCall() bool { return k != 0 && int(k) < len(callNames) }

// IsNotice reports whether a caller's message has no body and no answer. Its number is that of an earlier call.
func (k Kind) IsNotice() bool { return k == Cancel || k == Drop }

// EndsGrant reports whether a call gives locks back.
func (k Kind) EndsGrant() bool {
	return k == Release || k == Commit || k == MarkDone || k == MarkFailed
}

func (k Kind) String() string {
	if k.IsCall() {
		return callNames[k]
	}
	return fmt.Sprint("kind ", uint8(k))
}

// Message is one without its length.
type Message []byte

// Kind returns the message's kind.
func (m Message) Kind() Kind { return Kind(m[0]) }

// Number returns the call or grant that the message is about.
func (m Message) Number() uint32 { return binary.BigEndian.Uint32(m[1:]) }

func (m Message) body() codec.Coder { return codec.Reader(m[headSize:]) }

// begin appends a message's head. Its length is filled in by end.
func begin(b []byte, kind Kind, number uint32) codec.Coder {
	return codec.Writer(binary.BigEndian.AppendUint32(append(b, 0, 0, 0, 0, byte(kind)), number))
}

func end(c *codec.Coder, start int) []byte {
	b := c.Rest()
	binary.BigEndian.PutUint32(b[start:], uint32(len(b)-start-lengthSize))
	return b
}

// Reader splits a stream into messages. Its buffer grows only as bytes arrive, and shrinks again, so that an idle link costs little.
type Reader struct {
	From io.Reader
	Max  int // the length of the longest message

	buf  []byte
	next int
	full bool // the last read had no room to spare
}

const smallBuffer, busyBuffer = 512, 64 << 10

// Next returns a message that has arrived whole, or nil. It is valid until Fill.
func (r *Reader) Next() (Message, error) {
	rest := r.buf[r.next:]
	if len(rest) < lengthSize {
		return nil, nil
	}
	n := int64(binary.BigEndian.Uint32(rest))
	if n < headSize || n > int64(r.Max) {
		return nil, fmt.Errorf("%w: a message of %d bytes; it must have from %d to %d", codec.ErrMalformed, n, headSize, r.Max)
	}
	size := lengthSize + int(n)
	if len(rest) < size {
		return nil, nil
	}
	r.next += size
	return rest[lengthSize:size:size], nil
}

// Partial is how many bytes have arrived of a message that is not whole. Call it once Next has returned nil.
func (r *Reader) Partial() int { return len(r.buf) - r.next }

// Fill waits for more bytes.
func (r *Reader) Fill() error {
	rest := r.buf[r.next:]
	switch {
	case cap(r.buf) > 2*busyBuffer && len(rest) < busyBuffer && r.next > 0:
		r.buf = append(make([]byte, 0, busyBuffer), rest...)
	case r.next > 0:
		r.buf = append(r.buf[:0], rest...)
	}
	if r.next = 0; len(r.buf) == cap(r.buf) || r.full && cap(r.buf) < busyBuffer {
		r.buf = slices.Grow(r.buf, max(smallBuffer, 2*cap(r.buf))-len(r.buf))
	}
	n, err := r.From.Read(r.buf[len(r.buf):cap(r.buf)])
	r.buf = r.buf[:len(r.buf)+n]
	if r.full = len(r.buf) == cap(r.buf); n > 0 {
		return nil // an error comes again
	}
	return err
}

func take(c *codec.Coder, n int) []byte {
	rest := c.Rest()
	if n > len(rest) {
		c.Require(false, "cut short")
		return nil
	}
	if c.Err() == nil {
		*c = codec.Reader(rest[n:])
	}
	return rest[:n:n]
}

func codeText(c *codec.Coder, s *string) {
	n := uint16(len(*s))
	if codec.U16(c, &n); c.Reading() {
		*s = string(take(c, int(n)))
	} else {
		*c = codec.Writer(append(c.Rest(), (*s)[:n]...))
	}
}

// codeValue keeps nil apart from an empty value.
func codeValue(c *codec.Coder, v *[]byte) {
	n := uint32(len(*v))
	if *v == nil {
		n = noValue
	}
	switch codec.U32(c, &n); {
	case !c.Reading():
		c.Fixed(*v)
	case n == noValue:
		*v = nil
	default:
		*v = take(c, int(n))
	}
}

func codeRest(c *codec.Coder, b *[]byte) {
	if c.Reading() {
		*b = take(c, len(c.Rest()))
	} else {
		c.Fixed(*b)
	}
}

// codeCount codes a list's length. A reader's list gets that length, in its own room if it has enough.
func codeCount[T any](c *codec.Coder, list *[]T) {
	n := uint16(len(*list))
	if codec.U16(c, &n); c.Reading() {
		c.Require(2*int(n) <= len(c.Rest()), "cut short")
		if *list = (*list)[:0]; c.Err() == nil {
			*list = append(*list, make([]T, n)...)
		}
	}
}

func finish(c *codec.Coder) error {
	c.Require(len(c.Rest()) == 0, "too long")
	return c.Err()
}
