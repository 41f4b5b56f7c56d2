package profiles

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// ServerTLS returns the configuration of a listener that admits members only.
func ServerTLS(m *cluster.Member) (*tls.Config, error) {
	return tlsConfig(m, func(cluster.Credential) error { return nil })
}

// ClientTLS returns the configuration for dialling the server with this key.
func ClientTLS(m *cluster.Member, server sig.PublicKey) (*tls.Config, error) {
	config, err := tlsConfig(m, func(c cluster.Credential) error {
		if c.Key != server {
			return fmt.Errorf("the server has the key %s, but the cluster file says %s", c.Key, server)
		}
		return nil
	})
	if err == nil && m.Credential.Role >= cluster.Operator {
		ClaimStaff(config)
	}
	return config, err
}

// GuestTLS returns the configuration for dialling a client that serves others, as an agent does. The provider has a gateway's key, and must not pose as one with it.
func GuestTLS(m *cluster.Member, accept func(cluster.Credential) error) (*tls.Config, error) {
	return tlsConfig(m, func(c cluster.Credential) error {
		if !c.Role.IsClient() || c.Role == cluster.Gateway {
			return fmt.Errorf("a %s answers there, not an agent or an archive", c.Role)
		}
		return accept(c)
	})
}

// AgentTLS is GuestTLS for dialling an agent, which must have been enrolled as one. It tells met the agent's key.
func AgentTLS(m *cluster.Member, met func(sig.PublicKey)) (*tls.Config, error) {
	config, err := GuestTLS(m, func(c cluster.Credential) error { met(c.Key); return nil })
	if err != nil || !wire.NamedAgents.In(m.File.MaxRules()) {
		return config, err
	}
	isClient := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := isClient(state); err != nil || cluster.IsAgentsName(cluster.BadgeIn(state.PeerCertificates[0]).Name) {
			return err
		}
		return errors.New("its certificate is not an agent's, which has the name " + cluster.AgentsName)
	}
	return config, nil
}

// staff is how nodes, gateways and operators announce themselves. No server agrees to it as a protocol.
const staff = "lockledger-staff"

// ClaimStaff has a dialler's handshake wait among those of nodes and operators. It gains nothing else.
func ClaimStaff(config *tls.Config) { config.NextProtos = []string{staff} }

// ClaimsStaff reports whether a dialler says that it is a node or an operator, which it has yet to prove.
func ClaimsStaff(hello *tls.ClientHelloInfo) bool {
	return slices.Contains(hello.SupportedProtos, staff)
}

func tlsConfig(m *cluster.Member, expect func(cluster.Credential) error) (*tls.Config, error) {
	if m.Certificate == nil {
		return nil, errors.New("this member has no certificate")
	}
	der, err := m.Current().Certificate()
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: m.Key.Standard()}},
		// The check of host names and dates gives way to one of keys. TLS
		// still demands a certificate, and proof that the peer holds its key.
		InsecureSkipVerify: true, //nolint:gosec // see above
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			c, err := m.File.Admit(state.PeerCertificates[0])
			if err != nil {
				return err
			}
			return expect(c)
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

// PeerOf returns the credential of the other end, after a handshake under
// ServerTLS or ClientTLS has checked it.
func PeerOf(conn *tls.Conn) (cluster.Credential, error) {
	state := conn.ConnectionState()
	if !state.HandshakeComplete {
		return cluster.Credential{}, errors.New("the handshake is not complete")
	}
	return cluster.Unchecked(state.PeerCertificates[0])
}
