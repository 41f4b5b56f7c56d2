package members

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The topics of the queries that are answered with a Status.
const (
	TopicMembers = "members"
	TopicOrder   = "order" // hands in the order that is the argument
)

// Status is what a node says of its shard's changes.
type Status struct {
	Set         uint32 `json:"set"`
	Version     uint32 `json:"version"`     // of its file, which can differ between the nodes of the first set
	Seated      bool   `json:"seated"`      // the node takes part in Set
	Established bool   `json:"established"` // Set has certified a batch
	Order       uint32 `json:"order"`       // its version, or zero
	// Waits says why a witness does not want its set to stop for the order yet.
	Waits   string   `json:"waits,omitempty"`
	Members []Member `json:"members,omitempty"` // the order's
	// ClientsBehind counts the links whose last Hello cited an earlier set.
	ClientsBehind int `json:"clients_behind"`
	// Program is the node's own.
	Program cluster.Program `json:"program"`
}

// Member is one node of an order, as another sees it.
type Member struct {
	Name  string `json:"name"`
	Role  string `json:"role"`
	New   bool   `json:"new"`
	Moved bool   `json:"moved"`
	Heard bool   `json:"heard"`
	Ready bool   `json:"ready"`
	Batch uint64 `json:"batch"`
	// Revoked is set if the shard lends it nothing, so that it cannot catch up.
	Revoked bool `json:"revoked,omitempty"`
}

// Status must be called in the core's turn.
func (c *Core) Status() Status {
	s := Status{Set: c.file.Set(), Version: c.file.Version, Seated: c.seated(), Established: c.Established(), Order: c.OrderVersion(), Program: cluster.ThisProgram}
	for _, hello := range c.clients {
		if hello.Set < s.Set {
			s.ClientsBehind++
		}
	}
	f := c.Ordered()
	if f == nil {
		return s
	}
	if s.Waits = c.Trouble(); s.Seated && c.isWitness() {
		s.Waits = c.waits()
	}
	for _, n := range f.Nodes() {
		if !c.lists(f, n.Key) {
			continue
		}
		m := Member{Name: n.Name, Role: f.ServerRole(n.Key).String(), New: !c.lists(c.file, n.Key), Moved: moves(f, n), Ready: c.able(n.Key)}
		m.Revoked = c.replica.Ledger.Revoked(n.Key)
		if p := c.hears(n.Key); p != nil {
			m.Heard, m.Batch = true, p.Tip.Index
		} else if n.Key == c.key {
			m.Heard, m.Batch = true, c.replica.Ledger.Tip().Index
		}
		s.Members = append(s.Members, m)
	}
	return s
}

// File returns the newest file that the shard is known to have reached. It must be called in the core's turn.
func (c *Core) File() *cluster.File { return c.file }

// Trouble says why the node takes no part in the present set, if so. It must be called in the core's turn.
func (c *Core) Trouble() string {
	switch own := c.cfg.Member.File; {
	case c.seated():
		return ""
	case c.hasSeatIn(c.file):
		return fmt.Sprintf("it is taking up version %d of the cluster file", c.file.Version)
	case c.lists(c.Ordered(), c.key) || own.Set() > c.file.Set():
		return fmt.Sprintf("it waits for version %d of the cluster file to take effect", cmp.Or(c.OrderVersion(), own.Version))
	}
	return fmt.Sprintf("version %d of the cluster file does not list it", c.file.Version)
}

// answer reports whether it has dealt with a query, which is otherwise for the running core.
func (c *Core) answer(to core.Peer, q *wire.Query) bool {
	var err error
	switch {
	case !slices.Contains([]string{TopicMembers, TopicOrder, core.ProgramsTopic, core.CallersTopic, core.SightedTopic, core.UnsightedTopic}, q.Topic):
		if c.seated() {
			return false
		}
		err = errors.New(core.NotServing + c.Trouble())
	case c.replica.Ledger.Revoked(to.Key):
		err = errors.New("this key has been revoked")
	case q.Topic == TopicMembers:
	case q.Topic == core.ProgramsTopic:
		c.env.Send(to, listing.Response(c.programs(to)))
		return true
	case q.Topic == core.SightedTopic || q.Topic == core.UnsightedTopic:
		var left core.Lot
		if left, err = c.sight(q); err == nil {
			c.env.Send(to, listing.Response(left))
			return true
		}
	case q.Topic == core.CallersTopic:
		err = c.noteCallers(to, q.Argument)
	case to.Role != cluster.Operator:
		err = errors.New("only an operator may hand in an order")
	default:
		err = c.HandIn(q.Argument)
	}
	if err != nil {
		c.env.Send(to, &wire.Response{Problem: err.Error()})
	} else {
		c.env.Send(to, listing.Response(c.Status()))
	}
	return true
}
