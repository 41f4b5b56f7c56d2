package profiles

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// admit checks that the certificate which was read from path is a member's, and for this key.
func admit(f *cluster.File, key sig.PublicKey, path string, der []byte) (*cluster.Issued, error) {
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	c, err := f.Admit(cert)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if c.Key != key {
		return nil, fmt.Errorf("%s is for the key %s, but the key beside it is %s", path, c.Key, key)
	}
	return &cluster.Issued{Credential: c, Badge: cluster.BadgeIn(cert), Certificate: func() ([]byte, error) { return der, nil }}, nil
}

// renewals reads a running client's certificate again.
type renewals struct {
	member *cluster.Member
	dir    string
	last   []byte // that it has accepted
}

func (r *renewals) load() (*cluster.Issued, error) {
	m, path := r.member, filepath.Join(r.dir, cluster.CertificateName)
	der, err := readPEM(path, certificateBlock)
	if err != nil || bytes.Equal(der, r.last) {
		return nil, err
	}
	next, err := admit(m.Newest().File, m.Credential.Key, path, der)
	if err != nil {
		// An idle client may not have heard of a new owner, whose cluster file comes with the certificate.
		if f, unread := Load(filepath.Join(r.dir, cluster.FileName)); unread == nil && f.Includes(m.Newest().File) {
			next, err = admit(f, m.Credential.Key, path, der)
		}
	}
	if err != nil {
		return nil, err
	} else if next.Role != m.Credential.Role {
		return nil, fmt.Errorf("%s is now a %s's, and a change of role needs a restart", path, next.Role)
	}
	// Both are judged by this machine's clock, so one that is far ahead refuses no renewal.
	if now := time.Now().UnixNano(); next.Rights.ExpiredAt(now) && !m.Rights().ExpiredAt(now) {
		return nil, fmt.Errorf("%s has expired", path)
	}
	r.last = der
	return next, nil
}

// Certifies reports whether dir holds a certificate that an owner of this cluster has made for the key.
func Certifies(dir string, f *cluster.File, key sig.PublicKey) bool {
	der, err := readPEM(filepath.Join(dir, cluster.CertificateName), certificateBlock)
	if err == nil {
		_, err = admit(f, key, dir, der)
	}
	return err == nil
}
