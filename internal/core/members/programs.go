package members

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file says which programs a node's clients run, so that an operator can see whom later rules would shut out.

// So many gateways and agents can tell of their callers at once.
const maxRelayers = 1024

// noteCallers keeps what a gateway or an agent has said, until it says more or its link ends.
func (c *Core) noteCallers(from core.Peer, report []byte) error {
	var callers []core.Linked
	if len(report) > core.MaxCallers<<10 || json.Unmarshal(report, &callers) != nil || len(callers) > core.MaxCallers {
		return errors.New("that is no list of callers")
	}
	if _, known := c.callers[from]; !known && len(c.callers) == maxRelayers {
		return errors.New("too many have told of their callers")
	}
	for i := range callers {
		l := &callers[i]
		if _, err := cluster.ParseRole(l.Role); err != nil {
			return err
		}
		l.Program, l.Behind, l.Links = cluster.ProgramOf(l.Release, l.Rules), from.Key, max(l.Links, 1)
	}
	c.callers[from] = callers
	c.unnamed = slices.DeleteFunc(c.unnamed, func(key sig.PublicKey) bool { return key == from.Key })
	if len(c.unnamed) < maxRelayers && slices.ContainsFunc(callers, func(l core.Linked) bool { return l.UnnamedAgent }) {
		c.unnamed = append(c.unnamed, from.Key)
	}
	return nil
}

func (c *Core) programs(asker core.Peer) []core.Linked {
	var all core.Census
	if host, ok := c.env.Env.(core.Counter); ok {
		all = host.Count(asker)
	}
	for _, callers := range c.callers {
		for _, l := range callers {
			all.Add(l)
		}
	}
	return all.Oldest(core.MaxPrograms)
}

// sight answers a query that has a lot of keys with those that have not been seen, and those of unnamed agents.
func (c *Core) sight(q *wire.Query) (lot core.Lot, _ error) {
	if len(q.Argument) > core.MaxLot<<7 || json.Unmarshal(q.Argument, &lot) != nil || len(lot.Keys) > core.MaxLot {
		return lot, errors.New("that is no lot of keys")
	}
	host, counts := c.env.Env.(core.Counter)
	if !counts {
		return lot, nil
	}
	if q.Topic == core.SightedTopic {
		host.Sightings().Note(lot.Rules, lot.Keys...)
	}
	left := host.Sightings().Unsighted(lot)
	left.UnnamedAgents = slices.DeleteFunc(lot.Keys, func(key sig.PublicKey) bool { return !slices.Contains(c.unnamed, key) })
	return left, nil
}
