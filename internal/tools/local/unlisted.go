package local

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/ownerdir"
)

// unlisted is a kind of server that the cluster file does not name. A file in the cluster's directory lists their addresses.
type unlisted struct {
	name, list string
	role       cluster.Role
}

var (
	gateways = unlisted{"gateway", GatewaysName, cluster.Gateway}
	agents   = unlisted{"agent", AgentsName, cluster.Worker}
)

func addressesOf(nodes []*Node) (addresses []string) {
	for _, n := range nodes {
		addresses = append(addresses, n.Address)
	}
	return addresses
}

// addUnlisted enrols those that the cluster lacks. The others keep their keys and addresses. If wanted is nil, there are as many as before.
func (c *Cluster) addUnlisted(kind unlisted, wanted *int) (nodes []*Node, _ error) {
	path := filepath.Join(c.dir, kind.list)
	list, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	count := len(profiles.SplitGateways(string(list)))
	if wanted != nil {
		count = *wanted
	}
	for n := range count {
		entry, err := c.unlistedNode(fmt.Sprintf("%s-%d", kind.name, n), kind.role)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", entry.Name, err)
		}
		nodes = append(nodes, newNode(c, kind.role, entry))
	}
	if now := strings.Join(addressesOf(nodes), ","); now != string(list) {
		return nodes, renameio.WriteFile(path, []byte(now), 0o644)
	}
	return nodes, nil
}

func (c *Cluster) unlistedNode(name string, role cluster.Role) (cluster.Node, error) {
	dir := filepath.Join(c.dir, name)
	path := filepath.Join(dir, node.AddressName)
	address, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if address, err = c.enrolUnlisted(dir, role); err == nil {
			err = renameio.WriteFile(path, address, 0o644)
		}
	}
	return cluster.Node{Name: name, Address: strings.TrimSpace(string(address))}, err
}

// enrolUnlisted returns a free address for it. It keeps a key that the directory has.
func (c *Cluster) enrolUnlisted(dir string, role cluster.Role) ([]byte, error) {
	owner, err := c.Owner()
	if err == nil && !hasKey(dir) {
		err = profiles.SaveKey(dir, sig.GenerateKey())
	}
	if err != nil {
		return nil, err
	}
	key, err := profiles.LoadKey(dir)
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(c.Witnesses[0].Address) // the cluster file has been checked
	addresses, err := freeAddresses(host, 1)
	if err != nil {
		return nil, err
	}
	// The note comes first, so that no certificate exists of which the owner knows nothing.
	note := ownerdir.Enrolment{Role: role.String(), Issuer: c.File.Owner}
	if role == agents.role {
		note.Name = filepath.Base(dir)
	}
	if err := ownerdir.NoteEnrolment(filepath.Join(c.dir, OwnerDir), c.File, key.Public(), note); err != nil {
		return nil, err
	}
	return []byte(addresses[0]), profiles.IssueNamed(c.File, dir, owner, key.Public(), role, note.Name, cluster.Rights{})
}
