package changelog

import (
	"slices"
	"strings"
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A delete takes a few bytes of log, so such batches can come faster than any disk takes their old values.
func TestAMassDeleteLeavesNoGap(t *testing.T) {
	w, old := start(), make([]byte, wire.MaxValue)
	w.ask(wire.FetchChanges{})
	for range 8 {
		step := feed.Step{Number: 1}
		for n := range wire.MaxRecords {
			step.Writes.Add(feed.Write{Name: []byte{byte(w.certified.Batch), byte(n)}, Old: old})
		}
		w.Add(&feed.Batch{Mark: feed.Mark{Batch: w.certified.Batch + 1}, Steps: []feed.Step{step}}, true)
	}
	if !w.Congested() {
		t.Error("further batches need not wait, so the memory has no bound")
	}
	if w.run(); w.Congested() {
		t.Error("batches still wait, though the disk has caught up")
	}
	lacks := func(batch uint64) bool { return w.ask(after(batch)).Lack == wire.NotKept }
	if slices.ContainsFunc([]uint64{0, 1, 2, 3, 4, 5, 6, 7}, lacks) {
		t.Error("the changes of one of eight deletes are not kept")
	}
}

// scaled has a limit on a batch that two values pass.
type scaled struct{ *Log }

func (scaled) Limit() int { return 3 * wire.MaxValue / 2 }

func TestAHugeBatchLeavesNoGap(t *testing.T) {
	w, l := start(), lt.New(t, cluster.Generate(1, 3, 1, 1))
	l.Ledger.RecordChanges(scaled{w.Server.Log})
	w.ask(wire.FetchChanges{})
	c, value := l.Worker(1), strings.Repeat("x", wire.MaxValue)
	l.Stamp(c.Frame(lt.Acquire(1, lock.Exclusive, "a"), lt.Commit(1, value)))
	l.Stamp(c.Frame(lt.Acquire(2, lock.Exclusive, "b"), lt.Commit(2, value)))
	before := l.Ledger.Tip()
	l.Stamp(c.Frame(lt.Acquire(3, lock.Exclusive, "a", "b"), lt.Commit(3, "", "")))
	l.Ledger.RecordTip()
	answer := w.ask(wire.FetchChanges{Kind: wire.NextPage, After: wire.ShortPosition(feed.MarkOf(before.Index, before.Hash))})
	knownbug.Shows(t, "mass-delete-gaps-the-feed", answer.Lack == wire.NotKept, "the changes of a batch over the limit are not kept")
}
