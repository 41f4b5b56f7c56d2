// Package change makes the owner's order for a new cluster file, hands it to the witnesses, and watches it take effect.
package change

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// Plan says how the next file differs. The zero Plan changes nothing, and so withdraws any earlier order.
type Plan struct {
	Replace map[string]cluster.Node // by the name of the node whose place it takes
	Move    map[string]string       // new addresses, by name
	Remove  []string
	// AddSites has the witnesses of each new site, over which the shards are dealt in turn.
	AddSites        [][]cluster.Node
	AddCoordinators []cluster.Node
	// Zero keeps the present value.
	Tolerance, Retention time.Duration
	Rules                uint16
	// NewOwner is the directory with the next owner's key.
	NewOwner string
	// RetireOldKeys ends the certificates that former owners have made for clients.
	RetireOldKeys bool
}

// apply edits a copy of the present file, apart from its owner.
func (p *Plan) apply(f *cluster.File) error {
	if err := p.checkNames(f); err != nil {
		return err
	}
	f.Coordinators = append(p.edit(f.Coordinators), p.AddCoordinators...)
	for s := range f.Shards {
		witnesses := p.edit(f.Shards[s].Witnesses)
		for _, site := range p.AddSites {
			if len(site) > len(f.Shards) {
				return fmt.Errorf("the site of %s has more witnesses than the cluster has shards", site[0].Name)
			}
			witnesses = append(witnesses, site[s%len(site)])
		}
		f.Shards[s].Witnesses = witnesses
	}
	f.Tolerance, f.Retention = cmp.Or(p.Tolerance, f.Tolerance), cmp.Or(p.Retention, f.Retention)
	if p.Rules != 0 && p.Rules < f.MaxRules() {
		return fmt.Errorf("the cluster runs rules %d, and rules are never lowered", f.MaxRules())
	} else if p.Rules > f.MaxRules() {
		f.Rules = p.Rules
	}
	if err := f.CheckRules(); err != nil {
		return err
	}
	if p.RetireOldKeys {
		if len(f.Issuers) == 0 {
			return errors.New("no former owner's key is still in use; change the owner first, and enrol the clients again")
		}
		f.Issuers = nil
	}
	return nil
}

func (p *Plan) checkNames(f *cluster.File) error {
	names := slices.Concat(p.Remove, slices.Sorted(maps.Keys(p.Replace)), slices.Sorted(maps.Keys(p.Move)))
	for i, name := range names {
		if !slices.ContainsFunc(f.Nodes(), func(n cluster.Node) bool { return n.Name == name }) {
			return fmt.Errorf("the cluster has no node named %q", name)
		}
		if slices.Contains(names[:i], name) {
			return fmt.Errorf("%s is named twice", name)
		}
	}
	return nil
}

func (p *Plan) edit(nodes []cluster.Node) (edited []cluster.Node) {
	for _, n := range nodes {
		if !slices.Contains(p.Remove, n.Name) {
			n.Address = cmp.Or(p.Move[n.Name], n.Address)
			edited = append(edited, cmp.Or(p.Replace[n.Name], n))
		}
	}
	return edited
}

// Describe says in sentences what an order changes.
func Describe(order *cluster.File) (lines []string) {
	old := order.Previous
	say := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	for _, n := range Removed(order) {
		say("The %s %s leaves.", old.ServerRole(n.Key), n.Name)
	}
	for _, n := range order.Nodes() {
		switch was, stays := old.Node(n.Key); {
		case !stays:
			say("The %s %s joins, at %s.", order.ServerRole(n.Key), n.Name, n.Address)
		case was.Name != n.Name:
			say("The %s %s is called %s, at %s.", order.ServerRole(n.Key), was.Name, n.Name, n.Address)
		case was != n:
			say("The %s %s moves to %s.", order.ServerRole(n.Key), n.Name, n.Address)
		}
	}
	if order.Tolerance != old.Tolerance {
		say("The tolerance becomes %v.", order.Tolerance)
	}
	if order.Retention != old.Retention {
		say("The retention becomes %v.", order.Retention)
	}
	if order.MaxRules() != old.MaxRules() {
		say("The rules rise from %d to %d. A program that does not know them is then refused, and there is no way back.", old.MaxRules(), order.MaxRules())
	}
	if order.Owner != old.Owner {
		say("The owner's key becomes %v.", order.Owner)
	}
	for _, key := range old.Issuers {
		if !slices.Contains(order.Issuers, key) {
			say("Clients' certificates from the key %v no longer count.", key)
		}
	}
	return lines
}

// Removed lists the nodes that an order leaves out.
func Removed(order *cluster.File) []cluster.Node {
	return slices.DeleteFunc(order.Previous.Nodes(), func(n cluster.Node) bool { return order.ServerRole(n.Key) != 0 })
}

// Joining lists the nodes that an order brings.
func Joining(order *cluster.File) []cluster.Node {
	return slices.DeleteFunc(order.Nodes(), func(n cluster.Node) bool { return order.Previous.ServerRole(n.Key) != 0 })
}
