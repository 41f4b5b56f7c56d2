package liar_test

import (
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// sendAhead gives one witness a batch that is too far ahead to be replayed, so that only
// its signatures can fail it. The leader has a worker's key, so the MACs are true.
func (w *world) sendAhead(witness *sim.Node, frames, forged int) *wire.Batch {
	leader, worker, tip := w.Leader(0), w.Clients[0].Member, w.Certified(0)
	var body wire.Body
	macs := &wire.MACs{For: tip.Index + 200}
	for n := range frames {
		f := wire.Frame{Session: wire.SessionID{1}, Number: uint64(n + 2), Key: worker.Credential.Key}
		f.Rehash()
		statement := f.Statement()
		if statement.Signature = worker.Key.Sign(statement.Digest); n == forged {
			statement.Signature = sig.Signature{1}
		}
		f.Signature = statement.Signature
		body.Frames, macs.List = append(body.Frames, f), append(macs.List, worker.Key.MAC(witness.Member.Credential.Key, &statement))
	}
	b := &wire.Batch{Body: codec.Append(nil, &body)}
	b.Header = wire.Header{FileVersion: w.File.Version, Epoch: tip.Epoch, Index: macs.For, Leader: leader.Member.Credential.Key, Body: body.Hash()}
	b.Header.Signature = leader.Member.Key.Sign(b.Header.Digest(w.File.ID))
	leader.Send(0, witness, macs)
	leader.Send(0, witness, b)
	return b
}

func serving(t *testing.T, cfg sim.Config) *world {
	t.Helper()
	cfg.Witnesses = 5
	w := newWorld(t, cfg)
	w.contend(10 * ms)
	w.need("service", w.serves())
	return w
}

// proved reports whether all these witnesses hold the proof.
func (w *world) proved(leader *sim.Node, witnesses ...*sim.Node) bool {
	return !slices.ContainsFunc(witnesses, func(n *sim.Node) bool { return w.charged(n, leader, evidence.ForgedFrame) == nil })
}

func TestOneWitnessFindsOneFalseSignatureBehindMACs(t *testing.T) {
	t.Parallel()
	for i, forged := range []int{-1, 0, 7, 16, 31} {
		w := newWorld(t, sim.Config{Witnesses: 5})
		w.contend(100 * ms) // so that the log does not reach the batch, and show a fork
		w.need("service", w.serves())
		leader := w.Leader(0)
		w.sendAhead(w.Witnesses[i], 32, forged)
		w.Run(300 * ms)
		if proved := w.proved(leader, w.Witnesses...); proved != (forged >= 0) || (w.Leader(0) != leader) != proved {
			t.Errorf("false frame %d: proved %v, and %v leads after %v", forged, proved, w.Leader(0), leader)
		}
	}
}

func TestALesserFaultDoesNotHideAFalseSignature(t *testing.T) {
	t.Parallel()
	w := serving(t, sim.Config{})
	leader, witness := w.Leader(0), w.Witnesses[0]
	h := w.sendAhead(witness, 1, 0).Header
	h.Index++
	h.Signature = leader.Member.Key.Sign(h.Digest(w.File.ID))
	leader.Send(0, witness, &wire.Batch{Header: h})
	w.need("the proof", w.within(2*time.Second, func() bool { return w.proved(leader, w.Witnesses...) }))
}

func TestABatchTooLargeToWaitIsCheckedInTheRound(t *testing.T) {
	t.Parallel()
	const frames = 16<<10 + 1
	w := serving(t, sim.Config{})
	leader, witness := w.Leader(0), w.Witnesses[0]
	w.Drop(sim.Is[*wire.Evidence]) // which each peer would take long to check
	b := w.sendAhead(witness, frames, frames-1)
	w.Tap(func(p *sim.Packet) {
		if s, ok := p.Message.(*wire.Status); ok && slices.Contains(s.Unchecked, b.Header.Index) {
			w.Failf("%v put the check off", p.From)
		}
	})
	w.need("the proof", w.within(100*ms, func() bool { return w.proved(leader, witness) }))
}

// forge runs until the leader has had a false signature certified, and returns the batch's index.
func (w *world) forge() (index uint64) {
	w.t.Helper()
	leader, clients := w.Leader(0), w.Clients
	tap := w.Tap(func(p *sim.Packet) {
		if b, ok := p.Message.(*wire.Batch); ok && index == 0 {
			if body, err := verify.Body(b); err == nil && verify.AllFrames(w.File, 0, body.Frames) != nil {
				index = b.Header.Index
			}
		}
	})
	defer tap.Remove()
	c, _ := liar.Find("false-signature")
	w.orders[leader] = liar.Orders{Cheat: c, Keys: liar.Keys{Worker: clients[0].Member}}
	w.need("its certificate", w.Until(time.Second, func() bool { return index != 0 && w.Certified(0).Index >= index }))
	delete(w.orders, leader)
	return index
}

// Only witnesses 0 to 2 get the batch from the leader. No proof travels, as if each finder
// died with it, so every witness that is left must come to the check itself.
func TestAFalseSignatureIsProvedWhicheverWitnessesStop(t *testing.T) {
	t.Parallel()
	for a := range 5 {
		for b := range a {
			t.Run(fmt.Sprint(b, a), func(t *testing.T) {
				t.Parallel()
				w := serving(t, sim.Config{Seed: uint64(5*a + b)})
				leader := w.Leader(0)
				w.Drop(sim.Is[*wire.Evidence])
				w.forge()
				w.Witnesses[a].Pause()
				w.Witnesses[b].Kill()
				left := slices.Delete(slices.Delete(slices.Clone(w.Witnesses), a, a+1), b, b+1)
				w.need("the proof", w.within(w.lied[leader]+2*time.Second-w.Now(), func() bool { return w.proved(leader, left...) }))
			})
		}
	}
}

// stalled is a witness's Env in which the checks after the round never end.
type stalled struct{ core.Env }

func (s stalled) Go(work, done func()) {
	if !strings.Contains(runtime.FuncForPC(reflect.ValueOf(work).Pointer()).Name(), "checkSignatures") {
		s.Env.Go(work, done)
	}
}

// stall restarts the witnesses so, until their next start.
func (w *world) stall(witnesses ...*sim.Node) {
	for _, n := range witnesses {
		n.Load = func(cfg replica.Config) (func(core.Env) core.Core, error) {
			n.Load = nil
			honest, err := witness.Load(cfg, false)
			return func(env core.Env) core.Core { return honest.Start(stalled{env}) }, err
		}
		n.Restart()
		w.need("good standing", w.Settle(5*time.Second))
	}
}

func TestAFalseSignatureIsProvedAfterEveryWitnessStops(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		runs time.Duration
		stop func(*sim.Node)
	}{
		"at the log's end":          {0, (*sim.Node).Crash},
		"as far back as it can be":  {3 * time.Second, (*sim.Node).Crash},
		"and would be checkpointed": {300 * ms, (*sim.Node).Stop},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{})
			w.CheckpointAfter = 1 << 10
			w.stall(w.Witnesses...)
			leader := w.Leader(0)
			w.client(0)
			index := w.forge()
			w.contend(10 * ms)
			w.Run(c.runs)
			if ahead := w.Certified(0).Index - index; ahead >= 1024 || c.runs > time.Second && ahead < 1000 {
				t.Fatalf("the log went on for %d batches past an unchecked one", ahead)
			}
			for _, n := range w.Witnesses {
				w.need("no proof yet", !w.proved(leader, n))
				c.stop(n)
			}
			for _, n := range w.Witnesses {
				n.Start()
			}
			w.need("the proof", w.within(2*time.Second, func() bool { return w.proved(leader, w.Witnesses...) }))
			w.need("service", w.serves())
		})
	}
}

// A witness that still replays its log has checked nothing, so its tip must not spare its peers their checks.
func TestAFalseSignatureIsProvedThoughOneWitnessIsSlowToLoad(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*sim.Node){"a kill": (*sim.Node).Kill, "a power cut": (*sim.Node).Crash} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sim.Config{Witnesses: 5, CheckpointAfter: 1 << 30, LogPerReply: 1 << 10})
			w.stall(w.Witnesses...)
			leader := w.Leader(0)
			w.client(0)
			w.forge()
			w.contend(10 * ms)
			w.Run(300 * ms)
			for _, n := range w.Witnesses {
				w.need("no proof yet", !w.proved(leader, n))
				stop(n)
			}
			w.Witnesses[0].Slow = 5 * ms
			for _, n := range w.Witnesses {
				n.Start()
			}
			w.need("the proof", w.within(2*time.Second, func() bool { return w.proved(leader, w.Witnesses...) }))
		})
	}
}

// A witness that had to check all would list a batch until its turn, which may be 450 ms away.
func TestOneCheckServesAllWitnesses(t *testing.T) {
	t.Parallel()
	w := serving(t, sim.Config{})
	listed := map[uint64]time.Duration{}
	w.Tap(func(p *sim.Packet) {
		if s, ok := p.Message.(*wire.Status); ok {
			for _, index := range s.Unchecked {
				if listed[index] == 0 {
					listed[index] = w.Now()
				} else if w.Now()-listed[index] > 100*ms {
					w.Failf("%v still lists batch %d", p.From, index)
				}
			}
		}
	})
	w.Run(500 * ms)
	w.need("checks after the round", len(listed) > 50)
}
