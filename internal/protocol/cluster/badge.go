package cluster

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// Limits on a Badge, in bytes.
const (
	MaxClientName = 64
	MaxLabel      = 100
)

// Badge tells people who a client is. No lock rule depends on it, so nodes do not check it, and whoever shows it must.
type Badge struct {
	Name      string        // that the owner has given the client's key, if any
	Signature sig.Signature // the owner's, over the key and Name
	Label     string        // the client's own word, which proves nothing
}

// Code implements codec.Format.
func (b *Badge) Code(c *codec.Coder) {
	if c.String(&b.Name); b.Name != "" {
		c.Fixed(b.Signature[:])
	}
	c.String(&b.Label)
	c.Require(len(b.Name) <= MaxClientName && len(b.Label) <= MaxLabel, "name or label too long")
}

// AgentsName describes the names for which IsAgentsName holds.
const AgentsName = `"agent", or one that begins with "agent-"`

// IsAgentsName reports whether the owner, by giving a key this name, says that it is an agent's. See journal/naming-agents.md.
func IsAgentsName(name string) bool { return name == "agent" || strings.HasPrefix(name, "agent-") }

// CheckLabel refuses a label that is too long, or is not text.
func CheckLabel(label string) error {
	if len(label) > MaxLabel || !utf8.ValidString(label) {
		return fmt.Errorf("a label must be UTF-8, of at most %d bytes", MaxLabel)
	}
	return nil
}

// Size is an upper bound on the badge's encoding.
func (b *Badge) Size() int { return 8 + len(b.Name) + len(b.Signature) + len(b.Label) }

func (f *File) nameDigest(key sig.PublicKey, name string) sig.Hash {
	return sig.Digest("lockledger/2/name", f.ID, append(key[:], name...))
}

// Name makes the badge that gives key a name.
func (f *File) Name(owner sig.Signer, key sig.PublicKey, name string) Badge {
	if name == "" {
		return Badge{}
	}
	return Badge{Name: name, Signature: owner.Sign(f.nameDigest(key, name))}
}

// Named reports whether key has the badge's name from an owner whose word counts for clients.
func (f *File) Named(key sig.PublicKey, b Badge) bool {
	return slices.ContainsFunc(append([]sig.PublicKey{f.Owner}, f.Issuers...), func(owner sig.PublicKey) bool {
		return sig.Verify(owner, f.nameDigest(key, b.Name), b.Signature)
	})
}
