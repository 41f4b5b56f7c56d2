package listing

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/access"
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

func TestAConfinedKeyIsToldOnlyOfPinsWithinItsPrefixes(t *testing.T) {
	fixture := cluster.Generate(1, 3, 2, 2)
	w := &witness{t: t, log: lt.NewShard(t, fixture, 1)}
	w.Server = New(w, w)
	tag := "{" + fixture.File.Probes()[1] + "}"
	op := lt.Acquire(1, lock.Exclusive, "other/"+tag, "own/"+tag)
	op.Verb, op.Across = wire.Pin, new(wire.Across)
	w.log.Stamp(w.log.Worker(1).Frame(op))
	confined := worker
	confined.Rights, _ = cluster.NewRights([]string{"own/"}, nil, 0)
	ask := func(prefix string) {
		w.ListPins(confined, codec.Append(nil, &wire.PinsWanted{NamesWanted: wire.NamesWanted{Prefix: []byte(prefix), Certified: w.log.Ledger.Tip()}}))
	}
	if ask("own/"); len(answer[wire.Pins](w).Pins) != 1 {
		t.Error("it is not told of its own pin alone")
	}
	for i, prefix := range []string{"", "o", "other/", wire.OncePrefix} {
		if ask(prefix); !strings.HasPrefix(w.sent[i].Problem, access.NotAllowed) || len(w.sent) != i+1 {
			t.Errorf("%q gets %s", prefix, w.sent[i].JSON)
		}
	}
}

func TestAConfinedKeyIsToldOnlyThatATransferIsDecided(t *testing.T) {
	w := &witness{t: t, log: lt.New(t, cluster.Generate(1, 3, 2, 2))}
	w.Server = New(w, w)
	c, pin := w.log.Worker(1), wire.Ref{Shard: 1, Op: 1}
	legs := wire.Legs{{Pin: pin, Writes: []wire.Write{{Claim: 1, Delete: true}}}}
	w.log.Stamp(c.Frame(lt.Acquire(1, lock.Exclusive, w.log.File.Probes()[0]), wire.Op{Verb: wire.Decide, Number: 1, Across: &wire.Across{Legs: legs}}))
	confined := worker
	confined.Rights, _ = cluster.NewRights([]string{"own/"}, nil, 0)
	for _, hasValue := range []bool{false, true} {
		ask := func(claim uint16) {
			p := wire.PinnedRecord{Home: wire.Ref{Session: c.ID, Op: 1}.Partial(), Pin: pin.Partial(), Claim: claim, HasValue: hasValue}
			w.sent = nil
			w.ListDecided(confined, codec.Append(nil, &wire.DecidedWanted{Certified: w.log.Ledger.Tip(), Pins: []wire.PinnedRecord{p}}))
		}
		if ask(anyClaim); len(answer[wire.Pins](w).Pins) != 1 {
			t.Error("its list would not wait for the transfer")
		}
		if ask(1); !strings.HasPrefix(w.sent[0].Problem, access.NotAllowed) {
			t.Errorf("it is told %s", w.sent[0].JSON)
		}
	}
}
