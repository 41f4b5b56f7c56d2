package profiles

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// meet returns what the server learned of the client, and either side's error.
func meet(t *testing.T, client, server *cluster.Member, expected sig.PublicKey, adjust func(*tls.Config)) (cluster.Credential, error) {
	t.Helper()
	clientConfig, err1 := ClientTLS(client, expected)
	serverConfig, err2 := ServerTLS(server)
	l, err3 := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(err1, err2, err3); err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if adjust != nil {
		adjust(clientConfig)
		adjust(serverConfig)
	}
	a, err1 := net.Dial("tcp", l.Addr().String())
	b, err2 := l.Accept()
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	defer b.Close()
	dialled := make(chan error)
	go func() { dialled <- tls.Client(a, clientConfig).Handshake() }()
	accepted := tls.Server(b, serverConfig)
	if err := errors.Join(accepted.Handshake(), <-dialled); err != nil {
		return cluster.Credential{}, err
	}
	return PeerOf(accepted)
}

func TestMembersMeetWhateverTheirClocksSay(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 1)
	server := x.Witness(0)
	for i, m := range []*cluster.Member{x.Client(cluster.Reader, 0), x.Client(cluster.Worker, 0), x.Client(cluster.Operator, 0), x.Coordinator(0), x.Witness(1)} {
		got, err := meet(t, m, server, server.Key.Public(), func(c *tls.Config) {
			c.Time = func() time.Time { return time.Date(1900+3000*i, 1, 1, 0, 0, 0, 0, time.UTC) }
		})
		if err != nil || got != m.Credential {
			t.Errorf("%s: got %v, %v", m.Credential.Role, got, err)
		}
	}
}

// posing is m with a certificate that signer made for the credential.
func posing(m *cluster.Member, signer *sig.PrivateKey, c cluster.Credential) *cluster.Member {
	return &cluster.Member{File: m.File, Key: m.Key, Certificate: func() ([]byte, error) { return cluster.Certify(signer, c, cluster.Badge{}) }}
}

func TestImpostorsGetNowhere(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 1)
	server, worker := x.Witness(0), x.Client(cluster.Worker, 0)
	key := worker.Key.Public()
	promoted := worker.Credential
	promoted.Role = cluster.Operator
	sibling := *x.File // as after a restore: the same owner, another cluster
	sibling.ID[0]++

	for _, c := range []struct {
		client *cluster.Member
		want   string
	}{
		{posing(worker, worker.Key, x.File.Enrol(worker.Key, key, cluster.Worker)), "not made by this cluster's owner"},
		{posing(worker, worker.Key, worker.Credential), "not made by this cluster's owner"},
		{posing(worker, x.Owner, promoted), "not made by this cluster's owner"},
		{posing(worker, x.Owner, sibling.Enrol(x.Owner, key, cluster.Worker)), "not made by this cluster's owner"},
		{posing(worker, x.Owner, x.File.Enrol(x.Owner, key, cluster.Witness)), "lists no witness"},
		{posing(worker, x.Owner, x.Witness(1).Credential), "invalid signature"},
	} {
		_, err := meet(t, c.client, server, server.Key.Public(), nil)
		wantError(t, err, c.want)
	}
	for _, other := range []*cluster.Member{worker, x.Witness(1), x.Coordinator(0)} {
		_, err := meet(t, worker, other, server.Key.Public(), nil)
		wantError(t, err, "but the cluster file says")
	}
	_, err := meet(t, worker, server, server.Key.Public(), func(c *tls.Config) {
		c.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &tls.Certificate{}, nil }
	})
	wantError(t, err, "didn't provide a certificate")
}

func TestProfileRoundTrip(t *testing.T) {
	x, dir, key := cluster.Generate(1, 3, 1, 1), t.TempDir(), sig.GenerateKey()
	if err := errors.Join(SaveKey(dir, key), Issue(x.File, dir, x.Owner, key.Public(), cluster.Reader)); err != nil {
		t.Fatal(err)
	}
	if err := SaveKey(dir, sig.GenerateKey()); !errors.Is(err, os.ErrExist) {
		t.Errorf("saving a second key: %v", err)
	}
	if info, err := os.Stat(filepath.Join(dir, cluster.KeyName)); err != nil || info.Mode() != 0o600 {
		t.Errorf("the key file: %v, %v", info, err)
	}
	m, err := LoadMember(dir)
	if err != nil {
		t.Fatal(err)
	}
	got, err := meet(t, m, x.Witness(0), x.Witness(0).Key.Public(), nil)
	if err != nil || got != x.File.Enrol(x.Owner, key.Public(), cluster.Reader) {
		t.Errorf("got %v, %v", got, err)
	}
}

func FuzzAdmit(f *testing.F) {
	x := cluster.Generate(1, 3, 1, 1)
	worker := x.Client(cluster.Worker, 0)
	der, err := worker.Certificate()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(der)
	f.Fuzz(func(t *testing.T, der []byte) {
		cert, err := x509.ParseCertificate(der)
		if err != nil {
			return
		}
		if c, err := x.File.Admit(cert); err == nil && c != worker.Credential {
			t.Fatalf("admitted %v", c)
		}
	})
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}
