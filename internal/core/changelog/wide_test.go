package changelog

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// next reads the batch that a question asks for, as a reader does. It also returns the length of its longest page.
func (w *witness) next(t *testing.T, question wire.FetchChanges) (_ *feed.Batch, longest int) {
	t.Helper()
	var joiner feed.Joiner
	for page := feed.Page(nil); ; question.Step, question.Offset = joiner.Step, uint32(len(page)) {
		m := w.ask(question)
		if m.Lack != 0 {
			t.Fatalf("the changes after step %d are lacking, for reason %d", question.Step, m.Lack)
		}
		if page = append(page, m.Page...); m.More {
			continue
		}
		batches, err := page.Batches()
		if err != nil {
			t.Fatal(err)
		}
		if longest, page = max(longest, len(page)), nil; len(batches) > 0 {
			if whole := joiner.Join(batches, m.To); len(whole) > 0 {
				return whole[0], longest
			}
		}
	}
}

// The part, the undo and the feed all need the old values, which take 31 MiB. A node that has just room for the records has none for three copies.
func TestAWideJobCopiesItsValuesOnce(t *testing.T) {
	lengthy.Test(t)
	const length, most = 2000, 88 << 20 // the rest is entries, and lists that have grown
	valueOf := func(name string) string { return strings.Repeat(name, length/len(name)) }
	for _, rules := range []uint16{uint16(wire.LargeRequests), uint16(wire.StepsInPieces)} {
		w, l := start(), lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, rules)
		l.Ledger.RecordChanges(w.Server.Log)
		c, names, op := l.Worker(1), []string{}, uint64(1)
		for ; len(names) < wire.MaxRecords; op++ {
			var values []string
			for range 256 {
				names = append(names, fmt.Sprintf("%05d", len(names)))
				values = append(values, valueOf(names[len(names)-1]))
			}
			c.Acked = l.Stamp(c.Frame(lt.Acquire(op, lock.Exclusive, names[len(names)-256:]...), lt.Commit(op, values...))).Part(c.Short).Seq
		}
		l.Ledger.RecordTip()
		w.ask(wire.FetchChanges{})
		question := wire.FetchChanges{Kind: wire.NextPage, After: wire.ShortPosition(w.certified)}
		job := lt.Add(op, l.Ledger.Tip().Index, names...)
		for i := range names {
			job.Plan.Changes[i] = wire.Change{Action: wire.Delete}
		}
		frame := c.Frame(job)

		var before, now runtime.MemStats
		runtime.ReadMemStats(&before)
		batch := l.Stamp(frame)
		l.Ledger.RecordTip()
		if runtime.ReadMemStats(&now); now.TotalAlloc > before.TotalAlloc+most {
			t.Errorf("under rules %d the job takes %d MiB", rules, (now.TotalAlloc-before.TotalAlloc)>>20)
		}

		changes, longest := w.next(t, question)
		if inPieces := longest < 2<<20; inPieces != wire.StepsInPieces.In(rules) {
			t.Errorf("under rules %d the longest page has %d bytes", rules, longest)
		}
		writes, items := slices.Collect(changes.Steps[0].Writes.All), batch.Part(c.Short).Items()
		l.Undo()
		for i, name := range names {
			undone, _ := l.Ledger.Record([]byte(name))
			if want := valueOf(name); string(writes[i].Old) != want || string(items[i].Value) != want || string(undone.Value) != want {
				t.Fatalf("under rules %d the feed, the part or the undo has another value for %s", rules, name)
			}
		}
	}
}

// longStep deletes so many records of 64 KiB under each prefix, for a job with an id.
func longStep(kind feed.Kind, legs []feed.Leg, records int, prefixes ...string) feed.DraftStep {
	s, old := feed.DraftStep{Step: feed.Step{Kind: kind, Key: sig.PublicKey{1}, Legs: legs}}, make([]byte, wire.MaxValue)
	s.Writes.Add(feed.Write{Name: []byte(wire.OncePrefix + "job")})
	for _, prefix := range prefixes {
		for n := range records {
			s.Writes.Add(feed.Write{Name: fmt.Append(nil, prefix, n), Old: []byte{}})
			s.Olds = append(s.Olds, old[n%7:])
		}
	}
	return s
}

func TestAStepInPiecesReachesEachReaderAsIfItWereWhole(t *testing.T) {
	legs := []feed.Leg{{ID: feed.Digest{1}}}
	d := &feed.Draft{Mark: feed.Mark{Batch: 1}, MayCut: true, Steps: []feed.DraftStep{
		longStep(feed.Commit, nil, 1, "a"), longStep(feed.Commit, nil, 30, "a", "b", "c"), longStep(feed.Commit, nil, 1, "b"),
		longStep(feed.Unpinned, legs, 30, "a", "b"), longStep(feed.Commit, legs, 40, "c"), longStep(feed.Commit, nil, 1, "a"),
	}}
	for i := range d.Steps {
		d.Steps[i].Number = uint32(i + 1)
	}
	w := start()
	w.ask(wire.FetchChanges{})
	w.Add(d)
	for _, prefix := range []string{"", "a", "b", "c", "none"} {
		got, longest := w.next(t, wire.FetchChanges{Kind: wire.NextPage, Prefix: []byte(prefix)})
		want := d.Fill(new(feed.Batch)).Under([]byte(prefix), cluster.Rights{})
		if !bytes.Equal(codec.Append(nil, got), codec.Append(nil, want)) || longest > 2<<20+1<<10 {
			t.Errorf("a reader of %q gets other steps, or too long a page: its longest has %d bytes", prefix, longest)
		}
	}
}

// A pin's writes cannot be refused, so its step can have every record at its longest. A store takes no page of over 256 MiB.
func TestTheLongestStepOfAPinIsKeptInShortPages(t *testing.T) {
	w, step := start(), longStep(feed.Unpinned, []feed.Leg{{}}, wire.MaxRecords, "a")
	step.Number = 1
	w.ask(wire.FetchChanges{})
	w.Add(&feed.Draft{Mark: feed.Mark{Batch: 1}, MayCut: true, Steps: []feed.DraftStep{step}})
	kept := 0
	for _, p := range w.unsaved {
		if kept += p.weight; p.weight > 4*core.ChangesPerPage {
			t.Fatalf("a page has %d bytes", p.weight)
		}
	}
	if kept < core.ChangesKept || !w.Wanted() {
		t.Errorf("%d bytes are to be saved, and the reader is remembered: %v", kept, w.Wanted())
	}
}
