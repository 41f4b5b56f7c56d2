package inspect

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file judges the shards while a change of members is under way.

// Joining is the standing of a witness that the newest file lists, while one of its shards has yet to take that file up.
const Joining = "joining"

// reportedSet returns the latest set in which any of the witnesses works, and false if none answers.
func reportedSet(seats []Seat) (set uint32, known bool) {
	for n := range seats {
		if seats[n].reachable() {
			set, known = max(set, seats[n].Epoch.Set()), true
		}
	}
	return set, known
}

// noteChanges tells each shard of the sets that it may hand over to at any moment, and returns a line for each change.
// Those are the file that another shard has reached, and any order that a witness holds.
func noteChanges(file *cluster.File, shards []Shard) (advice []string) {
	orders := []witness.Order{{Version: file.Set(), Shards: file.Shards}}
	for i := range shards {
		for n := range shards[i].Witnesses {
			if seat := &shards[i].Witnesses[n]; seat.Order != nil {
				orders, seat.Order = append(orders, *seat.Order), nil
			}
		}
	}
	slices.SortStableFunc(orders, func(a, b witness.Order) int { return cmp.Compare(a.Version, b.Version) })
	for _, o := range orders {
		var behind []int
		for i := range shards {
			if s := &shards[i]; s.file.Set() < o.Version {
				s.coming, behind = append(s.coming, counted(s.file.Shards[i], o.Shards[i], o.Version <= file.Set())), append(behind, i)
			}
		}
		if behind != nil {
			advice = append(advice, fmt.Sprintf("the change to version %d of the cluster file has yet to take effect in %d of %d shards. "+
				"`lockledger members` says what it waits for", o.Version, len(behind), len(shards)))
		}
	}
	return slices.Compact(advice)
}

// counted returns the next set with only those newcomers for which its hand-over is sure to wait. The others' places are left blank.
// Once the first shard has decided, that is just enough of them to make a quorum.
func counted(present, next cluster.Shard, decided bool) cluster.Shard {
	next.Witnesses = slices.Clone(next.Witnesses)
	spare := len(next.Witnesses) - next.Quorum()
	for n, w := range next.Witnesses {
		if decided && spare > 0 && present.Witness(w.Key) < 0 {
			next.Witnesses[n], spare = cluster.Node{}, spare-1
		}
	}
	return next
}

// outlasts reports whether the named witnesses and the counted newcomers are a quorum of each set to come.
// A witness that moves does not count, since it may have stopped for its move.
func (s *Shard) outlasts(names []string) bool {
	present := &s.file.Shards[s.Number]
	return !slices.ContainsFunc(s.coming, func(next cluster.Shard) bool {
		able := 0
		for _, w := range next.Witnesses {
			if n := present.Witness(w.Key); n < 0 && w != (cluster.Node{}) || n >= 0 && present.Witnesses[n].Address == w.Address && slices.Contains(names, present.Witnesses[n].Name) {
				able++
			}
		}
		return able < next.Quorum()
	})
}
