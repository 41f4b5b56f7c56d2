package shell

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"

	"github.com/lockledger/lockledger/internal/base/build"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file is the greeting that follows the TLS handshake. Its layout is the same in
// all later releases, so that any two can tell each other who they are:
//
//	dialler: u16 the latest rules that it knows, u16 shard, u8 length, release
//	server:  u8 answer, and after otherProtocol: u16 the rules in force, u8 length, release
//
// A server admits any dialler that knows the rules in force, and both then keep to those. Up to 0.5.0
// it admitted only its own number.

// firstNamed is the first number whose ends give their release. Before it, a dialler sent only two fields, and a server one.
const firstNamed = 3

// ErrDenied means that a server turned down this member's certificate or role.
var ErrDenied = errors.New("the server does not admit this member")

// ErrBusy means that a server is up, but turned the handshake away.
var ErrBusy = errors.New("too many handshakes are waiting")

// ErrVersion means that the two ends are of releases that cannot talk to each other.
var ErrVersion = errors.New("the releases differ")

// TurnsAway reports whether a server will not serve this program, for its certificate or its release. No waiting mends a majority's verdict.
func TurnsAway(err error) bool {
	return errors.Is(err, ErrDenied) || errors.Is(err, cluster.ErrLaterRelease)
}

type answer byte

const (
	welcome answer = iota
	otherProtocol
	wrongShard
	wrongRole
	crowded
	noMemory
	retired // see farewell.go
)

func (a answer) err() error {
	switch a {
	case welcome:
		return nil
	case otherProtocol:
		return ErrVersion
	case wrongShard:
		return errors.New("the server is not running that shard")
	case wrongRole:
		return fmt.Errorf("%w in that role for that shard", ErrDenied)
	case retired:
		return errRetired
	case crowded:
		return errors.New("the server is at its limit of open files")
	case noMemory:
		return errors.New("the server has no memory for another client")
	}
	return fmt.Errorf("the server refused with code %d", a)
}

// unnamed stands for any release from before firstNamed.
var unnamed = cluster.Program{Release: "0.3.0 or earlier", Rules: firstNamed - 1}

func appendRelease(b []byte) []byte {
	return append(append(b, byte(len(build.Version))), build.Version...)
}

func readRelease(r io.Reader, rules uint16) (cluster.Program, error) {
	var length [1]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return unnamed, err
	}
	release := make([]byte, length[0])
	if _, err := io.ReadFull(r, release); err != nil {
		return unnamed, err
	}
	return cluster.ProgramOf(string(release), rules), nil
}

// serverDiffers tells a dialler what to do about a server that has refused it, and runs these rules.
func serverDiffers(server cluster.Program) error {
	if server.Rules > cluster.KnownRules {
		return fmt.Errorf("%w: %w", ErrVersion, cluster.ThisProgram.TooOldFor(server.Rules, server.Release))
	}
	return fmt.Errorf("%w: the server runs lockledger %s, and this program %s. Upgrade the cluster first, as docs/upgrade.md says", ErrVersion, server.Release, build.Version)
}

// greet is the dialler's half of the greeting.
func greet(t *tls.Conn, shard uint16) error {
	hello := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, cluster.KnownRules), shard)
	if _, err := t.Write(appendRelease(hello)); err != nil {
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
			return fmt.Errorf("%w, perhaps because the owner's key that enrolled it is retired, or their cluster files differ: %w", ErrDenied, err)
		}
		return err
	}
	if answer(reply[0]) == otherProtocol {
		return serverDiffers(readRefuser(t))
	}
	return answer(reply[0]).err()
}

// readRefuser reads what follows otherProtocol. A server from before firstNamed just hangs up.
func readRefuser(r io.Reader) cluster.Program {
	var rules uint16
	if binary.Read(r, binary.BigEndian, &rules) != nil {
		return unnamed
	}
	server, _ := readRelease(r, rules)
	return server
}

// readGreeting returns who has dialled, and for which shard.
func readGreeting(r io.Reader) (dialler cluster.Program, shard uint16, err error) {
	var head [4]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return dialler, 0, err
	}
	rules := binary.BigEndian.Uint16(head[:])
	if rules < firstNamed {
		return unnamed, 0, nil
	}
	dialler, err = readRelease(r, rules)
	return dialler, binary.BigEndian.Uint16(head[2:]), err
}

// refusal is what a server answers to a dialler that does not know the rules in force.
func refusal(rules uint16) []byte {
	return appendRelease(binary.BigEndian.AppendUint16([]byte{byte(otherProtocol)}, rules))
}

// rulesIn returns those that a dialler must know.
func (s *Shell) rulesIn(shard uint16) uint16 {
	if l := s.loop(shard); l != nil {
		return l.roster.Load().File.MaxRules()
	}
	return s.member.File.MaxRules()
}

// Count implements core.Counter.
func (e *env) Count(but core.Peer) (all core.Census) {
	for _, k := range e.links {
		if k.peer.Role.IsClient() && k.peer != but {
			all.Add(core.Linked{Program: k.dialler.Program, Role: k.peer.Role.String(), Key: k.peer.Key, Links: 1, Host: k.dialler.host})
		}
	}
	return all
}

// Sightings implements core.Counter.
func (e *env) Sightings() *core.Sightings { return &e.shell.Sightings }

// Count is that of the env. It must be called in the core's turn.
func (l *Loop) Count() core.Census { return (*env)(l).Count(core.Peer{}) }

// dialler is the far end of a link that has been accepted.
type dialler struct {
	cluster.Program
	host netip.Addr
}

// HostOf returns the address of a connection's peer, or the zero one if that is not on a network.
func HostOf(c net.Conn) netip.Addr {
	peer, _ := c.RemoteAddr().(*net.TCPAddr)
	return peer.AddrPort().Addr().Unmap()
}

// alert is the text of the peer's TLS alert, if err is one. The package exports no type for them.
func alert(err error) string {
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "remote error" {
		return op.Err.Error()
	}
	return ""
}
