package ownerdir

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/order"
)

const revokedDir = "revoked"

// OrderPath is the owner's copy of its order against a key. A backup lacks the
// revocations made after it, so this is what keeps the key out of the next cluster.
func OrderPath(dir string, key sig.PublicKey) string {
	return filepath.Join(dir, revokedDir, key.String()+".json")
}

// HasOrder reports whether a directory has an order against a key.
func HasOrder(dir string, key sig.PublicKey) bool {
	_, err := os.Lstat(OrderPath(dir, key))
	return err == nil
}

// KeepOrder signs an order against a key, saves the owner's copy and returns its text.
func KeepOrder(dir string, f *cluster.File, owner sig.Signer, key sig.PublicKey) ([]byte, error) {
	var text bytes.Buffer
	path := OrderPath(dir, key)
	if err := errors.Join(order.WriteRevocation(&text, f, f.Revoke(owner, key)), durable.MakeDir(filepath.Dir(path))); err != nil {
		return nil, err
	}
	return text.Bytes(), durable.WriteFile(path, text.Bytes(), 0o600)
}

// KeepOrders makes revocations known to a directory, which may not be the one that signed them.
func KeepOrders(dir string, f *cluster.File, owner sig.Signer, keys []sig.PublicKey) error {
	for _, key := range keys {
		if HasOrder(dir, key) {
			continue
		}
		if _, err := KeepOrder(dir, f, owner, key); err != nil {
			return err
		}
	}
	return nil
}

// Revoked returns the keys that a directory has an order against.
func Revoked(dir string) (keys []sig.PublicKey, _ error) {
	entries, err := os.ReadDir(filepath.Join(dir, revokedDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, e := range entries {
		var key sig.PublicKey
		if key.UnmarshalText([]byte(strings.TrimSuffix(e.Name(), ".json"))) == nil {
			keys = append(keys, key)
		}
	}
	return keys, nil
}
