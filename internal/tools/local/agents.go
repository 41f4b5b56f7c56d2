package local

import (
	"context"
)

const (
	// AgentsName is the file in a cluster's directory that lists its agents' addresses, with commas between.
	AgentsName = "agents"
	// MaxAgents is the most that a local cluster runs.
	MaxAgents = 64
)

// AgentAddresses lists where the agents serve enrolled keys.
func (c *Cluster) AgentAddresses() []string { return addressesOf(c.Agents) }

// startAgents is for a cluster that serves, since an agent waits only briefly for one.
func (c *Cluster) startAgents(ctx context.Context) (err error) {
	if c.Agents, err = c.addUnlisted(agents, c.options.Agents); err != nil || len(c.Agents) == 0 {
		return err
	}
	return c.startAll(ctx, c.Agents)
}

// Command is what starts the node, without the program's name.
func (n *Node) Command() []string {
	if n.Role != agents.role {
		return []string{n.Role.String(), "--dir", n.dir}
	}
	// A socket in a deep directory would have too long a path.
	return []string{"agent", "--profile", n.dir, "--serve", n.Address, "--listen", "127.0.0.1:0"}
}
