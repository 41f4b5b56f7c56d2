package ownerdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// Each incarnation has its own notes of roles, since a restore voids all certificates.
func rolePath(dir string, f *cluster.File, key sig.PublicKey) string {
	return filepath.Join(dir, fmt.Sprint("enrolled-", f.Incarnation), key.String())
}

// Role returns the highest that a client's key has a certificate for, or zero.
func Role(dir string, f *cluster.File, key sig.PublicKey) (cluster.Role, error) {
	text, err := os.ReadFile(rolePath(dir, f, key))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	role, _ := cluster.ParseRole(strings.TrimSpace(string(text))) // zero for no note
	return role, nil
}

// NoteRole records that a client's key has a certificate for a role.
func NoteRole(dir string, f *cluster.File, key sig.PublicKey, role cluster.Role) error {
	if has, err := Role(dir, f, key); err != nil || has >= role {
		return err
	}
	path := rolePath(dir, f, key)
	if err := durable.MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.WriteFile(path, fmt.Appendln(nil, role), 0o600)
}
