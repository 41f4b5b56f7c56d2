package node

import (
	"context"
	"errors"
	"net/netip"
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestANodeWhoseNameIsLoopbackListensWhereItsPeersReachIt(t *testing.T) {
	hosts := map[string]string{"debian": "127.0.1.1", "localhost": "127.0.0.1", "beside": "127.0.0.2", "oslo": "192.0.2.1", "rome": "192.0.2.2"}
	resolve := func(_ context.Context, _, host string) ([]netip.Addr, error) {
		if address, ok := hosts[host]; ok {
			return []netip.Addr{netip.MustParseAddr(address)}, nil
		}
		return nil, errors.New("no such host")
	}
	for _, c := range []struct{ own, peer, want string }{
		{"debian", "rome", ":7400"},
		{"debian", "unknown", ":7400"},
		{"debian", "beside", "debian:7400"},
		{"oslo", "rome", "oslo:7400"},
		{"unknown", "rome", "unknown:7400"},
		{"localhost", "rome", "localhost:7400"},
		{"127.0.0.1", "rome", "127.0.0.1:7400"},
	} {
		self := cluster.Node{Address: c.own + ":7400"}
		file := &cluster.File{Coordinators: []cluster.Node{self}, Shards: []cluster.Shard{{Witnesses: []cluster.Node{{Address: c.peer + ":7401"}}}}}
		if got := listenAddress(t.Context(), file, self, resolve); got != c.want {
			t.Errorf("%s, with a peer at %s, listens on %s, want %s", c.own, c.peer, got, c.want)
		}
	}
}
