package audit_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file draws delays of every length, and checks that a claim charges the provider with its own and with no other.

var stallSeeds = flag.Uint64("stall-seeds", 1, "how many seeds to run for each kind of delay")

type trial struct {
	*bank
	rng    *rand.Rand
	holder *sim.Client
}

// eachTrial runs a test with three witnesses and five, and with a gateway and without, as the seeds go by.
func eachTrial[F any](t *testing.T, kinds map[string]F, test func(*trial, F)) {
	for n, kind := range slices.Sorted(maps.Keys(kinds)) {
		for i := range *stallSeeds {
			seed := i + uint64(n)
			t.Run(fmt.Sprint(kind, "/", seed), func(t *testing.T) {
				gateways := int(seed / 2 % 2)
				if kind == "the gateway" {
					gateways = 1
				}
				b := newBankOf(t, sim.Config{Seed: seed, Witnesses: 3 + int(seed%2)*2}, gateways)
				test(&trial{b, rand.New(rand.NewPCG(seed, 0)), b.AddClient(cluster.Worker, 0)}, kinds[kind])
			})
		}
	}
}

// between draws each order of magnitude equally often.
func (r *trial) between(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), r.rng.Float64()))
}

func (r *trial) someWitnesses(n int) []*sim.Node {
	all := slices.Clone(r.Witnesses)
	r.rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:n]
}

func (r *trial) majority() []*sim.Node { return r.someWitnesses(len(r.Witnesses)/2 + 1) }

func (r *trial) hold(d time.Duration, all ...sim.Match) { r.After(d, r.Hold(all...).Release) }

// call makes the nth kind of call, and waits for it. It calls before just ahead of the step that makes the leader owe the answer.
func (r *trial) call(n int, before func()) {
	first, second := sim.Exclusive(r.name(0)), sim.Exclusive(r.name(1))
	var c *sim.Call
	switch n % 4 {
	case 0:
		before()
		c = r.worker.Acquire(sim.Shared(r.name(0)))
	case 1:
		before()
		c = r.worker.Acquire(first)
	case 2:
		before()
		c = r.worker.Acquire(first, second)
	case 3:
		held := r.holder.Acquire(first)
		held.AwaitGrant(20 * time.Second)
		c = r.worker.Acquire(first)
		r.Run(r.between(20*time.Millisecond, 800*time.Millisecond))
		before()
		held.Release()
	}
	if !c.AwaitGrant(20 * time.Second) {
		r.t.Fatalf("call %d: %v", n, c.Err)
	}
	r.Run(300 * time.Millisecond)
	c.Release()
	r.Run(r.between(100*time.Millisecond, 2*time.Second)) // after a second the shard is idle, and its nodes seldom speak
}

func TestNoStallOfTheBanksIsChargedToTheProvider(t *testing.T) {
	type stall func(*trial, time.Duration)
	stalls := map[string]stall{
		"most witnesses": func(r *trial, d time.Duration) { r.stall(d, r.majority()...) },
		"all witnesses":  func(r *trial, d time.Duration) { r.stall(d, r.Witnesses...) },
		"the worker":     func(r *trial, d time.Duration) { r.stall(d, r.worker.Node) },
		"the gateway":    func(r *trial, d time.Duration) { r.stall(d, r.Gateways...) },
		"witnesses cut apart": func(r *trial, d time.Duration) {
			r.hold(d, sim.From(r.Witnesses...), sim.To(r.Witnesses...))
		},
		"most disks": func(r *trial, d time.Duration) {
			for _, n := range r.majority() {
				n.Slow = d
				r.After(d, func() { n.Slow = 0 })
			}
		},
	}
	kinds := slices.Sorted(maps.Keys(stalls))
	stalls["one after another"] = func(r *trial, d time.Duration) {
		for _, at := range []time.Duration{0, d / 3, d * 2 / 3} {
			r.After(at+r.between(time.Microsecond, 2*time.Millisecond), func() { stalls[kinds[r.rng.IntN(len(kinds))]](r, d/3) })
		}
	}
	eachTrial(t, stalls, func(r *trial, stall stall) {
		r.replyTime = 10 * time.Millisecond // twice what a call across shards takes
		for n := range 16 {
			// Statements of service leave out the seconds near a stall of over 250 ms, so only the last calls meet one.
			d := r.between(5*time.Millisecond, 240*time.Millisecond)
			if n >= 14 {
				d = r.between(240*time.Millisecond, 2*time.Second)
			}
			r.call(r.rng.Int(), func() {
				if n%2 == 0 {
					stall(r, d)
					r.Run(r.between(d/100, d))
				} else {
					r.After(r.between(50*time.Microsecond, 3*time.Millisecond), func() { stall(r, d) })
				}
			})
		}
		if s := r.claim(); s.Late != 0 || s.LateApart == 0 {
			r.t.Errorf("the provider was never late, and the claim has %+v", s.Counts)
		}
	})
}

func TestTheProviderCannotPassItsDelayOffAsTheBanks(t *testing.T) {
	type delay struct {
		// late counts the replies of eight calls. Before a grant's batch only the holder's release waits for the leader, and after it the grant does too.
		late uint64
		do   func(*trial, time.Duration)
	}
	leader := func(r *trial) sim.Match { return sim.From(r.Coordinators...) }
	batches := func(p *sim.Packet) bool { return !sim.Is[*wire.Offer](p) }
	eachTrial(t, map[string]delay{
		"it stalls":                    {8, func(r *trial, d time.Duration) { r.stall(d, r.Coordinators...) }},
		"it ignores countersignatures": {10, func(r *trial, d time.Duration) { r.hold(d, sim.Is[*wire.Countersigned]) }},
		"it holds headers":             {8, func(r *trial, d time.Duration) { r.hold(d, leader(r), sim.Is[*wire.Batch]) }},
		"it shows batches to a few":    {8, func(r *trial, d time.Duration) { r.hold(d, leader(r), batches, sim.To(r.majority()...)) }},
		"it holds replies": {10, func(r *trial, d time.Duration) {
			r.hold(d, leader(r), sim.To(append([]*sim.Node{r.worker.Node, r.holder.Node}, r.Gateways...)...))
		}},
		"it shows them to a few, with a witness down": {8, func(r *trial, d time.Duration) {
			r.Witnesses[1].Pause()
			r.hold(d, leader(r), batches, sim.To(r.Witnesses[:len(r.Witnesses)/2+1]...))
		}},
		"it uses the slowest majority": {8, func(r *trial, d time.Duration) {
			r.Witnesses[1].Slow = time.Minute
			r.hold(d, leader(r), batches, sim.To(r.Witnesses[len(r.Witnesses)/2+1:]...))
		}},
	}, func(r *trial, delay delay) {
		for n := range 8 {
			// Up to 90 ms are in doubt in a shard with nothing else to do. After 300 ms the worker turns to the witnesses.
			r.call(n, func() { delay.do(r, r.between(r.replyTime+90*time.Millisecond, 290*time.Millisecond)) })
		}
		if s := r.claim(); s.Late != delay.late {
			r.t.Errorf("the provider made %d replies late, and the claim has %+v", delay.late, s.Counts)
		}
	})
}

func TestABusyShardLeavesLittleInDoubt(t *testing.T) {
	b := newBank(t, 0)
	b.replyTime = 20 * time.Millisecond
	const held, doubt = 100, 15 // in milliseconds, and so in calls
	for n := range 900 {
		switch b.Run(time.Millisecond); n {
		case 200:
			b.After(held*time.Millisecond, b.Hold(sim.From(b.Coordinators...), sim.To(b.worker.Node)).Release)
		case 500:
			b.stall(200*time.Millisecond, b.Witnesses[1:]...)
		}
		b.worker.Get(b.name(0))
	}
	if s := b.claim(); s.Late < held-20-doubt || s.Late > held-20+2 || s.LateApart < 180 {
		t.Errorf("%+v", s.Counts)
	}
}

func TestDelaysInLaterRoundsOfACallAddUp(t *testing.T) {
	b := newBank(t, 0)
	b.replyTime = 250 * time.Millisecond
	c := b.worker.Get(b.name(0), b.name(1))
	for range 2 {
		b.delay(240*time.Millisecond, sim.From(b.Coordinators...), sim.To(b.worker.Node), sim.Is[*wire.Delivery])
	}
	if s := b.claim(); c.Err != nil || s.Late != 1 {
		t.Errorf("%+v", s.Counts)
	}
}
