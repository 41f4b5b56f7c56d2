package follow_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

// One shard's clocks may be ahead, so that the moment alone would cut the transfer in two. A false cite must not move the cut.
func TestACutAtAnyMomentLeavesATransferWhole(t *testing.T) {
	const step = 10 * time.Millisecond
	for _, c := range []struct {
		ahead [2]time.Duration
		from  int // the first moment with the transfer
	}{{from: 3}, {[2]time.Duration{50 * step, 0}, 4}, {[2]time.Duration{0, 50 * step}, 3}} {
		b := followtest.NewBank(t)
		began, stretches := b.Disks[0].Now, [2]followtest.Source{}
		note := func(shard int) {
			d := b.Disks[shard]
			stretches[shard] = append(stretches[shard], followtest.Stretch(d.Log, len(stretches[shard])+1, len(stretches[shard])+1))
		}
		pass := func(d time.Duration) {
			for shard, disk := range b.Disks {
				for len(stretches[shard]) < len(disk.Batches) {
					note(shard)
				}
				disk.Now += int64(d)
			}
		}
		b.Disks[0].Stamp(b.Disks[0].Open(7, b.Client(cluster.Worker, 1)).Frame(wire.Op{Verb: wire.Cite, Shard: 1, Number: 1 << 62}))
		pass(step)
		b.Disks[0].Now, b.Disks[1].Now = b.Disks[0].Now+int64(c.ahead[0]), b.Disks[1].Now+int64(c.ahead[1])
		b.Transfer(func(int) { pass(step) })
		pass(time.Minute)
		b.Put(0, 8, b.Names[0], "too late")
		b.Put(1, 8, b.Names[1], "too late")
		pass(0)
		for n := range 7 {
			cut, err := follow.CutAt(t.Context(), b.File, []*ledger.Ledger{ledger.New(b.File, 0), ledger.New(b.File, 1)}, nil,
				func(shard uint16, after uint64) (follow.Source, error) { return new(stretches[shard][after:]), nil }, time.Unix(0, began).Add(time.Duration(n)*step+step/2))
			if err != nil {
				t.Fatal(err)
			}
			if got := b.Values(cut); n < c.from && got != before || n >= c.from && got != after {
				t.Errorf("with clocks %v ahead, the cut after %d steps has %q", c.ahead, n, got)
			}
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
	take := func() (*follow.Cut, error) {
		return follow.CutAt(t.Context(), b.File, []*ledger.Ledger{ledger.New(b.File, 0), ledger.New(b.File, 1)}, nil,
			func(shard uint16, _ uint64) (follow.Source, error) { return new(stretches[shard]), nil }, time.Unix(0, began).Add(time.Millisecond))
	}
	if cut, err := take(); err != nil {
		t.Fatal(err)
	} else if got := b.Values(cut); got != after {
		t.Errorf("the cut has %q", got)
	}

	// Whoever keeps the archive puts that certificate into an early batch, where the replay does not look.
	forged := followtest.Stretch(b.Disks[1].Log, int(late.Index), int(late.Index))
	forged.Batches[0].Parsed = &wire.Body{Settles: b.Disks[1].Settle(late)}
	stretches[1] = slices.Insert(stretches[1], 2, forged)
	if cut, err := take(); err == nil {
		t.Errorf("from an altered archive, the cut has %q", b.Values(cut))
	}
}
