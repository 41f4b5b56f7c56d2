package members

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file says with whom the node has links. The running core's own nodes come first, in its numbering.
// All others that the node knows of follow, and keep their numbers while that core runs, since it may be answering them.

// newRoster numbers the nodes afresh, for a core with another file. Those that were removed stay, so that they can be told.
func (c *Core) newRoster() {
	c.met = nil
	for _, line := range []*cluster.File{c.Ordered(), c.file, c.ahead} {
		c.met = slices.AppendSeq(c.met, line.Line)
	}
	for _, o := range c.record.orders { // the first shard may have decided for one that has been replaced here
		c.met = append(c.met, o.file)
	}
	c.setRoster()
}

// meet adds the nodes of a file.
func (c *Core) meet(f *cluster.File) {
	c.met = append(c.met, f)
	c.setRoster()
}

func (c *Core) setRoster() {
	r := core.NewRoster(c.replica.File, c.cfg.Shard, c.key)
	for _, f := range c.met {
		r.Add(f, c.cfg.Shard, c.key)
	}
	// Until a node has the hand-overs that lead to a later file, that file has the better addresses.
	trusted := []*cluster.File{c.file, c.Ordered()}
	if c.ahead.Set() > c.file.Set() && c.Ordered() == nil {
		trusted = []*cluster.File{c.ahead, c.file}
	}
	for i, w := range r.Witnesses {
		if n := slices.IndexFunc(trusted, func(f *cluster.File) bool { return c.lists(f, w.Key) }); n >= 0 {
			r.Witnesses[i], _ = trusted[n].Node(w.Key)
		}
	}
	for _, n := range r.Coordinators {
		if c.dismissed(n.Key) {
			r.Dismissed = append(r.Dismissed, n.Key)
		}
	}
	c.roster = r
	c.env.SetRoster(r)
}

func (c *Core) dismissed(key sig.PublicKey) bool {
	return !c.takesPart(key) || c.replica.Ledger.Revoked(key)
}

// followDismissals keeps the roster in step with the log's revocations, which an epoch can also undo.
func (c *Core) followDismissals() {
	if slices.ContainsFunc(c.roster.Coordinators, func(n cluster.Node) bool {
		return c.dismissed(n.Key) != slices.Contains(c.roster.Dismissed, n.Key)
	}) {
		c.setRoster()
	}
}
