package sim

import (
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// storm changes epochs many times a second, while each witness misses some kinds
// of message. Single faults seldom leave logs that differ in epoch and length
// at once, since a witness catches up in milliseconds.
func (r *run) storm(*Node) {
	kinds := []Match{IsBatch, Is[*wire.Batch], Is[*wire.Echo], Is[*wire.Fetched], Is[*wire.Fetched], Is[*wire.Countersigned], Is[*wire.ViewChange], From(r.Witnesses...)}
	rules, over := make([]*Rule, pick(r, 3, 5, 8)), false
	pace := r.millis(20, 60, 200) + 8*r.Latency
	var gust func()
	gust = func() {
		if over {
			return
		}
		i := r.rng.IntN(len(rules))
		if rules[i] != nil {
			rules[i].Remove()
		}
		rules[i] = r.Drop(pick(r, kinds...), pick(r, From, To, To)(r.some(r.Witnesses)...))
		if n := pick(r, r.Coordinators...); r.oneIn(3) && n.Up() && n.Load == nil {
			n.Restart()
		} else if r.oneIn(3) {
			r.Break(n, pick(r, r.Witnesses...))
			r.Break(n, pick(r, r.Witnesses...))
		}
		r.After(r.between(pace/16, pace), gust)
	}
	gust()
	end := func() {
		over = true
		for _, rule := range rules {
			if rule != nil {
				rule.Remove()
			}
		}
	}
	r.faults.undo = append(r.faults.undo, end)
	r.After(r.between(time.Second, 3*time.Second), end)
}
