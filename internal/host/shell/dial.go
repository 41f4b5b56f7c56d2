package shell

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// After the TLS handshake the dialler sends the protocol's version and the
// shard, 16 bits each, and the server answers with one byte.
const (
	protocolVersion = 2
	preambleBytes   = 4

	connectTimeout   = 2 * time.Second
	handshakeTimeout = 5 * time.Second
)

// ErrDenied means that a server turned down this member's certificate or role.
var ErrDenied = errors.New("the server does not admit this member")

// ErrBusy means that a server is up, but turned the handshake away.
var ErrBusy = errors.New("too many handshakes are waiting")

// ErrVersion means that the two ends were built for different formats.
var ErrVersion = fmt.Errorf("the two ends speak different protocols, and this one has version %d; "+
	"rebuild a client with the cluster's release of lockledger, or run `lockledger upgrade` on a cluster of format 1", protocolVersion)

type answer byte

const (
	welcome answer = iota
	wrongVersion
	wrongShard
	wrongRole
	crowded
	noMemory
)

func (a answer) err() error {
	switch a {
	case welcome:
		return nil
	case wrongVersion:
		return ErrVersion
	case wrongShard:
		return errors.New("the server is not running that shard")
	case wrongRole:
		return fmt.Errorf("%w in that role for that shard", ErrDenied)
	case crowded:
		return errors.New("the server is at its limit of open files")
	case noMemory:
		return errors.New("the server has no memory for another client")
	}
	return fmt.Errorf("the server refused with code %d", a)
}

// Dial connects to one server of a shard. The context bounds only the dial.
func Dial(ctx context.Context, member *cluster.Member, shard uint16, peer core.Peer) (*Conn, error) {
	return DialHeard(ctx, member, shard, peer, 0)
}

// DialHeard is Dial for a caller that reads only when it is owed an answer. The dial, and
// each Receive, fails once the server has sent nothing for as long as silence, unless that is zero.
func DialHeard(ctx context.Context, member *cluster.Member, shard uint16, peer core.Peer, silence time.Duration) (*Conn, error) {
	return dial(ctx, member, shard, peer, silence, 0)
}

func dial(ctx context.Context, member *cluster.Member, shard uint16, peer core.Peer, silence, lease time.Duration) (*Conn, error) {
	var servers []cluster.Node
	switch {
	case int(shard) >= len(member.File.Shards):
	case peer.Role == cluster.Witness:
		servers = member.File.Shards[shard].Witnesses
	case peer.Role == cluster.Coordinator:
		servers = member.File.Coordinators
	}
	if peer.N < 0 || peer.N >= len(servers) {
		return nil, fmt.Errorf("the cluster has no %s %d for shard %d", peer.Role, peer.N, shard)
	}
	server := servers[peer.N]
	config, err := profiles.ClientTLS(member, server.Key)
	if err != nil {
		return nil, err
	}
	raw, err := connectTCP(ctx, member.Credential.Role, server.Address, silence, lease)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", server.Name, err)
	}
	s := newSocket(raw)
	s.silence = silence
	t := tls.Client(s, config)
	if err := handshake(ctx, raw, func() error { return greet(t, shard) }); err != nil {
		return nil, fmt.Errorf("%s at %s: %w", server.Name, server.Address, err)
	}
	return newConn(t, s, member.Credential.Role, peer.Role), nil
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

func greet(t *tls.Conn, shard uint16) error {
	preamble := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, protocolVersion), shard)
	if _, err := t.Write(preamble); err != nil {
		// That is how crypto/tls answers for a server that will not take up a hello.
		if alert(err) == "tls: internal error" {
			return ErrBusy
		}
		return err
	}
	var reply [1]byte
	if _, err := io.ReadFull(t, reply[:]); err != nil {
		// In TLS 1.3 the verdict on our certificate comes with the first read.
		if alert(err) != "" {
			return fmt.Errorf("%w: %w", ErrDenied, err)
		}
		return err
	}
	return answer(reply[0]).err()
}

// alert is the text of the peer's TLS alert, if err is one. The package exports no type for them.
func alert(err error) string {
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "remote error" {
		return op.Err.Error()
	}
	return ""
}
