package drill

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/change"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// cutOffInChanges cuts one witness off while it joins, again for the whole of the next change, and last while it is removed.
// Every member has the same file after a change, so a proxy can stand only at a node's address. It stops all that is sent to that node.
func cutOffInChanges(r *run) {
	entry := r.reserve(0)
	r.listening = map[string]string{entry.Name: entry.Address}
	var err error
	entry.Address, err = r.route("", entry.Name, entry.Address)
	r.problem(err)

	var cut *node
	old := r.pickWitnesses(1)[0]
	order := r.sign(local.OwnerDir, change.Plan{Replace: map[string]cluster.Node{old.Name: entry}})
	r.phase("a new witness is cut off as it catches up", handOverGap, func() {
		for _, cut = range r.handIn(order) {
			for _, silently := range []bool{false, true} {
				r.sleep(time.Duration(r.rng.Int64N(int64(300 * time.Millisecond))))
				r.isolate(cut, silently)
				r.sleep(time.Second)
				r.healLinks()
			}
		}
		r.awaitChange(local.OwnerDir, order)
	})

	order = r.sign(local.OwnerDir, change.Plan{Retention: 2 * r.cluster.File.Retention})
	r.queueThrough(func() {
		r.phase("it misses a change, in which the leader hangs", handOverGap, func() {
			leader := r.leader()
			r.isolate(cut, false)
			r.handIn(order)
			r.pause(leader)
			r.sleep(faultLength)
			r.healAll()
			r.awaitChange(local.OwnerDir, order)
		})
	})

	order = r.sign(local.OwnerDir, change.Plan{Replace: map[string]cluster.Node{entry.Name: r.reserve(1)}})
	r.phase("it is removed while it is cut off, and then returns", handOverGap, func() {
		r.isolate(cut, false)
		r.handIn(order)
		r.awaitChange(local.OwnerDir, order)
		r.healLinks()
		r.sleep(time.Second)
	})
	r.needNewcomers(order)
}

// withListen adds the flag that a node needs if its address is a proxy's.
func (r *run) withListen(n *node, flags []string) []string {
	if address, proxied := r.listening[n.Name]; proxied {
		return slices.Concat(flags, []string{"--listen", address})
	}
	return flags
}
