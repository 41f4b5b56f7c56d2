package follow_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

// One shard's clocks may be ahead, so that the moment would cut the transfer in two. A false cite must not move the cut.
func TestACutAtAnyMomentLeavesATransferWhole(t *testing.T) {
	const step = 10 * time.Millisecond
	for ahead, want := range map[[2]time.Duration]string{{}: "---++++", {50 * step, 0}: "----???", {0, 50 * step}: "---????"} {
		a := &archived{Bank: followtest.NewBank(t)}
		began := a.Disks[0].Now
		pass := func(d time.Duration) {
			for shard, disk := range a.Disks {
				a.keep(shard)
				disk.Now += int64(d)
			}
		}
		a.Disks[0].Stamp(a.Disks[0].Open(7, a.Client(cluster.Worker, 1)).Frame(wire.Op{Verb: wire.Cite, Shard: 1, Number: 1 << 62}))
		pass(step)
		a.Disks[0].Now, a.Disks[1].Now = a.Disks[0].Now+int64(ahead[0]), a.Disks[1].Now+int64(ahead[1])
		a.Transfer(func(int) { pass(step) })
		pass(time.Minute)
		a.Put(0, 8, a.Names[0], "too late")
		a.Put(1, 8, a.Names[1], "too late")
		pass(0)
		got := ""
		for n := range 7 {
			cut, err := a.until(t, time.Unix(0, began).Add(time.Duration(n)*step+step/2))
			if err == nil {
				got += map[[2]string]string{before: "-", after: "+"}[a.Values(cut)]
			} else if sides := a.sides(t, err); len(sides) == 2 && sides[0][0] == sides[0][1] && sides[1][0] == sides[1][1] {
				got += "?"
			}
		}
		if got != want {
			t.Errorf("with clocks %v ahead, the cuts after each step are %s, not %s", ahead, got, want)
		}
	}
}

// A witness countersigns a batch again if the leader repeats it, with a later time. So the
// leader of shard 1 can log a certificate from long after the moment, for a batch from before the transfer.
func TestALateCertificateOfAnOldBatchHalvesNoTransfer(t *testing.T) {
	b := followtest.NewBank(t)
	began, old := b.Disks[0].Now, b.Disks[1].Ledger.Tip()
	home, pin := b.Disks[0].Worker(2), b.Disks[1].Worker(2)
	b.Disks[0].Stamp(home.Frame(lt.Acquire(1, lock.Exclusive, b.Names[0])))
	b.Disks[1].Append(wire.Body{})
	late := b.Disks[1].Ledger.Tip()
	op := lt.Acquire(1, lock.Exclusive, b.Names[1])
	op.Verb, op.Across = wire.Pin, &wire.Across{Home: wire.Ref{Session: home.ID, Op: 1}}
	pinned := b.Disks[1].Append(wire.Body{Frames: []wire.Frame{pin.Frame(op)}}).Position()
	op = lt.Commit(1, "after")
	op.Verb, op.Across = wire.Decide, &wire.Across{Legs: wire.Legs{{Pin: wire.Ref{Shard: 1, Session: pin.ID, Op: 1}, Writes: op.Writes}}}
	b.Disks[0].Stamp(home.Frame(wire.Op{Verb: wire.Cite, Shard: 1, Number: pinned.Index, Hash: pinned.Hash}, op))

	var stretches [2]followtest.Source
	upTo := func(shard int, last uint64) {
		first := 1
		if n := len(stretches[shard]); n > 0 {
			first = int(stretches[shard][n-1].Settlement.Position.Index) + 1
		}
		stretches[shard] = append(stretches[shard], followtest.Stretch(b.Disks[shard].Log, first, int(last)))
	}
	upTo(0, b.Disks[0].Ledger.Tip().Index)
	upTo(1, old.Index)
	for _, d := range b.Disks {
		d.Now += int64(2 * time.Second)
	}
	b.Disks[1].Append(wire.Body{Settles: b.Disks[1].Settle(late)})
	upTo(1, late.Index)
	for shard, d := range b.Disks {
		upTo(shard, d.Stamp().Header.Index)
	}
	a, moment := &archived{b, stretches}, time.Unix(0, began).Add(time.Millisecond)
	_, err := a.until(t, moment)
	if got := a.sides(t, err); !slices.Equal(got, [][2]string{before, after}) {
		t.Errorf("the cuts that are offered have %q", got)
	}

	// Whoever keeps the archive puts that certificate into an early batch, where the replay does not look.
	forged := followtest.Stretch(b.Disks[1].Log, int(late.Index), int(late.Index))
	forged.Batches[0].Parsed = &wire.Body{Settles: b.Disks[1].Settle(late)}
	a.stretches[1] = slices.Insert(stretches[1], 2, forged)
	if _, err := a.until(t, moment); err == nil || errors.As(err, new(*follow.Refusal)) {
		t.Errorf("from an altered archive: %v", err)
	}
}
