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

const (
	// GatewaysName is the file in a cluster's directory that lists its gateways' addresses, with commas between.
	GatewaysName = "gateways"
	// MaxGateways is the most that a local cluster runs.
	MaxGateways = 64
)

// GatewayAddresses lists where the gateways listen.
func (c *Cluster) GatewayAddresses() (addresses []string) {
	for _, g := range c.Gateways {
		addresses = append(addresses, g.Address)
	}
	return addresses
}

// addGateways enrols those that the cluster lacks. The others keep their keys and addresses.
func (c *Cluster) addGateways() error {
	path := filepath.Join(c.dir, GatewaysName)
	list, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	count := len(profiles.SplitGateways(string(list)))
	if c.options.Gateways != nil {
		count = *c.options.Gateways
	}
	for n := range count {
		entry, err := c.gateway(cluster.NodeName(cluster.Gateway, n))
		if err != nil {
			return fmt.Errorf("%s: %w", entry.Name, err)
		}
		c.Gateways = append(c.Gateways, newNode(c, cluster.Gateway, entry))
	}
	if now := strings.Join(c.GatewayAddresses(), ","); now != string(list) {
		return renameio.WriteFile(path, []byte(now), 0o644)
	}
	return nil
}

func (c *Cluster) gateway(name string) (cluster.Node, error) {
	dir := filepath.Join(c.dir, name)
	path := filepath.Join(dir, node.AddressName)
	address, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if address, err = c.enrolGateway(dir); err == nil {
			err = renameio.WriteFile(path, address, 0o644)
		}
	}
	return cluster.Node{Name: name, Address: strings.TrimSpace(string(address))}, err
}

// enrolGateway returns a free address for it. It keeps a key that the directory has.
func (c *Cluster) enrolGateway(dir string) ([]byte, error) {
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
	note := ownerdir.Enrolment{Role: cluster.Gateway.String(), Issuer: c.File.Owner}
	if err := ownerdir.NoteEnrolment(filepath.Join(c.dir, OwnerDir), c.File, key.Public(), note); err != nil {
		return nil, err
	}
	return []byte(addresses[0]), profiles.Issue(c.File, dir, owner, key.Public(), cluster.Gateway)
}
