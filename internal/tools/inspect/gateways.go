package inspect

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/lockledger/lockledger/internal/core/gateway"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Gateway is what one says about itself.
type Gateway struct {
	Address string `json:"address"`
	// Problem says why it cannot carry calls, in the first shard in which it cannot.
	Problem string           `json:"problem,omitempty"`
	Workers int              `json:"workers"` // in the shard that has most
	Version string           `json:"version,omitempty"`
	Shards  []gateway.Status `json:"shards"`
	// ForOthers is set if its prefixes do not cover the asking profile's, which therefore cannot use it.
	ForOthers bool `json:"for_others,omitempty"`
}

// Gateways asks each gateway about every shard at once.
func Gateways(ctx context.Context, member *cluster.Member, addresses []string) []Gateway {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	all := make([]Gateway, len(addresses))
	var asking sync.WaitGroup
	for i, address := range addresses {
		all[i] = Gateway{Address: address, Shards: make([]gateway.Status, len(member.File.Shards))}
		for shard := range all[i].Shards {
			asking.Go(func() {
				s := &all[i].Shards[shard]
				covers, err := askGateway(ctx, member, uint16(shard), address, s)
				if shard == 0 {
					all[i].ForOthers = err == nil && !covers
				}
				if err != nil {
					*s = gateway.Status{Shard: uint16(shard), Problem: Unreachable + ": " + brief(err)}
				} else if s.Problem != "" {
					s.Problem = fmt.Sprintf("not ready in shard %d: %s", shard, s.Problem)
				}
			})
		}
	}
	asking.Wait()
	for i := range all {
		all[i].sum()
	}
	return all
}

func (g *Gateway) sum() {
	for _, s := range g.Shards {
		if g.Workers = max(g.Workers, s.Workers); g.Problem == "" {
			g.Problem = Printable(s.Problem)
		}
		if s.Version != "" {
			g.Version = Printable(s.Version[:min(len(s.Version), maxVersionBytes)])
		}
	}
}

func askGateway(ctx context.Context, member *cluster.Member, shard uint16, address string, into *gateway.Status) (covers bool, err error) {
	conn, covers, err := shell.DialGateway(ctx, member, shard, address)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	if err := conn.Send(&wire.Query{Topic: "status"}); err != nil {
		return false, err
	}
	m, err := conn.Receive(ctx)
	if err != nil {
		return false, err
	}
	response, ok := m.(*wire.Response)
	if !ok {
		return false, errors.New("its answer is no status")
	}
	return covers, json.Unmarshal(response.JSON, into)
}
