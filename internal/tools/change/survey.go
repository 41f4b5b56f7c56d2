package change

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/members"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A node that has not answered by now counts as unreachable.
const answerWithin = 2 * time.Second

// Members is who belongs to a cluster, and how far a change has come. All but the file is the nodes' own word.
type Members struct {
	Version   uint32          `json:"version"`
	Owner     sig.PublicKey   `json:"owner"`
	Issuers   []sig.PublicKey `json:"issuers,omitempty"`
	Tolerance string          `json:"tolerance"`
	Retention string          `json:"retention"`
	Rules     uint16          `json:"rules"`
	Nodes     []Node          `json:"nodes"`
	// Clients are those that are connected, the oldest programs first. Only Poll fills this in.
	Clients []core.Linked `json:"clients,omitempty"`
	// Unseen are enrolled keys that no server has seen with a program that knows the latest rules. Only FindUnseen fills this in.
	Unseen []Enrolled `json:"unseen,omitempty"`
	// Behind lists the shards that have yet to certify a batch under this version.
	Behind []uint16 `json:"shards_behind,omitempty"`
	// ClientsBehind is the most links with an older file that any one node has.
	ClientsBehind int    `json:"clients_behind"`
	Order         *Order `json:"change,omitempty"`

	file *cluster.File
}

// Node is one witness or coordinator of the file.
type Node struct {
	cluster.Node
	Role string `json:"role"`
	// Version is the oldest file that it runs in any shard, or zero if it does not answer.
	Version uint32          `json:"version"`
	Error   string          `json:"error,omitempty"`
	Program cluster.Program `json:"program,omitzero"`
}

// Order is a change that has been handed in, and has yet to take effect in some shard.
type Order struct {
	Version   uint32     `json:"version"`
	Waits     string     `json:"waits,omitempty"`
	Newcomers []Newcomer `json:"newcomers,omitempty"`
}

// Newcomer is a node that an order brings, in one shard.
type Newcomer struct {
	Name  string `json:"name"`
	Shard uint16 `json:"shard"`
	Heard bool   `json:"heard"`
	Ready bool   `json:"ready"`
	Batch uint64 `json:"batch"`
	Of    uint64 `json:"of"` // the shard's last batch

	Revoked bool `json:"revoked,omitempty"`
}

func (n Newcomer) String() string {
	switch {
	case n.Revoked:
		return fmt.Sprintf("the key of %s is revoked, so it cannot catch up; withdraw the change, or sign it again with --instead and a new key", n.Name)
	case n.Ready:
		return fmt.Sprintf("%s is ready in shard %d", n.Name, n.Shard)
	case !n.Heard:
		return fmt.Sprintf("%s does not answer in shard %d", n.Name, n.Shard)
	case n.Batch == 0:
		return fmt.Sprintf("%s is copying the records of shard %d", n.Name, n.Shard)
	}
	return fmt.Sprintf("%s has batch %d of %d in shard %d", n.Name, n.Batch, n.Of, n.Shard)
}

// answer is what one node says of one shard.
type answer struct {
	members.Status
	clients []core.Linked // in place of the Status, for core.ProgramsTopic
	unseen  core.Lot      // likewise, for core.UnsightedTopic
	node    cluster.Node
	shard   uint16
	err     error
}

// askAll puts a query to the nodes of some roles, in so many of the first shards.
func askAll(ctx context.Context, member *cluster.Member, shards int, q wire.Query, roles ...cluster.Role) []*answer {
	var all []*answer
	var wg sync.WaitGroup
	for shard := range shards {
		for _, role := range roles {
			nodes := member.File.Shards[shard].Witnesses
			if role == cluster.Coordinator {
				nodes = member.File.Coordinators
			}
			for n, node := range nodes {
				a := &answer{node: node, shard: uint16(shard)}
				all = append(all, a)
				wg.Go(func() {
					link := ask.To(member, shard, core.Peer{Role: role, N: n}, answerWithin)
					defer link.Close()
					switch q.Topic {
					case core.ProgramsTopic:
						a.err = link.Query(ctx, q, &a.clients)
					case core.UnsightedTopic:
						a.err = link.Query(ctx, q, &a.unseen)
					default:
						a.err = link.Query(ctx, q, &a.Status)
					}
				})
			}
		}
	}
	wg.Wait()
	return all
}

// Survey learns the newest file, and asks each of its nodes. It fails if no witness answers.
func Survey(ctx context.Context, member *cluster.Member) (*Members, error) {
	member = ask.CatchUp(ctx, member)
	f := member.File
	m := &Members{Version: f.Version, Owner: f.Owner, Issuers: f.Issuers, Tolerance: f.Tolerance.String(), Retention: f.Retention.String(), Rules: f.MaxRules(), file: f}
	answers := askAll(ctx, member, len(f.Shards), wire.Query{Topic: members.TopicMembers}, cluster.Witness, cluster.Coordinator)
	for _, n := range f.Nodes() {
		m.addNode(n, answers)
	}
	for shard := range uint16(len(f.Shards)) {
		m.addShard(shard, slices.DeleteFunc(slices.Clone(answers), func(a *answer) bool { return a.shard != shard || a.err != nil }))
	}
	if !slices.ContainsFunc(answers, func(a *answer) bool { return a.err == nil && f.Coordinator(a.node.Key) < 0 }) {
		return m, fmt.Errorf("no witness answers: %w", answers[0].err)
	}
	return m, nil
}

func (m *Members) addNode(n cluster.Node, answers []*answer) {
	node := Node{Node: n, Role: m.file.ServerRole(n.Key).String()}
	for _, a := range answers {
		switch {
		case a.node != n:
		case a.err != nil:
			node.Error = a.err.Error()
		default:
			node.Program = cluster.ProgramOf(a.Program.Release, a.Program.Rules)
			node.Version, m.ClientsBehind = min(cmp.Or(node.Version, a.Version), a.Version), max(m.ClientsBehind, a.ClientsBehind)
		}
	}
	m.Nodes = append(m.Nodes, node)
}

// addShard believes only witnesses.
func (m *Members) addShard(shard uint16, answers []*answer) {
	answers = slices.DeleteFunc(answers, func(a *answer) bool { return m.file.Coordinator(a.node.Key) >= 0 })
	if !slices.ContainsFunc(answers, func(a *answer) bool { return a.Set >= m.file.Set() && (a.Established || a.Set == 0) }) {
		m.Behind = append(m.Behind, shard)
	}
	var informed *answer
	for _, a := range answers {
		// A witness that lags may still wait for an order that has taken effect.
		if pending := a.Order > m.Version || a.Order != 0 && slices.Contains(m.Behind, shard); pending && a.Seated && (informed == nil || a.Order > informed.Order) {
			informed = a
		}
	}
	if informed == nil {
		return
	}
	if m.Order == nil {
		m.Order = &Order{Version: informed.Order, Waits: informed.Waits}
	} else if m.Order.Waits == members.WaitsFor(shard) && informed.Waits != "" {
		m.Order.Waits += ": " + informed.Waits
	}
	var last uint64
	for _, n := range informed.Members {
		last = max(last, n.Batch)
	}
	for _, n := range informed.Members {
		if n.New {
			m.Order.Newcomers = append(m.Order.Newcomers, Newcomer{n.Name, shard, n.Heard, n.Ready, n.Batch, last, n.Revoked})
		}
	}
}
