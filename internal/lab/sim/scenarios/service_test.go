package scenarios

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file holds the witnesses' statements of service against outages whose true length is known.

var ever = service.Range{To: service.LastSecond}

func onEach(nodes []*sim.Node, f func(*sim.Node)) {
	for _, n := range nodes {
		f(n)
	}
}

// serving returns a World whose witnesses have begun to state their seconds.
func serving(t *testing.T, cfg sim.Config) (*sim.World, *sim.Client) {
	w, c := written(t, cfg)
	w.Run(4 * time.Second)
	return w, c
}

// judged lets the cluster recover, and adds the statements that the witnesses then have to those that were kept.
func judged(t *testing.T, w *sim.World, kept service.Collection) *service.Record {
	t.Helper()
	if onEach(w.Coordinators, (*sim.Node).Start); !w.Settle(soon) {
		t.Fatal("the cluster does not recover")
	}
	w.Run(2 * time.Second)
	w.Statements(kept)
	return service.Judge(w.File, kept.Sorted())
}

func TestUnservedSecondsAreNeverMoreThanTheProvidersOwnOutage(t *testing.T) {
	lengthy.Test(t)
	const s = time.Second
	down := func(w *sim.World, d time.Duration) {
		onEach(w.Coordinators, (*sim.Node).Kill)
		w.Run(d)
	}
	during := func(w *sim.World, rule *sim.Rule, d time.Duration) {
		w.Run(d)
		rule.Remove()
	}
	for name, c := range map[string]struct {
		least, most int64
		fault       func(w *sim.World, c *sim.Client)
	}{
		"no fault":             {0, 0, func(w *sim.World, _ *sim.Client) { w.Run(5 * s) }},
		"a failover":           {0, 0, func(w *sim.World, _ *sim.Client) { w.Leader(0).Crash(); w.Run(5 * s) }},
		"the coordinators die": {8, 10, func(w *sim.World, _ *sim.Client) { down(w, 10*s) }},
		"the coordinators hang": {8, 10, func(w *sim.World, _ *sim.Client) {
			onEach(w.Coordinators, (*sim.Node).Pause)
			w.Run(10 * s)
			onEach(w.Coordinators, (*sim.Node).Resume)
		}},
		"they answer and never lead": {8, 10, func(w *sim.World, _ *sim.Client) {
			rule := w.Drop(sim.IsBatch)
			during(w, rule, 10*s)
			down(w, 0)
		}},
		"they make only empty batches while a read waits": {6, 10, func(w *sim.World, c *sim.Client) {
			c.Get("kept")
			during(w, deafen(w), 10*s)
		}},
		"they make only empty batches while a write waits": {8, 10, func(w *sim.World, c *sim.Client) {
			c.Acquire(sim.Exclusive("kept"))
			during(w, deafen(w), 10*s)
		}},
		"the worker dies with a lock": {0, 0, func(w *sim.World, c *sim.Client) {
			c.Acquire(sim.Exclusive("kept")).AwaitGrant(s)
			c.Kill()
			w.Run(5 * s)
		}},
		"a witness is down too": {8, 10, func(w *sim.World, _ *sim.Client) { w.Witnesses[0].Crash(); down(w, 10*s) }},
		"most witnesses die": {0, 0, func(w *sim.World, _ *sim.Client) {
			onEach(w.Witnesses[1:], (*sim.Node).Crash)
			w.Run(10 * s)
			onEach(w.Witnesses, (*sim.Node).Start)
		}},
		"all witnesses hang": {0, 0, func(w *sim.World, _ *sim.Client) {
			onEach(w.Witnesses, (*sim.Node).Pause)
			w.Run(10 * s)
			onEach(w.Witnesses, (*sim.Node).Resume)
		}},
		"most witnesses have slow disks": {0, 0, func(w *sim.World, _ *sim.Client) {
			onEach(w.Witnesses[1:], func(n *sim.Node) { n.Slow = 8 * s })
			w.Run(15 * s)
			onEach(w.Witnesses, func(n *sim.Node) { n.Slow = 0 })
			w.Run(8 * s)
		}},
		"all witnesses have slow disks": {0, 0, func(w *sim.World, _ *sim.Client) {
			onEach(w.Witnesses, func(n *sim.Node) { n.Slow = 8 * s })
			w.Run(15 * s)
			onEach(w.Witnesses, func(n *sim.Node) { n.Slow = 0 })
			w.Run(8 * s)
		}},
		"a witness that is needed cannot catch up": {0, 0, func(w *sim.World, _ *sim.Client) {
			rule := w.Drop(sim.To(w.Witnesses[1]), sim.Is[*wire.Fetched])
			during(w, w.Drop(sim.To(w.Witnesses[1]), sim.IsBatch), s/2)
			w.Witnesses[0].Kill()
			during(w, rule, 10*s)
		}},
		"links return late after the witnesses' outage": {0, 0, func(w *sim.World, _ *sim.Client) {
			rule := w.Isolate(w.Witnesses...)
			during(w, w.Drop(sim.From(w.Witnesses...)), 4500*time.Millisecond)
			during(w, rule, 2*s)
		}},
		"each witness hears only the next": {0, 0, func(w *sim.World, _ *sim.Client) {
			rule := w.Drop(sim.From(w.Witnesses...), sim.To(w.Witnesses...), func(p *sim.Packet) bool { return p.From.Index != (p.To.Index+1)%3 })
			down(w, 10*s)
			rule.Remove()
		}},
		"the witnesses are cut apart for half of it": {8, 10, func(w *sim.World, _ *sim.Client) {
			down(w, 10*s)
			during(w, w.Drop(sim.From(w.Witnesses...)), 10*s)
		}},
		"the witnesses restart in the middle": {13, 20, func(w *sim.World, _ *sim.Client) {
			down(w, 10*s)
			for _, n := range w.Witnesses {
				n.Restart()
				w.Run(s / 2)
			}
			w.Run(17 * s / 2)
		}},
		"the power fails afterwards": {8, 10, func(w *sim.World, _ *sim.Client) {
			down(w, 10*s)
			onEach(w.Witnesses, (*sim.Node).Reboot)
		}},
		"the owner has frozen the cluster": {0, 0, func(w *sim.World, _ *sim.Client) {
			for shard := range uint16(w.Shards) {
				w.AddClient(cluster.Operator, 0).Submit(shard, wire.Op{Verb: wire.Freeze, Freeze: new(w.File.Freeze(w.Owner, cluster.Frozen, 1))})
			}
			w.Run(2 * s)
			down(w, 10*s)
		}},
		"one clock is an hour fast": {8, 10, func(w *sim.World, _ *sim.Client) { w.Witnesses[0].StepWall(time.Hour); down(w, 10*s) }},
		"no two clocks agree": {5, 10, func(w *sim.World, _ *sim.Client) {
			onEach(w.Witnesses, func(n *sim.Node) { n.StepWall(time.Duration(n.Index) * 3 * s) })
			down(w, 10*s)
		}},
		"all clocks jump ahead in the middle": {4, 10, func(w *sim.World, _ *sim.Client) {
			down(w, 5*s)
			onEach(w.Witnesses, func(n *sim.Node) { n.StepWall(time.Hour) })
			w.Run(5 * s)
		}},
		"all clocks are set back in the middle": {3, 10, func(w *sim.World, _ *sim.Client) {
			down(w, 5*s)
			onEach(w.Witnesses, func(n *sim.Node) { n.StepWall(-6 * s) })
			w.Run(5 * s)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w, client := serving(t, sim.Config{Shards: 2})
			c.fault(w, client)
			if r := judged(t, w, service.Collection{}); r.Unserved().Count(ever) < c.least || r.Unserved().Length(ever) > time.Duration(c.most)*s {
				t.Errorf("%v is unserved, want %d to %d s: %v", r.Unserved().Length(ever), c.least, c.most, r.Outages)
			}
		})
	}
}

func TestAnOutageIsCountedToWithinASecond(t *testing.T) {
	lengthy.Test(t)
	const ms = time.Millisecond
	for _, outage := range []time.Duration{700 * ms, 1100 * ms, 1390 * ms, 2050 * ms, 10000 * ms, 10900 * ms} {
		for _, into := range []time.Duration{50 * ms, 520 * ms, 990 * ms} {
			t.Run(fmt.Sprint(outage, " from ", into), func(t *testing.T) {
				w, _ := serving(t, sim.Config{})
				w.Run(time.Second - time.Duration(w.Witnesses[0].Wall())%time.Second + into)
				onEach(w.Coordinators, (*sim.Node).Pause)
				w.Run(outage)
				onEach(w.Coordinators, (*sim.Node).Resume)
				counted := judged(t, w, service.Collection{}).Unserved().Length(ever)
				if t.Log("it counts as ", counted); counted < outage-time.Second || counted > outage {
					t.Fail()
				}
			})
		}
	}
}

// deafen keeps every frame from the coordinators, which so go on with empty batches.
func deafen(w *sim.World) *sim.Rule {
	return w.Drop(sim.To(w.Coordinators...), func(p *sim.Packet) bool { return sim.Is[*wire.Frame](p) || sim.Is[*wire.Offers](p) })
}

func TestAnOutageOfOneShardNamesItAndItsCoordinator(t *testing.T) {
	w, _ := serving(t, sim.Config{Shards: 2, Coordinators: 1})
	cut := w.Drop(sim.From(w.Coordinators...), func(p *sim.Packet) bool { return p.Shard == 1 })
	w.Run(6 * time.Second)
	cut.Remove()
	if o := judged(t, w, service.Collection{}).Outages; len(o) != 1 || o[0].Shard != 1 || o[0].Len() < 5000 || o[0].Len() > 6000 || o[0].Coordinator != w.File.Coordinators[0].Key {
		t.Errorf("the outages are %v", o)
	}
}

func TestAnOutageIsCountedAcrossAChangeOfAllWitnesses(t *testing.T) {
	lengthy.Test(t)
	w, _ := serving(t, sim.Config{Shards: 2})
	began, kept := w.Now(), service.Collection{}
	idle := w.Drop(sim.From(w.Coordinators...), sim.IsBatch)
	w.Run(10 * time.Second)
	w.Statements(kept)
	order := begin(t, w, w.ChangeWitnesses(3, 4, 5))                 // which the witnesses complete by themselves
	if !w.Until(2*soon, func() bool { return w.Fixture == order }) { // in each shard, the coordinators first get two epochs
		t.Fatal("the order has not taken effect")
	}
	w.Run(10 * time.Second)
	lasted := int64((w.Now() - began).Seconds())
	idle.Remove()
	onEach(w.Coordinators, (*sim.Node).Kill)
	if n := judged(t, w, kept).Unserved().Count(ever); n < 14 || n > lasted {
		t.Errorf("%d seconds are unserved, of %d", n, lasted)
	}
}

// forkOfLeader has the leader sign a second header for its next batch.
func forkOfLeader(t *testing.T, w *sim.World) *evidence.Verdict {
	t.Helper()
	var h wire.Header
	w.Tap(func(p *sim.Packet) {
		if sim.Is[*wire.Batch](p) && p.Shard == 0 {
			h = p.Header()
		}
	})
	w.Run(time.Second)
	rival, cheat := h, w.Leader(0).Member.Key
	rival.Root[0]++
	rival.Signature = cheat.Sign(rival.Digest(w.File.ID))
	proof, err := evidence.Make(w.File, evidence.NewFork(w.File, h, rival))
	if err != nil {
		t.Fatal(err)
	}
	return proof
}

// expectDated demands that each of the kept statements, and of those that the witnesses have now, gives the proof one date from about then.
func expectDated(t *testing.T, w *sim.World, kept service.Collection, proof *evidence.Verdict, when int64) {
	t.Helper()
	all := judged(t, w, kept).Convictions
	if len(all) != 1 || all[0].Accusation != proof.Accusation || all[0].Seen < when || all[0].Seen > when+5 {
		t.Fatalf("the convictions are %+v, and one is expected at %d", all, when)
	}
	for _, s := range kept.Sorted() {
		if len(s.Convictions) > 0 && !slices.Equal(s.Convictions, all) {
			t.Errorf("witness %d of shard %d states %+v, and a majority %+v", s.Witness, s.Shard, s.Convictions, all)
		}
	}
	if later := judged(t, w, service.Collection{}).Convictions; !slices.Equal(later, all) {
		t.Errorf("a new archive has %+v, and the old one %+v", later, all)
	}
}

func unixNow(w *sim.World) int64 { return w.Witnesses[0].Wall() / 1e9 }

func TestAConvictionThatSpreadsSlowlyIsCounted(t *testing.T) {
	w, c := serving(t, sim.Config{})
	proof := forkOfLeader(t, w)
	onEach(slices.Concat(w.Witnesses[1:], w.Coordinators), (*sim.Node).Kill)
	c.Send(0, w.Witnesses[0], &wire.Evidence{Piece: proof.Piece})
	when := unixNow(w) + 70
	for _, n := range w.Witnesses[1:] {
		w.Run(70 * time.Second)
		n.Start()
	}
	w.Run(5 * time.Second)
	expectDated(t, w, service.Collection{}, proof, when)
}

func TestOneWrongClockMovesNoConviction(t *testing.T) {
	for _, wrong := range []time.Duration{1000 * time.Hour, 70 * time.Second, -1000 * time.Hour} {
		t.Run(wrong.String(), func(t *testing.T) {
			w, c := serving(t, sim.Config{Witnesses: 3})
			proof := forkOfLeader(t, w)
			w.Witnesses[1].StepWall(wrong)
			w.Witnesses[2].Kill()
			when := unixNow(w)
			c.Send(0, w.Witnesses[0], &wire.Evidence{Piece: proof.Piece})
			w.Run(3 * time.Second)
			w.Witnesses[2].Start()
			w.Run(10 * time.Second)
			expectDated(t, w, service.Collection{}, proof, when)
		})
	}
}

// A client hands the evidence in again at each start, before a peer can.
func TestRefillsMoveNoConviction(t *testing.T) {
	lengthy.Test(t)
	for _, witnesses := range []int{3, 5} {
		t.Run(fmt.Sprint(witnesses), func(t *testing.T) {
			w, c := serving(t, sim.Config{Witnesses: witnesses})
			old, proof, kept := w.Witnesses[1].Backup(), forkOfLeader(t, w), service.Collection{}
			when := unixNow(w)
			onEach(w.Witnesses[3:], (*sim.Node).Kill)
			c.Send(0, w.Witnesses[0], &wire.Evidence{Piece: proof.Piece})
			w.Run(70 * time.Second)
			w.Statements(kept)
			onEach(w.Witnesses[3:], (*sim.Node).Start)
			for i, n := range w.Witnesses[:3] {
				if !w.Settle(soon) {
					t.Fatal("the cluster does not recover")
				}
				if n.Wipe(); i == 1 {
					n.Restore(old)
				}
				apart := w.Drop(sim.From(w.Witnesses...), sim.To(n))
				n.Start()
				w.Run(time.Second)
				c.Send(0, n, &wire.Evidence{Piece: proof.Piece})
				w.Run(time.Second)
				apart.Remove()
				w.Run(3 * time.Second)
			}
			expectDated(t, w, kept, proof, when)
		})
	}
}

func TestAShardThatHearsOfAConvictionLateGivesItNoSecondDate(t *testing.T) {
	w, c := serving(t, sim.Config{Shards: 2})
	proof := forkOfLeader(t, w)
	when := unixNow(w)
	late := w.Drop(func(p *sim.Packet) bool { return p.Shard != proof.Shard && sim.Is[*wire.Evidence](p) })
	c.Send(proof.Shard, w.Witnesses[0], &wire.Evidence{Piece: proof.Piece})
	w.Run(62 * time.Second)
	late.Remove()
	w.Run(5 * time.Second)
	if len(w.Witnesses[0].Witness(1-proof.Shard).Evidence()) == 0 {
		t.Fatal("cannot stage: the other shard has not heard of it")
	}
	expectDated(t, w, service.Collection{}, proof, when)
}

// Two witnesses see a proof together, and neither learns that of the other. The third returns over a minute later.
func TestNoMakerMovesAConviction(t *testing.T) {
	w, c := serving(t, sim.Config{})
	proof := &wire.Evidence{Piece: forkOfLeader(t, w).Piece}
	onEach(slices.Concat(w.Witnesses[1:], w.Coordinators), (*sim.Node).Kill)
	c.Send(0, w.Witnesses[0], proof)
	w.Run(2 * time.Second)
	w.Witnesses[0].Kill()
	w.Witnesses[1].Start()
	w.Run(5 * time.Second)
	c.Send(0, w.Witnesses[1], proof)
	w.Run(70 * time.Second)
	w.Witnesses[2].Start()
	w.Run(5 * time.Second)
	w.Witnesses[0].Start()
	w.Run(5 * time.Second)
	kept := service.Collection{}
	all := judged(t, w, kept).Convictions
	if len(all) != 1 {
		t.Fatalf("the convictions are %+v", all)
	}
	some := service.Judge(w.File, slices.DeleteFunc(kept.Sorted(), func(s *service.Statement) bool { return s.Witness == 0 })).Convictions
	if len(some) > 0 && some[0].Seen > all[0].Seen+service.SeenTogether {
		t.Error("without one witness's statements, a conviction is dated over a minute later")
	}
}

func TestAConvictionWhoseOnlyHolderRestartsIsCounted(t *testing.T) {
	w, c := serving(t, sim.Config{})
	proof := forkOfLeader(t, w)
	onEach(slices.Concat(w.Witnesses[1:], w.Coordinators), (*sim.Node).Kill)
	c.Send(0, w.Witnesses[0], &wire.Evidence{Piece: proof.Piece})
	w.Run(70 * time.Second)
	w.Witnesses[0].Kill()
	onEach(w.Witnesses[:2], (*sim.Node).Start)
	when := unixNow(w)
	w.Run(70 * time.Second)
	w.Witnesses[2].Start()
	w.Run(5 * time.Second)
	expectDated(t, w, service.Collection{}, proof, when)
}

func TestAConvictionThatComesToLightAfterAChangeIsCounted(t *testing.T) {
	w, c := serving(t, sim.Config{})
	proof := forkOfLeader(t, w)
	takesEffect(t, w, begin(t, w, w.ChangeWitnesses(0, 1, 3)))
	w.Run(5 * time.Second)
	when := unixNow(w)
	c.Send(0, w.Witnesses[0], &wire.Evidence{Piece: proof.Piece})
	w.Run(5 * time.Second)
	expectDated(t, w, service.Collection{}, proof, when)
}

func TestAChangeAndRefillsMoveNoConviction(t *testing.T) {
	w, c := serving(t, sim.Config{})
	proof, kept := forkOfLeader(t, w), service.Collection{}
	when := unixNow(w)
	c.Send(0, w.Witnesses[0], &wire.Evidence{Piece: proof.Piece})
	w.Run(70 * time.Second)
	w.Statements(kept)
	takesEffect(t, w, begin(t, w, w.ChangeWitnesses(0, 1, 3)))
	for _, n := range w.Witnesses[:2] {
		w.Run(5 * time.Second)
		n.Wipe()
		n.Start()
	}
	w.Run(5 * time.Second)
	expectDated(t, w, kept, proof, when)
}

func TestAConvictionThatOnlyLaterWitnessesSeeIsListed(t *testing.T) {
	w, c := serving(t, sim.Config{})
	proof := forkOfLeader(t, w)
	takesEffect(t, w, begin(t, w, w.ChangeWitnesses(0, 3, 4)))
	w.Run(5 * time.Second)
	c.Send(0, w.Witnesses[0], &wire.Evidence{Piece: proof.Piece})
	w.Run(5 * time.Second)
	r := judged(t, w, service.Collection{})
	if all := slices.Concat(r.Convictions, r.Undated); len(all) != 1 || all[0].Accusation != proof.Accusation {
		t.Fatalf("the convictions are %+v, and the undated ones %+v", r.Convictions, r.Undated)
	}
	knownbug.Shows(t, "claim-misses-a-conviction", len(r.Convictions) == 0, "a conviction that every witness has stated is not counted")
}

func TestAConvictionIsStatedOnceThroughRestarts(t *testing.T) {
	w, c := serving(t, sim.Config{})
	proof := forkOfLeader(t, w)
	when := w.Witnesses[0].Wall() / 1e9
	c.Send(0, w.Witnesses[0], &wire.Evidence{Piece: proof.Piece})
	w.Run(5 * time.Second)
	onEach(w.Witnesses, (*sim.Node).Reboot)
	if v := judged(t, w, service.Collection{}).Convictions; len(v) != 1 || v[0].Name(w.File.ID) != proof.ID || v[0].Seen < when || v[0].Seen > when+1 {
		t.Errorf("the convictions are %v, after %s at %d", v, proof.Summary, when)
	}
}

// Faults of the provider and of the witnesses overlap at random, under load. Each statement is held against what was true then.
func TestEachStatedSecondIsTrue(t *testing.T) {
	lengthy.Test(t)
	for n := range uint64(6) {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(*seed, n))
			w, c := serving(t, sim.Config{Witnesses: 3 + 2*int(n%2), Latency: time.Duration(1+3*n) * time.Millisecond})
			milli := func() int64 { return w.Witnesses[0].Wall() / 1e6 }
			away, waiting := map[*sim.Node]bool{}, map[*sim.Call]time.Duration{}
			served, witnessesDown, kept := map[int64]bool{}, map[int64]bool{}, service.Collection{}
			strike := func(nodes []*sim.Node, lasts time.Duration) {
				for _, node := range slices.DeleteFunc(slices.Clone(nodes), func(n *sim.Node) bool { return away[n] }) {
					undo := node.Start
					switch away[node] = true; rng.IntN(3) {
					case 0:
						node.Kill()
					case 1:
						node.Pause()
						undo = node.Resume
					default:
						undo = w.Isolate(node).Remove
					}
					w.After(lasts, func() { away[node] = false; undo() })
				}
			}
			hasFrames := map[uint64]bool{} // by index
			w.Tap(func(p *sim.Packet) {
				if m, ok := p.Message.(*wire.Completion); ok {
					body, err := verify.Body(m.Whole())
					hasFrames[m.Header.Index] = err != nil || len(body.Frames) > 0
				}
			})
			strike(w.Coordinators, 5*time.Second)
			for step := range 1200 {
				lasts := time.Second/2 + time.Duration(rng.Int64N(int64(6*time.Second)))
				switch k := rng.IntN(150); {
				case step < 80:
				case k == 0:
					strike(w.Coordinators, lasts)
				case k == 1:
					strike(w.Witnesses[rng.IntN(len(w.Witnesses)):], lasts/2)
				case k < 20:
					call := c.Get("kept")
					waiting[call], call.Changed = w.Now(), func() {
						if call.Ended {
							delete(waiting, call)
							served[milli()] = served[milli()] || call.Err == nil
						}
					}
				case k == 20:
					w.Statements(kept)
				}
				before, at := w.Certified(0), milli()/1000
				if up := slices.DeleteFunc(slices.Clone(w.Witnesses), func(n *sim.Node) bool { return away[n] }); 2*len(up) < len(w.Witnesses) {
					witnessesDown[at] = true
				}
				w.Until(50*time.Millisecond, func() bool {
					if w.Certified(0) != before {
						// An empty batch that leaves an old read waiting serves nobody.
						neglects := slices.ContainsFunc(slices.Collect(maps.Values(waiting)), func(since time.Duration) bool { return w.Now()-since > time.Second })
						before, served[milli()] = w.Certified(0), served[milli()] || !neglects || hasFrames[w.Certified(0).Index]
					}
					return false
				})
			}
			w.Statements(kept)
			r := service.Judge(w.File, kept.Sorted())
			for at := range served {
				if served[at] && slices.ContainsFunc(r.Outages, func(o service.Outage) bool { return o.From <= at && at < o.To }) {
					t.Errorf("millisecond %d was served, and is called unserved: %v", at, r.Outages)
				}
			}
			for at := range witnessesDown {
				if r.Vouched[0].Count(service.Range{From: at, To: at + 1}) > 0 {
					t.Errorf("most witnesses were down in second %d, and vouch for it", at)
				}
			}
			if r.Unserved().Count(ever) < 2 {
				t.Errorf("the first outage is missing from %v", r.Outages)
			}
		})
	}
}
