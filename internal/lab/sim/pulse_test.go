package sim_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestStoppedLeaderIsReplacedWithinAQuarterSecond(t *testing.T) {
	lengthy.Test(t)
	for name, fault := range map[string]func(w *sim.World){
		"hung":     func(w *sim.World) { w.Leader(0).Pause() },
		"no power": func(w *sim.World) { w.Leader(0).Crash() },
		"cut off":  func(w *sim.World) { w.Isolate(w.Leader(0)) },
		"hung with two witnesses": func(w *sim.World) {
			each(w.Witnesses[:2], (*sim.Node).Pause)
			w.Leader(0).Pause()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, sim.Config{Witnesses: 5, Latency: 2 * time.Millisecond})
			s := newSteady(w)
			w.Run(time.Second)
			fault(w)
			s.check(t, 250*time.Millisecond)
			t.Log("gap", s.gap)
		})
	}
}

// starve stops each node again and again, for times that have this mean and stay below the witnesses' plain limit.
func starve(w *sim.World, mean time.Duration, nodes ...*sim.Node) {
	rng := rand.New(rand.NewPCG(w.Seed, 2))
	draw := func() time.Duration { return min(time.Duration(rng.ExpFloat64()*float64(mean)), 450*time.Millisecond) }
	for _, n := range nodes {
		var stop func()
		stop = func() {
			n.Pause()
			w.After(draw(), func() {
				n.Resume()
				w.After(mean+draw(), stop)
			})
		}
		stop()
	}
}

func TestBadWeatherIsNotTakenForAStoppedLeader(t *testing.T) {
	lengthy.Test(t)
	const ms = time.Millisecond
	for _, c := range []struct {
		name    string
		latency time.Duration
		weather func(w *sim.World)
	}{
		{"lossy", 10 * ms, func(w *sim.World) { w.Weather.Lose = 0.1 }},
		{"distant", 100 * ms, func(*sim.World) {}},
		{"uneven", 10 * ms, func(w *sim.World) { w.Weather = sim.Weather{Delay: 0.5, Longest: 400 * ms} }},
		{"all starved", 0, func(w *sim.World) { starve(w, 50*ms, w.Servers()...) }},
		{"leader starved", 0, func(w *sim.World) {
			standbyOf(w).Late = time.Second // or it would be tried for its quicker host
			starve(w, 40*ms, w.Leader(0))
		}},
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprintf("%s/%d", c.name, seed), func(t *testing.T) {
				t.Parallel()
				w := start(t, sim.Config{Seed: seed, Witnesses: 5, Latency: c.latency})
				c.weather(w)
				newSteady(w)
				before := w.Certified(0).Epoch
				if w.Run(15 * time.Second); w.Certified(0).Epoch != before {
					t.Errorf("%d new epochs", w.Certified(0).Epoch-before)
				}
			})
		}
	}
}

func TestAStarvedLeaderBesideASoundStandbyCostsOnlyItsTrial(t *testing.T) {
	for seed := range uint64(2) {
		w := start(t, sim.Config{Seed: seed, Witnesses: 5})
		starve(w, 40*time.Millisecond, w.Leader(0))
		newSteady(w)
		before := w.Certified(0).Epoch
		if w.Run(15 * time.Second); w.Certified(0).Epoch > before+1 {
			t.Errorf("seed %d: %d new epochs", seed, w.Certified(0).Epoch-before)
		}
	}
}

// No witness can tell the first long pause from a failure.
func TestLeadersThatPauseNowAndThenCostOneEpoch(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := start(t, sim.Config{})
	newSteady(w)
	before := w.Certified(0).Epoch
	for _, quiet := range []time.Duration{2 * time.Second, 30 * time.Second} {
		w.Run(quiet)
		leader := w.Leader(0)
		leader.Pause()
		w.Run(300 * time.Millisecond)
		leader.Resume()
	}
	if w.Run(time.Second); w.Certified(0).Epoch != before+1 {
		t.Errorf("%d new epochs, want 1", w.Certified(0).Epoch-before)
	}
}

func TestLeaderIsGivenTimeForALargeExpiry(t *testing.T) {
	lengthy.Test(t)
	for tickets, epochs := range map[int]wire.Epoch{100: 1, 50_000: 0} {
		t.Run(fmt.Sprint(tickets), func(t *testing.T) {
			t.Parallel()
			w := start(t, sim.Config{CheckpointAfter: 1 << 30})
			c := w.AddClient(cluster.Worker, time.Second)
			for request := range tickets / 50 {
				var claims []wire.Claim
				for n := range 50 {
					claims = append(claims, sim.Exclusive(fmt.Sprint(request, "/", n)))
				}
				if !c.Acquire(claims...).AwaitGrant(time.Second) {
					t.Fatal("no grant")
				}
			}
			c.Kill()
			before, notices := w.Certified(0).Epoch, 0
			w.Tap(func(p *sim.Packet) {
				if sim.Is[*wire.Notice](p) {
					notices++
				}
			})
			if !w.Until(3*time.Second, func() bool { return notices >= 2 }) {
				t.Fatal("no notices")
			}
			// This is how a leader looks while it cuts a batch.
			cutting := w.Hold(sim.From(w.Leader(0)), sim.IsBatch)
			w.Run(900 * time.Millisecond)
			cutting.Release()
			if w.Run(time.Second); w.Certified(0).Epoch-before != epochs {
				t.Errorf("%d new epochs, want %d", w.Certified(0).Epoch-before, epochs)
			}
		})
	}
}
