package cluster

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// A certificate holds its member's Credential as the URI
// lockledger:ROLE:SIGNATURE, so that one file is all that the owner hands out.
// A credential with limits or a serial ends in :RIGHTS, their encoding in hex.
// If the member has a name, that is the common name, and the URI's query is the owner's signature for its Badge.
const credentialScheme = "lockledger"

// Certify makes the X.509 certificate for a credential. Its own dates allow all times, because
// a node's clock may be wrong. A client's expiry is among its Rights, where the lock rules can see it.
func Certify(owner sig.Signer, c Credential, b Badge) ([]byte, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: c.Key.String(), OrganizationalUnit: []string{c.Role.String()}},
		NotBefore:   time.Unix(0, 0),
		NotAfter:    time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // RFC 5280: no expiry
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
		URIs:        []*url.URL{{Scheme: credentialScheme, Opaque: fmt.Sprintf("%s:%x", c.Role, c.Signature[:])}},
	}
	if c.Rights != (Rights{}) {
		template.URIs[0].Opaque += fmt.Sprintf(":%x", codec.Append(nil, &c.Rights))
	}
	if b.Name != "" {
		template.Subject.CommonName, template.URIs[0].RawQuery = b.Name, fmt.Sprintf("%x", b.Signature[:])
	}
	issuer := &x509.Certificate{Subject: pkix.Name{CommonName: owner.Public().String()}}
	return x509.CreateCertificate(rand.Reader, template, issuer, ed25519.PublicKey(c.Key[:]), owner.Certifier())
}

// Unchecked returns what a certificate says, whoever signed it.
func Unchecked(cert *x509.Certificate) (Credential, error) {
	key, ok := cert.PublicKey.(ed25519.PublicKey)
	if !ok || len(cert.URIs) != 1 || cert.URIs[0].Scheme != credentialScheme {
		return Credential{}, errors.New("not a lockledger certificate")
	}
	name, rest, _ := strings.Cut(cert.URIs[0].Opaque, ":")
	signature, rights, limited := strings.Cut(rest, ":")
	role, err := ParseRole(name)
	c := Credential{Key: sig.PublicKey(key), Role: role}
	if limited {
		encoded, notHex := hex.DecodeString(rights)
		err = errors.Join(err, notHex, codec.Decode(encoded, &c.Rights))
	}
	return c, errors.Join(err, c.Rights.Suit(role), c.Signature.UnmarshalText([]byte(signature)))
}

// BadgeIn returns the name in a certificate, if it has one.
func BadgeIn(cert *x509.Certificate) (b Badge) {
	if len(cert.URIs) == 1 && b.Signature.UnmarshalText([]byte(cert.URIs[0].RawQuery)) == nil {
		b.Name = cert.Subject.CommonName
	}
	return b
}

// ErrForeign refuses a certificate from outside the cluster.
var ErrForeign = errors.New("the certificate was not made by this cluster's owner for this cluster")

// ErrRetired refuses a client's certificate from a former owner that is no longer an issuer.
var ErrRetired = errors.New("the certificate is from an owner's key that has been retired; ask the owner for a new one")

// Admit returns the credential in a certificate, if it is that of a member.
func (f *File) Admit(cert *x509.Certificate) (Credential, error) {
	c, err := Unchecked(cert)
	if err != nil {
		return Credential{}, err
	}
	issuer, counts := f.Issuer(c)
	if !counts {
		if _, former := c.signer(f.ID, f.Owners()); former {
			return Credential{}, ErrRetired
		}
	}
	if !counts || !ed25519.Verify(issuer[:], cert.RawTBSCertificate, cert.Signature) {
		return Credential{}, ErrForeign
	}
	if !c.Role.IsClient() && f.ServerRole(c.Key) != c.Role {
		return Credential{}, fmt.Errorf("version %d of the cluster file lists no %s with the key %s", f.Version, c.Role, c.Key)
	}
	return c, nil
}

// ServerRole returns the role in which the file lists key, or zero.
func (f *File) ServerRole(key sig.PublicKey) Role {
	if f.Coordinator(key) >= 0 {
		return Coordinator
	}
	for i := range f.Shards {
		if f.Shards[i].Witness(key) >= 0 {
			return Witness
		}
	}
	return 0
}
