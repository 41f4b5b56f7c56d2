package liar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// convict has the leader serve a stale value, which only a worker can see.
func (w *world) convict() (cheat *sim.Node) {
	cheat = w.Leader(0)
	w.contend(50 * ms)
	w.cheat(cheat, "stale-value")
	w.need("another leader", w.Until(2*time.Second, func() bool { return w.Leader(0) != cheat }))
	delete(w.orders, cheat)
	return cheat
}

func TestEvidenceReachesWitnessesThatWereDownOrLostTheirDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5})
	down, wiped := w.Witnesses[3], w.Witnesses[4]
	down.Kill()
	cheat := w.convict()
	for _, c := range w.Clients {
		c.Kill()
	}
	wiped.Wipe()
	w.Weather = sim.Weather{Lose: 0.2}
	for _, n := range []*sim.Node{down, wiped} {
		n.Start()
		w.need("the proof at "+n.Name, w.within(3*time.Second, func() bool { return w.charged(n, cheat, evidence.StaleValue) != nil }))
	}
}

func TestAConvictionOutlastsAPowerCutAndYieldsOnlyToNeed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	cheat := w.convict()
	honest := w.otherThan(cheat)
	w.Run(100 * ms)
	for _, n := range w.Servers() {
		n.Crash()
	}
	for _, n := range w.Servers() {
		n.Start()
	}
	if cheats := w.Witnesses[0].Witness(0).Status().Cheats; !slices.Equal(cheats, []string{cheat.Name}) {
		t.Fatalf("a restarted witness takes %v for cheats", cheats)
	}
	w.need("service under the honest one", w.serves() && w.Leader(0) == honest)

	honest.Kill()
	w.need("service under the only one left", w.serves() && w.Leader(0) == cheat)
	epoch := w.Certified(0).Epoch
	if w.Run(time.Second); w.Certified(0).Epoch != epoch {
		t.Fatal("old evidence keeps ending epochs")
	}
	for _, c := range w.Clients {
		c.Kill()
	}
	// It has lost two epochs by failing, so the witnesses first watch it for 20 seconds.
	honest.Start()
	w.need("the honest one's return", w.Until(25*time.Second, func() bool { return w.Leader(0) == honest }))
}

func TestAWorkerCannotFillAWitnessOrCrowdOutAProof(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	c, leader, target := w.client(0), w.Leader(0), w.Witnesses[0]
	epoch := w.Certified(0).Epoch
	for i := range 200 {
		accusation := evidence.Accusation{Charge: evidence.VoidReceipt, Epoch: wire.Epoch(i / 4), Accused: leader.Member.Credential.Key}
		piece := evidence.Encode(w.File, evidence.NewReport(c.Member, accusation, evidence.Particulars{Number: uint64(i)}, new(wire.Delivery)))
		c.Send(0, target, &wire.Evidence{Piece: piece[:len(piece)-i%2]})
		w.Run(3 * ms)
	}
	if n := len(w.held(target)); n == 0 || n > int(epoch)+1 {
		t.Fatalf("%d reports are kept on one charge in %d epochs", n, epoch+1)
	}
	if w.Certified(0).Epoch != epoch {
		t.Fatal("reports ended an epoch")
	}
	w.convict()
}

func TestAConvictionInOneShardEndsTheLeadInAnother(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Shards: 3})
	w.need("one coordinator to lead two shards", w.Until(5*time.Second, func() bool { return w.Leader(0) == w.Leader(2) }))
	lost := w.Drop(func(p *sim.Packet) bool { return p.Abroad })
	cheat := w.convict()
	w.After(500*ms, lost.Remove)
	w.need("another leader there", w.Until(3*time.Second, func() bool { return w.Leader(2) != cheat }))
}

// Which of two headers is the false one depends on who leads, so this is no proof against either signer.
func TestAStandbyThatSignsInTheLeadersEpochIsFoundOut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	leader, c, tip := w.Leader(0), w.client(0), w.Certified(0)
	standby := w.otherThan(leader)
	h := wire.Header{FileVersion: w.File.Version, Epoch: tip.Epoch, Index: tip.Index, Leader: standby.Member.Credential.Key}
	show := func() {
		for _, n := range w.Witnesses {
			c.Send(0, n, &wire.Uncertified{Header: h})
		}
		w.Run(50 * ms)
	}
	show()
	w.clears() // a worker can make up a header, but not its signature
	h.Signature = standby.Member.Key.Sign(h.Digest(w.File.ID))
	show()
	v := w.charged(w.Witnesses[0], standby, evidence.Usurped)
	w.need("a finding", v != nil && v.Deposes)
	w.clears(standby)
}

func TestAnOldReceiptIsComparedWithTheLogOnDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	leader, c, tip := w.Leader(0), w.client(0), w.Certified(0)
	h := wire.Header{FileVersion: w.File.Version, Epoch: tip.Epoch, Index: tip.Index, Leader: leader.Member.Credential.Key}
	h.Signature = leader.Member.Key.Sign(h.Digest(w.File.ID))
	w.work(c, sim.Shared("a"), ms)
	w.need("the header to leave memory", w.Until(10*time.Second, func() bool { return w.Certified(0).Index > tip.Index+1100 }))
	c.Send(0, w.Witnesses[0], &wire.Uncertified{Header: h})
	w.need("a proof", w.within(time.Second, func() bool { return w.charged(w.Witnesses[1], leader, evidence.Forked) != nil }))
}

// The leader pads a false delivery, up to the largest message that a client reads.
func TestALieInALargeDeliveryConvicts(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, size := range []int{9 << 20, wire.MaxMessage} {
		w := newWorld(t, sim.Config{Shards: 2})
		c, leader := w.client(0), w.Leader(0)
		lie := w.largeLie(c, size)
		tooLarge := w.sent(sim.From(c.Node), func(p *sim.Packet) bool { return wire.Size(p.Message) > wire.MaxClientMessage })
		w.Drop(sim.From(c.Node), sim.To(w.Witnesses[1:]...)) // so the first has to pass it on
		leader.Send(0, c.Node, lie)
		convicted := func(shard uint16, witnesses ...*sim.Node) func() bool {
			return func() bool {
				return !slices.ContainsFunc(witnesses, func(n *sim.Node) bool {
					return !slices.ContainsFunc(n.Witness(shard).Evidence(), func(v *evidence.Verdict) bool { return v.Deposes && len(v.Piece) > size })
				})
			}
		}
		w.need("the proof at every witness", w.within(2*time.Second, convicted(0, w.Witnesses...)))
		w.need("the proof in the other shard", w.within(4*time.Second, convicted(1, w.Witnesses[0])))
		if w.Leader(0) == leader || *tooLarge > 0 {
			t.Errorf("%s leads, and the client has sent %d messages that no link takes", w.Leader(0), *tooLarge)
		}
	}
}

// largeLie is a delivery to c of so many bytes, which its leader has signed and which fails its check.
func (w *world) largeLie(c *sim.Client, size int) *wire.Delivery {
	var last wire.Delivery
	w.Tap(func(p *sim.Packet) {
		if d, ok := p.Message.(*wire.Delivery); ok && p.Shard == 0 {
			last = *d
		}
	})
	w.need("a grant", c.Acquire(sim.Exclusive(w.record("a", 0))).AwaitGrant(time.Second))
	lie := last
	lie.Ropes, lie.Parts = nil, [][]byte{nil}
	lie.Parts[0] = make([]byte, size-len(wire.Append(nil, &lie)))
	wire.SignDeliveries(w.File.ID, w.Leader(0).Member.Key, []*wire.Delivery{&lie})
	return &lie
}

// All five fetch the proof at once, so each has a fifth of the worker's 2.5 MB a second.
func TestALargeProofCrossesAThinUplink(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5})
	c := w.client(0)
	lie := w.largeLie(c, 12<<20)
	for _, n := range w.Witnesses {
		n.Bandwidth = 500_000
	}
	w.Leader(0).Send(0, c.Node, lie)
	w.need("the proof at a witness", w.within(time.Minute, func() bool {
		return slices.ContainsFunc(w.Witnesses[0].Witness(0).Evidence(), func(v *evidence.Verdict) bool { return v.Deposes })
	}))
}
