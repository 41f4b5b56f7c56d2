package ledger

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/lockledger/lockledger/internal/base/prefetch"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file enters a snapshot's records into the table. A node serves nothing meanwhile, so several threads share
// all but the handing out of room. As in ahead.go, each works in groups, so that the cache misses overlap.

// arrival is a record between its chunk and the table.
type arrival struct {
	name, value []byte
	last        wire.Packed
	onlyEntry   bool // the record keeps its value
	touched     int64
	hash        hashed // guesses the record, once there is one
}

// arrivals is the records of one chunk. No name comes twice among those that enter together.
type arrivals struct {
	list  []arrival
	stray bool // an entry has come without its record
}

// inParallel calls do with each number below n.
func inParallel(n int, do func(int)) {
	var next atomic.Int64
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			do(i)
		}
	}
	var others sync.WaitGroup
	for range min(n, runtime.GOMAXPROCS(0)) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}

// update changes the records that the table has and that need no other room, and leaves the rest in the list.
func (a *arrivals) update(l *Ledger) {
	t, left := &l.table, 0
	for from := 0; from < len(a.list); from += groupSize {
		group := a.list[from:min(from+groupSize, len(a.list))]
		l.fetchFor(group)
		for i := range group {
			in := &group[i]
			switch r := t.settle(in.name, &in.hash); {
			case in.onlyEntry && (r == nil || r.last.Kind() == 0):
				a.stray = true
			case in.onlyEntry:
				*in.last.Content() = *r.last.Content()
				in.fill(t, r)
			case r != nil && in.last.Version() > 0 && t.overwrite(r, in.value):
				in.fill(t, r)
			default:
				if left != from+i {
					a.list[left] = *in
				}
				left++
			}
		}
	}
	a.list = a.list[:left]
}

func (l *Ledger) fetchFor(group []arrival) {
	var sum byte
	for i := range group {
		group[i].hash = l.hash(group[i].name)
	}
	for i := range group {
		sum += l.table.fetchCells(group[i].hash.hash)
	}
	for i := range group {
		if r := l.table.guess(&group[i].hash); r != nil {
			sum += r.fetch() + l.table.changes[r.slot]
		}
	}
	for i := range group {
		if r := group[i].hash.guess; r != nil {
			sum += l.table.name(r)[0]
		}
	}
	prefetch.Keep(sum)
}

// fill gives r all but its value.
func (in *arrival) fill(t *table, r *record) {
	r.last, r.touched, r.headless, t.changes[r.slot] = in.last, in.touched, true, onDisk
}

// newCell is a record that its index has yet to get.
type newCell struct {
	hash uint64
	slot slot
}

// newCells has them by their index.
type newCells [indexes][]newCell

// enter adds what update has left. It reports whether each new name has come only once.
func (t *table) enter(all []*arrivals, cells *newCells) (distinct bool) {
	for _, a := range all {
		for i := range a.list {
			t.giveRoom(&a.list[i], cells)
		}
	}
	inParallel(len(all), func(n int) {
		a := all[n]
		for i := range a.list {
			in := &a.list[i]
			if in.fill(t, in.hash.guess); len(in.value) < wire.LongValue {
				copy(t.value(in.hash.guess), in.value)
			}
		}
		a.list = a.list[:0]
	})
	var larger [indexes][]uint64
	for n := range t.indexes {
		x := &t.indexes[n]
		size := len(x.cells)
		for crowded(x.used+len(cells[n]), size) {
			size *= 2
		}
		if size > len(x.cells) {
			larger[n] = t.newCells(size)
		}
	}
	var repeated atomic.Bool
	inParallel(len(all), func(share int) {
		for n := share; n < indexes; n += len(all) {
			if larger[n] != nil {
				t.indexes[n].grow(larger[n])
			}
			if !t.indexAll(cells[n]) {
				repeated.Store(true)
			}
			cells[n] = cells[n][:0]
		}
	})
	return !repeated.Load()
}

// giveRoom leaves the arrival with a record that has room for its value, and has that already if it is long.
func (t *table) giveRoom(in *arrival, cells *newCells) {
	fresh := !in.hash.sure
	if fresh {
		in.hash.guess = t.add(in.name, len(in.value))
		own := &cells[in.hash.hash%indexes]
		*own = append(*own, newCell{in.hash.hash, in.hash.guess.slot})
	}
	r := in.hash.guess
	if fresh && len(in.value) < wire.LongValue {
		t.count(r)
	} else {
		t.setValue(r, in.value)
	}
	if in.last.Version() == 0 {
		t.uncount(r)
	}
}

// indexAll adds cells to one index, which has room. It reads a record only if its hash is like another's.
func (t *table) indexAll(cells []newCell) (distinct bool) {
	var sum byte
	for _, c := range cells {
		sum += t.fetchCells(c.hash)
	}
	prefetch.Keep(sum)
	for _, c := range cells {
		x := t.index(c.hash)
		i := x.home(c.hash)
		for x.cells[i] != 0 && x.cells[i]>>32 != c.hash>>32 {
			i = x.next(i)
		}
		if x.cells[i] != 0 {
			if _, i = t.probe(t.name(t.at(c.slot)), c.hash); x.cells[i] != 0 {
				return false
			}
		}
		x.put(i, c.hash, c.slot)
	}
	return true
}

// expectGrowth says whether the table is being filled as fast as it can be.
func (t *table) expectGrowth(eager bool) { t.eager, t.arena.eager = eager, eager }
