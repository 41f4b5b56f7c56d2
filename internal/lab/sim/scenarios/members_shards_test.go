package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// These follow the counterexamples of models/members/shards.

func ofSecondShard(p *sim.Packet) bool { return p.Shard == 1 }

func staysPending(t *testing.T, w *sim.World, order *cluster.Fixture) {
	t.Helper()
	w.Run(3 * time.Second)
	for shard := range uint16(w.Shards) {
		if w.FileOf(shard) == order.File {
			t.Fatalf("shard %d has handed over", shard)
		}
	}
}

// halfDone has the first shard hand over. The packets that match are lost from just before the second learns of that.
func halfDone(t *testing.T, w *sim.World, order *cluster.Fixture, lost sim.Match) (mend func()) {
	t.Helper()
	untold := w.Drop(func(p *sim.Packet) bool { o, ok := p.Message.(*wire.Order); return ok && o.Decided != nil })
	defer untold.Remove()
	if !w.Until(soon, func() bool { return w.FileOf(0) == order.File }) {
		t.Fatal("the first shard has not handed over")
	}
	mend = w.Drop(ofSecondShard, lost).Remove
	if w.Run(time.Second); w.FileOf(1) == order.File {
		t.Fatal("the second shard has not waited for the decision")
	}
	return mend
}

func TestNoShardHandsOverUntilAllAreReady(t *testing.T) {
	w, _ := written(t, sim.Config{Shards: 2})
	order := begin(t, w, w.ChangeWitnesses(0, 1, 3))
	slow := w.Drop(sim.To(w.Server(cluster.Witness, 3)), ofSecondShard)
	staysPending(t, w, order)
	// Only one site still has both shards.
	w.Drop(func(p *sim.Packet) bool {
		return p.To == w.Server(cluster.Witness, 2*int(p.Shard)) && w.FileOf(0) != order.File
	})
	slow.Remove()
	takesEffect(t, w, order)
}

func TestAChangeIsWithdrawnWhileAShardIsDown(t *testing.T) {
	w, _ := written(t, sim.Config{Shards: 2})
	down := w.Drop(ofSecondShard)
	staysPending(t, w, begin(t, w, w.ChangeWitnesses(0, 1, 3)))
	withdrawal := begin(t, w, withVersion(w.ChangeWitnesses(0, 1, 2), 3))
	if w.Run(time.Second); w.FileOf(0) != withdrawal.File {
		t.Fatal("the withdrawal waits")
	}
	down.Remove()
	takesEffect(t, w, withdrawal)
}

func TestADecidedChangeNeedsOnlyAMajority(t *testing.T) {
	w, _ := written(t, sim.Config{Shards: 2})
	order := begin(t, w, w.ChangeWitnesses(0, 1, 3))
	halfDone(t, w, order, sim.To(w.Server(cluster.Witness, 3)))
	if !w.Until(soon, func() bool { return w.Fixture == order }) {
		t.Fatal("the second shard waits for its newcomer")
	}
}

func TestAShardThatIsStuckInAChangeLetsTheNextOneThrough(t *testing.T) {
	w, _ := written(t, sim.Config{Shards: 2})
	order := begin(t, w, w.ChangeWitnesses(3, 4, 5))
	halfDone(t, w, order, sim.To(w.Server(cluster.Witness, 3), w.Server(cluster.Witness, 4), w.Server(cluster.Witness, 5)))
	escape := order.ChangeWitnesses(6, 7, 8)
	w.Prepare(escape)
	handIn(t, w.Server(cluster.Witness, 3), escape)
	takesEffect(t, w, escape)
}

func TestADecisionReachesAShardThatRestartsWithNoOldCounterpart(t *testing.T) {
	w, _ := written(t, sim.Config{Shards: 2})
	old, order := w.Witnesses, begin(t, w, w.ChangeWitnesses(3, 4, 5))
	halfDone(t, w, order, func(p *sim.Packet) bool { return p.Abroad && slices.Contains(old, p.From) })
	for _, n := range old {
		n.Reboot()
	}
	takesEffect(t, w, order)
}

func TestAChangeCountsOnNoHungDisk(t *testing.T) {
	lengthy.Test(t)
	for _, role := range []cluster.Role{cluster.Witness, cluster.Coordinator} {
		for _, when := range []string{"before the order", "while it waits"} {
			t.Run(role.String()+" "+when, func(t *testing.T) {
				w, c := written(t, sim.Config{Witnesses: 5})
				order := w.ChangeWitnesses(1, 2, 5)
				w.Prepare(order)[0].Kill()
				w.Server(role, 1).Kill()
				hung := w.Server(role, map[cluster.Role]int{cluster.Witness: 2}[role])
				if when == "before the order" {
					hung.Slow = time.Hour
				}
				handIn(t, w.Witnesses[0], order)
				w.Run(time.Second)
				hung.Slow = time.Hour
				w.Run(5 * time.Second)
				w.Prepare(order)
				staysPending(t, w, order)
				expectValue(t, c, "kept", "before")
			})
		}
	}
}

func TestARunningNodeIsReachedBeforeItMoves(t *testing.T) {
	const address = "elsewhere.invalid:1"
	for role, move := range map[cluster.Role]func(*cluster.File){
		cluster.Witness:     func(f *cluster.File) { f.Shards[0].Witnesses[1].Address = address },
		cluster.Coordinator: func(f *cluster.File) { f.Coordinators[1].Address = address },
	} {
		t.Run(role.String(), func(t *testing.T) {
			w, _ := written(t, sim.Config{})
			order, n := begin(t, w, w.Change(move)), w.Server(role, 1)
			staysPending(t, w, order)
			n.Addresses = append(n.Addresses, address)
			takesEffect(t, w, order)
		})
	}
}
