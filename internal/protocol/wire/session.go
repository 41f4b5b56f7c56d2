package wire

import (
	"bytes"
	"encoding/hex"
	"fmt"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// SessionID names a session for good: its ShortID, and then a digest of its
// first frame. No other key can claim it, and it never recurs.
type SessionID [8 + len(sig.Hash{})]byte

// ShortID is for people to read. A client draws one for its sessions in all
// shards, and any other could copy it, so it proves nothing.
type ShortID uint64

func (s ShortID) String() string { return fmt.Sprintf("%016x", uint64(s)) }

// Of ends the id with the first five bytes of a signer. See Start.ShortNamesSigner.
func (s ShortID) Of(signer sig.PublicKey) ShortID {
	return s>>40<<40 | ShortID(be.Uint64(signer[:])>>24)
}

// Opener is a session's first frame, cut down to what gives its id. The key
// stands apart from the rest, so that a proof can show it in few bytes.
type Opener struct {
	Short ShortID
	Key   sig.PublicKey // enrolled
	Frame sig.Hash      // its digest
}

// Opener is for a first frame.
func (f *Frame) Opener() Opener { return Opener{f.Start.Short, f.Key, f.digest} }

// Code implements codec.Format.
func (o *Opener) Code(c *codec.Coder) {
	codec.U64(c, &o.Short)
	c.Fixed(o.Key[:])
	c.Fixed(o.Frame[:])
}

// Session returns the id.
func (o *Opener) Session() (s SessionID) {
	be.PutUint64(s[:], uint64(o.Short))
	*(*sig.Hash)(s[8:]) = digest("lockledger/2/session", sig.Hash{}, o.Code)
	return s
}

// Short returns the part that people read.
func (s SessionID) Short() ShortID { return ShortID(be.Uint64(s[:])) }

// String gives the ShortID.
func (s SessionID) String() string { return s.Short().String() }

// MarshalText gives the whole id, in hex.
func (s SessionID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText reads a whole id.
func (s *SessionID) UnmarshalText(text []byte) error {
	if len(text) != 2*len(s) {
		return fmt.Errorf("a session's whole id has %d hex digits", 2*len(s))
	}
	_, err := hex.Decode(s[:], text)
	return err
}

// Code implements codec.Format.
func (s *SessionID) Code(c *codec.Coder) { c.Fixed(s[:]) }

// Compare orders ids bytewise.
func (s SessionID) Compare(o SessionID) int { return bytes.Compare(s[:], o[:]) }
