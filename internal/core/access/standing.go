package access

import (
	"errors"
	"math"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// An agent's callers have no sessions, so the agent asks the witnesses what has become of their keys.

const (
	// KeysTopic is that question. Its argument is a list of Certified, and its answer one of Curtailment.
	KeysTopic = "keys"
	// MaxKeys keeps it under a millisecond of a witness's turn.
	MaxKeys = 256
	// AnswerLasts is how long an agent serves a key after it has asked, and so how long a revocation waits for the agents.
	AnswerLasts = 3 * time.Second
)

// Certified is what a key's certificate gives it.
type Certified struct {
	Key    sig.PublicKey
	Role   cluster.Role
	Rights cluster.Rights
}

func (k *Certified) code(c *codec.Coder) {
	c.Fixed(k.Key[:])
	cluster.CodeRole(c, &k.Role, &k.Rights)
}

// AskAbout returns the question's argument.
func AskAbout(keys []Certified) (argument []byte) {
	for i := range keys {
		argument = codec.Append(argument, codec.Func(keys[i].code))
	}
	return argument
}

// Curtailment is what is left to a key that has less than its certificate says.
type Curtailment struct {
	N       int      `json:"n"` // its place in the question
	Revoked bool     `json:"revoked,omitempty"`
	Read    []string `json:"read,omitempty"`
	Write   []string `json:"write,omitempty"`
	Nothing bool     `json:"nothing,omitempty"` // no prefix is left, whereas empty lists set no limit
	Expires int64    `json:"expires,omitempty"`
}

// Curtailments answers the question. Anybody can name any key, so it shows nothing of the prefixes outside the asker's own.
func Curtailments(keys Keys, asker cluster.Rights, argument []byte) ([]Curtailment, error) {
	asker = asker.WithSerial(cluster.Serial{Chosen: math.MaxUint64})
	found := []Curtailment{}
	for n, c := 0, codec.Reader(argument); len(c.Rest()) > 0; n++ {
		var k Certified
		k.code(&c)
		if c.Require(n < MaxKeys && k.Rights.Serial().Chosen != math.MaxUint64, "too many keys, or no certificate's serial"); c.Err() != nil {
			return nil, c.Err()
		}
		visible := k.Rights.Within(asker)
		if left := keys.Rights(k.Key, visible); keys.Revoked(k.Key) {
			found = append(found, Curtailment{N: n, Revoked: true})
		} else if left != visible {
			read, write := left.Prefixes()
			found = append(found, Curtailment{N: n, Read: read, Write: write, Nothing: len(read)+len(write) == 0 && !left.ReadsAll(), Expires: left.Expires()})
		}
	}
	return found, nil
}

// Why nothing is left of a certificate.
var (
	ErrRevoked  = errors.New("this key has been revoked")
	ErrNoPrefix = errors.New("a newer certificate has left this one no prefix")
)

// Leaves returns what is left of some rights. They are equal to those if the curtailment takes nothing more.
func (c Curtailment) Leaves(was cluster.Rights) (cluster.Rights, error) {
	left, err := cluster.NewRights(c.Read, c.Write, c.Expires)
	switch {
	case c.Revoked:
		return was, ErrRevoked
	case c.Nothing || err != nil:
		return was, ErrNoPrefix
	case left.Spans(was) && !was.Outlasts(left):
		return was, nil
	}
	return was.WithSerial(cluster.Serial{}).Within(left.WithSerial(cluster.Serial{Issued: 1, Chosen: 1})), nil
}
