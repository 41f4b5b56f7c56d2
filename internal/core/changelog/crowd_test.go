package changelog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestTheSieveGivesWhatAReadersOwnFilterWould(t *testing.T) {
	rng, known := rand.New(rand.NewPCG(1, 2)), sieve{room: 4 << 10}
	confined, err := cluster.NewRights([]string{"a"}, nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	names := []string{"a", "a/1", "a/12", "ab", "b/1", wire.OncePrefix + "a-job", wire.OncePrefix + "b-job"}
	for n := range uint64(500) {
		b := feed.Batch{Mark: feed.Mark{Batch: n}, Cites: make([]feed.Cite, rng.IntN(2))}
		for i := range uint32(rng.IntN(3)) {
			step := feed.Step{Number: i + 1, Legs: make([]feed.Leg, rng.IntN(2))}
			for range rng.IntN(3) {
				step.Writes.Add(feed.Write{Name: []byte(names[rng.IntN(len(names))]), New: []byte{1}})
			}
			b.Steps = append(b.Steps, step)
		}
		var kept feed.Page
		kept.Add(&b)
		for _, rights := range []cluster.Rights{{}, confined} {
			for _, prefix := range []string{"", "a", "a/1", "a/2", "ac", feed.NoRecords, feed.Readable} {
				var got, want feed.Page
				own, _ := new(kept).Next()
				if want.Add(own.Under([]byte(prefix), rights)); known.add(&got, kept, []byte(prefix), rights) != nil || !bytes.Equal(got, want) {
					t.Fatalf("under %q, batch %d is %q and not %q", prefix, n, got, want)
				}
			}
		}
	}
}

// Each reader asks again at once, and a batch comes every millisecond.
func TestNoCrowdOfReadersGetsMoreThanItsShareOfAnswers(t *testing.T) {
	const readers, lasts = 300, 3 * time.Second
	w := start()
	w.perPage, w.inMemory, w.sieve.room = core.ChangesPerPage, inMemory, inMemory
	at, answers := make([]uint64, readers), 0
	ask := func(n int) {
		m := after(at[n])
		m.Prefix = fmt.Append(nil, "acct/", n, "/")
		w.Receive(core.Peer{Role: cluster.Reader, Key: [32]byte{byte(n), byte(n >> 8)}}, &m)
	}
	for n := range readers {
		ask(n)
	}
	for ; w.now < lasts; w.now += time.Millisecond {
		w.commit(1, "other")
		w.sent, w.sentTo = nil, nil
		w.run()
		for i, m := range w.sent {
			n := int(w.sentTo[i].Key[0]) | int(w.sentTo[i].Key[1])<<8
			at[n], answers = m.Certified.Batch, answers+1
			if m.Lack != 0 {
				t.Fatalf("reader %d is turned away after %v", n, w.now)
			}
			ask(n)
		}
	}
	if most := int((lasts+restAhead)/restPerAnswer) + readersAtOnce; answers > most {
		t.Errorf("they get %d answers, and not at most %d", answers, most)
	}
	for n, batch := range at {
		if behind := time.Duration(w.certified.Batch-batch) * time.Millisecond; behind > readerPatience {
			t.Fatalf("reader %d is %v behind", n, behind)
		}
	}
}

func TestANarrowReaderGetsManyPagesInOneAnswer(t *testing.T) {
	w := start()
	w.ask(wire.FetchChanges{})
	for n := range 60 { // pages on the disk, and then in memory
		w.commit(200, []string{"mine", "other"}[min(n%59, 1)])
		w.run()
	}
	m := after(0)
	m.Prefix, w.perPage = []byte("mine"), 1<<20
	batches, err := feed.Page(w.ask(m).Page).Batches()
	if err != nil || len(batches) < 59 || len(batches[0].Steps) != 1 {
		t.Fatalf("it gets %d batches (%v)", len(batches), err)
	}
	for i, b := range batches {
		if b.Batch != uint64(i+1) {
			t.Fatalf("batch %d is in place %d", b.Batch, i)
		}
	}
}

// An import has left them all far behind, and the main job goes on writing.
func TestACrowdThatIsBehindCatchesUp(t *testing.T) {
	const readers, perBatch, behind = 200, 40, 4000 // 100 pages
	w := start()
	w.perPage, w.inMemory, w.sieve.room = core.ChangesPerPage/4, inMemory/4, inMemory/8
	write := func() {
		names := make([]string, perBatch)
		for i := range names {
			names[i] = fmt.Sprint("acct/", (int(w.certified.Batch)*perBatch+i)*7919%3_000_000, "/")
		}
		w.commit(128, names...)
		w.run()
	}
	w.ask(wire.FetchChanges{})
	for range behind {
		write()
	}
	at := make([]uint64, readers)
	ask := func(n int) {
		m := after(at[n])
		m.Prefix = fmt.Append(nil, "acct/", n, "/")
		w.Receive(core.Peer{Role: cluster.Reader, Key: [32]byte{byte(n)}}, &m)
	}
	for n := range readers {
		at[n] = uint64(n * 2)
		ask(n)
	}
	for ; w.now < 6*time.Second; w.now += 4 * time.Millisecond { // six pages a second
		w.sent, w.sentTo = nil, nil
		write()
		for i, m := range w.sent {
			n := int(w.sentTo[i].Key[0])
			for page := feed.Page(m.Page); len(page) > 0; {
				if mark, _ := page.Skip(); mark.Batch != at[n]+1 {
					t.Fatalf("reader %d gets batch %d after %d", n, mark.Batch, at[n])
				}
				at[n]++
			}
			ask(n)
		}
	}
	if lag := w.certified.Batch - slices.Min(at); lag > 100 {
		t.Errorf("the last is still %d batches behind", lag)
	}
}
