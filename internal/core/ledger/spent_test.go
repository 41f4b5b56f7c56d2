package ledger

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func numberedID(n uint64) (id spentID) {
	binary.BigEndian.PutUint64(id[:], n)
	return id
}

func (t *spentIDs) has(n uint64) bool {
	s := search{id: numberedID(n), from: t.first}
	s.hash = t.hash(&s.id)
	_, spent := t.find(&s)
	return spent
}

// The numbers pass the bits that a cell has for them.
func TestTheIndexHasJustTheIDsThatAreLeft(t *testing.T) {
	const start = 1<<36 - 100_000
	ids, random := &New(cluster.Generate(1, 3, 1, 1).File, 0).ids, rand.New(rand.NewPCG(1, 1))
	ids.index(start, start)
	var kept, gone []uint64
	for round, fresh := 0, uint64(0); round < 40; round++ {
		for range random.IntN(20_000) {
			fresh++
			ids.add(new(numberedID(fresh)), 0)
			kept = append(kept, fresh)
		}
		for range random.IntN(min(len(kept), 3000) + 1) {
			ids.removeLast()
			kept, gone = kept[:len(kept)-1], append(gone, kept[len(kept)-1])
		}
		switch round % 10 {
		case 9:
			lapsed := len(kept) * 9 / 10
			ids.dropBefore(ids.first + uint64(lapsed))
			kept, gone = kept[lapsed:], append(gone, kept[:lapsed]...)
		case 7:
			ids.index(ids.first, ids.next)
		}
		for range 2000 {
			if len(kept) > 0 && !ids.has(kept[random.IntN(len(kept))]) || len(gone) > 0 && ids.has(gone[random.IntN(len(gone))]) {
				t.Fatalf("in round %d, an id that is kept is not found, or one that is gone is", round)
			}
		}
	}
	for range 100 {
		ids.dropBefore(ids.first)
	}
	if ids.cells > 2*len(kept)+4*shelves {
		t.Errorf("%d ids keep %d cells", len(kept), ids.cells)
	}
}

func TestManyPagesAreFewObjectsAndGoWithTheirIDs(t *testing.T) {
	const count, kept = 40_000, 100
	var p pages[uint64]
	for n := range uint64(count) {
		*p.need(n * idsInPage) = n
	}
	if len(p.slabs) > count/40 {
		t.Errorf("%d pages take %d slabs", count, len(p.slabs))
	}
	for n := range uint64(count) {
		if page := p.find(n*idsInPage + 1); page == nil || *page != n {
			t.Fatalf("page %d is missing, or another's", n)
		}
		if n < count-kept {
			if p.drop(n * idsInPage); p.find(n*idsInPage) != nil {
				t.Fatalf("page %d stays", n)
			}
		}
	}
	if p.len() != kept || len(p.slabs) > 3 {
		t.Errorf("%d pages are left in %d slabs", p.len(), len(p.slabs))
	}
}

var loadedIDs = flag.Uint64("loaded-ids", 40_000_000, "in BenchmarkFindID; a day at 11,000 a second is 950 million, and takes 45 GB")

// BenchmarkFindID's operation is one look-up of a new id by itself, with the hashes of its name. Then a fiftieth of the ids lapse, and as many come.
func BenchmarkFindID(b *testing.B) {
	l := New(cluster.Generate(1, 3, 1, 1).File, 0)
	for n := range *loadedIDs {
		*l.ids.pages.need(n).at(n) = numberedID(n)
	}
	began := time.Now()
	l.ids.index(0, *loadedIDs)
	indexed := time.Since(began)
	for n := 0; b.Loop(); n++ {
		if _, spent := l.Memo(strconv.AppendInt([]byte("\x00job/"), int64(n), 10)); spent {
			b.Fatal("a new id is spent")
		}
	}
	var longest time.Duration
	more, began := *loadedIDs/50, time.Now()
	for n := range more / 100 {
		batch := time.Now()
		for range 100 {
			l.ids.add(new(numberedID(l.ids.next)), 0)
		}
		l.ids.dropBefore(100 * n)
		longest = max(longest, time.Since(batch))
	}
	b.ReportMetric(indexed.Seconds(), "s/index")
	b.ReportMetric(float64(time.Since(began))/float64(more), "ns/add")
	b.ReportMetric(float64(longest.Microseconds()), "max-µs/100-adds")
}
