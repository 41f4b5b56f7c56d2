package listing

import (
	"fmt"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The second witness has the same pins in other queues, as one has that has loaded a checkpoint.
func TestNoPinIsSkippedIfAnotherWitnessGivesTheNextPage(t *testing.T) {
	const pins = wire.NamesPerPage + 10
	fixture := cluster.Generate(1, 3, 2, 2)
	var both [2]*witness
	for n := range both {
		w := &witness{t: t, log: lt.NewShard(t, fixture, 1)}
		w.Server, both[n] = New(w, w), w
		var ops []wire.Op
		for i := range uint64(pins) {
			op := lt.Acquire(i+1, lock.Exclusive, fmt.Sprintf("{%s}%d", fixture.File.Probes()[1], []uint64{i, pins - 1 - i}[n]))
			op.Verb, op.Across = wire.Pin, &wire.Across{Home: wire.Ref{Op: []uint64{i, pins - 1 - i}[n]}}
			ops = append(ops, op)
		}
		w.log.Stamp(w.log.Worker(1).Frame(ops...))
	}
	seen, wanted := map[wire.Ref]bool{}, wire.PinsWanted{}
	for w, pages := both[0], 1; ; w, pages = both[1], pages+1 {
		wanted.Certified = w.log.Ledger.Tip()
		w.ListPins(worker, codec.Append(nil, &wanted))
		page := answer[wire.Pins](w)
		for _, p := range page.Pins {
			seen[p.Home] = true
			if _, whole := w.log.Ledger.Holder(p.Pin.Session); whole {
				t.Fatal("a lister is told a session's whole id")
			}
		}
		if wanted.From = page.Next; page.Next == 0 || pages > 3 {
			break
		}
	}
	if len(seen) != pins || wanted.From != 0 {
		t.Errorf("%d of %d pins are listed, and the next page is %d", len(seen), pins, wanted.From)
	}
}
