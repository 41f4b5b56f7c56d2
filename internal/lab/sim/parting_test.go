package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestAClientThatClosesInAnOutageLeavesNoLock(t *testing.T) {
	for name, away := range map[string]func(*sim.World) []*sim.Node{
		"most witnesses":   func(w *sim.World) []*sim.Node { return w.Witnesses[:2] },
		"the coordinators": func(w *sim.World) []*sim.Node { return w.Coordinators },
	} {
		for _, waited := range []time.Duration{500 * time.Millisecond, 3 * time.Second, 15 * time.Second} {
			t.Run(fmt.Sprint(name, " for ", waited), func(t *testing.T) {
				t.Parallel()
				w := start(t, sim.Config{})
				c := w.AddClient(cluster.Worker, 5*time.Minute)
				hold(t, c, []string{"held"})
				for _, n := range away(w) {
					n.Pause()
				}
				c.Acquire(sim.Exclusive("asked"))
				w.Run(waited)
				c.Do(0, func() { c.Session(0).Close(func() {}) })
				w.Run(100 * time.Millisecond)
				c.Stop()
				w.Run(time.Second)
				for _, n := range away(w) {
					n.Resume()
				}
				w.Run(3 * time.Second)
				if !w.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive("asked"), sim.Exclusive("held")).AwaitGrant(10 * time.Second) {
					t.Error("its locks are still held")
				}
			})
		}
	}
}

func TestAClientThatClosesInABusyOutageLeavesNoLock(t *testing.T) {
	lengthy.Test(t)
	w := start(t, sim.Config{})
	c := w.AddClient(cluster.Worker, 5*time.Minute)
	hold(t, c, []string{"held"})
	for n := range 40 {
		hold(t, w.AddClient(cluster.Worker, 0), []string{fmt.Sprint("other/", n)})
	}
	for _, n := range w.Coordinators {
		n.Kill()
	}
	c.Acquire(sim.Exclusive("asked"))
	w.Run(5 * time.Second)
	c.Do(0, func() { c.Session(0).Close(func() {}) })
	w.Run(2 * time.Second)
	c.Stop()
	w.Run(time.Second)
	for _, n := range w.Coordinators {
		n.Start()
	}
	if !w.Settle(10*time.Second) || !w.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive("free")).AwaitGrant(10*time.Second) {
		t.Fatal("service has not resumed")
	}
	for _, name := range []string{"asked", "held"} {
		if !w.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive(name)).AwaitGrant(10 * time.Second) {
			t.Errorf("the closed client still has %q", name)
		}
	}
}

// Jobs with ids may have acted elsewhere, so a healthy cluster must get their commits. In an outage they are still released.
func TestAClientThatClosesSendsTheCommitsOfItsIDs(t *testing.T) {
	for _, paused := range []int{0, 2} {
		w := start(t, sim.Config{})
		c := w.AddClient(cluster.Worker, 5*time.Minute)
		var holders []*sim.Call
		for n := range 20 {
			claims := []wire.Claim{sim.Exclusive(fmt.Sprint(wire.OncePrefix, n)), sim.Exclusive(fmt.Sprint(n))}
			ids := &session.IDs{Job: wire.NewMemo(claims, nil).Done(), List: []session.ID{{Name: claims[0].Name}}}
			holders = append(holders, c.Ask(session.Request{Op: session.OpOf(wire.Op{Verb: wire.Acquire, Claims: claims}), IDs: ids}))
		}
		w.Run(time.Second)
		for _, n := range w.Witnesses[:paused] {
			n.Pause()
		}
		for _, h := range holders {
			h.Commit(string(h.Request.IDs.Job[:]), strings.Repeat("x", 2000))
		}
		c.Do(0, func() { c.Session(0).Close(func() {}) })
		w.Run(2 * time.Second)
		c.Stop()
		for _, n := range w.Witnesses[:paused] {
			n.Resume()
		}
		w.Run(3 * time.Second)
		other := w.AddClient(cluster.Worker, 0)
		for n, h := range holders {
			next := other.Acquire(sim.Exclusive(fmt.Sprint(n)))
			if !next.AwaitGrant(10 * time.Second) {
				t.Fatalf("with %d witnesses paused, the closed client still has record %d", paused, n)
			}
			if paused == 0 && next.Value(0) == "" {
				t.Errorf("commit %d is not saved, and ended with %v", n, h.Err)
			}
		}
	}
}

func TestAClientThatClosesWithUnsentCommitsLeavesNoLock(t *testing.T) {
	w := start(t, sim.Config{})
	c := w.AddClient(cluster.Worker, 5*time.Minute)
	var holders []*sim.Call
	for n := range 20 {
		holders = append(holders, c.Acquire(sim.Exclusive(fmt.Sprint(n))))
	}
	w.Run(time.Second)
	for _, n := range w.Witnesses[:2] {
		n.Pause()
	}
	for _, h := range holders {
		h.Commit(strings.Repeat("x", 2000))
	}
	w.Run(100 * time.Millisecond)
	c.Do(0, func() { c.Session(0).Close(func() {}) })
	w.Run(2 * time.Second)
	c.Stop()
	for _, n := range w.Witnesses[:2] {
		n.Resume()
	}
	w.Run(3 * time.Second)
	other := w.AddClient(cluster.Worker, 0)
	for n, h := range holders {
		next := other.Acquire(sim.Exclusive(fmt.Sprint(n)))
		if !next.AwaitGrant(10 * time.Second) {
			t.Fatalf("the closed client still has record %d", n)
		}
		if h.Ended && next.Value(0) != "" {
			t.Errorf("commit %d is saved, and ended with %v", n, h.Err)
		}
	}
}
