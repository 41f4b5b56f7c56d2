package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// ChangeSeeds can be added to a seed. The owner then changes the cluster file again and again during the faults.
const ChangeSeeds = FullSeeds / 2

// owner is also the operator of a random run.
type owner struct {
	last    *cluster.Fixture // the highest order
	numbers map[cluster.Role]int
}

// change is one way to edit the cluster file.
type change struct {
	name string
	edit func(r *run, f *cluster.File, witnesses *[]cluster.Node)
}

var allChanges = []change{
	{"replace a witness", func(r *run, _ *cluster.File, ws *[]cluster.Node) { (*ws)[r.rng.IntN(len(*ws))] = r.newWitness(*ws) }},
	{"replace several witnesses", func(r *run, _ *cluster.File, ws *[]cluster.Node) {
		for _, i := range r.rng.Perm(len(*ws))[:2+r.rng.IntN(len(*ws)-1)] {
			(*ws)[i] = r.newWitness(*ws)
		}
	}},
	{"grow or shrink", func(r *run, _ *cluster.File, ws *[]cluster.Node) {
		if len(*ws) == 7 || len(*ws) == 5 && r.oneIn(2) {
			*ws = (*ws)[2:]
			return
		}
		for range 2 {
			*ws = append(*ws, r.newWitness(*ws))
		}
	}},
	{"reorder", func(_ *run, f *cluster.File, ws *[]cluster.Node) {
		slices.Reverse(*ws)
		slices.Reverse(f.Coordinators)
	}},
	{"move a witness", func(r *run, f *cluster.File, ws *[]cluster.Node) {
		w := &(*ws)[r.rng.IntN(len(*ws))]
		w.Address = fmt.Sprintf("%s.invalid:%d", w.Name, f.Version)
		if n := r.servers[w.Key]; n != nil {
			n.Addresses = append(n.Addresses, w.Address)
		}
	}},
	{"replace a coordinator", func(r *run, f *cluster.File, _ *[]cluster.Node) {
		f.Coordinators[r.rng.IntN(len(f.Coordinators))] = r.newNode(cluster.Coordinator)
	}},
	{"settings", func(r *run, f *cluster.File, _ *[]cluster.Node) {
		f.Tolerance, f.Retention = r.millis(3, 5, 20), f.Retention+r.millis(0, 500)
	}},
}

// The messages at which a fault strikes in the middle of a change.
var changeSteps = []Match{
	Is[*wire.Order], Is[*wire.Fetched], Is[*wire.StopSigned], Is[*wire.StopSigned], Is[*wire.HandOver], Is[*wire.HandOver],
	func(p *Packet) bool { m, ok := p.Message.(*wire.Readiness); return ok && m.Boot != 0 },
	func(p *Packet) bool { m, ok := p.Message.(*wire.ViewChange); return ok && m.Order != nil },
	func(p *Packet) bool {
		m, ok := p.Message.(*wire.ViewChange)
		return ok && m.Epoch.Set() > m.Tip.Epoch.Set()
	},
}

func (r *run) startChanges() {
	if r.owner == nil {
		return
	}
	r.owner.last = r.Fixture
	r.owner.numbers = map[cluster.Role]int{cluster.Witness: len(r.Witnesses), cluster.Coordinator: len(r.Coordinators)}
	r.faults.kinds = append(r.faults.kinds, fault{"old disks of removed sites", (*run).reviveRemoved}, fault{"stop a step of a change", func(r *run, _ *Node) {
		r.stop(pick(r, changeSteps...), pick(r, From, To)(pick(r, r.nodes, r.some(r.nodes))...))
	}})
	r.Tap(func(p *Packet) {
		if h, ok := p.Message.(*wire.HandOver); ok && h.Header.Leaderless() {
			r.counts["runs with a stop that had no leader"] = 1
		}
	})
	var next func()
	gap := r.millis(300, 1500, 3000)
	next = func() {
		if !r.faults.healed {
			r.order()
			r.After(r.between(gap/4, gap), next)
		}
	}
	r.After(r.between(100*time.Millisecond, 2*time.Second), next)
	r.handInAgain()
}

func (r *run) newNode(role cluster.Role) cluster.Node {
	r.owner.numbers[role]++
	return r.Node(role, r.owner.numbers[role]-1)
}

// newWitness returns one that the list lacks. It may be the last order's newcomer at another address, or one that was removed.
func (r *run) newWitness(list []cluster.Node) cluster.Node {
	n := r.Node(cluster.Witness, r.rng.IntN(r.owner.numbers[cluster.Witness]))
	site := r.servers[n.Key]
	if site == nil || !site.Fenced() && r.FileOf(0).NameOf(n.Key) != "" || slices.ContainsFunc(list, func(w cluster.Node) bool { return w.Key == n.Key }) {
		return r.newNode(cluster.Witness)
	}
	r.counts["newcomers that were known"]++
	n.Address = fmt.Sprintf("%s.invalid:%d", n.Name, r.owner.last.File.Version+1)
	return n
}

// order signs a change of the first shard's file, whether or not the last order has taken effect.
func (r *run) order() {
	base := r.audit.shards[0].fixture
	order := base.Change(func(f *cluster.File) {
		f.Version = r.owner.last.File.Version + 1
		for _, i := range r.rng.Perm(len(allChanges))[:pick(r, 1, 1, 2)] {
			kind := allChanges[i]
			r.logf("version %d: %s", f.Version, kind.name)
			kind.edit(r, f, &f.Shards[0].Witnesses)
		}
		for shard := range f.Shards {
			f.Shards[shard] = f.Shards[0]
		}
	})
	if r.oneIn(6) {
		r.logf("version %d: a new owner", order.File.Version)
		order.File.Issuers, order.Owner = append(order.File.Issuers, base.File.Owner), sig.NewPrivateKey(order.File.Digest())
		order.File.SignOver(base.Owner, order.Owner)
	}
	r.owner.last = order
	r.counts["orders"]++
	addresses := map[*Node][]string{}
	for _, n := range r.Servers() {
		addresses[n] = n.Addresses
	}
	for _, n := range r.Prepare(order) {
		if r.faults.disks[n] == nil {
			r.skew(n)
			r.faults.disks[n] = &diskState{backup: n.Backup()}
		}
		r.faults.disks[n].current = false
		// The order before may yet take effect, and then its site must answer where that one says.
		r.lasts(func() { n.Addresses = append(n.Addresses, addresses[n]...) })
	}
	if r.oneIn(4) {
		// The old coordinators will not make the stop.
		r.lasts(r.Drop(func(p *Packet) bool {
			m, ok := p.Message.(*wire.ViewChange)
			return ok && m.Order != nil
		}, To(r.Coordinators...)).Remove)
	} else if r.oneIn(3) {
		r.downAll(slices.DeleteFunc(slices.Clone(r.Coordinators), func(n *Node) bool { return order.File.Coordinator(n.key()) >= 0 }), (*Node).Kill)
	}
	for range pick(r, 0, 1, 1, 2, 3) {
		r.strikeAt(pick(r, changeSteps...), pick(r, pick(r, r.faults.kinds, allFaults[:8])...))
	}
}

// handInAgain repeats the last order to one witness after another, as the operator's command does.
func (r *run) handInAgain() {
	if f := r.owner.last.File; f.Succeeds(r.FileOf(0)) == nil {
		pick(r, r.nodesOf(r.FileOf(0).Shards[0].Witnesses)...).HandIn(f, func(error) {})
	}
	r.After(r.between(20*time.Millisecond, 200*time.Millisecond), r.handInAgain)
}

// reviveRemoved brings back all the sites that a fenced set has lost, on old disks and with the first cluster file.
func (r *run) reviveRemoved(*Node) {
	for _, n := range r.Servers() {
		if d := r.faults.disks[n]; n.Fenced() && n.Index < r.Config.Witnesses/2 && n.isWitness() {
			n.Restore(d.backup)
			n.Member, d.damaged = r.Witness(n.Index), true
			n.Member.File = r.audit.first
			r.start(n)
			r.counts["removed sites revived"]++
		}
	}
}

// setsOf returns the witnesses of each file that lists n and may still matter. Each may have only f damaged members.
func (r *run) setsOf(n *Node) [][]*Node {
	if r.owner == nil {
		return [][]*Node{r.Witnesses}
	}
	files := []*cluster.File{r.audit.first}
	for _, order := range r.orders {
		files = append(files, order.File)
	}
	var sets [][]*Node
	for _, f := range files {
		set := r.nodesOf(f.Shards[0].Witnesses)
		fenced := !slices.ContainsFunc(set, func(w *Node) bool { return w.Member.File.Set() <= f.Set() })
		if slices.Contains(set, n) && !fenced {
			sets = append(sets, set)
		}
	}
	return sets
}

// finishChanges demands that the last order takes effect in every shard, unless an earlier one has made it void, and that every member saves the file.
func (r *run) finishChanges() {
	if r.owner == nil {
		return
	}
	r.demand("the last order to take effect", r.Until(recoverWithin, func() bool {
		return r.File == r.FileOf(0) && r.owner.last.File.Previous.Set() != r.File.Set()
	}))
	r.demand("every member to save the file", r.Until(recoverWithin, func() bool {
		return !slices.ContainsFunc(r.Witnesses, func(n *Node) bool { return n.Member.File.Set() != r.File.Set() })
	}))
	for range r.File.Previous.Line {
		r.counts["changes"]++
	}
}
