package order

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// The longest order is a certificate with all the prefixes that it can have.
const maxFileBytes = 16 << 10

// revocationFile carries an order from the owner's offline machine.
type revocationFile struct {
	Cluster   sig.Hash      `json:"cluster"`
	Revoke    sig.PublicKey `json:"revoke"`
	Signature sig.Signature `json:"signature"`
}

// WriteRevocation writes an order as JSON. It holds no secret.
func WriteRevocation(w io.Writer, f *cluster.File, r cluster.Revocation) error {
	out := json.NewEncoder(w)
	out.SetIndent("", "  ")
	return out.Encode(revocationFile{f.ID, r.Key, r.Signature})
}

// ReadRevocation returns an order only if the cluster's owner signed it.
func ReadRevocation(r io.Reader, f *cluster.File) (cluster.Revocation, error) {
	var file revocationFile
	err := json.NewDecoder(io.LimitReader(r, maxFileBytes)).Decode(&file)
	order := cluster.Revocation{Key: file.Revoke, Signature: file.Signature}
	switch {
	case err != nil:
		return order, fmt.Errorf("not an order from `lockledger revoke --out`: %w", err)
	case file.Cluster != f.ID:
		return order, errors.New("not an order for this cluster")
	case !f.Ordered(order):
		return order, errors.New("the order does not carry the owner's signature")
	}
	return order, nil
}
