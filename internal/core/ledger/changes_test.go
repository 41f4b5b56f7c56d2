package ledger_test

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// mirror is a ledger.Recorder that keeps the records by the changes alone, and holds them against the reference after each batch.
type mirror struct {
	*world
	records map[string]feed.Write
	page    feed.Page
}

func mirrorOf(w *world, l *ledger.Ledger) *mirror {
	m := &mirror{world: w, records: map[string]feed.Write{}}
	l.RecordChanges(m)
	return m
}

func (*mirror) Begin(*feed.Batch) {}

func (m *mirror) Add(d *feed.Draft) {
	b := d.Fill(new(feed.Batch))
	for _, step := range b.Steps {
		for w := range feed.Writes(bytes.Clone(step.Writes)).All {
			if wire.IsOnce(w.Name) {
				m.seen["id"]++
				continue
			}
			if last := m.records[string(w.Name)]; !reflect.DeepEqual(w.Old, last.New) || w.Version <= last.Version {
				m.t.Fatalf("in batch %d, %+v follows %+v", b.Batch, w, last)
			}
			m.records[string(w.Name)] = w
		}
	}
	for name, want := range m.history[b.Batch].records {
		got := m.records[name]
		if !wire.IsOnce(name) && (!bytes.Equal(got.New, want.value) || (got.New != nil) != want.exists || want.exists && got.Version != want.last.After.Version) {
			m.t.Fatalf("after batch %d the changes give %+v, want %+v", b.Batch, got, want)
		}
	}
	if len(b.Steps) > 0 {
		m.page.Add(b)
	}
}

func TestChangesGiveTheRecordsWhateverTheLanesAndUndos(t *testing.T) {
	eachWorld(t, *seeds/2, func(w *world) {
		undone := mirrorOf(w, w.Ledger)
		for range 150 {
			if w.step(); w.oneIn(8) {
				w.undo(1 + w.rand.IntN(4))
			}
		}
		w.Ledger.RecordTip()
		plain := ledger.New(w.File, 0)
		oneLane := mirrorOf(w, plain)
		w.replay(plain)
		if plain.RecordTip(); !bytes.Equal(undone.page, oneLane.page) {
			w.t.Fatal("two ledgers give the same log's changes differently, so a cursor would not carry over")
		}
	}, "undone", "written", "applied", "id", "pass 1", "pass 2")
}

// pages is a ledger.Recorder that keeps all.
type pages struct{ copier }

func (p *pages) Add(d *feed.Draft) { p.page.Add(d.Fill(new(feed.Batch))) }

func TestCommitsThatLanesRunSideBySideHaveOneOrder(t *testing.T) {
	l, byLanes, inOne := lt.New(t, cluster.Generate(1, 3, 1, 1)), new(pages), new(pages)
	var clients []*lt.Client
	for n := range 12 {
		clients = append(clients, l.Worker(wire.ShortID(1+n*7%12)))
	}
	for round := range uint64(9) {
		var frames []wire.Frame
		for n, c := range clients {
			name := fmt.Sprint("acct/", n)
			frames = append(frames, c.Frame([]wire.Op{
				lt.Acquire(round+1, lock.Exclusive, name), lt.Commit(round, "1"), lt.Add(round+1, l.Ledger.Tip().Index, name),
			}[round%3]))
		}
		l.Stamp(frames...)
	}
	for recorder, crew := range map[*pages]ledger.Crew{byLanes: new(lt.Crew), inOne: nil} {
		witness := ledger.New(l.File, 0)
		witness.Crew = crew
		witness.RecordChanges(recorder)
		for _, b := range l.Batches {
			if _, err := witness.Replay(&b.Header, &b.Body); err != nil {
				t.Fatal(err)
			}
		}
		witness.RecordTip()
	}
	if n := bytes.Count(inOne.page, []byte("acct/")); n != 6*len(clients) || !bytes.Equal(byLanes.page, inOne.page) {
		t.Fatalf("%d writes, whose order may depend on the lanes", n)
	}
}

// copier is a ledger.Recorder that does what a witness does while nobody reads.
type copier struct{ page feed.Page }

func (*copier) Begin(*feed.Batch) {}

func (c *copier) Add(d *feed.Draft) {
	b := d.Fill(new(feed.Batch))
	if c.page.Add(b); len(c.page) > 8<<20 {
		c.page = c.page[:0]
	}
}

// BenchmarkRecordChanges is BenchmarkExtend for a ledger that notes its changes.
func BenchmarkRecordChanges(b *testing.B) {
	t := filled(b, harborline())
	b.Run("off", func(b *testing.B) { t.cycles(b, 250, 16) })
	t.RecordChanges(new(copier))
	b.Run("on", func(b *testing.B) { t.cycles(b, 250, 16) })
}
