package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The links are as thin for this shard as 77 MB a second are for one of a gigabyte.
func TestAHolderOutlastsAFailoverWithNoStandby(t *testing.T) {
	lengthy.Test(t)
	for _, standby := range []bool{true, false} {
		t.Run(fmt.Sprint("standby ", standby), func(t *testing.T) {
			l := startLarge(t)
			holder := hold(t, l.AddClient(cluster.Worker, 5*time.Second), l.names[:1])
			waiter := l.client.Acquire(sim.Exclusive(l.names[0]))
			l.Run(time.Second)
			for _, n := range l.Coordinators {
				n.Bandwidth = 900_000
			}
			began, epoch := l.Now(), l.Certified(0).Epoch
			if l.order[0].Kill(); !standby {
				l.order[1].Kill()
			}
			if !l.Until(20*time.Second, func() bool { return l.Certified(0).Epoch > epoch }) {
				t.Fatal("no coordinator takes over")
			}
			took := (l.Now() - began).Round(time.Millisecond)
			if l.Run(time.Second); !holder.Valid() {
				t.Errorf("the lock is lost in a failover of %v", took)
			}
			if holder.Release(); !waiter.AwaitGrant(5 * time.Second) {
				t.Errorf("the waiter ends with %v", waiter.Err)
			}
		})
	}
}

func TestAClientLinksToAStandbyThatHasReturned(t *testing.T) {
	for _, led := range []bool{false, true} {
		t.Run(fmt.Sprint("it led ", led), func(t *testing.T) {
			t.Parallel()
			w := start(t, sim.Config{})
			c := w.AddClient(cluster.Worker, 0)
			hold(t, c, []string{"a"})
			n := w.Leader(0)
			if !led {
				n = w.Coordinators[1-n.Index]
			}
			n.Kill()
			w.Run(6 * time.Second)
			greetings := 0
			w.Tap(func(p *sim.Packet) {
				if p.From == c.Node && p.To == n && sim.Is[*wire.Hello](p) && w.Leader(0) != n {
					greetings++
				}
			})
			n.Start()
			if w.Run(5 * time.Second); greetings != 1 {
				t.Errorf("it is greeted %d times, want once", greetings)
			}
		})
	}
}

func TestAClientLinksToTheThirdCoordinatorWhileOneIsAway(t *testing.T) {
	for name, fault := range map[string]func(*sim.World){
		"the leader dies":   func(w *sim.World) { w.Coordinators[0].Kill() },
		"the leader hangs":  func(w *sim.World) { w.Coordinators[0].Pause() },
		"the standby dies":  func(w *sim.World) { w.Coordinators[1].Kill() },
		"the standby hangs": func(w *sim.World) { w.Coordinators[1].Pause() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, sim.Config{Coordinators: 3})
			c := w.AddClient(cluster.Worker, 0)
			greeted := false
			w.Tap(func(p *sim.Packet) {
				greeted = greeted || p.From == c.Node && p.To == w.Coordinators[2] && sim.Is[*wire.Hello](p)
			})
			hold(t, c, []string{"a"})
			if w.Run(5 * time.Second); greeted {
				t.Fatal("it is greeted while the first two are well")
			}
			fault(w)
			if w.Run(7 * time.Second); !greeted || w.Leader(0) == w.Coordinators[2] {
				t.Errorf("greeted: %v; the leader is %v", greeted, w.Leader(0))
			}
		})
	}
}
