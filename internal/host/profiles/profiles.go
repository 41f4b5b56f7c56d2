// Package profiles reads and writes a member's directory, and sets up TLS with its key and certificate.
package profiles

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"unicode/utf8"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

const (
	keyBlock         = "PRIVATE KEY"
	certificateBlock = "CERTIFICATE"
)

// LoadMember reads a profile, and checks that its parts belong together.
// If a client's cluster.json is older than what it has learned, it puts that back, since people pass that file on as the newest.
func LoadMember(dir string) (*cluster.Member, error) {
	var f *cluster.File
	var key *sig.PrivateKey
	given, err := Load(filepath.Join(dir, cluster.FileName))
	if err == nil {
		f = orLearned(dir, given)
		key, err = LoadKey(dir)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil, fmt.Errorf("%q is not a profile, a directory with %s, %s and %s: %w%s", dir, cluster.FileName, cluster.KeyName, cluster.CertificateName, err, profilesIn(dir))
	}
	if err != nil {
		return nil, err
	}
	if err := f.CheckRules(); err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	path := filepath.Join(dir, cluster.CertificateName)
	der, err := readPEM(path, certificateBlock)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; the owner makes one with `lockledger enrol`", err)
	}
	if err != nil {
		return nil, err
	}
	c, err := admit(f, key.Public(), path, der)
	if err != nil { // a node that has left may still tell clients where the cluster has gone
		c, err = admit(f.LastWith(key.Public()), key.Public(), path, der)
	}
	if err != nil {
		return nil, err
	}
	m := &cluster.Member{File: f, Key: key, Credential: c.Credential, Badge: c.Badge, Certificate: c.Certificate}
	if c.Role.IsClient() {
		files, err := loadTrust(dir, f)
		if err != nil {
			return nil, err
		}
		if dir, err = filepath.Abs(dir); err != nil {
			return nil, err
		}
		m.Trust = cluster.NewTrust(files)
		m.Trust.Save = func(files []*cluster.File) error { return saveTrust(dir, files) }
		m.Renewals = &cluster.Renewals{Load: (&renewals{member: m, dir: dir, last: der}).load}
		if f != given {
			_ = m.SaveTrust() // a profile that cannot be written works all the same
		}
	}
	return m, nil
}

// profilesIn helps whoever has given a local cluster's directory for one of its members'.
func profilesIn(dir string) string {
	var names []string
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if _, err := os.Stat(filepath.Join(dir, e.Name(), cluster.CertificateName)); err == nil {
			names = append(names, e.Name())
		}
	}
	if len(names) == 0 {
		return ""
	}
	return "\nThese directories in it are: " + strings.Join(names, ", ")
}

// Issue writes the public part of a profile into dir: the cluster file, and
// the certificate that gives key its role.
func Issue(f *cluster.File, dir string, owner sig.Signer, key sig.PublicKey, role cluster.Role) error {
	return IssueNamed(f, dir, owner, key, role, "", cluster.Rights{})
}

// IssueNamed is Issue that also gives a client a name and limits.
func IssueNamed(f *cluster.File, dir string, owner sig.Signer, key sig.PublicKey, role cluster.Role, name string, rights cluster.Rights) error {
	signed, err := Sign(f, owner, key, role, name, rights)
	if err != nil {
		return err
	}
	return signed.Save(dir)
}

// Signed is the public part of a profile, which has yet to be written. A command that makes several signs
// them all first, since the owner's signing command may refuse any.
type Signed struct {
	file *cluster.File
	role cluster.Role
	der  []byte
}

// Sign is the first half of IssueNamed.
func Sign(f *cluster.File, owner sig.Signer, key sig.PublicKey, role cluster.Role, name string, rights cluster.Rights) (Signed, error) {
	if err := mayIssue(f, owner, key, role, name, rights); err != nil {
		return Signed{}, err
	}
	der, err := cluster.Certify(owner, f.EnrolWithin(owner, key, role, rights), f.Name(owner, key, name))
	return Signed{f, role, der}, err
}

func mayIssue(f *cluster.File, owner sig.Signer, key sig.PublicKey, role cluster.Role, name string, rights cluster.Rights) error {
	if err := rights.Suit(role); err != nil {
		return err
	}
	switch listed := f.ServerRole(key); {
	case owner.Public() != f.Owner:
		return fmt.Errorf("the cluster's owner is %s, not %s", f.Owner, owner.Public())
	case len(name) > cluster.MaxClientName || !utf8.ValidString(name):
		return fmt.Errorf("a client's name must be UTF-8, of at most %d bytes", cluster.MaxClientName)
	case !key.Sound():
		return cluster.ErrUnsound
	case key == f.Owner:
		return errors.New("the owner's key stays offline and cannot be enrolled; make another with `lockledger keygen`")
	case listed != 0 && listed != role:
		return fmt.Errorf("the key %s belongs to a %s", key, listed)
	case listed == 0 && !role.IsClient():
		return fmt.Errorf("the cluster file lists no %s with the key %s", role, key)
	}
	return nil
}

// Save is the second half.
func (s Signed) Save(dir string) error {
	f := s.file
	if err := durable.MakeDir(dir); err != nil {
		return err
	}
	// A client that is renewed in place may have learned a later file than the owner has recorded.
	if own, err := Load(filepath.Join(dir, cluster.FileName)); err != nil || !s.role.IsClient() || !own.Includes(f) {
		if err := Save(f, filepath.Join(dir, cluster.FileName)); err != nil {
			return err
		}
	}
	text := pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: s.der})
	return durable.WriteFile(filepath.Join(dir, cluster.CertificateName), text, 0o644)
}

// SaveKey writes key into dir, for this user alone. It never replaces a key, or stands beside a signing command.
func SaveKey(dir string, key *sig.PrivateKey) error {
	if hasSigner(dir) {
		return fmt.Errorf("%s: %w", OwnerPath(dir), fs.ErrExist)
	}
	der, err := x509.MarshalPKCS8PrivateKey(key.Standard())
	if err != nil {
		return err
	}
	if err := durable.MakeDir(dir); err != nil {
		return err
	}
	w, err := os.OpenFile(filepath.Join(dir, cluster.KeyName), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(pem.Encode(w, &pem.Block{Type: keyBlock, Bytes: der}), w.Sync(), w.Close(), durable.SyncName(w.Name()))
}

// LoadKey reads the private key in dir.
func LoadKey(dir string) (*sig.PrivateKey, error) {
	path := filepath.Join(dir, cluster.KeyName)
	info, err := os.Stat(path)
	if err != nil && hasSigner(dir) {
		return nil, fmt.Errorf("the key of %s is held elsewhere, so only the owner's commands can use it: %w", dir, err)
	} else if err != nil {
		return nil, err
	}
	if info.Mode()&0o006 != 0 {
		return nil, fmt.Errorf("%s is open to every user of this machine; run chmod 600 on it", path)
	}
	der, err := readPEM(path, keyBlock)
	if err != nil {
		return nil, err
	}
	parsed, err := x509.ParsePKCS8PrivateKey(der)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("%s is not an Ed25519 key; make one with `lockledger keygen`", path)
	}
	return sig.NewPrivateKey([32]byte(key.Seed())), nil
}

func readPEM(path, kind string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(bytes.TrimPrefix(text, []byte("\ufeff")))
	if block == nil || block.Type != kind {
		return nil, fmt.Errorf("%s does not hold a %s in PEM form", path, kind)
	}
	return block.Bytes, nil
}

// Save replaces the file at path in one step.
func Save(f *cluster.File, path string) error {
	text, err := f.Marshal()
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o644)
}

// Load reads and checks the cluster file at path.
func Load(path string) (*cluster.File, error) {
	r, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	text, err := io.ReadAll(io.LimitReader(r, cluster.MaxFileBytes+1))
	if err != nil {
		return nil, err
	}
	f, err := cluster.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}
