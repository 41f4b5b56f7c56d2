package shell

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"

	"github.com/lockledger/lockledger/internal/base/build"
)

// This file is the greeting that follows the TLS handshake. Its layout is the same in
// all later releases, so that any two can tell each other who they are:
//
//	dialler: u16 protocol, u16 shard, u8 length, version
//	server:  u8 answer, and after otherProtocol: u16 protocol, u8 length, version
//
// Before protocol 3, a dialler sent only the first two fields, and a server only the first.

const (
	// protocol rises with every change to the messages or the rules. Only ends with the same one talk.
	protocol = 5
	// firstNamed is the first protocol whose ends give their version.
	firstNamed = 3
)

// ErrDenied means that a server turned down this member's certificate or role.
var ErrDenied = errors.New("the server does not admit this member")

// ErrBusy means that a server is up, but turned the handshake away.
var ErrBusy = errors.New("too many handshakes are waiting")

// ErrVersion means that the two ends are of releases that cannot talk to each other.
var ErrVersion = errors.New("the releases differ")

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

// release is what one end of a link says that it runs.
type release struct {
	protocol uint16
	version  string
}

var (
	thisRelease = release{protocol, build.Version}
	// unnamedRelease stands for any that is from before firstNamed.
	unnamedRelease = release{firstNamed - 1, "0.3.0 or earlier"}

	plainVersion = regexp.MustCompile(`^[0-9A-Za-z.+-]{1,32}$`)
)

func appendVersion(b []byte, version string) []byte {
	return append(append(b, byte(len(version))), version...)
}

// readVersion returns text that is safe to print, whatever the peer sends.
func readVersion(r io.Reader) (string, error) {
	var length [1]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return "", err
	}
	version := make([]byte, length[0])
	if _, err := io.ReadFull(r, version); err != nil {
		return "", err
	}
	if !plainVersion.Match(version) {
		return "of an unknown version", nil
	}
	return string(version), nil
}

// serverDiffers tells a dialler what to do about a server of this release.
func (r release) serverDiffers() error {
	todo := "Upgrade the cluster first, as docs/upgrade.md says"
	if r.protocol > protocol {
		todo = "Install or rebuild this program with that release"
	}
	return fmt.Errorf("%w: the server runs lockledger %s, and this program %s. %s", ErrVersion, r.version, build.Version, todo)
}

// diallerDiffers tells a server's operator what to do about a dialler of this release.
func (r release) diallerDiffers() error {
	todo := "Install or rebuild that program with this release"
	if r.protocol > protocol {
		todo = "Upgrade this node, as docs/upgrade.md says"
	}
	return fmt.Errorf("%w: the peer runs lockledger %s, and this node %s. %s", ErrVersion, r.version, build.Version, todo)
}

// greet is the dialler's half of the greeting.
func greet(t *tls.Conn, shard uint16) error {
	hello := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, protocol), shard)
	if _, err := t.Write(appendVersion(hello, build.Version)); err != nil {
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
		return readRefuser(t).serverDiffers()
	}
	return answer(reply[0]).err()
}

// readRefuser reads what follows otherProtocol. A server from before firstNamed just hangs up.
func readRefuser(r io.Reader) release {
	var server release
	err := binary.Read(r, binary.BigEndian, &server.protocol)
	if err == nil {
		server.version, err = readVersion(r)
	}
	if err != nil {
		return unnamedRelease
	}
	return server
}

// readGreeting returns who has dialled, and for which shard.
func readGreeting(r io.Reader) (dialler release, shard uint16, err error) {
	var head [4]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return dialler, 0, err
	}
	if dialler.protocol = binary.BigEndian.Uint16(head[:]); dialler.protocol < firstNamed {
		return unnamedRelease, 0, nil
	}
	dialler.version, err = readVersion(r)
	return dialler, binary.BigEndian.Uint16(head[2:]), err
}

// refusal is what a server of this release answers to a dialler of another protocol.
func (r release) refusal() []byte {
	return appendVersion(binary.BigEndian.AppendUint16([]byte{byte(otherProtocol)}, r.protocol), r.version)
}

// alert is the text of the peer's TLS alert, if err is one. The package exports no type for them.
func alert(err error) string {
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "remote error" {
		return op.Err.Error()
	}
	return ""
}
