package ledger

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"unsafe"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Names with equal hashes are too rare to turn up in other tests.
func TestWrongGuessFindsTheRightRecord(t *testing.T) {
	var table table
	table.init()
	h, first, second := hashed{hash: 7 << 32}, []byte("first"), []byte("second")
	wrong := table.ensure(first, h)
	if table.guess(&h) != table.at(wrong) || table.find(second, h) != nil {
		t.Fatal("the guess is not the first record, or a missing name is found")
	}
	right := table.ensure(second, h)
	if right == wrong || table.find(second, h) != table.at(right) || table.ensure(second, h) != right {
		t.Error("the second name has no record of its own")
	}
}

// A request that the second pass leaves is fetched again for the third. Each node has other names that collide.
func TestALaterGuessKeepsARecordThatHasBeenFound(t *testing.T) {
	var table table
	table.init()
	h, second := hashed{hash: 7 << 32}, []byte("second")
	table.ensure([]byte("first"), h)
	right := table.at(table.ensure(second, h))
	table.guess(&h)
	table.settle(second, &h)
	if table.guess(&h); table.find(second, h) != right || table.ensure(second, h) != right.slot {
		t.Error("the name has another's record")
	}
}

func TestARecordAndARequestFillThreeCacheLinesEach(t *testing.T) {
	if record, request := unsafe.Sizeof(record{}), unsafe.Sizeof(request{}); record != 192 || request != 192 {
		t.Errorf("they have %d and %d bytes", record, request)
	}
}

// One value in ten stops at some size, so that no page empties by itself.
func TestValuesThatGrowLeaveNoSpaceBehind(t *testing.T) {
	const records = 3000
	var table table
	table.init()
	random, sizes := rand.New(rand.NewPCG(1, 2)), make([]int, records)
	name := func(n int) []byte { return fmt.Append(nil, "doc/", n) }
	value := func(n int) []byte { return bytes.Repeat([]byte{byte(n), byte(n >> 8)}, sizes[n]/2) }
	for size := 16; size < 2*wire.LongValue; size += size / 12 {
		for i, n := range random.Perm(records) {
			if size < wire.LongValue && (n%10 != 0 || size < 17+n) || n%10 == 1 {
				sizes[n] = size
				table.setValue(table.at(table.ensure(name(n), hashed{hash: uint64(n) * 0x9e3779b97f4a7c15})), value(n))
			}
			if i%100 == 0 {
				table.tidy()
			}
		}
	}
	total := 0
	for n := range records {
		r := table.find(name(n), hashed{hash: uint64(n) * 0x9e3779b97f4a7c15})
		if total += sizes[n]; r == nil || !bytes.Equal(table.value(r), value(n)) {
			t.Fatalf("record %d is lost or has another value", n)
		}
	}
	if taken := table.arena.taken(); taken > total*3/2 {
		t.Errorf("%d KiB of values take %d KiB", total>>10, taken>>10)
	}
}

func TestValuesThatGrowStepByStepReuseWhatTheyLeave(t *testing.T) {
	const records, last = 5000, wire.LongValue - 1
	var table table
	table.init()
	for i := range records {
		table.ensure(fmt.Append(nil, i), hashed{hash: uint64(i)<<32 | uint64(i)})
	}
	value := func(i, size int) []byte { return bytes.Repeat([]byte{byte(i)}, size) }
	rng := rand.New(rand.NewPCG(1, 1))
	for was, size := 0, 16; was < last; was, size = size, min(size+size/12, last) {
		for _, i := range rng.Perm(records) {
			r := table.at(slot(i))
			if !bytes.Equal(table.value(r), value(i, was)) {
				t.Fatalf("record %d has lost its value of %d bytes", i, was)
			}
			table.setValue(r, value(i, size))
			table.tidy()
		}
	}
	if times := float64(table.arena.taken()) / (records * last); times > 1.2 {
		t.Errorf("they take %.2f times their size", times)
	}
}

// taken is the memory of the pages that have ever been used.
func (a *arena) taken() (bytes int) {
	for _, run := range a.runs {
		for page := range slices.Chunk(run, arenaPage) {
			if slices.Max(page) > 0 {
				bytes += arenaPage
			}
		}
	}
	return bytes
}

func TestSlotsFillEachRunInTurn(t *testing.T) {
	run, i := 0, 0
	for s := range slot(3 * longestRun) {
		if gotRun, gotI := s.place(); gotRun != run || gotI != i {
			t.Fatalf("slot %d is number %d of run %d, want %d of %d", s, gotI, gotRun, i, run)
		}
		if i++; i == min(shortestRun<<run, longestRun) {
			run, i = run+1, 0
		}
	}
}

// Values move to and from their records' room, in runs that have different rooms.
func TestValuesOfAnySizeSurviveMovesAndRemovals(t *testing.T) {
	const records = 8 * shortestRun
	var table table
	table.init()
	random, values := rand.New(rand.NewPCG(1, 3)), make([][]byte, records)
	name := func(n int) []byte { return fmt.Appendf(nil, "%0*d", 1+n%3*6, n) }
	hash := func(n int) hashed { return hashed{hash: uint64(n) * 0x9e3779b97f4a7c15} }
	set := func(n, size int) {
		values[n] = bytes.Repeat([]byte{byte(random.Uint32())}, size)
		table.setValue(table.at(table.ensure(name(n), hash(n))), values[n])
	}
	for n := range records {
		set(n, []int{128, 140}[min(n/shortestRun, 1)])
	}
	if first, second, last := table.runs[0].room, table.runs[1].room, table.room; first != 0 || second != 144 || last != 160 {
		t.Errorf("the runs have rooms of %d, %d and %d bytes", first, second, last)
	}
	for i := range 4 * records {
		if n := random.IntN(records); random.IntN(5) > 0 {
			set(n, []int{0, 8, 125 + random.IntN(40), 1000, wire.LongValue}[random.IntN(5)])
		} else if values[n] != nil {
			table.remove(table.find(name(n), hash(n)).slot, hash(n).hash)
			values[n] = nil
		}
		if i%1000 == 0 {
			table.tidy()
		}
	}
	for n, want := range values {
		if r := table.find(name(n), hash(n)); (r == nil) != (want == nil) || r != nil && !bytes.Equal(table.value(r), want) {
			t.Fatalf("record %d is lost or has another value", n)
		}
	}
}

func TestRecordsGetNoRoomThatMostWouldWaste(t *testing.T) {
	for want, sizes := range map[uint8][]uint32{0: {2000, 300}, 32: {8, 8, 8, 8, 8, 20, 128}, 144: {128, 120}} {
		var sample []*record
		for _, size := range sizes {
			sample = append(sample, &record{nameLen: 12, valueLen: size})
		}
		if got := bestRoom(sample); got != want {
			t.Errorf("values of %v bytes get %d, want %d", sizes, got, want)
		}
	}
}

func TestRunsThatAreBroughtEarlyServeTheirRecords(t *testing.T) {
	var table table
	table.init()
	name := func(n int) []byte { return fmt.Append(nil, n) }
	hash := func(n int) hashed { return hashed{hash: uint64(n) * 0x9e3779b97f4a7c15} }
	for n := range 4 * shortestRun {
		if n%shortestRun == 0 {
			table.bring(3 * shortestRun)
		}
		table.setValue(table.at(table.ensure(name(n), hash(n))), name(-n))
	}
	for n := range 4 * shortestRun {
		if r := table.find(name(n), hash(n)); r == nil || !bytes.Equal(table.value(r), name(-n)) {
			t.Fatalf("record %d is missing, or has another value", n)
		}
	}
	if len(table.runs) != 3 {
		t.Errorf("room for %d records takes %d runs", 6*shortestRun, len(table.runs))
	}
}

// Every node grows in the same batch, so the whole shard would wait for that memory.
func TestAGrowingTableFindsItsLargeRunsReady(t *testing.T) {
	var table table
	table.init()
	random, value := rand.New(rand.NewPCG(1, 2)), make([]byte, 2*mostRoom)
	ready := func(spare any) bool { return !reflect.ValueOf(spare).Elem().IsZero() }
	const longCells = 2048 // for each index, which makes 4 MiB
	cellsSeen := false
	for n := 0; !cellsSeen; n++ {
		runs, pages, run, page, cells := len(table.runs), len(table.arena.runs), ready(&table.spare), ready(&table.arena.spare), ready(&table.spareCells)
		r := table.at(table.ensure(fmt.Append(nil, n), hashed{hash: random.Uint64()}))
		if n%4 == 0 {
			table.setValue(r, value)
		}
		switch cellsSeen = table.cells[longCells] != nil; {
		case len(table.runs) > runs && len(table.runs[runs].bytes) >= 4<<20 && !run:
			t.Fatalf("run %d was not ready", runs)
		case len(table.arena.runs) > pages && len(table.arena.runs[pages]) >= 4<<20 && !page:
			t.Fatalf("the arena's run %d was not ready", pages)
		case cellsSeen && !cells:
			t.Fatal("the indexes' cells were not ready")
		}
	}
}
