package liar_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// lag delays each of a node's frames, and keeps their order.
func (w *world) lag(n *sim.Node, delay func() time.Duration) {
	var until time.Duration
	w.Drop(sim.From(n), func(p *sim.Packet) bool {
		until = max(until+1, w.Now()+delay())
		w.After(until-w.Now(), func() { w.Deliver(p) })
		return true
	})
}

// nonsense has a worker sign, send and relay frames that no correct client would.
func (w *world) nonsense() {
	c := w.AddClient(cluster.Worker, 0)
	var signed [20][]wire.Frame // by session
	openers, stamped := map[wire.SessionID]wire.Opener{}, map[sig.Hash]uint64{}
	w.Tap(func(p *sim.Packet) {
		if b, ok := p.Message.(*wire.Batch); ok {
			body, _ := verify.Body(b)
			for _, f := range body.Frames {
				if f.Key == c.Member.Credential.Key {
					stamped[f.Digest()] = f.Number
				}
			}
		}
	})
	w.t.Cleanup(func() {
		if !slices.Contains(slices.Collect(maps.Values(stamped)), 2) {
			w.t.Error("no nonsense got past a session's first frame")
		}
	})
	var again func()
	again = func() {
		relay, short := &wire.Relay{Hello: wire.Hello{Acked: w.rng.Uint64N(3)}, Overdue: w.rng.IntN(2) == 0}, w.rng.IntN(len(signed))
		sound := w.rng.IntN(4) == 0
		number, end, step := 1+w.rng.Uint64N(3), w.rng.Uint64N(8), func() uint64 { return w.rng.Uint64N(3) }
		if len(openers) == 0 { // one session is sure to get going
			sound, number, end, step = true, 1, 2, func() uint64 { return 1 }
		}
		for ; number <= end; number += step() {
			var f wire.Frame
			if earlier := slices.IndexFunc(signed[short], func(f wire.Frame) bool { return f.Number == number-1 }); earlier >= 0 {
				f = signed[short][earlier].Next()
			}
			f.Number, f.Acked, f.Sent = number, w.rng.Uint64N(5), c.Wall()+w.rng.Int64N(2e9)-1e9
			f.Ops = codec.Append(nil, &wire.Op{Verb: wire.Try, Number: w.rng.Uint64N(9), Claims: []wire.Claim{sim.Exclusive("odd")}})
			if f.Ops[w.rng.IntN(len(f.Ops))] ^= byte(w.rng.IntN(2)); number == 1 {
				f.Start = w.start(c, wire.ShortID(short), w.rng.Uint64N(2*w.Certified(0).Index), time.Second)
			}
			if sound {
				if f.Acked, f.Sent = 0, c.Wall(); number == 1 {
					f.Start.Cited = w.Certified(0).Index
				}
			}
			if f.Sign(c.Member.Key); number == 1 {
				f.SignFirst(c.Member.Key, c.Member.Key)
			}
			if relay.Session, relay.Frames = f.Session, append(relay.Frames, f); number == 1 {
				openers[f.Session] = f.Opener()
			}
			signed[short] = slices.Insert(signed[short], 0, f)
		}
		relay.Opener = openers[relay.Session]
		for _, n := range w.Witnesses {
			c.Send(0, n, relay)
		}
		w.After(40*ms, again)
	}
	again()
}

// Each of these looks in some way like a cheat. None may earn a proof, a finding or a delay record.
func TestAnHonestCoordinatorIsNotAccused(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, trouble := range map[string]func(w *world, writers, readers []*sim.Client){
		"writers on a slow link": func(w *world, writers, _ []*sim.Client) {
			for _, c := range writers {
				w.lag(c.Node, func() time.Duration { return 120 * ms })
			}
		},
		"writers on a jittery link": func(w *world, writers, _ []*sim.Client) {
			for _, c := range writers {
				w.lag(c.Node, func() time.Duration { return time.Duration(w.rng.IntN(2)) * 80 * ms })
			}
		},
		"wrong clocks": func(w *world, writers, readers []*sim.Client) {
			for i := range 20 {
				w.After(time.Duration(i)*100*ms, func() {
					writers[i%3].StepWall(-70 * ms << (i % 10))
					readers[i%2].StepWall(70 * ms << (i % 10))
				})
			}
		},
		"overload": func(w *world, _, _ []*sim.Client) { w.Leader(0).Slow = 400 * ms },
		"a client cut off from the leader": func(w *world, writers, _ []*sim.Client) {
			w.Drop(sim.From(writers[0].Node), sim.To(w.Coordinators...))
		},
		"a relay that one witness cannot pass on": func(w *world, writers, _ []*sim.Client) {
			w.Drop(sim.From(writers[0].Node), sim.To(w.Coordinators[0], w.Coordinators[1], w.Witnesses[1], w.Witnesses[2]))
			w.Drop(sim.From(w.Witnesses[0]), sim.To(w.Coordinators...))
		},
		"a leader that keeps pausing": func(w *world, _, _ []*sim.Client) {
			for i := range 4 {
				w.After(time.Duration(i)*600*ms, w.Leader(0).Pause)
				w.After(time.Duration(i)*600*ms+450*ms, w.Leader(0).Resume)
			}
		},
		"failovers after receipts": func(w *world, _, _ []*sim.Client) {
			for i := range 4 {
				w.After(time.Duration(i)*600*ms, func() {
					leader := w.Leader(0)
					w.After(80*ms, w.Drop(sim.From(leader), sim.IsBatch).Remove)
					w.After(79*ms, leader.Restart)
				})
			}
		},
		"a worker whose signature is false": func(w *world, _, _ []*sim.Client) {
			c := w.AddClient(cluster.Worker, 0)
			unsigned := &wire.Frame{Key: c.Member.Credential.Key, Number: 1, Sent: c.Wall(), Start: w.start(c, 1, w.Certified(0).Index, time.Second)}
			unsigned.Rehash()
			c.Send(0, w.Leader(0), unsigned)
		},
		"a worker that signs nonsense": func(w *world, _, _ []*sim.Client) { w.nonsense() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{})
			writers, readers := w.contend(80 * ms)
			w.work(w.client(0), sim.Shared("cold"), 40*ms)
			w.Run(50 * ms)
			trouble(w, writers, readers)
			w.Run(2400 * ms)
			w.clears()
			if w.commits == 0 {
				t.Fatal("nothing was saved")
			}
		})
	}
}
