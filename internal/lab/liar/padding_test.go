package liar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestALateParentMakesNoWitnessUnfit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	w.Run(3 * time.Second)
	w.contend(200 * ms)
	for _, n := range w.Witnesses {
		n.Slow = 4 * ms
	}
	w.cheat(w.Leader(0), "late-parents")
	from := w.Witnesses[0].Wall() / int64(time.Second)
	w.Run(4 * time.Second)
	kept := service.Collection{}
	w.Statements(kept)
	if vouched := service.Judge(w.File, kept.Sorted()).Vouched[0].Count(service.Range{From: from, To: from + 3}); vouched != 3 {
		t.Errorf("sound witnesses vouch for %d seconds of 3", vouched)
	}
}

func TestAWitnessDatesTheBatchesThatItHasToFetch(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5})
	w.contend(50 * ms)
	w.cheat(w.Leader(0), "rotate-majorities")
	from := w.Certified(0).Index
	w.Run(time.Second)
	times, err := w.Witnesses[0].Witness(0).Times(&wire.FetchTimes{From: from, To: w.Certified(0).Index})()
	if err != nil || len(times.Batches) < 10 {
		t.Fatalf("cannot stage: %v, %v", times, err)
	}
	if i := slices.IndexFunc(times.Batches, func(h wire.Handled) bool { return h.Seen == 0 }); i >= 0 {
		t.Errorf("it has no time for batch %d", from+uint64(i))
	}
}

func TestARepeatedHeaderKeepsItsDate(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	leader, witness := w.Leader(0), w.Witnesses[0]
	var header *wire.Header
	var seen []int64
	w.Tap(func(p *sim.Packet) {
		if b, ok := p.Message.(*wire.Batch); ok && header == nil {
			header = &b.Header
		} else if s, ok := p.Message.(*wire.Countersigned); ok && p.From == witness && header != nil && s.Index == header.Index {
			seen = append(seen, s.Seen)
		}
	})
	w.need("a countersignature", w.Until(time.Second, func() bool { return len(seen) == 1 }))
	w.Run(20 * ms)
	leader.Send(0, witness, &wire.Completion{Header: *header})
	w.need("another", w.Until(time.Second, func() bool { return len(seen) == 2 }))
	if seen[1] != seen[0] {
		t.Errorf("the second is dated %v later", time.Duration(seen[1]-seen[0]))
	}
}

// Signed junk is a proof against its sender, but only if a witness reads it.
func TestARevokedCoordinatorsBatchesAreNotRead(t *testing.T) {
	t.Parallel()
	for _, revoked := range []bool{false, true} {
		w := newWorld(t, sim.Config{})
		standby := w.otherThan(w.Leader(0))
		if revoked {
			order := wire.RevokeOp(0, w.File, w.File.Revoke(w.Owner, standby.Member.Credential.Key))
			w.need("the revocation", w.AddClient(cluster.Operator, 0).Submit(0, order).AwaitEnd(time.Second))
		}
		w.Run(50 * ms)
		b := junk(standby, 1000, 0)
		b.Header.Signature = standby.Member.Key.Sign(b.Header.Digest(w.File.ID))
		standby.Send(0, w.Witnesses[0], b)
		w.Run(200 * ms)
		if read := w.charged(w.Witnesses[0], standby, evidence.FalseOpening) != nil; read == revoked {
			t.Errorf("revoked: %v, read: %v", revoked, read)
		}
	}
}

func TestEmptyBatchesCannotFillTheLog(t *testing.T) {
	t.Parallel()
	w, _ := flood(t, new(hoarder))
	from := w.Certified(0).Index
	w.Run(200 * ms)
	knownbug.Shows(t, "empty-batches-fill-the-archive", w.Certified(0).Index > from+300, "an idle shard certifies over 1,500 batches a second")
}

func TestAStandbysLongOpeningIsNotRead(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	standby := w.otherThan(w.Leader(0))
	body := &wire.Body{ViewChanges: make([]wire.ViewChange, 1000)}
	b := junk(standby, 1000, 0)
	b.Body, b.Header.Body = codec.Append(nil, body), body.Hash()
	b.Header.Signature = standby.Member.Key.Sign(b.Header.Digest(w.File.ID))
	standby.Send(0, w.Witnesses[0], b)
	w.Run(200 * ms)
	if w.charged(w.Witnesses[0], standby, evidence.FalseOpening) != nil {
		t.Error("the witness has parsed it")
	}
}
