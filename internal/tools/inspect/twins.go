package inspect

import (
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// adviseOnTwins names the coordinators of which a witness hears two processes.
func adviseOnTwins(file *cluster.File, shards []Shard) (advice []string) {
	for _, c := range file.Coordinators {
		hearsTwo := func(w Seat) bool { return slices.Contains(w.Twins, c.Name) }
		if slices.ContainsFunc(shards, func(s Shard) bool { return slices.ContainsFunc(s.Witnesses, hearsTwo) }) {
			advice = append(advice, fmt.Sprintf("%s is running twice with the same key, and the two processes keep taking each other's links. "+
				"Stop the one that is not at %s", c.Name, c.Address))
		}
	}
	return advice
}
