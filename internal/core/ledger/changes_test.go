package ledger_test

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/sig"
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

func TestChangesGiveTheRecordsWhateverTheUndos(t *testing.T) {
	eachWorld(t, *seeds/2, func(w *world) {
		undone := mirrorOf(w, w.Ledger)
		for range 150 {
			if w.step(); w.oneIn(8) {
				w.undo(1 + w.rand.IntN(4))
			}
		}
		w.Ledger.RecordTip()
		plain := ledger.New(w.File, 0)
		straight := mirrorOf(w, plain)
		w.replay(plain)
		if plain.RecordTip(); !bytes.Equal(undone.page, straight.page) {
			w.t.Fatal("two ledgers give the same log's changes differently, so a cursor would not carry over")
		}
	}, "undone", "written", "applied", "id", "pass 1", "pass 2")
}

// keys is a ledger.Recorder that notes whose each step is.
type keys []sig.PublicKey

func (*keys) Begin(*feed.Batch) {}

func (k *keys) Add(d *feed.Draft) {
	for _, step := range d.Steps {
		*k = append(*k, step.Key)
	}
}

// A cursor names a step by its number, so an old log must give its steps in the order that its release did.
func TestABatchsCommitsGoByTheirFramesOrUnderThreePassesByTheirSessions(t *testing.T) {
	for _, rules := range []uint16{4, wire.Rules} {
		l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, rules)
		var clients []*lt.Client
		var got, byFrame keys
		bySession := make(keys, 12)
		for n := range bySession {
			c := l.Open(wire.ShortID(1+n*7%12), l.Client(cluster.Worker, n))
			clients, byFrame, bySession[n*7%12] = append(clients, c), append(byFrame, c.Member.Credential.Key), c.Member.Credential.Key
		}
		l.Ledger.RecordChanges(&got)
		for round := range uint64(3) {
			var frames []wire.Frame
			for n, c := range clients {
				name := fmt.Sprint("acct/", n)
				op := []wire.Op{lt.Acquire(1, lock.Exclusive, name), lt.Commit(1, "1"), lt.Add(2, l.Ledger.Tip().Index, name)}[round]
				frames = append(frames, c.Raw(l.Now+int64(n), lt.Encode(op)))
			}
			l.Stamp(frames...)
		}
		want := bySession
		if wire.OnePass.In(rules) {
			want = byFrame
		}
		if l.Ledger.RecordTip(); !slices.Equal(got, slices.Concat(want, want)) {
			t.Errorf("rules %d: %v, want twice %v", rules, got, want)
		}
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
