package follow_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

// archived is a bank whose batches are each certified when they are made.
type archived struct {
	*followtest.Bank
	stretches [2]followtest.Source
}

func newArchived(t *testing.T) *archived {
	a := &archived{Bank: followtest.NewBank(t)}
	a.pass(time.Millisecond)
	return a
}

func (a *archived) keep(shard int) {
	for d := a.Disks[shard]; len(a.stretches[shard]) < len(d.Batches); {
		next := len(a.stretches[shard]) + 1
		a.stretches[shard] = append(a.stretches[shard], followtest.Stretch(d.Log, next, next))
	}
}

// pass archives what there is, and adds a batch to each shard after d.
func (a *archived) pass(d time.Duration) {
	for shard, disk := range a.Disks {
		a.keep(shard)
		disk.Wait(d)
		a.keep(shard)
	}
}

func (a *archived) moment(shard int) time.Time { return time.Unix(0, a.Disks[shard].Now+1) }

func (a *archived) until(t *testing.T, moment time.Time) (*follow.Cut, error) {
	return a.restore(t, follow.Target{Until: moment})
}

func (a *archived) restore(t *testing.T, target follow.Target) (*follow.Cut, error) {
	return follow.Reach(t.Context(), a.File, followtest.FromTheStart(a.File), nil,
		func(shard uint16, after uint64) (follow.Source, error) { return a.stretches[shard].After(after), nil }, target)
}

func (a *archived) citeAhead(by uint64) {
	cite := a.Cite(1)
	cite.Number += by
	a.Disks[0].Stamp(a.Disks[0].Open(7, a.Client(cluster.Worker, 1)).Frame(cite))
}

// After a long while the shard that is behind has forgotten its cite.
func TestATrueCiteRefusesAMomentHoweverLate(t *testing.T) {
	for _, idle := range []time.Duration{0, 12 * time.Minute} {
		a := newArchived(t)
		a.Disks[0].Now += int64(time.Hour)
		a.Transfer(a.keep)
		for ; idle > 0; idle -= time.Second {
			a.pass(time.Second)
		}
		moment := a.moment(1)
		a.pass(time.Minute)
		_, err := a.until(t, moment)
		if got := a.sides(t, err); !slices.Equal(got, [][2]string{before, after}) {
			t.Errorf("the cuts that are offered have %q: %v", got, err)
		}
	}
}

// sides returns the values in the cuts that a refusal lists.
func (a *archived) sides(t *testing.T, err error) (values [][2]string) {
	t.Helper()
	refusal, ok := errors.AsType[*follow.Refusal](err)
	if !ok {
		t.Fatalf("no cut is offered: %v", err)
	}
	for _, side := range refusal.Sides {
		cut, err := a.restore(t, follow.Target{Cut: side.CutID})
		if err != nil {
			t.Fatal(err)
		}
		values = append(values, a.Values(cut))
	}
	return values
}

func (a *archived) cutAt(batches ...int) (target follow.Target) {
	for shard, batch := range batches {
		p := a.Disks[shard].Batches[batch-1].Position()
		target.Cut.Shards = append(target.Cut.Shards, feed.MarkOf(p.Index, p.Hash))
	}
	return target
}

func TestEveryCutHasATransferWholeOrIsRefused(t *testing.T) {
	a := newArchived(t)
	first := len(a.Disks[0].Batches)
	a.Transfer(func(int) { a.pass(time.Millisecond) })
	a.pass(time.Millisecond)
	outcomes := map[string]bool{}
	for home := first; home < len(a.Disks[0].Batches); home++ {
		for pin := first; pin < len(a.Disks[1].Batches); pin++ {
			target := a.cutAt(home, pin)
			cut, err := a.restore(t, target)
			if err != nil {
				outcomes["refused"] = true
				if sides := a.sides(t, err); len(sides) != 2 || slices.ContainsFunc(sides, func(v [2]string) bool { return v != before && v != after }) {
					t.Errorf("for batches %d and %d, the cuts that are offered have %q", home, pin, sides)
				}
				continue
			}
			got := a.Values(cut)
			if outcomes[got[0]] = true; got[0] != got[1] || cut.ID.String() != target.Cut.String() {
				t.Errorf("the cut %v ends at %v, and has %q", target.Cut, cut.ID, got)
			}
			for shard, edge := range cut.Edges {
				if whole := got == after; edge.Kept.Version != map[bool]uint64{false: 1, true: 2}[whole] || whole != (edge.Dropped == nil) || edge.Unread != nil {
					t.Errorf("the cut %v has %q, but says of shard %d that it keeps %+v and drops %+v (%v)", cut.ID, got, shard, edge.Kept, edge.Dropped, edge.Unread)
				}
			}
		}
	}
	if len(outcomes) != 3 {
		t.Errorf("the only outcomes are %v", outcomes)
	}
}

func TestACursorInsideABatchIsRefusedWithTheCutsOnEachSide(t *testing.T) {
	a := newArchived(t)
	last := len(a.Disks[0].Batches)
	a.pass(time.Millisecond)
	inside := a.cutAt(last, last)
	inside.Inside = new(uint16(1))
	_, err := a.restore(t, inside)
	for _, side := range []follow.Target{a.cutAt(last, last), a.cutAt(last, last+1)} {
		if err == nil || !strings.Contains(err.Error(), "--cut "+side.Cut.String()+" ") {
			t.Errorf("%v is not offered: %v", side.Cut, err)
		}
	}
}

func TestACutThatTheLogLacksIsRefused(t *testing.T) {
	a := newArchived(t)
	last := len(a.Disks[0].Batches)
	beyond, other := a.cutAt(last, last), a.cutAt(last, last)
	beyond.Cut.Shards[1].Batch++
	other.Cut.Shards[1].Digest[7]++
	for want, target := range map[string]follow.Target{"the archive ends": beyond, "another cluster or history": other, "not copied whole": a.cutAt(last)} {
		if _, err := a.restore(t, target); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	l := newTimeline(t)
	l.run(time.Second)
	l.backup = 10
	if got, err := l.restore(t, follow.Target{Cut: l.cutAfter(8)}); err != nil || got != 8 {
		t.Errorf("the backup's own cut has %d writes (%v)", got, err)
	}
	if _, err := l.restore(t, follow.Target{Cut: l.cutAfter(7)}); err == nil || !strings.Contains(err.Error(), "an older backup") {
		t.Errorf("a cut before the backup: %v", err)
	}
}

func TestAFalseCiteMovesNoCut(t *testing.T) {
	a := newArchived(t)
	a.citeAhead(2)
	moment := a.moment(0)
	a.pass(10 * time.Millisecond)
	a.Put(1, 8, a.Names[1], "too late")
	a.pass(time.Minute)
	if cut, err := a.until(t, moment); err != nil {
		t.Fatal(err)
	} else if got := a.Values(cut); got != before {
		t.Errorf("the cut has %q", got)
	}
}

func TestACiteBeyondTheArchiveIsNotTakenForFalse(t *testing.T) {
	a := newArchived(t)
	a.Disks[0].Now += int64(time.Hour)
	a.pass(time.Second)
	a.pass(time.Second)
	short := a.stretches[0]
	a.Transfer(a.keep)
	moment := a.moment(1)
	a.pass(time.Minute)
	a.stretches[0] = short
	if cut, err := a.until(t, moment); err == nil {
		t.Errorf("the cut has %q", a.Values(cut))
	} else if !strings.Contains(err.Error(), "an archive that reaches further") {
		t.Error(err)
	}
}

// Later transfers show that the archive of shard 1 ends after the cite was made.
func TestACiteBeyondTheArchiveIsShownFalseByLaterOnes(t *testing.T) {
	a := newArchived(t)
	a.citeAhead(1_000_000)
	moment := a.moment(0)
	a.pass(10 * time.Millisecond)
	a.Transfer(a.keep)
	a.Disks[1].Stamp(a.Disks[1].Worker(9).Frame(wire.Op{Verb: wire.Cite, Shard: 0, Number: 1 << 40}))
	a.pass(time.Minute)
	if cut, err := a.until(t, moment); err != nil {
		t.Fatal(err)
	} else if got := a.Values(cut); got != before {
		t.Errorf("the cut has %q", got)
	}
}
