package changelog

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// witness is a Server's view, disk and world. Its work beside the core waits for run.
type witness struct {
	core.Env
	*Server
	now    time.Duration
	jobs   []func()
	sent   []*wire.Changes
	sentTo []core.Peer
	lasts  []core.PageEnd
	disk   [][]byte

	curtailed bool
}

func (w *witness) Today() int64             { return int64(w.now) }
func (w *witness) Now() time.Duration       { return w.now }
func (w *witness) Curtailed(core.Peer) bool { return w.curtailed }
func (*witness) Tip() wire.Position         { return wire.Position{} }
func (*witness) Worked() uint64             { return 0 }
func (*witness) Good() bool                 { return true }
func (*witness) Lags() bool                 { return false }
func (*witness) Log() *slog.Logger          { return slog.New(slog.DiscardHandler) }
func (w *witness) Go(work, done func())     { w.jobs = append(w.jobs, work, done) }
func (*witness) ChangesSaved() uint64       { return 0 }
func (*witness) SyncChanges() error         { return nil }

func (w *witness) Send(to core.Peer, m wire.Message) {
	w.sent, w.sentTo = append(w.sent, m.(*wire.Changes)), append(w.sentTo, to)
}

func (w *witness) SaveChanges(last core.PageEnd, page []byte) error {
	w.lasts, w.disk = append(w.lasts, last), append(w.disk, slices.Clone(page))
	return nil
}

func (w *witness) ReadChanges(least core.PageEnd) ([]byte, core.PageEnd) {
	if i, _ := slices.BinarySearchFunc(w.lasts, least, core.PageEnd.Compare); i < len(w.disk) {
		return w.disk[i], w.lasts[i]
	}
	return nil, core.PageEnd{}
}

func (w *witness) DropChanges() error {
	w.lasts, w.disk = nil, nil
	return nil
}

const maxUnsaved = 32 << 20

func start() *witness {
	w := new(witness)
	w.Server = &Server{Log: New(w, 1, 1<<10, maxUnsaved)}
	w.Begin(new(feed.Batch))
	w.Attach(w, w, func(wire.Message) {})
	return w
}

func (w *witness) run() {
	for w.Step(); len(w.jobs) > 0; w.Step() {
		job := w.jobs[0]
		w.jobs = w.jobs[1:]
		job()
	}
}

// commit adds a batch that gives records a value of some length.
func (w *witness) commit(length int, names ...string) {
	step := feed.Step{Number: 1}
	for _, name := range names {
		step.Writes.Add(feed.Write{Name: []byte(name), New: make([]byte, length)})
	}
	w.Add(&feed.Draft{Mark: feed.Mark{Batch: w.certified.Batch + 1}, Steps: []feed.DraftStep{{Step: step}}})
}

// ask returns nil if the question waits.
func (w *witness) ask(m wire.FetchChanges) *wire.Changes {
	w.sent, w.now = nil, max(w.now, w.rested)
	w.Receive(core.Peer{Role: cluster.Reader}, &m)
	if w.run(); len(w.sent) == 0 {
		return nil
	}
	return w.sent[0]
}

func after(batch uint64) wire.FetchChanges {
	return wire.FetchChanges{Kind: wire.NextPage, After: wire.ShortPosition{Batch: batch}}
}

func TestNoRecordOutsideThePrefixLeavesTheWitness(t *testing.T) {
	w := start()
	w.commit(1, wire.OncePrefix+"mine", "bank-7/a", "bank-8/a")
	w.commit(1, wire.OncePrefix+"bank-8's job", "bank-8/b")
	page := w.ask(wire.FetchChanges{Kind: wire.FirstPage, Prefix: []byte("bank-7/")}).Page
	if !bytes.Contains(page, []byte("bank-7/a")) || !bytes.Contains(page, []byte("mine")) || bytes.Contains(page, []byte("bank-8")) {
		t.Errorf("the page is %q", page)
	}
}

func TestALargePageComesInPieces(t *testing.T) {
	w := start()
	w.ask(wire.FetchChanges{})
	w.commit(9<<20, "large")
	w.commit(1, "small")
	var page feed.Page
	for m, more := after(0), true; more; m.Offset = uint32(len(page)) {
		piece := w.ask(m)
		if page, more = append(page, piece.Page...), piece.More; len(piece.Page) > 4<<20 {
			t.Fatalf("a piece of %d bytes", len(piece.Page))
		}
	}
	if batches, err := page.Batches(); err != nil || len(batches) != 1 || len(batches[0].Steps[0].Writes) < 9<<20 {
		t.Errorf("%d batches (%v)", len(batches), err)
	}
	if later := w.ask(after(1)); !bytes.Contains(later.Page, []byte("small")) {
		t.Errorf("the batch after it gives %+v", later)
	}
}

func TestAReaderWaitsForTheNextBatchButNotForEver(t *testing.T) {
	w := start()
	if w.ask(after(0)) != nil {
		t.Fatal("it is answered at once")
	}
	w.commit(1, "a")
	if w.run(); len(w.sent) != 1 || len(w.sent[0].Page) == 0 {
		t.Fatalf("the next batch brings %+v", w.sent)
	}
	w.ask(after(7))
	w.now += readerPatience
	if w.run(); len(w.sent) != 1 || w.sent[0].Lack != wire.NotYet {
		t.Errorf("a reader that is ahead of the witness gets %+v", w.sent)
	}
}

func TestSavingEndsWhenNobodyAsksAndAHungDiskTakesBoundedMemory(t *testing.T) {
	w := start()
	w.ask(wire.FetchChanges{})
	w.wanted = 20 << 10 // in place of core.ChangesKept
	for n := range 40 {
		w.commit(1<<10, "a")
		if w.run(); n == 10 && len(w.disk) < 10 {
			t.Fatalf("%d pages are saved", len(w.disk))
		}
	}
	if len(w.disk) != 0 {
		t.Errorf("%d pages stay", len(w.disk))
	}
	if w.ask(wire.FetchChanges{}); len(w.disk) == 0 {
		t.Error("a new reader starts no saving")
	}
	for n := 0; n < 100 && !w.Congested(); n++ {
		w.commit(1<<20, "a")
	}
	if held := size(w.unsaved) + size(w.pages); held > maxUnsaved+4<<20 {
		t.Errorf("%d MiB wait for the disk", held>>20)
	}
}

func TestAPageThatWaitsForASlowDiskIsNoGap(t *testing.T) {
	w := start()
	w.ask(wire.FetchChanges{})
	for range 20 {
		w.commit(1<<10, "a")
	}
	w.jobs = nil // the disk hangs
	for batch := range uint64(20) {
		if m := w.ask(after(batch)); m.Lack != 0 {
			t.Fatalf("the page after batch %d is lacking, for reason %d", batch, m.Lack)
		}
	}
}

func TestOneLinksQuestionsCrowdOutNoOtherReader(t *testing.T) {
	w := start()
	w.commit(1, "a")
	for range 2 * maxReaders {
		w.Receive(core.Peer{Role: cluster.Reader, N: 1}, new(after(1<<40)))
	}
	if m := w.ask(after(0)); len(m.Page) == 0 {
		t.Errorf("another reader gets %+v", m)
	}
}

// A link limits what waits for a slow reader by the messages' sizes.
func TestAnAnswerKeepsLittleMoreMemoryThanItsSize(t *testing.T) {
	w := start()
	w.ask(wire.FetchChanges{})
	w.commit(1<<20, "a")
	end := after(0)
	end.Offset = 1 << 20
	var before, now runtime.MemStats
	var answers []*wire.Changes
	runtime.GC()
	runtime.ReadMemStats(&before)
	for range 64 {
		answers = append(answers, w.ask(end))
	}
	runtime.GC()
	if runtime.ReadMemStats(&now); now.HeapAlloc > before.HeapAlloc+1<<20 {
		t.Errorf("%d answers of %d bytes keep %d MiB", len(answers), wire.Size(answers[0]), (now.HeapAlloc-before.HeapAlloc)>>20)
	}
	runtime.KeepAlive(answers)
}

// The memory of old pages is used again, while the disk, a checkpoint and a reader are all slow.
func TestNoPageChangesWhileItIsInUse(t *testing.T) {
	for seed := range uint64(50) {
		w, rng := start(), rand.New(rand.NewPCG(seed, 0))
		w.ask(wire.FetchChanges{})
		var checkpoints []func() error
		for n := range 400 {
			w.commit(500, "a")
			if batch := w.certified.Batch; n%7 == 0 {
				w.Receive(core.Peer{Role: cluster.Reader}, new(after(batch-1)))
			} else if n%61 == 0 {
				checkpoints = append(checkpoints, w.Before(func() error { return nil }, batch))
			}
			for w.Step(); len(w.jobs) > 0 && rng.IntN(8) == 0; {
				i := rng.IntN(len(w.jobs)/2) * 2
				work, done := w.jobs[i], w.jobs[i+1]
				w.jobs = slices.Delete(w.jobs, i, i+2)
				work()
				done()
			}
		}
		for _, commit := range checkpoints {
			if err := commit(); err != nil {
				t.Fatal(err)
			}
		}
		for i, page := range w.disk {
			if batches, err := feed.Page(page).Batches(); err != nil || batches[len(batches)-1].Batch != w.lasts[i].Batch {
				t.Fatalf("seed %d: the page up to batch %d is saved with other batches (%v)", seed, w.lasts[i].Batch, err)
			}
		}
		if slices.ContainsFunc(w.sent, func(m *wire.Changes) bool { return m.Lack == wire.NotKept }) {
			t.Fatalf("seed %d: a reader's page has other batches", seed)
		}
	}
}

// forgetful is a disk that takes no time or memory.
type forgetful struct{ *witness }

func (forgetful) SaveChanges(core.PageEnd, []byte) error { return nil }

// BenchmarkServe gives a witness's cost for 10 ms of the burst, in which a reader of all records asks once.
func BenchmarkServe(b *testing.B) {
	step := feed.Step{Number: 1}
	for range 2 {
		step.Writes.Add(feed.Write{Name: []byte("bench/1234567"), Old: make([]byte, 128), New: make([]byte, 128)})
	}
	batch := feed.Draft{Steps: slices.Repeat([]feed.DraftStep{{Step: step}}, 36)}
	for _, reader := range []string{"none", "stopped", "following"} {
		b.Run(reader, func(b *testing.B) {
			b.ReportAllocs()
			w := start()
			if w.store, w.perPage, w.inMemory = (forgetful{w}), core.ChangesPerPage, inMemory; reader != "none" {
				w.ask(wire.FetchChanges{})
			}
			for b.Loop() {
				for range 10 {
					batch.Batch = w.certified.Batch + 1
					w.Add(&batch)
				}
				if w.run(); reader == "following" {
					w.ask(after(batch.Batch - 10))
				}
			}
		})
	}
}

func TestACrowdHasALongPageReadOnce(t *testing.T) {
	w := start()
	w.ask(wire.FetchChanges{})
	w.commit(wire.MaxValue, slices.Repeat([]string{"a", "b"}, 100)...)
	w.commit(1<<10, "c")
	first := w.ask(after(0))
	disk := w.disk
	w.disk = nil
	if again := w.ask(after(0)); !first.More || !bytes.Equal(first.Page, again.Page) {
		t.Error("the page is read again for the next reader")
	}
	w.disk = disk
	other := after(0)
	if other.Prefix = []byte("a"); bytes.Equal(w.ask(other).Page, first.Page) {
		t.Error("the reader of another prefix gets the same page")
	}
	w.now += time.Second
	if w.run(); w.long != nil {
		t.Error("the page outlasts its readers")
	}
}

func TestAWaitingReaderGetsNoCommitOnceItsRightsHaveEnded(t *testing.T) {
	w := start()
	w.commit(1, "before")
	if w.ask(after(1)) != nil {
		t.Fatal("the question does not wait")
	}
	w.curtailed = true
	w.commit(1, "after")
	if w.run(); len(w.sent) != 1 || len(w.sent[0].Page) > 0 {
		t.Errorf("it is sent %+v", w.sent)
	}
}
