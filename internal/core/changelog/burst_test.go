package changelog

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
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
		for n := range wire.EarlierMaxRecords {
			step.Writes.Add(feed.Write{Name: []byte{byte(w.certified.Batch), byte(n)}, Old: old})
		}
		w.Add(&feed.Draft{Mark: feed.Mark{Batch: w.certified.Batch + 1}, Steps: []feed.DraftStep{{Step: step}}})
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

// One batch replaces 208 MiB.
func TestAHugeBatchLeavesNoGap(t *testing.T) {
	lengthy.Test(t)
	const commits, perWrite = 13, wire.MaxRequest / wire.MaxValue
	w, l := start(), lt.New(t, cluster.Generate(1, 3, 1, 1))
	l.Ledger.RecordChanges(w.Server.Log)
	valueOf := func(name string) string { return strings.Repeat(name, wire.MaxValue/len(name)) }
	var frames []wire.Frame
	for n := range wire.ShortID(commits) {
		c, op := l.Worker(n+1), uint64(1)
		var all []string
		for ; len(all) < wire.EarlierMaxRecords; op++ {
			var values []string
			for range perWrite {
				all = append(all, fmt.Sprintf("%02d/%03d", n, len(all)))
				values = append(values, valueOf(all[len(all)-1]))
			}
			l.Stamp(c.Frame(lt.Acquire(op, lock.Exclusive, all[len(all)-perWrite:]...), lt.Commit(op, values...)))
		}
		l.Stamp(c.Frame(lt.Acquire(op, lock.Exclusive, all...)))
		frames = append(frames, c.Frame(lt.Commit(op, make([]string, len(all))...)))
	}
	l.Ledger.RecordTip()
	w.ask(wire.FetchChanges{})
	question := wire.FetchChanges{Kind: wire.NextPage, After: wire.ShortPosition(w.certified)}
	var before, now runtime.MemStats
	runtime.ReadMemStats(&before)
	l.Stamp(frames...)
	l.Ledger.RecordTip()
	if runtime.ReadMemStats(&now); now.TotalAlloc > before.TotalAlloc+16<<20 {
		t.Errorf("the batch takes another %d MiB", (now.TotalAlloc-before.TotalAlloc)>>20)
	}

	whole, _ := w.next(t, question)
	right := 0
	for _, step := range whole.Steps {
		for write := range step.Writes.All {
			if string(write.Old) == valueOf(string(write.Name)) {
				right++
			}
		}
	}
	if right != commits*wire.EarlierMaxRecords {
		t.Errorf("%d writes come with their old values", right)
	}

	first, _ := slices.BinarySearchFunc(w.lasts, core.PageEnd{Batch: whole.Batch, Step: 1}, core.PageEnd.Compare)
	w.lasts, w.disk = w.lasts[first+1:], w.disk[first+1:]
	if w.ask(question).Lack != wire.NotKept {
		t.Error("the batch is served without its first section")
	}
}

func TestOneOfManyShardsKeepsItsChangesWhileAFirstReaderLinks(t *testing.T) {
	for wait, want := range map[time.Duration]wire.PageLack{linking / 2: 0, linking: wire.NotKept} {
		w := start()
		w.inMemory /= 8
		for range 3 {
			w.commit(1<<10, "a")
		}
		w.now += wait
		w.commit(1, "a")
		if lack := w.ask(after(0)).Lack; lack != want {
			t.Errorf("after %v the answer is %d, not %d", wait, lack, want)
		}
	}
}
