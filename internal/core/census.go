package core

import (
	"bytes"
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// The topics of the queries about clients' programs. Their lists have the oldest first, and end at their bounds.
const (
	// ProgramsTopic asks a node for a list of Linked.
	ProgramsTopic = "programs"
	MaxPrograms   = 256
	// CallersTopic has such a list as its argument: the callers of a gateway or an agent that know fewer rules than it does.
	CallersTopic = "callers"
	MaxCallers   = 32
)

// Linked is the clients with one key that run one program. All but the key and the host is their own word.
type Linked struct {
	cluster.Program
	Role string        `json:"role"`
	Key  sig.PublicKey `json:"key"`
	// Behind is the key of their gateway or agent, whose word all of it then is.
	Behind sig.PublicKey `json:"behind,omitzero"`
	Links  int           `json:"links"`
	Host   netip.Addr    `json:"host,omitzero"` // of one of the links
	// UnnamedAgent is an agent's word of itself: its certificate, and not its program, is not ready for later rules.
	UnnamedAgent bool `json:"unnamed_agent,omitempty"`
}

// Kind leaves out what differs between those who are counted together.
func (l Linked) Kind() Linked {
	l.Links, l.Host = 0, netip.Addr{}
	return l
}

// Census counts clients by their Kind. The zero value is empty.
type Census map[Linked]Linked

// Add counts some more.
func (c *Census) Add(l Linked) {
	if *c == nil {
		*c = Census{}
	}
	l.Links += (*c)[l.Kind()].Links
	(*c)[l.Kind()] = l
}

// Merge takes another count of the same clients, and keeps the higher for each kind.
func (c *Census) Merge(count []Linked) {
	for _, l := range count {
		if l.Links -= (*c)[l.Kind()].Links; l.Links > 0 {
			c.Add(l)
		}
	}
}

// Oldest lists at most so many kinds, beginning with those that know the fewest rules.
func (c *Census) Oldest(most int) []Linked {
	all := slices.SortedFunc(maps.Values(*c), func(a, b Linked) int {
		return cmp.Or(cmp.Compare(a.Rules, b.Rules), cmp.Compare(a.Release, b.Release), bytes.Compare(a.Key[:], b.Key[:]), bytes.Compare(a.Behind[:], b.Behind[:]))
	})
	return all[:min(most, len(all))]
}

// Counter is an Env whose links say which programs they come from.
type Counter interface {
	// Count covers the links of all clients but one.
	Count(but Peer) Census
	// Sightings are the process's.
	Sightings() *Sightings
}
