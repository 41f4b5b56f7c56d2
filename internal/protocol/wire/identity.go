package wire

import (
	"encoding/hex"
	"fmt"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// Identity names one client in all shards, for as long as its process runs. Both keys sign
// the first frame of each of its sessions, so nobody else can start one under it.
type Identity struct {
	Key    sig.PublicKey `json:"key"` // enrolled, and shared by every copy of the profile
	Signer sig.PublicKey `json:"signer"`
}

// Code implements codec.Format.
func (id *Identity) Code(c *codec.Coder) {
	c.Fixed(id.Key[:])
	c.Fixed(id.Signer[:])
}

// String gives both keys in hex.
func (id Identity) String() string { return hex.EncodeToString(codec.Append(nil, &id)) }

// ParseIdentity is the inverse of String.
func ParseIdentity(text string) (id Identity, _ error) {
	b, err := hex.DecodeString(text)
	if err == nil {
		err = codec.Decode(b, &id)
	}
	if err != nil {
		return id, fmt.Errorf("not a client's identity: %w", err)
	}
	return id, nil
}
