package inspect

import (
	"context"
	"fmt"
	"sync"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const maxVersionBytes = 64

// Contact is what came of dialling a coordinator as a client would.
type Contact struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Version string `json:"version,omitempty"` // its own word
	Error   string `json:"error,omitempty"`
}

// Survey is Status, and also dials every coordinator. The witnesses cannot see
// a fault between clients and the leader.
func Survey(ctx context.Context, member *cluster.Member) *Cluster {
	ctx = shell.PastWorkers(ctx) // or a witness that has just restarted would turn it away, and pass for unreachable
	contacts := make([]Contact, len(member.File.Coordinators))
	var asking sync.WaitGroup
	for n, node := range member.File.Coordinators {
		asking.Go(func() {
			var version string
			c := Contact{Name: node.Name, Address: node.Address}
			if err := askServer(ctx, member, 0, core.Coordinator(n), wire.Query{Topic: "version"}, &version); err != nil {
				c.Error = Printable(brief(err))
			}
			c.Version = Printable(version[:min(len(version), maxVersionBytes)])
			contacts[n] = c
		})
	}
	status := Status(ctx, member)
	asking.Wait()
	status.Coordinators = contacts
	for n := range status.Shards {
		for _, c := range contacts {
			if s := &status.Shards[n]; c.Name == s.Leader && c.Error != "" {
				s.Slow = fmt.Sprintf("its leader, %s, cannot be reached from here (%s), so calls from here go through the witnesses. Check the network to %s", c.Name, c.Error, c.Address)
			}
		}
	}
	return status
}

// CoordinatorWith names the coordinator that has a key, if one does. The member's cluster file may be older than the witnesses'.
func CoordinatorWith(ctx context.Context, member *cluster.Member, key sig.PublicKey) (name string) {
	if n := member.File.Coordinator(key); n >= 0 {
		return member.File.Coordinators[n].Name
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	shard := &member.File.Shards[0]
	answers := make(chan map[string]string, len(shard.Witnesses))
	for n := range shard.Witnesses {
		go func() {
			var names map[string]string
			_ = Ask(ctx, member, 0, n, wire.Query{Topic: "coordinators"}, &names) // nil is no answer
			answers <- names
		}()
	}
	// A coordinator that a majority does not know cannot lead.
	for left, lacking := len(shard.Witnesses), 0; left > 0 && lacking < shard.Quorum() && name == ""; left-- {
		if names := <-answers; names != nil {
			name, lacking = names[key.String()], lacking+1
		}
	}
	return name
}

// Successors returns, for each shard, the coordinators that could lead it in place of the named one. It fails if any shard has none.
func Successors(ctx context.Context, member *cluster.Member, coordinator string) ([][]sig.PublicKey, error) {
	successors := make([][]sig.PublicKey, len(member.File.Shards))
	for _, s := range Status(ctx, member).Shards {
		if !s.Serving {
			return nil, s.Err()
		}
		for n, c := range s.Coordinators {
			if c.Name != coordinator && c.MayLead() {
				successors[s.Number] = append(successors[s.Number], s.file.Coordinators[n].Key)
			}
		}
		if len(successors[s.Number]) == 0 {
			return nil, fmt.Errorf("no coordinator but %s could lead shard %d; start or enrol another first", coordinator, s.Number)
		}
	}
	return successors, nil
}
