package ledger

import (
	"runtime"
	"sync/atomic"

	threads "github.com/lockledger/lockledger/internal/base/ahead"
	"github.com/lockledger/lockledger/internal/base/prefetch"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file enters a snapshot's records into the table. A node serves nothing meanwhile, so several threads share
// all but the handing out of room. As in ahead.go, each works in groups, so that the cache misses overlap.

// arrival is a record between its chunk and the table.
type arrival struct {
	name, value []byte
	last        *wire.Packed
	onlyEntry   bool     // the record keeps its value
	implied     bool     // the entry lacks the hash of its content
	content     sig.Hash // if so
	touched     int64
	hash        hashed // guesses the record, once there is one
}

// arrivals is the records of one chunk. No name comes twice among those that enter together.
type arrivals struct {
	list      []arrival
	newcomers []newcomer // those of the list that have no record yet
	unstored  []int32    // those whose values need room of their own
	added     footprint  // by the newcomers
	stray     bool       // an entry has come without its record
	hasher    *sig.Hasher
}

// newcomer is all that one thread needs to give an arrival its place. It has to look neither at that nor at the record.
type newcomer struct {
	newCell
	blob     blob
	at       int32 // in the list
	valueLen uint32
	nameLen  uint16
}

// inParallel calls do with each number below n.
func inParallel(n int, do func(int)) { threads.Each(n, runtime.GOMAXPROCS(0), do) }

// update changes the records that the table has and that need no other room, and leaves the rest in the list.
func (a *arrivals) update(l *Ledger) {
	t, left := &l.table, 0
	for from := 0; from < len(a.list); from += groupSize {
		group := a.list[from:min(from+groupSize, len(a.list))]
		a.hashImplied(group)
		l.fetchFor(group)
		for i := range group {
			in := &group[i]
			switch r := t.settle(in.name, &in.hash); {
			case in.onlyEntry && (r == nil || r.last.Kind() == 0):
				a.stray = true
			case in.onlyEntry:
				in.fill(t, r)
			case r != nil && in.last.Version() > 0 && t.overwrite(r, in.value):
				in.fill(t, r)
			default:
				if left != from+i {
					a.list[left] = *in
				}
				a.sort(t, in, int32(left))
				left++
			}
		}
	}
	a.list = a.list[:left]
}

// hashImplied works out the contents that a supplement has left out. After an import that is all of them.
func (a *arrivals) hashImplied(group []arrival) {
	if a.hasher == nil {
		a.hasher = new(sig.Hasher)
	}
	for i := range group {
		if in := &group[i]; in.implied {
			a.hasher.AddAny(&in.content, in.value)
		}
	}
	a.hasher.Flush()
	for i := range group {
		if in := &group[i]; in.implied {
			wire.AddContent(a.hasher, (*[32]byte)(&in.content), in.name, &in.content)
		}
	}
	a.hasher.Flush()
}

// sort notes what an arrival that stays in the list needs.
func (a *arrivals) sort(t *table, in *arrival, at int32) {
	n := newcomer{newCell: newCell{hash: in.hash.hash}, at: at, nameLen: uint16(len(in.name))}
	if in.hash.sure || t.keepsApart(len(in.value)) || in.last.Version() == 0 {
		a.unstored = append(a.unstored, at)
	} else {
		n.valueLen = uint32(len(in.value))
	}
	if !in.hash.sure {
		a.newcomers = append(a.newcomers, n)
	}
}

func (l *Ledger) fetchFor(group []arrival) {
	var room [groupSize]*record
	records, sum := room[:0], byte(0)
	for i := range group {
		group[i].hash = l.hash(group[i].name)
	}
	for i := range group {
		sum += l.table.fetchCells(group[i].hash.hash)
	}
	for i := range group {
		if r := l.table.guess(&group[i].hash); r != nil {
			records = append(records, r)
		}
	}
	for _, r := range records {
		sum += r.fetch() + r.span(1)[recordSize]
	}
	for _, r := range records {
		sum += l.table.changes[r.slot] + l.table.name(r)[0]
	}
	prefetch.Keep(sum)
}

// fill gives r all but its value.
func (in *arrival) fill(t *table, r *record) {
	var content [32]byte
	switch {
	case in.onlyEntry:
		content = *r.last.Content()
	case in.implied:
		content = in.content
	default:
		content = *in.last.Content()
	}
	r.last.Set(in.last)
	*r.last.Content(), r.touched, r.headless, t.changes[r.slot] = content, in.touched, true, onDisk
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
		for i := range a.newcomers {
			n := &a.newcomers[i]
			n.slot, n.blob = t.reserve(int(n.nameLen), int(n.valueLen))
			cells[n.hash%indexes] = append(cells[n.hash%indexes], n.newCell)
		}
	}
	inParallel(len(all), func(n int) { all[n].moveIn(t) })
	for _, a := range all {
		a.storeRest(t)
	}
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

// moveIn makes the newcomers' records.
func (a *arrivals) moveIn(t *table) {
	for _, n := range a.newcomers {
		in := &a.list[n.at]
		r := t.begin(n.slot, n.blob, in.name, int(n.valueLen))
		copy(t.value(r), in.value)
		in.hash.guess, r.counted = r, true
		a.added.count(r, 1)
	}
	for i := range a.list {
		a.list[i].fill(t, a.list[i].hash.guess)
	}
}

// storeRest does what only one thread may, and leaves the arrivals empty.
func (a *arrivals) storeRest(t *table) {
	t.footprint.pooled, t.footprint.records = t.footprint.pooled+a.added.pooled, t.footprint.records+a.added.records
	for _, at := range a.unstored {
		in := &a.list[at]
		if t.setValue(in.hash.guess, in.value); in.last.Version() == 0 {
			t.uncount(in.hash.guess)
		}
	}
	*a = arrivals{list: a.list[:0], newcomers: a.newcomers[:0], unstored: a.unstored[:0], hasher: a.hasher}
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
