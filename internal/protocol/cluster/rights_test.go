package cluster_test

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestACertificateCarriesItsRightsUnderTheOwnersSignature(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 1)
	rights, _ := cluster.NewRights([]string{"rates/"}, []string{"bank-7/"}, 5)
	der, _ := x.Limited(cluster.Worker, 0, rights).Certificate()
	admit := func(der []byte) (cluster.Credential, error) {
		cert, err := x509.ParseCertificate(der)
		if err != nil {
			t.Fatal(err)
		}
		return x.File.Admit(cert)
	}
	c, err := admit(der)
	if err != nil || c.Rights != rights {
		t.Fatalf("it comes back as %+v, %v", c, err)
	}
	if c.Rights = (cluster.Rights{}); x.File.Enrolled(c) {
		t.Error("the credential counts without its rights")
	}
	if _, err := admit(bytes.Replace(der, fmt.Appendf(nil, "%x", "bank-7"), fmt.Appendf(nil, "%x", "bank-9"), 1)); !errors.Is(err, cluster.ErrForeign) {
		t.Errorf("with another prefix it gives %v", err)
	}
}

func FuzzRightsHaveOneEncoding(f *testing.F) {
	rights, _ := cluster.NewRights([]string{"", "a"}, []string{"b"}, 5)
	f.Add(codec.Append(nil, &rights))
	f.Add(make([]byte, 10))
	f.Add([]byte("\x02\x00\x00\x00\x01a\x00\x00\x00\x01a\x00\x00\x00\x00\x00\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, b []byte) {
		var r cluster.Rights
		if codec.Decode(b, &r) == nil && (r.IsZero() || !bytes.Equal(codec.Append(nil, &r), b) || len(b) > r.Size()) {
			t.Errorf("%q is accepted", b)
		}
	})
}

func BenchmarkReads(b *testing.B) {
	rights, _ := cluster.NewRights([]string{"rates/"}, []string{"bank-7/"}, 5)
	name := []byte("bank-7/account/1234567")
	for b.Loop() {
		rights.Reads(name)
	}
}
