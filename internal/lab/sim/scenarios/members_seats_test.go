package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func servesKept(t *testing.T, w *sim.World, value string) {
	t.Helper()
	call := w.AddClient(cluster.Worker, 0).Acquire(sim.Shared("kept"))
	if !call.AwaitGrant(10*time.Second) || call.Value(0) != value {
		t.Fatalf("two of three witnesses do not serve %q: %v", value, call.Err)
	}
}

func TestAMajorityServesThoughAMemberRestartsAtTheStop(t *testing.T) {
	moments := []func(w *sim.World, n *sim.Node) bool{
		func(w *sim.World, _ *sim.Node) bool { return w.File.Set() != 0 },
		func(_ *sim.World, n *sim.Node) bool { return n.Members(0).File().Set() != 0 },
		func(_ *sim.World, n *sim.Node) bool { return n.Members(0).File().Set() != 0 && n.Witness(0) == nil },
		func(_ *sim.World, n *sim.Node) bool { return n.Witness(0) != nil && n.Witness(0).File.Set() != 0 },
	}
	for _, number := range []int{0, 3} {
		for i, reached := range moments {
			t.Run(fmt.Sprintf("witness %d at moment %d", number, i), func(t *testing.T) {
				w, _ := written(t, sim.Config{})
				order := begin(t, w, w.ChangeWitnesses(0, 1, 3))
				member, absent := w.Server(cluster.Witness, number), w.Server(cluster.Witness, 1)
				if !w.Until(soon, func() bool { return reached(w, member) }) {
					t.Fatal("the moment has not come")
				}
				member.Restart()
				absent.Kill()
				servesKept(t, w, "before")
				absent.Start()
				takesEffect(t, w, order)
			})
		}
	}
}

func TestAWitnessThatMissedAChangeStandsInForADeadOne(t *testing.T) {
	for name, tc := range map[string]struct {
		changes     [][]int
		stop, start func(*sim.Node)
	}{
		"one change":           {[][]int{{0, 1, 2}}, (*sim.Node).Kill, (*sim.Node).Start},
		"two, with a newcomer": {[][]int{{0, 3, 2}, {2, 0, 3}}, (*sim.Node).Kill, (*sim.Node).Start},
		"rebooted and vouched": {[][]int{{0, 1, 2}}, (*sim.Node).Crash, (*sim.Node).Vouch},
	} {
		t.Run(name, func(t *testing.T) {
			w, c := written(t, sim.Config{})
			away := w.Server(cluster.Witness, 2)
			tc.stop(away)
			for _, numbers := range tc.changes {
				takesEffect(t, w, begin(t, w, w.ChangeWitnesses(numbers...)))
			}
			commit(t, hold(t, c, "kept"), "after")
			w.Server(cluster.Witness, 0).Crash()
			tc.start(away)
			servesKept(t, w, "after")
		})
	}
}

// Only witnesses 0 and 2 have a write of the new set. Then 2 returns with its disk from before the change.
func TestAWitnessThatHasServedInASetCannotTakeItsSeatAgain(t *testing.T) {
	for name, tc := range map[string]struct{ moves, listed bool }{
		"on one machine": {false, true}, "listed on another": {true, true}, "recovered on another": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, c := written(t, sim.Config{})
			n, unaware := w.Server(cluster.Witness, 2), w.Server(cluster.Witness, 1)
			n.Kill()
			disk, markers := n.Backup(), slices.Clone(n.Markers)
			if tc.moves {
				clear(n.Markers)
			}
			// The old set's rolls keep the first machine's run.
			w.Drop(sim.From(n), func(p *sim.Packet) bool {
				s, ok := p.Message.(*wire.Status)
				return ok && w.File.Set() == 0 && s.Promise.Set() == 0
			})
			deaf := w.Drop(sim.From(n), sim.To(unaware), sim.Is[*wire.Status])
			if !tc.listed {
				deaf.Remove()
				w.Drop(sim.From(n), func(*sim.Packet) bool { return w.File.Set() == 0 })
			}
			n.Start()
			order := begin(t, w, w.ChangeWitnesses(0, 1, 2))
			if w.Run(2 * time.Second); w.Fixture != order {
				t.Fatal("the change has not taken effect")
			}
			cut := w.Isolate(unaware)
			commit(t, hold(t, c, "kept"), "acknowledged")
			w.Server(cluster.Witness, 0).Kill()
			if n.Restore(disk); tc.moves {
				n.Markers = markers
			}
			w.Run(time.Second)
			cut.Remove()
			deaf.Remove()
			n.Start()
			w.Run(3 * time.Second)
			if seated := n.Witness(0); seated == nil || seated.File.Set() == 0 || seated.Current() {
				t.Fatal("it should be in the new set, and not in good standing")
			}
			w.Server(cluster.Witness, 0).Start()
			servesKept(t, w, "acknowledged")
		})
	}
}
