package cluster

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
)

// State says whether a shard takes new requests.
type State uint8

// The states. Nothing follows a seal.
const (
	Thawed State = iota
	Frozen
	Sealed
)

var stateNames = []string{Thawed: "thawed", Frozen: "frozen", Sealed: "sealed"}

func (s State) String() string { return stateNames[s] }

// MarshalText implements encoding.TextMarshaler.
func (s State) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *State) UnmarshalText(text []byte) error {
	n := slices.Index(stateNames, string(text))
	if n < 0 {
		return fmt.Errorf("there is no state %q", text)
	}
	*s = State(n)
	return nil
}

// Freeze is the owner's order to put every shard into a state. All such orders share one rising Number.
type Freeze struct {
	State     State         `json:"state"`
	Number    uint64        `json:"number"`
	Signature sig.Signature `json:"signature"`
}

func (z *Freeze) digest(cluster sig.Hash) sig.Hash {
	return sig.Digest("lockledger/2/freeze", cluster, binary.BigEndian.AppendUint64([]byte{byte(z.State)}, z.Number))
}

// Freeze makes the order.
func (f *File) Freeze(owner sig.Signer, state State, number uint64) Freeze {
	z := Freeze{State: state, Number: number}
	z.Signature = owner.Sign(z.digest(f.ID))
	return z
}

// OrderedFreeze reports whether the owner signed z.
func (f *File) OrderedFreeze(z Freeze) bool { return sig.Verify(f.Owner, z.digest(f.ID), z.Signature) }
