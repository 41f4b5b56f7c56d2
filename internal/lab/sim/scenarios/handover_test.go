package scenarios

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// These follow the counterexamples in models/members/rules.md.

func isStop(p *sim.Packet) bool {
	var encoded []byte
	switch m := p.Message.(type) {
	case *wire.Batch:
		encoded = m.Body
	case *wire.Proposed:
		encoded = m.Body
	}
	var body wire.Body
	err := codec.Decode(encoded, &body)
	_, stops := wire.StopFor(body.ViewChanges)
	return err == nil && stops
}

// interceptStop returns the stop that the leader makes, which no witness gets.
func interceptStop(t *testing.T, w *sim.World) (leader *sim.Node, stop *wire.Batch) {
	t.Helper()
	held := w.Hold(isStop)
	defer held.Remove()
	if !w.Until(soon, func() bool { return slices.ContainsFunc(held.Held, sim.Is[*wire.Batch]) }) {
		t.Fatal("no stop was made")
	}
	p := held.Held[slices.IndexFunc(held.Held, sim.Is[*wire.Batch])]
	return p.From, p.Message.(*wire.Batch)
}

// signAndSend gives every witness a batch in the leader's name.
func signAndSend(w *sim.World, leader *sim.Node, h wire.Header, body *wire.Body) {
	h.Body = body.Hash()
	h.Signature = leader.Member.Key.Sign(h.Digest(w.File.ID))
	for _, n := range w.Witnesses {
		leader.Send(0, n, &wire.Batch{Header: h, Body: codec.Append(nil, body)})
	}
}

func TestALeaderGoesOnAboveTheStop(t *testing.T) {
	w, c := written(t, sim.Config{})
	order := begin(t, w, w.ChangeWitnesses(0, 1, 3))
	unsigned := w.Drop(sim.Is[*wire.StopSigned])
	leader, stop := interceptStop(t, w)
	body, _ := verify.Body(stop)
	signAndSend(w, leader, stop.Header, body)
	above := stop.Header
	above.Index, above.Prev = above.Index+1, stop.Header.Digest(w.File.ID)
	signAndSend(w, leader, above, new(wire.Body))
	if w.Run(100 * time.Millisecond); w.Witnesses[0].Witness(0).Ledger.Tip().Index != above.Index {
		t.Fatal("the batch above the stop was not stored")
	}
	unsigned.Remove()
	takesEffect(t, w, order)
	expectValue(t, c, "kept", "before")
}

func TestALeaderPutsMoreIntoTheStop(t *testing.T) {
	w, _ := written(t, sim.Config{})
	order := begin(t, w, w.ChangeWitnesses(0, 1, 3))
	leader, stop := interceptStop(t, w)
	body, _ := verify.Body(stop)
	var notice wire.Notice
	notice.Signature = w.Witnesses[0].Member.Key.Sign(notice.Digest(w.File.ID))
	body.Notices = []wire.Notice{notice}
	leader.Kill()
	leader.Load = neverLoads // so the checks let it sign twice
	signAndSend(w, leader, stop.Header, body)
	takesEffect(t, w, order)
}

func TestEvidenceOutlivesAllItsWitnesses(t *testing.T) {
	w, _ := written(t, sim.Config{})
	leader := w.Leader(0)
	h := wire.Header{Rules: wire.Rules, Epoch: 9, Index: 1, Leader: leader.Member.Credential.Key}
	signAndSend(w, leader, h, &wire.Body{ViewChanges: make([]wire.ViewChange, 1)})
	w.Run(time.Second)
	takesEffect(t, w, begin(t, w, w.ChangeWitnesses(3, 4, 5)))
	w.Run(time.Second)
	for _, n := range w.Witnesses {
		if cheats := n.Witness(0).Status().Cheats; !slices.Equal(cheats, []string{leader.Name}) {
			t.Errorf("%s has evidence against %v", n, cheats)
		}
	}
}

func TestACheckpointComesBeforeItsHandOver(t *testing.T) {
	w, c := written(t, sim.Config{CheckpointAfter: 1 << 10})
	standby := w.Coordinators[1]
	standby.Wipe()
	standby.Start()
	asked := w.Hold(sim.From(standby), sim.Is[*wire.Fetch])
	w.Until(soon, func() bool { return len(asked.Held) > 0 })
	untold := w.Drop(sim.To(standby), sim.Is[*wire.HandOver])
	takesEffect(t, w, begin(t, w, w.ChangeWitnesses(0, 1, 2)))
	w.Run(5 * time.Second)
	asked.Release()
	chunks := 0
	w.Tap(func(p *sim.Packet) {
		if p.To == standby && sim.Is[*wire.Chunk](p) {
			chunks++
		}
	})
	if w.Run(time.Second); chunks == 0 {
		t.Fatal("the standby was sent no checkpoint")
	}
	untold.Remove()
	w.Coordinators[0].Kill()
	expectValue(t, c, "kept", "before")
}

func TestRespitesEndAtTheStop(t *testing.T) {
	w, c := written(t, sim.Config{})
	held, removed := hold(t, c, "held"), w.Witnesses[:2]
	// Two of the old witnesses never learn that their stop is certified, and the holder hears only those.
	w.Drop(sim.To(append(slices.Clone(removed), c.Node)...), func(p *sim.Packet) bool { return sim.Is[*wire.StopSigned](p) || sim.Is[*wire.HandOver](p) })
	takesEffect(t, w, begin(t, w, w.ChangeWitnesses(2, 3, 4)))
	w.Isolate(append(slices.Clone(removed), c.Node)...)
	if hold(t, w.AddClient(cluster.Worker, 0), "held"); held.Valid() {
		t.Fatal("two workers hold the lock")
	}
}

func TestAWipedNewcomerIsNotTrustedAgain(t *testing.T) {
	w, c := written(t, sim.Config{})
	takesEffect(t, w, begin(t, w, w.ChangeWitnesses(0, 1, 3)))
	a, b, d := w.Witnesses[0], w.Witnesses[1], w.Witnesses[2]
	lagging := w.Isolate(b)
	commit(t, hold(t, c, "kept"), "after")
	away := w.Isolate(a)
	lagging.Remove()
	d.Wipe()
	d.Start()
	if w.Run(2 * time.Second); d.Witness(0) == nil || good(d) {
		t.Fatal("the newcomer should have crossed again, and be recovering")
	}
	away.Remove()
	expectValue(t, c, "kept", "after")
}

func TestAPowerCutEverywhereAfterTheStop(t *testing.T) {
	w, c := written(t, sim.Config{})
	order := begin(t, w, w.ChangeWitnesses(0, 3, 4))
	w.Until(soon, func() bool { return w.Fixture == order })
	for _, n := range w.Servers() {
		n.Reboot()
	}
	takesEffect(t, w, order)
	expectValue(t, c, "kept", "before")
}

func TestRemovedSitesLastUntilTheNewSetWorks(t *testing.T) {
	w, c := written(t, sim.Config{})
	removed := w.Witnesses
	order := begin(t, w, w.ChangeWitnesses(3, 4, 5))
	w.Until(soon, func() bool { return w.Fixture == order })
	untold := w.Isolate(removed...)
	w.Run(3 * time.Second)
	for _, n := range removed {
		n.Reboot()
	}
	untold.Remove()
	takesEffect(t, w, order)
	expectValue(t, c, "kept", "before")
	if w.Run(2 * time.Second); !removed[0].Fenced() {
		t.Error("a removed site could still start")
	}
}

func TestNodesThatMissSeveralChangesAreTold(t *testing.T) {
	w, c := written(t, sim.Config{})
	away := []*sim.Node{w.Witnesses[2], w.Coordinators[1]}
	for _, n := range away {
		n.Kill()
	}
	takesEffect(t, w, begin(t, w, w.ChangeWitnesses(0, 3, 2)))
	takesEffect(t, w, begin(t, w, w.ChangeWitnesses(0, 2, 4)))
	for _, n := range away {
		n.Start()
	}
	takesEffect(t, w, w.Fixture)
	w.Witnesses[0].Crash()
	w.Coordinators[0].Crash()
	expectValue(t, c, "kept", "before")
}

func TestOldDisksCannotReopenAFencedSet(t *testing.T) {
	w, c := written(t, sim.Config{})
	old := w.Witnesses
	lagging := w.Isolate(old[2], w.Coordinators[1])
	w.Settle(time.Second)
	disks := []sim.Backup{old[0].Backup(), old[1].Backup()}
	order := begin(t, w, w.ChangeWitnesses(0, 1, 2, 3, 4))
	w.Run(3 * time.Second)
	commit(t, hold(t, c, "kept"), "after")

	apart := w.Isolate(old[0], old[1], old[2], w.Coordinators[1])
	w.Run(10 * time.Millisecond)
	for i, disk := range disks {
		old[i].Restore(disk)
		old[i].Start()
	}
	w.Run(10 * time.Millisecond)
	lagging.Remove()
	w.Run(3 * time.Second)
	apart.Remove()
	takesEffect(t, w, order)
	expectValue(t, c, "kept", "after")
}

func neverLoads(replica.Config) (func(core.Env) core.Core, error) { return nil, errors.ErrUnsupported }
