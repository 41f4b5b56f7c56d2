package ledger

import "github.com/lockledger/lockledger/internal/base/prefetch"

// arrivals holds a snapshot's records between their chunk and the table. As in ahead.go,
// they enter in groups, so that the cache misses of their places in the index overlap.
type arrivals struct {
	group []arrival
	n     int
	stray bool // an entry has come without its record
}

type arrival struct {
	record      record // only last and touched
	name, value []byte
	hash        hashed
	onlyEntry   bool // the record keeps its value
}

// add completes the arrival whose record has just been read.
func (a *arrivals) add(l *Ledger, name, value []byte, onlyEntry bool) {
	next := &a.group[a.n]
	next.name, next.value, next.hash, next.onlyEntry = name, value, l.hash(name), onlyEntry
	if a.n++; a.n == len(a.group) {
		a.enter(l)
	}
}

func (a *arrivals) enter(l *Ledger) {
	var sum byte
	for i := range a.n {
		sum += l.table.fetchCells(a.group[i].hash.hash)
	}
	for i := range a.n {
		if r := l.table.guess(&a.group[i].hash); r != nil {
			sum += r.fetch()
		}
	}
	for i := range a.n {
		if r := a.group[i].hash.guess; r != nil {
			sum += l.table.name(r)[0]
		}
	}
	prefetch.Keep(sum)
	for i := range a.n {
		in := &a.group[i]
		if in.onlyEntry {
			a.stray = !in.enterEntry(&l.table) || a.stray
			continue
		}
		r := l.table.at(l.table.ensureRoom(in.name, in.hash, len(in.value)))
		r.last, r.touched, r.headless = in.record.last, in.record.touched, true
		l.table.changes[r.slot] = onDisk
		if l.table.setValue(r, in.value); r.last.Version() == 0 {
			l.table.uncount(r)
		}
	}
	a.n = 0
}

func (in *arrival) enterEntry(t *table) (found bool) {
	r := t.find(in.name, in.hash)
	if r == nil || r.last.Kind() == 0 {
		return false
	}
	*in.record.last.Content() = *r.last.Content()
	r.last, r.touched = in.record.last, in.record.touched
	return true
}

// expectGrowth says whether the table is being filled as fast as it can be.
func (t *table) expectGrowth(eager bool) { t.eager, t.arena.eager = eager, eager }
