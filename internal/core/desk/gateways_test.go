package desk

import (
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The worker has named the gateway, whether or not that may read its records.
func TestAGatewayGetsOnlyThePartsThatItsPrefixesCover(t *testing.T) {
	for prefix, parts := range map[string]int{"own/": 1, "other/": 0} {
		w := start(t)
		open := func(short wire.ShortID, role cluster.Role, prefix string) *lt.Client {
			rights, _ := cluster.NewRights([]string{prefix}, nil, 0)
			return w.log.Open(short, w.log.Limited(role, 7, rights))
		}
		gateway, reader := open(1, cluster.Gateway, prefix), open(2, cluster.Reader, "own/")
		w.stamp(gateway.Frame())
		reader.Via = &gateway.ID
		w.stamp(gateway.Bundle(reader.Frame()))
		get := reader.Frame(lt.Get(1, "own/1"))
		w.Await(core.Peer{Role: cluster.Gateway, Key: gateway.Member.Key.Public()},
			&wire.Awaited{Opener: gateway.First.Opener(), List: []wire.Await{{Hello: wire.Hello{Session: reader.ID}, Frame: get.Number}}})
		if w.stamp(gateway.Bundle(get)); len(w.delivered) != parts {
			t.Errorf("a gateway for %q gets %d parts", prefix, len(w.delivered))
		}
	}
}
