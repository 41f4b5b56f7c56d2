package profiles

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/signer"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// SignerName is the file that an owner's directory has in place of its key, if a command signs for it.
const SignerName = "signer.json"

func hasSigner(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, SignerName))
	return err == nil
}

// OwnerPath is the file that has, or stands for, the owner's key in dir.
func OwnerPath(dir string) string {
	if hasSigner(dir) {
		return filepath.Join(dir, SignerName)
	}
	return filepath.Join(dir, cluster.KeyName)
}

// LoadOwner is LoadKey for a directory that may have a signing command instead. It does not run that.
func LoadOwner(dir string) (sig.Signer, error) {
	path := OwnerPath(dir)
	if filepath.Base(path) != SignerName {
		key, err := LoadKey(dir)
		if err != nil {
			return nil, err
		}
		return key, nil
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	} else if info.Mode()&0o002 != 0 {
		return nil, fmt.Errorf("every user of this machine can change the command in %s; check it, and run chmod 600 on it", path)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	command := new(signer.Command)
	if err := json.Unmarshal(text, command); err != nil || command.Line == "" || !command.Key.Sound() {
		return nil, errors.Join(fmt.Errorf("%s needs a command and a public key; make it again with `lockledger keygen --signer`", path), err)
	}
	return command, nil
}

// SaveSigner makes dir an owner's whose key is held elsewhere, once the command has shown that it works. It replaces only another command for the same key.
func SaveSigner(dir string, command *signer.Command) error {
	switch had, err := LoadOwner(dir); {
	case !command.Key.Sound():
		return cluster.ErrUnsound
	case errors.Is(err, fs.ErrNotExist):
	case !hasSigner(dir):
		return fmt.Errorf("%s has a private key; use a new directory, and give it the cluster with `lockledger members change --new-owner`", dir)
	case err == nil && had.Public() != command.Key:
		return fmt.Errorf("%s already signs with the key %v; use a new directory", dir, had.Public())
	}
	if err := command.Try(); err != nil {
		return err
	}
	text, err := json.MarshalIndent(command, "", "  ")
	if err = errors.Join(err, durable.MakeDir(dir)); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, SignerName), append(text, '\n'), 0o600)
}
