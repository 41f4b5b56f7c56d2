// Package nonce lets each witness make a cluster's first data at most once. Sites that began a cluster again from
// the same keys and files would issue its tokens again, and sign a second log under its id.
//
// A site keeps a nonce in its directory, the owner signs over it, and making the first data spends it. A cluster needs
// first data from a majority of each shard's witnesses, and any two majorities share one, so it begins only once.
//
// A new key is its own nonce, since the cluster file signs over it. Any later nonce is random, and the owner answers it with a permit.
package nonce

import (
	"bytes"
	"crypto/rand"
	"encoding"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// The files in a witness's directory. Each holds one line of hex.
const (
	nonceName  = "nonce"
	permitName = "permit" // the owner's signature
)

// Reasons why a witness may not make first data.
var (
	ErrNone     = errors.New("has no nonce")
	ErrUnsigned = errors.New("has a nonce that the owner did not sign for this cluster")
)

// ForNewKey gives dir its first nonce. Call it only for a key that has just been generated.
func ForNewKey(dir string, key sig.PublicKey) error {
	return durable.WriteFile(filepath.Join(dir, nonceName), fmt.Appendln(nil, sig.Hash(key)), 0o600)
}

// Draw returns the nonce in dir, which it draws if there is none. One that is there stays, because the owner may have signed over it.
func Draw(dir string) (nonce sig.Hash, _ error) {
	rand.Read(nonce[:])
	path := filepath.Join(dir, nonceName)
	if err := durable.WriteNew(path, fmt.Appendln(nil, nonce), 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
		return nonce, err
	}
	err := read(path, &nonce)
	return nonce, err
}

// SavePermit writes a permit among the owner's files for its witness.
func SavePermit(dir string, p cluster.Permit) error {
	return durable.WriteFile(filepath.Join(dir, permitName), fmt.Appendf(nil, "%x\n", p.Signature[:]), 0o644)
}

// Check returns nil if the witness in dir has a nonce that the owner has signed over, for its cluster.
func Check(dir string, witness *cluster.Member) error {
	p := cluster.Permit{Witness: witness.Credential.Key}
	switch err := read(filepath.Join(dir, nonceName), &p.Nonce); {
	case errors.Is(err, fs.ErrNotExist):
		return ErrNone
	case err != nil:
		return err
	case p.Nonce == sig.Hash(p.Witness):
		return nil
	}
	if err := read(filepath.Join(dir, permitName), &p.Signature); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !witness.File.Permitted(p) {
		return ErrUnsigned
	}
	return nil
}

// Spend removes the nonce durably. Of two calls at once, one fails.
func Spend(dir string) error {
	path := filepath.Join(dir, nonceName)
	if err := os.Remove(path); err != nil {
		return err
	}
	return durable.SyncName(path)
}

func read(path string, value encoding.TextUnmarshaler) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := value.UnmarshalText(bytes.TrimSpace(text)); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	return nil
}
