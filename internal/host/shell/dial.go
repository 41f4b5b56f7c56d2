package shell

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

const (
	connectTimeout   = 2 * time.Second
	handshakeTimeout = 5 * time.Second
)

// Dial connects to one server of a shard. The context bounds only the dial.
func Dial(ctx context.Context, member *cluster.Member, shard uint16, peer core.Peer) (*Conn, error) {
	return DialHeard(ctx, member, shard, peer, 0)
}

// DialHeard is Dial for a caller that reads only when it is owed an answer. The dial, and
// each Receive, fails once the server has sent nothing for as long as silence, unless that is zero.
func DialHeard(ctx context.Context, member *cluster.Member, shard uint16, peer core.Peer, silence time.Duration) (*Conn, error) {
	to, listed := targetOf(rosterOf(member, shard), shard, peer)
	if !listed {
		return nil, fmt.Errorf("the cluster has no %s %d for shard %d", peer.Role, peer.N, shard)
	}
	_ = member.Refresh() // if the profile's certificate is of no use, the last one may still be
	return dial(ctx, member, to, silence, 0)
}

type pastWorkers struct{}

// PastWorkers has the dials under ctx pass a wave of workers' handshakes, whatever their profile. It is for the few who ask how the cluster is doing.
func PastWorkers(ctx context.Context) context.Context {
	return context.WithValue(ctx, pastWorkers{}, true)
}

// target is a server to dial, as a roster had it.
type target struct {
	cluster.Node
	roster *core.Roster
	peer   core.Peer
	shard  uint16 // the one that the server is asked for
	// anyPrefixes is for a gateway that will be sent no record.
	anyPrefixes bool
}

func targetOf(roster *core.Roster, shard uint16, peer core.Peer) (_ target, listed bool) {
	if peer.Role == core.Abroad {
		shard = uint16(peer.N)
	}
	node, listed := roster.Node(peer)
	return target{Node: node, roster: roster, peer: peer, shard: shard}, listed
}

func dial(ctx context.Context, member *cluster.Member, server target, silence, lease time.Duration) (*Conn, error) {
	config, err := profiles.ClientTLS(member, server.Key)
	if err != nil {
		return nil, err
	}
	if ctx.Value(pastWorkers{}) != nil {
		profiles.ClaimStaff(config)
	}
	explain := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if server.peer.Role == core.Via {
			return server.isGateway(state, member.Rights())
		}
		cert := state.PeerCertificates[0]
		if c, err := cluster.Unchecked(cert); err != nil || c.Key != server.Key {
			return explain(state)
		}
		return server.roster.Admit(cert)
	}
	raw, err := connectTCP(ctx, member.Credential.Role, server.Address, silence, lease)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", server.Name, err)
	}
	s := newSocket(raw)
	s.silence = silence
	t := tls.Client(s, config)
	err = handshake(ctx, raw, func() error {
		err := greet(t, server.shard)
		if errors.Is(err, errRetired) && server.peer.Role == core.Via {
			return takeFarewell(t, server.roster.File.Set())
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s at %s: %w", server.Name, server.Address, err)
	}
	return newConn(t, s, member.Credential.Role, server.peer.Role), nil
}

func connectTCP(ctx context.Context, role cluster.Role, address string, silence, lease time.Duration) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: min(connectTimeout, cmp.Or(silence, connectTimeout)), KeepAliveConfig: keepAlive, Control: dropAfter(deadAfter)}
	if !role.IsClient() {
		dialer.Control = dropAfter(serverDeadAfter)
	}
	conn, err := knownNames.dial(ctx, dialer, address)
	if err != nil || !role.IsClient() || lease == 0 {
		return conn, err
	}
	// Only now does the kernel know the round trip. Before, it would take one of over a second for silence.
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err == nil {
		err = dropAfter(holderDeadAfter(lease))("", "", raw)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// handshake bounds f in time, and closes c unless it succeeds.
func handshake(ctx context.Context, c net.Conn, f func() error) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	disarm := context.AfterFunc(ctx, func() { c.Close() })
	err := f()
	if !disarm() {
		err = fmt.Errorf("no handshake: %w", ctx.Err())
	}
	if err != nil {
		c.Close()
	}
	return err
}
