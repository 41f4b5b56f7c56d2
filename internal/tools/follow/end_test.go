package follow_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

func (a *archived) end() follow.Target {
	return follow.Target{ToEnd: true, Listed: []uint64{uint64(len(a.stretches[0])), uint64(len(a.stretches[1]))}}
}

// Wherever each shard's archive ends, the last cut is the greatest of all that have the transfer whole, and a site can give it as a cut.
func TestTheEndOfAnArchiveHasAllButHalfATransfer(t *testing.T) {
	a := newArchived(t)
	first := len(a.Disks[0].Batches)
	var steps []int
	a.Transfer(func(shard int) {
		steps = append(steps, len(a.Disks[shard].Batches))
		a.pass(time.Millisecond)
	})
	a.Put(0, 8, "{"+a.Names[0]+"}/later", "x")
	a.pass(time.Millisecond)
	all := a.stretches
	// A whole cut has the pin if it has the decision, the decision if it has the pin's write, and that write if the home has forgotten it.
	pinned, decided, written, forgotten := steps[1], steps[2], steps[3], steps[4]
	var whole [][2]uint64
	for home := first; home <= len(all[0]); home++ {
		for pin := first; pin <= len(all[1]); pin++ {
			if (home < decided || pin >= pinned) && (pin < written || home >= decided) && (home < forgotten || pin >= written) {
				whole = append(whole, [2]uint64{uint64(home), uint64(pin)})
			}
		}
	}
	outcomes := map[string]bool{}
	for home := first; home <= len(all[0]); home++ {
		for pin := first; pin <= len(all[1]); pin++ {
			a.stretches[0], a.stretches[1] = all[0][:home], all[1][:pin]
			cut, err := a.restore(t, a.end())
			if err != nil {
				t.Fatalf("with batches %d and %d: %v", home, pin, err)
			}
			want := make([]uint64, 2)
			for _, w := range whole {
				if w[0] <= uint64(home) && w[1] <= uint64(pin) {
					want = []uint64{max(want[0], w[0]), max(want[1], w[1])}
				}
			}
			got := a.Values(cut)
			if outcomes[got[0]] = true; got[0] != got[1] || !slices.Equal(cut.Batches, want) {
				t.Errorf("with batches %d and %d, it keeps %v and has %q, want %v", home, pin, cut.Batches, got, want)
			}
			for shard, edge := range cut.Edges {
				last := uint64(len(a.stretches[shard]))
				if needs := edge.End.Needs; edge.End.Last != last || (needs != nil) != (edge.Batch < last) || needs != nil && needs.Batch <= want[needs.Shard] {
					t.Errorf("with batches %d and %d, it keeps %v, and says of shard %d: %+v", home, pin, want, shard, edge.End)
				} else if needs != nil {
					outcomes["taken back"] = true
				}
			}
			if _, err := a.restore(t, follow.Target{Cut: cut.ID}); err != nil {
				t.Errorf("with batches %d and %d, its cut is refused: %v", home, pin, err)
			}
			// Once the archive has grown, the cuts that pass as its former ends are the whole ones.
			a.stretches = all
			former := a.cutAt(home, pin)
			former.Cut.AtEnd = true
			if _, err := a.restore(t, former); (err == nil) != slices.Contains(whole, [2]uint64{uint64(home), uint64(pin)}) {
				t.Errorf("batches %d and %d as a former end: %v", home, pin, err)
			}
		}
	}
	if len(outcomes) != 3 {
		t.Errorf("the only outcomes are %v", outcomes)
	}
}

func TestTheEndOfAnArchiveKeepsAShardThatGoesOnLonger(t *testing.T) {
	a, _, early := inTurn(t, 3*time.Second)
	a.stretches[1] = a.stretches[1][:early-1]
	for _, target := range []follow.Target{a.end(), a.cutAt(len(a.stretches[0]), early-1)} {
		if cut, err := a.restore(t, target); err != nil {
			t.Error(err)
		} else if got := a.Values(cut); got != [2]string{"after", "before"} || cut.Edges[1].End == nil {
			t.Errorf("the cut has %q, and ends with %+v", got, cut.Edges[1])
		} else if cut.Time.After(cut.Edges[1].Latest) {
			t.Errorf("the cut is as of %v, but lacks shard 1 from %v on", cut.Time, cut.Edges[1].Latest)
		}
	}
}

func TestTheEndOfAnArchiveStaysACutOnceTheShortShardHasGrown(t *testing.T) {
	a, _, early := inTurn(t, 3*time.Second)
	whole := a.stretches[1]
	a.stretches[1] = whole[:early-1]
	first, err := a.restore(t, a.end())
	if err != nil {
		t.Fatal(err)
	}
	var printed feed.Cursor
	if err := printed.UnmarshalText([]byte(first.Name().String())); err != nil {
		t.Fatal(err)
	}
	a.stretches[1] = whole
	if again, err := a.restore(t, follow.Target{Cut: printed.Cut}); err != nil {
		t.Error(err)
	} else if a.Values(again) != a.Values(first) || !again.Time.Equal(first.Time) || again.ID.String() != printed.String() {
		t.Errorf("the cut %v has %q as of %v, and then %v has %q as of %v", printed, a.Values(first), first.Time, again.ID, a.Values(again), again.Time)
	}
}

func TestAFalseCiteCostsTheEndOfAnArchiveNothing(t *testing.T) {
	a := newArchived(t)
	a.citeAhead(1_000_000)
	a.Put(0, 8, a.Names[0], "later")
	a.pass(time.Millisecond)
	if cut, err := a.restore(t, a.end()); err != nil || !slices.Equal(cut.Batches, a.end().Listed) || a.Values(cut)[0] != "later" {
		t.Fatalf("while the cite may be true: %+v, %v", cut, err)
	}
	a.Transfer(a.keep)
	if cut, err := a.restore(t, a.end()); err != nil || !slices.Equal(cut.Batches, a.end().Listed) || a.Values(cut) != after {
		t.Errorf("after a later transfer: %+v, %v", cut, err)
	}
}

// An altered worker writes its pin with no decision, and cites one that is yet to come. Only the clocks tell that from a short archive.
func TestAFalseHalfOfATransferLeavesTheChoiceToTheOperator(t *testing.T) {
	a := newArchived(t)
	pin, op, lie := a.Disks[1].Worker(2), lt.Acquire(1, lock.Exclusive, "{"+a.Names[1]+"}/own"), a.Cite(0)
	op.Verb, op.Across, lie.Number = wire.Pin, &wire.Across{Home: wire.Ref{Session: pin.ID, Op: 1}}, lie.Number+1_000_000
	a.Disks[1].Stamp(pin.Frame(op))
	a.Disks[1].Stamp(pin.Frame(lie, lt.Commit(1, "half")))
	a.Put(1, 8, a.Names[1], "later")
	a.pass(2 * time.Second)
	a.pass(time.Millisecond)
	_, err := a.restore(t, a.end())
	if err == nil {
		t.Fatal("no choice is offered")
	}
	var got []string
	for _, offer := range regexp.MustCompile(`--cut (\S+)`).FindAllStringSubmatch(err.Error(), -1) {
		var at feed.Cursor
		if err := at.UnmarshalText([]byte(offer[1])); err != nil {
			t.Fatal(err)
		}
		cut, err := a.restore(t, follow.Target{Cut: at.Cut})
		if err != nil {
			t.Fatal(err)
		}
		got = append(got, a.Values(cut)[1])
	}
	if !slices.Equal(got, []string{"before", "later"}) {
		t.Errorf("the cuts that are offered have %q: %v", got, err)
	}
}

func TestWhatLiesBeyondAnArchiveIsRefusedWithItsLastCut(t *testing.T) {
	a := newArchived(t)
	a.pass(time.Millisecond)
	last := a.cutAt(len(a.stretches[0]), len(a.stretches[1]))
	last.Cut.AtEnd = true
	afterGap := a.end()
	afterGap.Listed[1] += 100
	for want, target := range map[string]follow.Target{"give --to-end": {Until: a.moment(0).Add(time.Hour)}, "it has a gap there": afterGap} {
		if _, err := a.restore(t, target); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "--cut "+last.Cut.String()) {
			t.Errorf("got %v, want %q and the cut %v", err, want, last.Cut)
		}
	}
}

// An export starts from saved states, and the archive may have dropped all that are as old as the short shard's end.
func TestAStateFromAfterAnotherShardsEndHidesNoHalfOfATransfer(t *testing.T) {
	for _, later := range []time.Duration{time.Second, 12 * time.Minute} {
		a := newArchived(t)
		short := a.stretches[1]
		a.Transfer(a.keep)
		for left := later; left > 0; left -= time.Second {
			a.Disks[0].Wait(time.Second)
		}
		state := a.Disks[0].Ledger.Tip().Index
		a.Disks[0].Wait(time.Second)
		a.keep(0)
		a.stretches[1] = short
		load := func() ([]*ledger.Ledger, error) {
			r := follow.NewReplay(t.Context(), a.File, 0, ledger.New(a.File, 0), a.stretches[0].After(0))
			defer r.Close()
			return []*ledger.Ledger{r.Ledger, ledger.New(a.File, 1)}, r.To(state)
		}
		logs := func(shard uint16, after uint64) (follow.Source, error) { return a.stretches[shard].After(after), nil }
		salvage := []follow.Vouchers{atTip(a.Disks[0].Ledger, 2), atTip(ledger.New(a.File, 1), 1)}
		if cut, err := follow.Reach(t.Context(), a.File, load, salvage, logs, a.end()); later > time.Minute && (err != nil || !cut.Salvaged || len(cut.Doubts) != 1) {
			t.Errorf("from a salvage, the cut is %+v (%v)", cut, err)
		}
		for _, target := range []follow.Target{a.end(), a.cutAt(len(a.stretches[0]), len(short))} {
			cut, err := follow.Reach(t.Context(), a.File, load, nil, logs, target)
			if err == nil {
				t.Errorf("from a state that is %v later, the cut has %q", later, a.Values(cut))
			} else if !strings.Contains(err.Error(), "might be half there") {
				t.Error(err)
			}
		}
	}
}
