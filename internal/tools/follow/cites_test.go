package follow_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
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
	return follow.CutAt(t.Context(), a.File, []*ledger.Ledger{ledger.New(a.File, 0), ledger.New(a.File, 1)}, nil,
		func(shard uint16, after uint64) (follow.Source, error) { return new(a.stretches[shard][after:]), nil }, moment)
}

func (a *archived) citeAhead(by uint64) {
	cite := a.Cite(1)
	cite.Number += by
	a.Disks[0].Stamp(a.Disks[0].Open(7, a.Client(cluster.Worker, 1)).Frame(cite))
}

// After a long while the shard that is behind has forgotten its cite.
func TestATrueCiteIsFollowedHoweverLate(t *testing.T) {
	for _, idle := range []time.Duration{0, 12 * time.Minute} {
		a := newArchived(t)
		a.Disks[0].Now += int64(time.Hour)
		a.Transfer(a.keep)
		for ; idle > 0; idle -= time.Second {
			a.pass(time.Second)
		}
		moment := a.moment(1)
		a.pass(time.Minute)
		cut, err := a.until(t, moment)
		if err != nil {
			t.Fatal(err)
		}
		if got := a.Values(cut); got != after || len(cut.Later) != 1 {
			t.Errorf("the cut has %q, and says %q", got, cut.Later)
		}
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
	} else if got := a.Values(cut); got != before || cut.Later != nil {
		t.Errorf("the cut has %q, and says %q", got, cut.Later)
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
