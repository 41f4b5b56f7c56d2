package drill

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/change"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// This file spreads a cluster over regions, as docs/regions.md advises, and loses the one that has most.

type region int

const (
	amsterdam region = iota // the workers, a standby and f witnesses
	frankfurt               // the leader and f witnesses
	london                  // one witness
	paris                   // those that replace Frankfurt's
)

// roundTrips are about those between the cities' data centres, in milliseconds.
var roundTrips = [...][4]float64{
	amsterdam: {0.5, 8, 8, 12},
	frankfurt: {8, 0.5, 14, 10},
	london:    {8, 14, 0.5, 9},
	paris:     {12, 10, 9, 0.5},
}

const (
	// Either coordinator has a majority within 8 ms.
	regionsTolerance = 10 * time.Millisecond
	// The leader hangs, and then a few rounds cross regions.
	lostRegionGap = 500 * time.Millisecond
)

// regions has each node's, by its name. Clients have no name, and so are in the first.
type regions map[string]region

func (where regions) spread(links []link) {
	for _, l := range links {
		l.SetRoundTrip(time.Duration(roundTrips[where[l.from]][where[l.to]] * float64(time.Millisecond)))
	}
}

// loseRegion has a region go silent, replaces its witnesses, and shows that the cluster can then lose others.
func loseRegion(r *run) {
	where, f := regions{}, r.tolerated()
	var lost []*node
	r.phase("all links are dialled again", 0, func() {
		r.useSwitches()
		lost = append(slices.Clone(r.witnesses[:f]), r.leader())
		for _, n := range lost {
			where[n.Name] = frankfurt
		}
		where[r.witnesses[f].Name] = london
		where.spread(r.allLinks())
		r.sleep(time.Second)
	})
	r.phase("three regions", 0, func() { r.sleep(faultLength) })
	plan := change.Plan{Replace: map[string]cluster.Node{}}
	for n := range f {
		entry := r.reserve(n)
		plan.Replace[r.witnesses[n].Name], where[entry.Name] = entry, paris
	}
	order := r.sign(local.OwnerDir, plan)
	r.queueThrough(func() {
		r.phase("the leader's region is lost", lostRegionGap, func() {
			for _, n := range lost {
				r.pause(n)
			}
			r.sleep(faultLength)
			r.awaitService()
		})
		r.timedPhase("a fourth takes its place", handOverGap, refillLength, func() {
			r.handIn(order)
			where.spread(r.allLinks())
			r.awaitChange(local.OwnerDir, order)
		})
	})
	r.phase("the lost region returns", lostRegionGap, func() {
		for _, n := range lost {
			r.revive(n)
		}
		r.sleep(faultLength)
	})
	r.needNewcomers(order)
}
