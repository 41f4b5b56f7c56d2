package local

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/loopback"
	"github.com/lockledger/lockledger/internal/tools/ownerdir"
)

// Ports come from below the range that Linux and macOS give to outgoing
// connections, any of which could otherwise take the port of a stopped node.
const (
	lowestPort  = 10000
	highestPort = 16383 // some hosts start that range at 16384
)

// OwnerDir is where in a local cluster the owner keeps its key.
const OwnerDir = "owner"

type identity struct {
	name string
	role cluster.Role
	key  *sig.PrivateKey
}

// Create makes a new cluster in dir, and starts nothing.
func Create(dir string, o Options) error {
	return CreateAs(dir, o, sig.GenerateKey(), func(*cluster.File) error { return nil })
}

// CreateAs is Create for a given owner, who may amend the cluster file before signing it.
func CreateAs(dir string, o Options, owner *sig.PrivateKey, amend func(*cluster.File) error) error {
	witnesses, coordinators, shards := cmp.Or(o.Witnesses, 5), cmp.Or(o.Coordinators, 2), cmp.Or(o.Shards, 1)
	if err := cluster.CheckSize(witnesses, coordinators, shards); err != nil {
		return err
	}
	addresses, err := freeAddresses(loopback.NewHost(), witnesses+coordinators)
	if err != nil {
		return err
	}
	var members []identity
	server := func(role cluster.Role, n int) cluster.Node {
		m := identity{cluster.NodeName(role, n), role, sig.GenerateKey()}
		members = append(members, m)
		return cluster.Node{Name: m.name, Key: m.key.Public(), Address: addresses[len(members)-1]}
	}
	sites := make([][]cluster.Node, witnesses)
	for n := range sites {
		sites[n] = []cluster.Node{server(cluster.Witness, n)}
	}
	leaders := make([]cluster.Node, coordinators)
	for n := range leaders {
		leaders[n] = server(cluster.Coordinator, n)
	}
	for _, role := range clientRoles {
		members = append(members, identity{role.String(), role, sig.GenerateKey()})
	}
	f := cluster.New(leaders, sites, shards)
	f.Retention, f.Tolerance = cmp.Or(o.Retention, f.Retention), cmp.Or(o.Tolerance, f.Tolerance)
	if err := amend(f); err != nil {
		return err
	}
	f.Sign(owner)
	return write(dir, f, owner, members)
}

func write(dir string, f *cluster.File, owner *sig.PrivateKey, members []identity) error {
	names := []string{cluster.FileName, OwnerDir}
	for _, m := range members {
		names = append(names, m.name)
	}
	for _, name := range names {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return fmt.Errorf("cannot make a new cluster in %s, which already holds %s; choose another directory", dir, name)
		}
	}
	if err := profiles.SaveKey(filepath.Join(dir, OwnerDir), owner); err != nil {
		return err
	}
	if err := profiles.Save(f, filepath.Join(dir, OwnerDir, cluster.FileName)); err != nil {
		return err
	}
	for _, m := range members {
		if err := m.write(filepath.Join(dir, m.name), f, owner); err != nil {
			return err
		}
	}
	if err := noteRoles(dir, f); err != nil {
		return err
	}
	// Last, so that a cluster that was only half made is never reopened.
	return profiles.Save(f, filepath.Join(dir, cluster.FileName))
}

// noteRoles tells the owner of the clients that came with the cluster, unless it knows them or either has been taken elsewhere.
func noteRoles(dir string, f *cluster.File) error {
	owner := filepath.Join(dir, OwnerDir)
	for _, role := range clientRoles {
		m, err := profiles.LoadMember(filepath.Join(dir, role.String()))
		if err != nil || !hasKey(owner) {
			continue
		}
		notes, err := ownerdir.Enrolments(owner, f, m.Credential.Key)
		if err == nil && len(notes) == 0 {
			err = ownerdir.NoteEnrolment(owner, f, m.Credential.Key, noteOf(m.Credential, f))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// noteOf keeps the credential's limits, since a renewal copies them from the note.
func noteOf(c cluster.Credential, f *cluster.File) ownerdir.Enrolment {
	e := ownerdir.Enrolment{Role: c.Role.String(), Issuer: f.Owner, Serial: c.Rights.Serial()}
	if e.Read, e.Write = c.Rights.Prefixes(); c.Rights.Expires() != 0 {
		e.Issued, e.Expires = time.Now().UTC(), time.Unix(0, c.Rights.Expires()).UTC()
	}
	return e
}

func hasKey(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, cluster.KeyName))
	return err == nil
}

// Move puts a cluster that is not running into another directory of its file system. Its cluster file goes last, as it was made.
func Move(from, to string) error {
	entries, err := os.ReadDir(from)
	move := func(name string) {
		if err == nil {
			err = os.Rename(filepath.Join(from, name), filepath.Join(to, name))
		}
		if err == nil {
			err = durable.SyncName(filepath.Join(to, name))
		}
	}
	for _, e := range entries {
		if e.Name() != cluster.FileName {
			move(e.Name())
		}
	}
	move(cluster.FileName)
	return err
}

func (m identity) write(dir string, f *cluster.File, owner *sig.PrivateKey) error {
	if err := profiles.SaveKey(dir, m.key); err != nil {
		return err
	}
	if err := profiles.Issue(f, dir, owner, m.key.Public(), m.role); err != nil {
		return err
	}
	switch m.role {
	case cluster.Witness:
		return node.InitWitness(dir)
	case cluster.Coordinator:
		return os.Mkdir(filepath.Join(dir, "data"), 0o700)
	}
	return nil
}

var (
	reservedMu sync.Mutex
	reserved   []net.PacketConn // kept until the process ends
)

// reserve keeps a port from other local clusters on the same address. A TCP
// port looks free until its node has started, and again whenever that is down, so
// it holds the UDP port of the same number.
func reserve(address string) error {
	udp, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	tcp, err := net.Listen("tcp", address)
	if err != nil {
		return errors.Join(err, udp.Close())
	}
	reservedMu.Lock()
	defer reservedMu.Unlock()
	reserved = append(reserved, udp)
	return tcp.Close()
}

func freeAddresses(host string, n int) ([]string, error) {
	var (
		addresses []string
		busy      error
	)
	for range 10 * n {
		address := fmt.Sprintf("%s:%d", host, lowestPort+rand.IntN(highestPort-lowestPort+1))
		if err := reserve(address); err != nil {
			busy = err
			continue
		}
		addresses = append(addresses, address)
		if len(addresses) == n {
			return addresses, nil
		}
	}
	return nil, errors.Join(errors.New("found too few free ports on loopback"), busy)
}
