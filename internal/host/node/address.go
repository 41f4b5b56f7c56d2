package node

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// lookUpLimit keeps silent name servers from holding up a start. Names in the hosts file need none.
const lookUpLimit = time.Second

type lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)

// listenAddress returns a node's address in the cluster file, as a rule. It returns the port on all addresses if this host
// resolves the node's name to loopback and other nodes are elsewhere. Debian's installer writes such a hosts file.
func listenAddress(ctx context.Context, file *cluster.File, self cluster.Node, resolve lookUp) string {
	ctx, cancel := context.WithTimeout(ctx, lookUpLimit)
	defer cancel()
	elsewhere := func(n cluster.Node) bool {
		host, _, _ := net.SplitHostPort(n.Address)
		addresses, err := resolve(ctx, "ip", host)
		return err != nil || !slices.ContainsFunc(addresses, netip.Addr.IsLoopback)
	}
	host, port, _ := net.SplitHostPort(self.Address)
	if _, err := netip.ParseAddr(host); err == nil || host == "localhost" || elsewhere(self) {
		return self.Address
	}
	nodes := slices.Clone(file.Coordinators)
	for _, shard := range file.Shards {
		nodes = append(nodes, shard.Witnesses...)
	}
	if slices.ContainsFunc(nodes, elsewhere) {
		return net.JoinHostPort("", port)
	}
	return self.Address
}
