package change

import (
	"context"
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file finds out who is ready for later rules.

// Poll is Survey, and also asks the witnesses which programs their clients run.
func Poll(ctx context.Context, member *cluster.Member) (*Members, error) {
	m, err := Survey(ctx, member)
	if err != nil {
		return m, err
	}
	var all core.Census
	for _, a := range askAll(ctx, member.Newest(), len(m.file.Shards), wire.Query{Topic: core.ProgramsTopic}, cluster.Witness) {
		all.Merge(a.clients)
	}
	m.Clients = all.Oldest(core.MaxPrograms)
	return m, nil
}

// LatestRules are the latest that this program or any witness knows.
func (m *Members) LatestRules() uint16 {
	rules := cluster.ThisProgram.Rules
	for _, n := range m.Nodes {
		if m.file.Coordinator(n.Key) < 0 {
			rules = max(rules, n.Program.Rules)
		}
	}
	return rules
}

// NotReady says in a line each who does not know some rules, or may not. Nodes that the file f leaves out do not matter.
func (m *Members) NotReady(rules uint16, f *cluster.File) (lines []string) {
	for _, n := range m.Nodes {
		switch {
		case f != nil && f.ServerRole(n.Key) == 0:
		case n.Program.Rules == 0:
			lines = append(lines, fmt.Sprintf("the %s %s does not answer", n.Role, n.Name))
		case n.Program.Rules < rules:
			lines = append(lines, fmt.Sprintf("the %s %s runs %s", n.Role, n.Name, n.Program.Release))
		}
	}
	for _, c := range m.Clients {
		if c.Rules >= rules {
			continue
		} else if c.UnnamedAgent {
			lines = append(lines, lacksName(c.Behind))
			continue
		}
		line := fmt.Sprintf("the %s with the key %.16s runs %s (links: %d, one from %v)", c.Role, c.Key, c.Release, c.Links, c.Host)
		if c.Behind != (core.Linked{}).Behind {
			line += fmt.Sprintf(", behind the gateway or agent with the key %.16s", c.Behind)
		}
		lines = append(lines, line)
	}
	for _, e := range m.Unseen {
		switch {
		case slices.ContainsFunc(m.Clients, func(c core.Linked) bool { return c.Key == e.Key && c.Rules < rules }):
		case e.UnnamedAgent:
			lines = append(lines, lacksName(e.Key)+", and then be started")
		default:
			lines = append(lines, fmt.Sprintf("the key %.16s has not been seen on the new release (%s)", e.Key, e.Who))
		}
	}
	return lines
}

func lacksName(agent sig.PublicKey) string {
	return fmt.Sprintf("the agent with the key %v must be enrolled again with the --name %s", agent, cluster.AgentsName)
}
